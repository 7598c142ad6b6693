package fusefs

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// kernelReadAheadSize replaces the kernel's 128 KiB, so that a stream is read in full requests.
const kernelReadAheadSize = maxRequestSize

// raiseKernelReadAhead needs root, because the FUSE protocol can only lower the value.
func raiseKernelReadAhead(mountPoint string) error {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, mountPoint, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return fmt.Errorf("statx %s: %w", mountPoint, err)
	}
	path := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", status.Dev_major, status.Dev_minor)
	return os.WriteFile(path, []byte(strconv.Itoa(kernelReadAheadSize>>10)), 0)
}
