package cacheguard

import (
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// These rates are a fraction of those on a loaded host; see journal/guard-needs-more-time.md.
const (
	revokedFilesPerSecond  = 2500
	droppedBytesPerSecond  = 1 << 30
	unmappedBytesPerSecond = 4 << 30
	// minSearchedBytes is the size of the cache below which its mappings are not counted, because that reads the maps of every process.
	minSearchedBytes = 64 << 20
	// searchLoadFactor is the assumed ratio of a search's duration to its processor time.
	searchLoadFactor = 4
	// searchIntervalFactor limits the measurements of the search to a hundredth of one processor.
	searchIntervalFactor = 100
)

// SearchTimer estimates the duration of the guard's search for dirty pages, which depends on all processes of the host. The zero value is ready for use.
type SearchTimer struct {
	processorTime time.Duration
	expiry        time.Time
}

// EstimateDuration repeats its measurement once that has expired. needsSearch means that a file on device may have ScopeCleanPages.
func (t *SearchTimer) EstimateDuration(device uint64, needsSearch bool) time.Duration {
	if time.Now().After(t.expiry) {
		if t.processorTime = 0; needsSearch {
			t.processorTime = measureSearch(device)
		}
		t.expiry = time.Now().Add(searchIntervalFactor * t.processorTime)
	}
	return searchLoadFactor * t.processorTime
}

// measureSearch returns processor time, which a pause of the mount does not increase.
func measureSearch(device uint64) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // It fails only for an unknown clock.
	_, _ = findDirtyFiles(device)                               // An error ends the guard's search too.
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}

// EstimateLeaseExtension returns by how much the revocation of these files can outlast coherence.PushLeaseDuration.
// cachedBytesByNode bounds the cached bytes of each guarded file on device, and searchDuration is from a SearchTimer. The result is 0 or a power of two seconds.
func EstimateLeaseExtension(device uint64, cachedBytesByNode map[uint64]uint64, searchDuration time.Duration) time.Duration {
	var cachedBytes, mappedBytes uint64
	for _, count := range cachedBytesByNode {
		cachedBytes += count
	}
	if cachedBytes >= minSearchedBytes {
		// After an error, the mappings that were found count.
		_ = visitMappingProcesses(device, "maps", func(mappings string) {
			for line := range strings.Lines(mappings) {
				if found, isOnDevice := parseMapping(line, device); isOnDevice {
					mappedBytes += min(found.length, cachedBytesByNode[found.inode])
				}
			}
		})
	}
	seconds := float64(len(cachedBytesByNode))/revokedFilesPerSecond + float64(cachedBytes)/droppedBytesPerSecond + float64(mappedBytes)/unmappedBytesPerSecond
	excess := seconds + (searchDuration + fileLeaseDuration - coherence.PushLeaseDuration).Seconds()
	var extension time.Duration
	for extension.Seconds() < excess && extension < coherence.MaxPushLeaseExtension {
		extension = max(time.Second, 2*extension)
	}
	return extension
}
