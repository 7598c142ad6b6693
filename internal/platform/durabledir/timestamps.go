package durabledir

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ReadModifyTime returns the mtime of file in nanoseconds. It is 0 if unknown.
func ReadModifyTime(file vfs.File) int64 {
	status := readStatus(file)
	return status.Mtim.Nano()
}

// HasChangeAfterWrite reports whether the ctime of file differs from its mtime. A write makes them equal.
// A copy that preserves the mtime makes them differ, and so do chown, chmod and a rename.
func HasChangeAfterWrite(file vfs.File) bool {
	status := readStatus(file)
	return status.Ctim != status.Mtim
}

// readStatus returns the zero value if the status is unknown.
func readStatus(file vfs.File) (status unix.Stat_t) {
	if file.Fd() == vfs.InvalidFd || unix.Fstat(int(file.Fd()), &status) != nil {
		return unix.Stat_t{}
	}
	return status
}

// TouchFile sets the mtime and the ctime of file to the current time, as a write does. Only Sync makes that durable.
func TouchFile(file vfs.File) error { return setTimestamps(file, nil) }

// SetModifyTime sets the mtime of file, in nanoseconds.
func SetModifyTime(file vfs.File, modifyTime int64) error {
	return setTimestamps(file, &[2]unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modifyTime)})
}

// setTimestamps is futimens, which package unix offers only through /proc.
func setTimestamps(file vfs.File, timestamps *[2]unix.Timespec) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, file.Fd(), 0, uintptr(unsafe.Pointer(timestamps)), 0, 0, 0); errno != 0 {
		return os.NewSyscallError("futimens", errno)
	}
	return nil
}
