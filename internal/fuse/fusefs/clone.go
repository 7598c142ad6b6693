package fusefs

import (
	"context"
	"errors"
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
)

// maxCopiedSize is the largest file for which a copy of the bytes is as fast as a clone.
const maxCopiedSize = 1 << 20

// CopyFileRange serves the copy of a whole file to an empty one. After EXDEV, the kernel copies the bytes.
func (fs *fileSystem) CopyFileRange(interrupted <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source, target := getOpen[openFile](fs, in.FhIn), getOpen[openFile](fs, in.FhOut)
	size := source.file.GetKnownSize()
	result := size
	if in.Flags&fusedevice.CountsUncopiedBytes != 0 {
		result = in.Len - size
	}
	isWholeFile := in.OffIn == 0 && in.OffOut == 0 && in.Len >= size && target.file.GetKnownSize() == 0
	if !isWholeFile || size <= maxCopiedSize || result > math.MaxUint32 {
		return 0, fuse.EXDEV
	}
	return uint32(result), fs.extendFile(interrupted, &in.InHeader, target, size, func(ctx context.Context) error {
		_, err := target.file.CloneFrom(ctx, source.file, size)
		if errors.Is(err, syscall.EINVAL) {
			return syscall.EXDEV // Another host has changed the size of the source.
		}
		return err
	})
}
