package durabledir

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// InvalidBirthTime differs from every result of ReadBirthTime.
const InvalidBirthTime = -1

// ReadBirthTime returns the creation time of file in nanoseconds, which no copy preserves. It is 0 if unknown.
func ReadBirthTime(file vfs.File) int64 {
	var status unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
