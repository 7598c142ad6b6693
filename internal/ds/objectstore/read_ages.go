package objectstore

import (
	"sync"
	"sync/atomic"
	"time"
)

// queuedReadDuration is what each concurrent read adds to hungBatchDuration before a read counts as hung.
const queuedReadDuration = 100 * time.Millisecond

// readAges finds a read that hangs while syncs complete. Such a read holds the lock of its object, and so
// the fences of the whole server. Reads are counted in two generations, so they take no lock here.
type readAges struct {
	generation        atomic.Uint32
	countByGeneration [2]atomic.Int64

	mutex sync.Mutex
	// The reads of the previous generation began before switchTime, and are hung after hungTime.
	switchTime, hungTime time.Time
}

// beginRead returns the counter that the end of the read must decrement.
func (a *readAges) beginRead() *atomic.Int64 {
	counter := &a.countByGeneration[a.generation.Load()]
	counter.Add(1)
	return counter
}

// getHungDuration returns a lower bound of the age of a hung read, or zero. It must be called periodically.
func (a *readAges) getHungDuration(now time.Time) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.generation.Load()
	if a.countByGeneration[1-current].Load() == 0 {
		a.generation.Store(1 - current)
		a.switchTime, a.hungTime = now, now.Add(hungBatchDuration+time.Duration(a.countByGeneration[current].Load())*queuedReadDuration)
	} else if now.After(a.hungTime) {
		return now.Sub(a.switchTime)
	}
	return 0
}
