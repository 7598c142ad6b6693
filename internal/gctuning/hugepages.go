package gctuning

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// The populated part of the region is ahead of the heap by the heap's size, up to maxLookaheadBytes.
	maxLookaheadBytes   = 128 << 20
	populateInterval    = 20 * time.Millisecond
	populateThreadCount = 4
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
	start := uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, sizeBytes))))
	debug.FreeOSMemory()
	if err := adviseMemory(start, uintptr(sizeBytes), unix.MADV_HUGEPAGE); err != nil {
		return err
	}
	go populateAhead(start, uintptr(sizeBytes))
	return nil
}

func adviseMemory(start, sizeBytes, advice uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, sizeBytes, advice); errno != 0 {
		return os.NewSyscallError("madvise", errno)
	}
	return nil
}

// populateAhead faults in the pages of a region before the heap grows into them, which
// changes no content. All allocating threads would otherwise wait for the same page.
// It ends with the region, or if the kernel refuses.
func populateAhead(start, sizeBytes uintptr) {
	for offset := uintptr(0); offset+hugePageBytes <= sizeBytes; time.Sleep(populateInterval) {
		heapBytes := readHeapBytes()
		var threads errgroup.Group
		threads.SetLimit(populateThreadCount)
		for end := min(heapBytes+min(heapBytes, maxLookaheadBytes), sizeBytes); offset+hugePageBytes <= end; offset += hugePageBytes {
			page := start + offset
			threads.Go(func() error { return adviseMemory(page, hugePageBytes, unix.MADV_POPULATE_WRITE) })
		}
		if threads.Wait() != nil {
			return
		}
	}
}

// readHeapBytes returns the memory that the runtime has used and not released.
func readHeapBytes() uintptr {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return uintptr(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}
