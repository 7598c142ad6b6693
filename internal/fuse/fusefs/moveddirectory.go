package fusefs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel resolves ".." from its own tree, and moves the dentry of a directory only at a LOOKUP of its new name.
// That fails if a rename holds the mount's rename mutex (__d_unalias), and the kernel then repeats the call only once.
// The mount therefore makes such lookups itself, during a permission check. One precedes each use of "..", and a
// repeated call sends one before it takes the mutex.

const (
	// parentCheckTimeout bounds the delay of a caller that holds a lock which the move needs.
	parentCheckTimeout = 5 * time.Second
	// maxMissingPathCount bounds the walks that another rename can have overtaken.
	maxMissingPathCount = 3
)

// checkParent precedes the reply to the GETATTR of a directory.
func (fs *fileSystem) checkParent(ctx context.Context, threadID uint32, directory *node) {
	name, _ := directory.getDirectoryName()
	// The client caches that entry, but not "..".
	isInPlace := directory.id == fuse.FUSE_ROOT_ID || fs.isEntryOf(ctx, entryName{directory.parentID.Load(), name}, directory.id)
	if isInPlace && !directory.isMovePending.Load() || fs.pathCalls.IsChild(threadID) {
		return
	}
	parent, err := fs.client.Lookup(ctx, directory.handle, "..")
	if err != nil || parent.FileID == directory.unreachableParentID.Load() {
		return
	}
	if fs.toNodeID(parent.FileID) != directory.parentID.Load() {
		directory.isMovePending.Store(true)
	}
	if err := fs.moveDirectoryDentry(ctx, directory, parentCheckTimeout); errors.Is(err, syscall.EACCES) || errors.Is(err, errMountDetached) {
		directory.unreachableParentID.Store(parent.FileID)
	}
}

// moveChildDentries precedes the reply to an anonymous caller's GETATTR. Any of them can belong to a repeated call that is about to look such a child up.
func (fs *fileSystem) moveChildDentries(ctx context.Context, parent *node) {
	for id := range parent.movedChildIDs.Range {
		if child := fs.nodes.get(id.(uint64)); child != nil && child.isMovePending.Load() {
			_ = fs.moveDirectoryDentry(ctx, child, parentCheckTimeout) // The caller's own LOOKUP tries again.
		}
		parent.movedChildIDs.Delete(id)
	}
}

// moveDirectoryDentry looks the directory up until the kernel has got the rename mutex for that, or timeout has passed.
func (fs *fileSystem) moveDirectoryDentry(ctx context.Context, directory *node, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return runUntilDone(ctx, func() (err error) {
		directory.moveMutex.Lock()
		defer directory.moveMutex.Unlock()
		defer directory.isMovePending.Store(false)
		for missingCount := 0; missingCount < maxMissingPathCount && directory.isMovePending.Load() && ctx.Err() == nil; {
			if err = fs.lookUpDirectory(directory, ""); errors.Is(err, syscall.ENOENT) {
				missingCount++
			} else if !errors.Is(err, errPathWalkFailed) || !errors.Is(err, syscall.ESTALE) {
				break
			}
		}
		return err
	})
}
