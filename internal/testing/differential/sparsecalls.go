package differential

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

func (r *run) generateAllocation() call {
	offset := int64(r.chooseExtent())
	length := int64(r.chooseExtent())
	return r.makeDescriptorCall(fmt.Sprintf("fallocate %d bytes at %d", length, offset), func(_ *target, descriptor int) (any, error) {
		return nil, unix.Fallocate(descriptor, 0, offset, length)
	})
}

// generateSparseRead compares the content instead of the offsets, because a file system may report any hole as data.
func (r *run) generateSparseRead() call {
	name := r.chooseFileName()
	return call{name + ": read with SEEK_DATA and SEEK_HOLE", func(t *target) (any, error) {
		descriptor, err := unix.Open(t.getPath(name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		content, err := readDataRanges(descriptor)
		return describeData(content), errors.Join(err, unix.Close(descriptor))
	}}
}

// readDataRanges returns the content of a regular file without reading its holes.
func readDataRanges(descriptor int) ([]byte, error) {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil, err
	}
	content := make([]byte, status.Size)
	for end := int64(0); ; {
		start, err := unix.Seek(descriptor, end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return content, nil
		}
		if err == nil {
			end, err = unix.Seek(descriptor, start, unix.SEEK_HOLE)
		}
		if err != nil {
			return nil, err
		}
		if end <= start || end > status.Size {
			return nil, fmt.Errorf("data from offset %d to %d in a file of %d bytes", start, end, status.Size)
		}
		if _, err := unix.Pread(descriptor, content[start:end], start); err != nil {
			return nil, err
		}
	}
}
