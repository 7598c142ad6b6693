package fusefs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// observeChange records that the kernel is given attributes with this change attribute.
func (n *node) observeChange(change uint64) {
	if change != n.cachedChange.Load() {
		n.isStale.Store(true)
	}
}

// dropOverwrittenPages precedes a reply with attributes. If they show that another host
// has overwritten an open file, a program that sees the new mtime must not read the
// old data. The kernel drops the pages itself if the size has changed.
func (fs *fileSystem) dropOverwrittenPages(attributes *client.Attributes) error {
	n := fs.nodes.get(attributes.FileID)
	if n == nil || n.readerCount.Load() == 0 || n.writerCount.Load() > 0 {
		return nil
	}
	if known := n.getAttributes(); known.Size != attributes.Size || known.ModTime().Equal(attributes.ModifyTime) {
		return nil
	}
	return fs.dropStaleCache(n, attributes.Change)
}

// revalidate is dropStaleCache for an open or a lock. It saves the dirty pages that this
// writes back, because the munmap that would have saved them finds them clean.
func (fs *fileSystem) revalidate(ctx context.Context, open *openFile, attributes *client.Attributes) error {
	if open.isReadable && attributes.Size > open.node.getAttributes().Size {
		if err := fs.raiseKernelSize(ctx, open, attributes.Size); err != nil {
			return err
		}
	}
	if err := fs.dropStaleCache(open.node, attributes.Change); err != nil || !open.node.hasUnsavedPages.Swap(false) {
		return err
	}
	return open.file.SyncContext(ctx)
}

// raiseKernelSize follows another host's growth of a file. An access to a mapping fetches no
// attributes: past the old size it would get SIGBUS, or its store would be discarded. The
// replies to OPEN and SETLK have no size, but storing the file's last byte sets it.
func (fs *fileSystem) raiseKernelSize(ctx context.Context, open *openFile, size uint64) error {
	lastByte := make([]byte, 1)
	if _, err := open.file.ReadAtContext(ctx, lastByte, int64(size-1)); errors.Is(err, io.EOF) {
		return nil // The file has been truncated since.
	} else if err != nil {
		return err
	}
	defer open.node.isStale.Store(true)
	open.node.raiseSize(size)
	return translateNotificationError(open.node, fs.connection.StoreData(open.node.id, size-1, lastByte))
}

// dropStaleCache drops the kernel's attributes and pages of n, unless they are as new as change.
func (fs *fileSystem) dropStaleCache(n *node, change uint64) error {
	if !n.cacheMutex.TryLock() {
		// The holder can be waiting for a page whose READ has not been read from the device yet.
		fs.connection.ReleaseReader()
		n.cacheMutex.Lock()
	}
	defer n.cacheMutex.Unlock()
	if n.cachedChange.Swap(change) != change {
		n.isStale.Store(true)
	}
	if !n.isStale.Swap(false) {
		return nil
	}
	n.wasFetched.Store(false)
	err := fs.invalidate(n, 0, 0)
	if err != nil {
		n.isStale.Store(true)
	}
	return err
}

// invalidate makes the kernel write back and drop the pages of a range, mapped or
// not, and drop the attributes. A length of 0 extends to the end. The kernel locks
// each page, so a request that holds page locks (READ, a cached WRITE) must not call it.
func (fs *fileSystem) invalidate(n *node, offset, length uint64) error {
	n.invalidationCount.Add(1)
	defer n.invalidationCount.Add(-1)
	return translateNotificationError(n, fs.connection.InvalidateInode(n.id, int64(offset), int64(length)))
}

func translateNotificationError(n *node, err error) error {
	// ENOENT means that the kernel has no such inode, and so no cache.
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("update the kernel cache of file %d: %s: %w", n.id, err.Error(), syscall.EIO)
	}
	return nil
}
