// Package gctuning makes garbage collections rare in a process whose live heap
// is small compared with its allocation rate.
package gctuning

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultPercent = 100
	// minLiveBytes is the heap size that the runtime assumes for a smaller heap.
	minLiveBytes = 4 << 20
	// liveHeapAllowance extends the huge pages of a process with little headroom, in bytes.
	liveHeapAllowance = 64 << 20
)

// ConfigureHeap calls RequestHugePages and SetMinimumHeadroom for a long-running process.
func ConfigureHeap(headroomBytes uint64, logger *slog.Logger) {
	if err := RequestHugePages(int(2*headroomBytes + liveHeapAllowance)); err != nil {
		logger.Debug("the heap uses no huge pages", "error", err)
	}
	SetMinimumHeadroom(headroomBytes)
}

// SetMinimumHeadroom lets the heap grow by headroomBytes between collections, or
// by its live size if that is more. It has no effect if GOGC is set. GOMEMLIMIT
// still applies. A process calls it at most once.
func SetMinimumHeadroom(headroomBytes uint64) {
	if os.Getenv("GOGC") == "" {
		updatePercent(headroomBytes)
	}
}

// updatePercent sets the GC percentage, and runs again after the next collection.
func updatePercent(headroomBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computePercent(samples[0].Value.Uint64()+samples[1].Value.Uint64(), headroomBytes))
	// An object with a pointer is never combined with others by the allocator.
	runtime.AddCleanup(new(*byte), updatePercent, headroomBytes)
}

func computePercent(liveBytes, headroomBytes uint64) int {
	return int(max(100*headroomBytes/max(liveBytes, minLiveBytes), defaultPercent))
}
