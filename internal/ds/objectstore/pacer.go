package objectstore

import "time"

const (
	maxSyncPause = 8 * time.Millisecond
	// maxPacedBlockCount is the largest group whose cost is its sync rather than its bytes.
	maxPacedBlockCount = 64
	// congestionFactor is how much slower than the fastest sync an uncongested one can be.
	congestionFactor = 3
)

// syncPacer spaces out small syncs on a congested disk. Stores that share a disk
// and sync back to back only queue behind each other; with a pause, each sync
// carries more writes and all of them finish sooner (journal/nightly-speed.md).
type syncPacer struct {
	// fastest is the shortest sync so far. It drifts up, so that it follows a disk that slows down.
	fastest time.Duration
}

// computePause returns the pause that should follow a sync of blockCount blocks that took duration.
func (p *syncPacer) computePause(duration time.Duration, blockCount uint64) time.Duration {
	if p.fastest += p.fastest / 4096; p.fastest == 0 || duration < p.fastest {
		p.fastest = duration
	}
	if blockCount > maxPacedBlockCount {
		return 0
	}
	return min(2*max(0, duration-congestionFactor*p.fastest), maxSyncPause)
}
