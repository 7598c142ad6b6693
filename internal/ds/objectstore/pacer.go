package objectstore

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxSyncPause = 8 * time.Millisecond
	// maxPacedBlockCount is the largest group whose cost is its sync rather than its bytes.
	maxPacedBlockCount = 64
	// congestionFactor is how much slower than the fastest sync an uncongested one can be.
	congestionFactor = 3
	// socketPollDuration is long enough for the scheduler to poll the sockets before the timer expires.
	socketPollDuration = 30 * time.Microsecond
	// defaultTimerSlack is that of Linux.
	defaultTimerSlack = 50 * time.Microsecond
)

// syncPacer spaces out small syncs on a congested disk. Stores that share a disk
// and sync back to back only queue behind each other; with a pause, each sync
// carries more writes and all of them finish sooner (journal/nightly-speed.md).
type syncPacer struct {
	// interval is Config.SyncInterval. Without it the pause follows each store's own estimate of the congestion.
	// Many stores on one disk then get unequal shares of its syncs, and a write waits for its slower mirror.
	interval time.Duration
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
	if p.interval > 0 {
		return max(0, p.interval-duration)
	}
	return min(2*max(0, duration-congestionFactor*p.fastest), maxSyncPause)
}

// collectWrites returns after pause, once the writes that arrived meanwhile are in the log.
//
// A process with one thread for Go code sleeps without polling its sockets, and then
// serves their requests together. That saves a wake-up and cold caches for each
// request, and delays no stable write, because all of them wait for the next sync.
func collectWrites(pause time.Duration) {
	if !isSingleThreaded() {
		time.Sleep(pause)
		return
	}
	runtime.Gosched() // The waiters of the last sync send their replies.
	// The timer slack of a local cluster is meant for the runtime's monitor thread, and would extend the pause.
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(defaultTimerSlack), 0)
	duration := unix.NsecToTimespec(int64(pause))
	// A signal only shortens the pause.
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
	time.Sleep(socketPollDuration)
}

func isSingleThreaded() bool { return runtime.GOMAXPROCS(0) == 1 }
