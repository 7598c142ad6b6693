package cacheguard

import (
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// These rates are a fraction of those on a loaded host; see journal/guard-needs-more-time.md.
const (
	revokedFilesPerSecond  = 2500
	droppedBytesPerSecond  = 1 << 30
	unmappedBytesPerSecond = 4 << 30
	// minSearchedBytes is the size of the cache below which its mappings are not counted, because that reads the maps of every process.
	minSearchedBytes = 64 << 20
)

// EstimateLeaseExtension returns by how much the revocation of these files can outlast coherence.PushLeaseDuration.
// cachedBytesByNode bounds the cached bytes of each guarded file on device. The result is 0 or a power of two seconds.
func EstimateLeaseExtension(device uint64, cachedBytesByNode map[uint64]uint64) time.Duration {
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
	excess := seconds - (coherence.PushLeaseDuration - fileLeaseDuration).Seconds()
	var extension time.Duration
	for extension.Seconds() < excess && extension < coherence.MaxPushLeaseExtension {
		extension = max(time.Second, 2*extension)
	}
	return extension
}
