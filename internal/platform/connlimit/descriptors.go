package connlimit

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxReservedDescriptorCount costs 512 KiB of kernel memory.
const maxReservedDescriptorCount = 1 << 16

// ReserveDescriptors enlarges the descriptor table of this process in one step.
//
// Linux otherwise doubles it on demand, and each time blocks every accept, dial and
// open for an RCU grace period, which lasts 10 ms or more. This call waits for one.
func ReserveDescriptors() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxReservedDescriptorCount))-1)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	return os.NewSyscallError("close", unix.Close(highest))
}
