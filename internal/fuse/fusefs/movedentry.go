package fusefs

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// Another host's rename makes a LOOKUP find a node that the kernel knows under an older name. That has two effects.
//
// A rename looks up its source and then its target. If both are one inode, vfs_rename succeeds without a request, as
// for two hard links. The target's LOOKUP therefore gets ENOENT, so that the kernel sends the RENAME and the server
// decides. Only a rename sends two LOOKUPs without a permission check of the second one's directory between them, and
// that check is a GETATTR unless the kernel has cached the attributes. If it may have, the LOOKUP gets ESTALE instead,
// the directory's attributes are no longer cached, and the kernel repeats the call with a LOOKUP for every name.
//
// The kernel moves the dentry of a directory to another parent only if no rename holds the mount's rename mutex
// (__d_unalias). Otherwise it repeats the call, but only once. The mount therefore moves that dentry before it
// answers the thread's next request, which a repeated call sends before it takes the mutex.

// maxTrackedThreadCount bounds threadWalks. A thread's entry matters only until its system call returns.
const maxTrackedThreadCount = 1 << 14

// refusedLookupError is the reply to a LOOKUP that has found a moved node.
type refusedLookupError fuse.Status

func (e refusedLookupError) Error() string {
	return "lookup of a moved node: " + fuse.Status(e).String()
}

// givenEntry is a name under which the kernel was given a node.
type givenEntry struct {
	entryName
	// untrackedUntil is a time after which no thread uses the name without a LOOKUP of its own in threadWalks.
	untrackedUntil time.Time
}

// threadWalk is what one thread's latest requests have shown.
type threadWalk struct {
	// requestTime is that of its latest LOOKUP or GETATTR. A rename takes a cached source after that.
	requestTime time.Time
	// foundID is the result of its latest request, if that was a successful LOOKUP, and otherwise 0.
	foundID    uint64
	foundEntry entryName
	foundTime  time.Time
	// refusal is the reply to its latest request, if that was a refused LOOKUP of foundEntry.
	refusal fuse.Status
	// repetitionEnd is in the future while it repeats a call after such an ESTALE.
	repetitionEnd time.Time
	// movedDirectoryID is a directory whose dentry the kernel may have failed to move, or 0.
	movedDirectoryID uint64
}

// threadWalks holds the threadWalk of each recent thread. The zero value is ready for use.
type threadWalks struct {
	mutex        sync.Mutex
	walkByThread *lru.Map[uint32, threadWalk]
}

// updateWalk returns the walk from before change.
func (w *threadWalks) updateWalk(threadID uint32, change func(*threadWalk)) threadWalk {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.walkByThread == nil {
		w.walkByThread = lru.NewMap[uint32, threadWalk](maxTrackedThreadCount)
	}
	previous, _ := w.walkByThread.Get(threadID)
	walk := previous
	change(&walk)
	w.walkByThread.Put(threadID, walk, 1)
	if oldest, isExcess := w.walkByThread.FindExcess(); isExcess {
		w.walkByThread.Remove(oldest)
	}
	return previous
}

// recordEntry records that the kernel knows n as entry.
func (n *node) recordEntry(entry entryName, isUntracked bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.entry.entryName != entry {
		n.entry = givenEntry{entryName: entry}
	}
	if isUntracked {
		n.entry.untrackedUntil = time.Now().Add(coherence.LeaseDuration)
	}
}

func (n *node) getEntry() givenEntry {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.entry
}

// continueWalk precedes each LOOKUP, and each GETATTR with a zero entry. It returns the walk so far. Its refusal
// is set only for the second LOOKUP of an entry, which the kernel sends if the first one was a revalidation.
func (fs *fileSystem) continueWalk(header *fuse.InHeader, entry entryName) threadWalk {
	isSecondLookup := false
	walk := fs.threadWalks.updateWalk(header.Pid, func(walk *threadWalk) {
		isSecondLookup = !walk.refusal.Ok() && walk.foundEntry == entry
		walk.foundID, walk.refusal, walk.requestTime = 0, fuse.OK, time.Now()
		if !isSecondLookup {
			walk.movedDirectoryID = 0
		}
	})
	if isSecondLookup {
		return walk
	}
	walk.refusal = fuse.OK
	if directory := fs.nodes.get(walk.movedDirectoryID); directory != nil && directory.isMovePending.Load() {
		fs.connection.PrepareToWait(header.Unique)
		fs.moveDirectoryDentry(directory)
	}
	return walk
}

// endWalk follows a RENAME or a failed LOOKUP.
func (fs *fileSystem) endWalk(header *fuse.InHeader) {
	fs.threadWalks.updateWalk(header.Pid, func(walk *threadWalk) { *walk = threadWalk{requestTime: walk.requestTime} })
}

// checkMovedEntry follows a lookup that has found attributes as entry. walk is the result of continueWalk.
func (fs *fileSystem) checkMovedEntry(ctx context.Context, header *fuse.InHeader, walk threadWalk, entry entryName, attributes *client.Attributes) error {
	parent, now := fs.nodes.get(entry.parentID), time.Now()
	// All callers outside the mount's PID namespace have the thread ID 0.
	isRenameTarget := header.Pid != 0 && walk.foundID != 0 && walk.foundEntry != entry && parent.isUncachedSince(walk.foundTime)
	next := threadWalk{requestTime: now, foundID: attributes.FileID, foundEntry: entry, foundTime: now}
	if !isRenameTarget {
		next.repetitionEnd = walk.repetitionEnd
	}
	defer fs.threadWalks.updateWalk(header.Pid, func(walk *threadWalk) { *walk = next })
	n := fs.nodes.get(attributes.FileID)
	if n == nil {
		return nil
	}
	given := n.getEntry()
	if attributes.IsDir() && given.name != "" && given.parentID != entry.parentID {
		n.isMovePending.Store(true)
	}
	if n.isMovePending.Load() && !isChildOfMount(header.Pid) {
		next.movedDirectoryID = n.id
		fs.kernelCache.revokeAttributes(parent.id)
	}

	source := entry
	if walk.foundID == n.id {
		source = walk.foundEntry
	} else if given.untrackedUntil.After(walk.requestTime) && now.After(walk.repetitionEnd) {
		source = given.entryName
	}
	switch {
	case source == entry:
		return nil
	case isRenameTarget:
		next.refusal = fuse.ENOENT
	case fs.mayBeRenaming(ctx, header.Pid, source, attributes):
		next.refusal, next.repetitionEnd = fuse.Status(unix.ESTALE), time.Now().Add(permissionBackoff)
		fs.suspendAttributeGrants(parent)
	default:
		return nil
	}
	next.foundID = 0
	n.recordEntry(entry, false)
	return refusedLookupError(next.refusal)
}

// suspendAttributeGrants makes each permission check of directory send a GETATTR, for at least permissionBackoff.
func (fs *fileSystem) suspendAttributeGrants(directory *node) {
	directory.mutex.Lock()
	backoffEnd := readTickClock() + permissionBackoff
	directory.permissionBackoffEnd = backoffEnd
	directory.mutex.Unlock()
	fs.kernelCache.revokeAttributes(directory.id)
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if directory.uncachedSince.IsZero() && readTickClock() < backoffEnd {
		directory.uncachedSince = time.Now()
	}
}

func (n *node) isUncachedSince(start time.Time) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !n.uncachedSince.IsZero() && n.uncachedSince.Before(start)
}

func (fs *fileSystem) isEntryOf(ctx context.Context, entry entryName, fileID uint64) bool {
	parent := fs.nodes.get(entry.parentID)
	if parent == nil {
		return false
	}
	found, err := fs.client.Lookup(ctx, parent.handle, entry.name)
	return err == nil && found.FileID == fileID
}

// mayBeRenaming spares other calls the ESTALE, after which the kernel would not repeat them a second time.
func (fs *fileSystem) mayBeRenaming(ctx context.Context, threadID uint32, source entryName, found *client.Attributes) bool {
	// The numbers of rename on x86-64, and of rename, renameat and renameat2 on 32-bit x86 and ARM.
	otherRenameNumbers := []int{82, 38, 302, 353, 329, 382}
	switch number := readSystemCall(threadID).number; number {
	case -1:
		// An unknown call is spared for hard links. Without another link, source can only have been moved back.
		return found.IsDir() || found.LinkCount == 1 || !fs.isEntryOf(ctx, source, found.FileID)
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_IO_URING_ENTER:
		return true
	default:
		return slices.Contains(otherRenameNumbers, number)
	}
}

func isChildOfMount(threadID uint32) bool {
	return readThreadStatus(threadID).getField("PPid") == strconv.Itoa(os.Getpid())
}

// moveDirectoryDentry looks the directory up until the kernel has got the rename mutex for that, or reattachReplyTimeout has passed.
func (fs *fileSystem) moveDirectoryDentry(directory *node) {
	deadline := time.Now().Add(reattachReplyTimeout)
	runWithTimeout(reattachReplyTimeout, func() {
		defer directory.isMovePending.Store(false)
		for isRefused := true; isRefused && directory.isMovePending.Load() && time.Now().Before(deadline); {
			_, isRefused = errors.AsType[*exec.ExitError](fs.lookUpDirectory(directory))
		}
	})
}
