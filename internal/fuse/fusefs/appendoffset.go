package fusefs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Without its caller's system call, only the offset tells the mode of a WRITE. That of an append is a size that the kernel has had
// since the previous holder of the inode's lock. A write whose offset leaves the mode open is refused if a wrong choice would lose data.

// maxRefusalDuration ends the repetitions of a write if no child can reach its file.
const maxRefusalDuration = time.Minute

// mayBeAppendOffset is false only if the kernel cannot have chosen offset for the append in progress.
func (s sizeBounds) mayBeAppendOffset(offset uint64) bool {
	return s.minAppendOffset <= offset && offset <= max(s.maxAppendOffset, s.max)
}

// confirmAppendOffset follows a raise for another host's change. Once a child has held the inode's lock,
// no append has the old size as its offset, so a write there is known to be an overwrite.
func (fs *fileSystem) confirmAppendOffset(ctx context.Context, n *node) error {
	raised := n.pages.getSizes()
	for sizes := raised; n.writerCount.Load() > 0 && sizes.minAppendOffset < min(raised.min, sizes.min); sizes = n.pages.getSizes() {
		select {
		case result := <-fs.startSizeRequest(n):
			if result.Err != nil {
				return nil //nolint:nilerr // The bounds stay valid.
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// prepareAppendOffset follows the revalidation for a writable open.
func (fs *fileSystem) prepareAppendOffset(ctx context.Context, open *openFile) {
	n, p := open.node, &open.node.pages
	p.mutex.Lock()
	if n.writerCount.Load() == 1 {
		// No write is in progress.
		p.sizes.minAppendOffset, p.sizes.maxAppendOffset = p.sizes.min, 0
	}
	isConfirmed := p.sizes.minAppendOffset >= p.sizes.min
	p.mutex.Unlock()
	if open.isAppender.Load() || isConfirmed && !n.mayHaveExcessSize() {
		return
	}
	// The child's lookup can need the lock of a directory, which a CREATE holds. The bounds stay valid after a timeout.
	ctx, cancel := context.WithTimeout(ctx, inodeLockTimeout)
	defer cancel()
	_ = errors.Join(fs.lowerKernelSize(ctx, n), fs.confirmAppendOffset(ctx, n))
}

// checkWriteMode precedes a WRITE whose mode matters.
func (fs *fileSystem) checkWriteMode(ctx context.Context, open *openFile, in *fuse.WriteIn, call writeCall) error {
	switch {
	case call.isTraced:
		return nil
	case call.isAppend:
		return fs.checkUntracedAppend(ctx, open.node, in.Offset)
	default:
		return fs.checkUntracedWrite(ctx, open, in.Offset)
	}
}

// checkUntracedWrite takes a WRITE without O_APPEND that is not at the end of the file. It may be an RWF_APPEND that another
// host's append has overtaken. That one can consist of zeros, so it does not matter what the write would replace.
//
// Most callers repeat a call after EINTR. Once the kernel has the new size, the offset of the repetition tells its mode.
func (fs *fileSystem) checkUntracedWrite(ctx context.Context, open *openFile, offset uint64) error {
	sizes := open.node.pages.getSizes()
	if !sizes.mayBeAppendOffset(offset) {
		return nil
	}
	fileSize, err := open.file.GetSizeForWrite(ctx)
	isAtTruncatedEnd := open.node.hasSkippedTruncate.Load() && offset == sizes.max && offset > fileSize
	if err != nil || !isAtTruncatedEnd && offset >= fileSize {
		return err
	}
	open.node.pages.narrowAppendOffset()
	if open.refusalTime.CompareAndSwap(0, time.Now().UnixNano()) {
		fs.logger.Warn("interrupting a write over another host's concurrent one, because the mount cannot trace whether it has RWF_APPEND",
			"file", open.node.id, "offset", offset)
		go fs.catchUpKernel(open.node)
	} else if time.Since(time.Unix(0, open.refusalTime.Load())) > maxRefusalDuration {
		return syscall.ESTALE
	}
	return syscall.EINTR
}

// narrowAppendOffset precedes a reply that ends a call under the inode's lock. That replaces the child of confirmAppendOffset, which may have no path.
func (p *pageContents) narrowAppendOffset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sizes.minAppendOffset = p.sizes.min
}

// checkUntracedAppend takes a WRITE with O_APPEND. For RWF_NOAPPEND it gives the error of the kernels without that flag.
// An overwrite would lose data if the bounds were wrong, as they are after a failed write.
func (fs *fileSystem) checkUntracedAppend(ctx context.Context, n *node, offset uint64) error {
	sizes := n.pages.getSizes()
	var isOverwrite bool
	switch path := fs.getPrivatePath(n); {
	case sizes.mayBeAppendOffset(offset):
	case offset > sizes.max:
		isOverwrite = fs.pathCalls.CheckSize(ctx, path, offset-1) == nil
	default:
		isOverwrite = errors.Is(fs.pathCalls.CheckSize(ctx, path, offset), syscall.ERANGE)
	}
	if isOverwrite {
		return syscall.EOPNOTSUPP
	}
	return nil
}
