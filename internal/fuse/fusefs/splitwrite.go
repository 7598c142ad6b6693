package fusefs

import (
	"context"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A truncate between the parts of one write would leave a hole in place of the first. A truncateGate prevents that, unless
// the mount was silent or the file had no write yet. The first part is then written again, which orders the whole write after the truncate.

// firstPart is a plain WRITE that the kernel may continue.
type firstPart struct {
	open     *openFile
	threadID uint32
	written  byteRange
	data     []byte
}

// mayBeSplit reports whether a WRITE can be the first part of its call. The kernel ends a cached one after a first page that is incomplete and holds no data.
func mayBeSplit(in *fuse.WriteIn) bool {
	return !bypassesPageCache(in) && uint64(in.Size) < pageSize && (in.Offset+uint64(in.Size))%pageSize == 0
}

func (n *node) recordFirstPart(open *openFile, in *fuse.WriteIn, data []byte, written byteRange) {
	if mayBeSplit(in) && in.Flags&syscall.O_APPEND == 0 && written == getCopiedRange(in) {
		n.firstPart.Store(&firstPart{open, in.Pid, written, slices.Clone(data)})
	}
}

// repeatTruncatedPart precedes each WRITE. An untraced second part equals a new call, for which the hole is right.
func (fs *fileSystem) repeatTruncatedPart(ctx context.Context, open *openFile, in *fuse.WriteIn, data []byte) error {
	n := open.node
	first := n.firstPart.Swap(nil)
	if first == nil || first.open != open || first.threadID != in.Pid || first.written.end != in.Offset {
		return nil
	}
	if size, err := open.file.GetSizeForWrite(ctx); err != nil || size >= in.Offset {
		return err
	}
	if call := fs.inspectWriteCall(in, n, data); call.isAppend || call.length < uint64(len(first.data)+len(data)) || call.length > maxRequestSize {
		// The kernel splits a longer call anyway, so this may be its start.
		return nil
	}
	if err := n.lockWrites(ctx); err != nil {
		return err
	}
	defer n.unlockWrites()
	n.pages.markOutdated(first.written)
	_, err := open.file.WriteAtContext(ctx, first.data, int64(first.written.start))
	return err
}
