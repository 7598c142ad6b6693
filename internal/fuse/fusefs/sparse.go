package fusefs

import (
	"cmp"
	"context"
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Fallocate supports only mode 0. FALLOC_FL_KEEP_SIZE would have no effect, because no disk space is reserved.
func (fs *fileSystem) Fallocate(interrupted <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode != 0 {
		return fuse.Status(unix.EOPNOTSUPP)
	}
	open := getOpen[openFile](fs, in.Fh)
	return fs.extendFile(interrupted, &in.InHeader, open, in.Offset+in.Length, func(ctx context.Context) error {
		return open.file.Allocate(ctx, int64(in.Offset), int64(in.Length))
	})
}

// extendFile serves a request that calls extend, and after whose reply the kernel raises its size to size.
func (fs *fileSystem) extendFile(interrupted <-chan struct{}, header *fuse.InHeader, open *openFile, size uint64, extend func(context.Context) error) fuse.Status {
	ctx, end := fs.beginRequest(interrupted, header)
	defer end()
	defer fs.endHold(open.node)
	if err := fs.beginExtension(ctx, open.node); err != nil {
		return fs.toStatus(err)
	}
	if err := open.runExtension(ctx, extend); err != nil {
		return fs.toStatus(err)
	}
	open.hasAllocated.Store(true)
	// The kernel would raise its size to the end of the range, and keep the padding that hides other hosts' writes.
	err := runUntilDone(ctx, func() error { return fs.publishSize(open.node, math.MaxUint64) })
	if err = cmp.Or(err, open.node.saveDroppedPages(ctx)); err != nil {
		return fs.toStatus(err)
	}
	// recordRaise relies on the caller's hold of the inode's lock, so it must not outlive the request.
	raise := fs.newReplyRaise(header, size)
	return fs.toStatus(fs.recordRaise(open.node, raise, raise.size, true))
}

// beginExtension is beginHold for extendFile. The first change of a file that may only be mapped waits for the announced truncates, which have no gate yet.
func (fs *fileSystem) beginExtension(ctx context.Context, n *node) error {
	if !n.mayOnlyBeMapped() {
		n.beginHold(resizingHolder)
		return nil
	}
	n.beginHold(preparingHolder)
	fs.expectChanges(n)
	return n.awaitAnnouncedTruncates(ctx, preparingHolder, resizingHolder)
}

// runExtension holds node.writeLock, so that a short READ waits for it instead of failing.
func (f *openFile) runExtension(ctx context.Context, extend func(context.Context) error) error {
	if err := f.node.lockWrites(ctx); err != nil {
		return err
	}
	defer f.node.unlockWrites()
	defer f.node.writeCount.Add(1)
	return extend(ctx)
}

// Lseek serves SEEK_DATA and SEEK_HOLE. The kernel handles the other values of whence.
func (fs *fileSystem) Lseek(interrupted <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	ctx, end := fs.beginRequest(interrupted, &in.InHeader)
	defer end()
	open := getOpen[openFile](fs, in.Fh)
	// A store through a mapping can fill a hole, and the kernel does not write its page back before this request.
	if err := fs.writeMappedPages(ctx, open.node, holdsInodeLock); err != nil {
		return fs.toStatus(err)
	}
	findOffset := open.file.FindData
	if in.Whence == unix.SEEK_HOLE {
		findOffset = open.file.FindHole
	}
	offset, err := findOffset(ctx, int64(in.Offset))
	out.Offset = uint64(offset)
	return fs.toStatus(err)
}
