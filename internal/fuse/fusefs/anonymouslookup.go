package fusefs

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// Callers outside the mount's PID namespace share one thread ID, so the order of their requests identifies no rename.
// But a rename holds the lock of its source's directory from the first LOOKUP on. Any name that such a caller has
// found therefore counts as a source, until another request is sent under that lock. Meanwhile, the LOOKUP
// of the node's new name gets a placeholder. That is another inode, so the kernel sends the RENAME.

const (
	anonymousThreadID = 0
	// maxPossibleSourceCount bounds the names of a file with many hard links.
	maxPossibleSourceCount = 8
)

// possibleSource is a name that an anonymous caller has found.
type possibleSource struct {
	entryName
	// lockCount is that of its directory at the time.
	lockCount uint64
}

// recordDirectoryLock belongs to a request that is sent under the lock of a directory, other than the LOOKUP of a rename.
func (fs *fileSystem) recordDirectoryLock(directoryID uint64) {
	fs.nodes.get(directoryID).lockCount.Add(1)
}

func (fs *fileSystem) recordPossibleSource(n *node, entry entryName) {
	added := &possibleSource{entryName: entry, lockCount: fs.nodes.get(entry.parentID).lockCount.Load()}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	sources := append(slices.DeleteFunc(n.possibleSources, func(source *possibleSource) bool { return source.entryName == entry }), added)
	n.possibleSources = sources[max(0, len(sources)-maxPossibleSourceCount):]
}

// releaseSources reports whether no rename can have found n under another name than entry. It waits for up to timeout.
func (fs *fileSystem) releaseSources(ctx context.Context, n *node, entry entryName, attributes *fsclient.Attributes, timeout time.Duration) (isReleased bool) {
	n.mutex.Lock()
	sources := slices.Clone(n.possibleSources)
	n.mutex.Unlock()
	for _, source := range sources {
		if source.entryName == entry {
			continue
		}
		if directory := fs.nodes.get(source.parentID); directory != nil && directory.lockCount.Load() == source.lockCount {
			if !attributes.IsDir() && attributes.LinkCount > 1 && fs.isEntryOf(ctx, source.entryName, n.id) {
				continue
			}
			if timeout == 0 || !fs.probeDirectoryLock(ctx, timeout, directory, fs.nodes.get(entry.parentID)) {
				return false
			}
		}
		n.mutex.Lock()
		n.possibleSources = slices.DeleteFunc(n.possibleSources, func(other *possibleSource) bool { return other == source })
		n.mutex.Unlock()
	}
	return true
}

// probeDirectoryLock is false if the caller may hold the locks of both directories. The first one can have been removed.
func (fs *fileSystem) probeDirectoryLock(ctx context.Context, timeout time.Duration, sourceDirectory, targetDirectory *node) bool {
	return runWithTimeout(ctx, timeout, func() {
		if !errors.Is(fs.lookUpDirectory(sourceDirectory, fs.privatePrefix), syscall.ENOENT) && targetDirectory != nil {
			_ = fs.lookUpDirectory(targetDirectory, fs.privatePrefix) // No other probe remains.
		}
	})
}
