package gctuning

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// RequestHugePages asks the kernel to back the next sizeBytes of the heap with
// transparent huge pages. It reserves only address space. Call it at start-up.
//
// The kernel frees the memory of a killed process before it closes its sockets and
// file locks, so the page count delays every restart; see journal/restart-speed.md.
// The runtime has no such setting, but the advice on a large allocation outlasts it,
// and the runtime reuses the lowest free addresses first.
func RequestHugePages(sizeBytes int) error {
	// The runtime aborts if the kernel refuses its mapping, as it does on a host with less memory.
	probe, err := unix.Mmap(-1, 0, 2*sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	if err := unix.Munmap(probe); err != nil {
		return os.NewSyscallError("munmap", err)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // One collection is enough.
	defer debug.FreeOSMemory()
	return os.NewSyscallError("madvise", unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE))
}
