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
func raiseKernelReadAhead(device uint64) error {
	path := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(device), unix.Minor(device))
	return os.WriteFile(path, []byte(strconv.Itoa(kernelReadAheadSize>>10)), 0)
}
