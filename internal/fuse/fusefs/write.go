package fusefs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// pageLockTimeout bounds the wait for an invalidation that the request's own page lock may block.
const pageLockTimeout = 100 * time.Millisecond

func (fs *fileSystem) Write(interrupted <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	open := getOpen[openFile](fs, in.Fh)
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return uint32(len(data)), fs.toStatus(fs.writeDirtyPages(open, in.Offset, data))
	}
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		if err := fs.clearSetIDBits(ctx, open.node); err != nil {
			return 0, fs.toStatus(err)
		}
	}
	// The kernel runs no other write beside one that extends the file.
	isExtension := bypassesPageCache(in) && open.node.readWriterCount.Load() > 0 && in.Offset+uint64(len(data)) > open.node.getAttributes().Size
	written, err := open.writeData(ctx, in, data, isExtension)
	if isExtension && written.start < written.end {
		err = errors.Join(err, fs.publishExtension(open.node, written, data))
	}
	if written.start < written.end {
		err = errors.Join(err, fs.dropOutdatedPages(open.node, in, written))
	}
	// The kernel follows a synchronous write with FSYNC only if the open is cached.
	if err == nil && open.isDirect && in.Flags&syscall.O_DSYNC != 0 {
		err = open.file.SyncContext(ctx)
	}
	return uint32(written.end - written.start), fs.toStatus(err)
}

// bypassesPageCache is true for an open with FOPEN_DIRECT_IO, and for O_DIRECT, which
// fcntl can change. The kernel names a lock owner only in those writes.
func bypassesPageCache(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 }

// lockWrites avoids ctx.Done unless it must wait; see requestContext.
func (n *node) lockWrites(ctx context.Context) error {
	if n.writeLock.TryAcquire(1) {
		return nil
	}
	return n.writeLock.Acquire(ctx, 1)
}

func (n *node) unlockWrites() {
	// If the write is later discarded, the change attribute will not show it.
	n.isStale.Store(true)
	n.writeLock.Release(1)
}

// writeData passes the data of a system call to the client, and updates node.pages.
func (f *openFile) writeData(ctx context.Context, in *fuse.WriteIn, data []byte, isExtension bool) (written byteRange, err error) {
	n := f.node
	if err := n.lockWrites(ctx); err != nil {
		return byteRange{}, err
	}
	defer n.unlockWrites()
	offset, count, err := f.writeOrAppend(ctx, in, data)
	if count == 0 {
		return byteRange{}, err
	}
	written = newByteRange(offset, count)
	n.lastWriteEnd = written.end
	n.raiseSize(in.Offset + uint64(count))
	if isExtension {
		n.pages.setExtension(written)
	}
	if !bypassesPageCache(in) {
		n.wasCached.Store(true)
		n.pages.recordCachedWrite(newByteRange(in.Offset, count))
	}
	if outdated, found := findOutdatedRange(n, in, written); found && n.readWriterCount.Load() > 0 {
		n.pages.markOutdated(outdated)
	}
	return written, err
}

// publishExtension raises the kernel's size before the pages are dropped. The kernel would do so only
// after the reply, and a page that is filled in between could lose the new bytes; see pageContents.extension.
func (fs *fileSystem) publishExtension(n *node, written byteRange, data []byte) error {
	defer n.pages.setExtension(byteRange{})
	count := written.end - written.start
	n.raiseSize(written.end)
	// A page whose only byte is stored needs no READ, so it would stay outdated unless it is dropped.
	n.wasCached.Store(true)
	return translateNotificationError(n, fs.connection.StoreData(n.id, written.end-1, data[count-1:count]))
}

// findOutdatedRange returns the bytes in which the kernel's pages can differ from the
// file after a write. If an append is not at the offset that the kernel expected,
// that includes the bytes in between, which other hosts have changed.
func findOutdatedRange(n *node, in *fuse.WriteIn, written byteRange) (outdated byteRange, found bool) {
	expectedEnd := in.Offset + written.end - written.start
	outdated = byteRange{min(written.start, in.Offset), max(written.end, expectedEnd)}
	return outdated, n.wasCached.Load() && (bypassesPageCache(in) || written.start != in.Offset)
}

// dropOutdatedPages follows a write. Without a reader it leaves the pages to the next open.
func (fs *fileSystem) dropOutdatedPages(n *node, in *fuse.WriteIn, written byteRange) error {
	outdated, found := findOutdatedRange(n, in, written)
	if !found || n.readerCount.Load() == 0 {
		return nil
	}
	dropPages := func() error { return fs.invalidate(n, outdated.start, outdated.end-outdated.start) }
	if bypassesPageCache(in) {
		return dropPages()
	}
	// O_APPEND was set after the open, and the kernel cached the data at the end that it
	// knew. It keeps the last page locked until the reply if that page is incomplete.
	// Nobody can read an incomplete page, so its invalidation may end after the reply.
	runWithTimeout(pageLockTimeout, func() { fs.toStatus(dropPages()) })
	return nil
}

// writeDirtyPages takes pages that were changed through a mapping.
//
// If the descriptor is already closed, this is the last request before the process
// exits, because the kernel does not wait for RELEASE. So it saves the pages too.
func (fs *fileSystem) writeDirtyPages(open *openFile, offset uint64, data []byte) error {
	n := open.node
	if err := open.writeStoredRanges(offset, data); err != nil {
		return err
	}
	switch {
	case open.isFlushExpected.Load() && n.readWriterCount.Load() == 1:
		// With several opens, the request can name another one than the mapping's.
		return nil
	case n.invalidationCount.Load() > 0:
		// An invalidation writes one page at a time. Its caller saves them together.
		n.hasUnsavedPages.Store(true)
		return nil
	}
	// The request names no thread. The opener is the likeliest to be waiting for it.
	ctx, end := fs.beginRequest(nil, &fuse.InHeader{Caller: fuse.Caller{Pid: open.openerThreadID}})
	defer end()
	if err := open.file.SyncContext(ctx); ctx.Err() == nil {
		return err
	}
	// The opener was killed. The client saves the pages in the background.
	return nil
}

// writeStoredRanges has no context, because the pages can hold the stores of any process.
func (f *openFile) writeStoredRanges(offset uint64, data []byte) error {
	if err := f.node.lockWrites(context.Background()); err != nil {
		return err
	}
	defer f.node.unlockWrites()
	for _, stored := range f.node.pages.selectStoredRanges(offset, data) {
		if _, err := f.file.WriteAt(data[stored.start-offset:stored.end-offset], int64(stored.start)); err != nil {
			return err
		}
	}
	return nil
}
