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
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // One collection is enough.
	defer debug.FreeOSMemory()
	return os.NewSyscallError("madvise", unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE))
}
