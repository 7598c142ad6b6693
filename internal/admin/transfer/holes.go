package transfer

import (
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// skipHole moves input, whose position is offset, to its next data or else to its end. It returns the
// distance, which is 0 for a reader that cannot tell.
func skipHole(input io.Reader, offset int64) (int64, error) {
	var findData func() (int64, error)
	var getSize func() (int64, error)
	switch file := input.(type) {
	case remoteFile:
		findData = func() (int64, error) { return file.FindData(file.ctx, offset) }
		getSize = func() (int64, error) {
			attributes, err := file.GetAttributes(file.ctx)
			return int64(attributes.Size), err
		}
	case *os.File:
		info, err := file.Stat()
		if err != nil || !info.Mode().IsRegular() {
			return 0, err
		}
		findData = func() (int64, error) { return file.Seek(offset, unix.SEEK_DATA) }
		getSize = func() (int64, error) { return info.Size(), nil }
	default:
		return 0, nil
	}
	// The size precedes the search, so that no concurrent append is taken for a hole.
	size, err := getSize()
	if err != nil || size <= offset {
		return 0, err
	}
	end, err := findData()
	if errors.Is(err, syscall.ENXIO) {
		end = size
	} else if err != nil {
		return 0, nil // The file system cannot seek data, or the next read reports the error.
	}
	_, err = input.(io.Seeker).Seek(end, io.SeekStart)
	return end - offset, err
}
