package metastore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// compactionStartDelay keeps compactions out of the recovery that follows pebble.Open.
const compactionStartDelay = 500 * time.Millisecond

// compactionScheduler limits concurrency as Pebble's default scheduler does, but grants nothing
// until compactionStartDelay after startGranting. With the default, pebble.Open starts pending
// compactions and waits for them, which takes seconds after a crash under load.
type compactionScheduler struct {
	database  pebble.DBForCompaction
	isStarted atomic.Bool
	// wakeup receives a signal when a waiting compaction may be able to run.
	wakeup  chan struct{}
	stop    context.CancelFunc
	granter sync.WaitGroup

	mutex        sync.Mutex
	runningCount int
}

var _ pebble.CompactionScheduler = (*compactionScheduler)(nil)

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{wakeup: make(chan struct{}, 1), stop: func() {}}
}

// startGranting must be called after pebble.Open has returned.
func (s *compactionScheduler) startGranting() {
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.granter.Go(func() {
		waitForDuration(ctx, compactionStartDelay)
		s.isStarted.Store(true)
		for ctx.Err() == nil {
			for ctx.Err() == nil && s.reserveSlot() {
				if !s.database.Schedule(s) {
					s.releaseSlot()
					break
				}
			}
			select {
			case <-s.wakeup:
			case <-ctx.Done():
			}
		}
	})
}

func (s *compactionScheduler) reserveSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStarted.Load() || s.runningCount >= s.database.GetAllowedWithoutPermission() {
		return false
	}
	s.runningCount++
	return true
}

func (s *compactionScheduler) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *compactionScheduler) Unregister() {
	s.stop()
	s.granter.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.reserveSlot() {
		return true, s
	}
	// The granter may hold the last slot for an attempt that has already failed.
	sendSignal(s.wakeup)
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { sendSignal(s.wakeup) }

// The scheduler is also the pebble.CompactionGrantHandle of every compaction.

func (s *compactionScheduler) Started()                                          {}
func (s *compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
func (s *compactionScheduler) Done() {
	s.releaseSlot()
	sendSignal(s.wakeup)
}
