// Package repair schedules and performs the fences and copies that package
// recovery plans. It makes no decision about their order within a file.
package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxBackgroundFileCount limits the files of one priority from the stored queue that are in progress.
const maxBackgroundFileCount = 2048

// Config holds the dependencies of a Scheduler.
type Config struct {
	Leader    *metastore.Leader
	Namespace *namespace.Namespace
	Registry  *serverregistry.Registry
	Files     *filestate.Table
	Logger    *slog.Logger
}

// Scheduler runs one goroutine for each file whose plan can make progress. A
// blocked file leaves memory, and the next scan of the stored queue retries it.
type Scheduler struct {
	Config
	ctx context.Context
	// rescans wakes the scan of each priority's queue.
	rescans     map[filestate.Priority]chan struct{}
	bytesCopied atomic.Uint64
	meter       rateMeter
	rebalancer  rebalancer
	// reportedDamage maps a store to the damageVersion of its last complete scan.
	reportedDamage sync.Map
	// offlineTargetsByFile maps each file that has reserved space without a driver to the states of the servers that it waits for.
	offlineTargetsByFile sync.Map

	mutex     sync.Mutex
	copySlots map[copyClass]*copySlots
	pacers    map[object.StoreID]*pacer
	blockers  map[object.FileID]blockedFile
	// hasOmittedBlockers means that blockers has overflowed.
	hasOmittedBlockers bool
	// scanned holds the condition for which each server's files were last scanned.
	scanned map[object.StoreID]serverCondition
}

// New returns a Scheduler whose work ends with ctx.
func New(ctx context.Context, config Config) *Scheduler {
	return &Scheduler{
		Config: config, ctx: ctx,
		rescans: map[filestate.Priority]chan struct{}{
			filestate.PriorityLastCopy:     make(chan struct{}, 1),
			filestate.PriorityRepair:       make(chan struct{}, 1),
			filestate.PriorityVerification: make(chan struct{}, 1),
		},
		copySlots: map[copyClass]*copySlots{},
		pacers:    map[object.StoreID]*pacer{},
		blockers:  map[object.FileID]blockedFile{},
		scanned:   map[object.StoreID]serverCondition{},
	}
}

// Run finds the work that no client request triggers, until the context of New ends.
func (s *Scheduler) Run() {
	var tasks sync.WaitGroup
	tasks.Go(s.watchActiveFiles)
	tasks.Go(s.watchServers)
	tasks.Go(s.watchDamage)
	tasks.Go(s.watchReservations)
	tasks.Go(s.watchFailureDomains)
	tasks.Go(s.measureRate)
	for priority := range s.rescans {
		tasks.Go(func() { s.drainQueue(priority) })
	}
	tasks.Wait()
}

// Schedule runs the plan of a locked entry, if it has anything to do.
func (s *Scheduler) Schedule(entry *filestate.Entry) {
	if entry.Driver != nil || entry.File.NeedsPlan() {
		s.startDriver(entry, nil)
	}
}

// GetBytesCopied returns the number of bytes that repairs have copied in this term.
func (s *Scheduler) GetBytesCopied() uint64 { return s.bytesCopied.Load() }

func (s *Scheduler) getCopySlots(planned recovery.Copy) *copySlots {
	class := copyClass{target: planned.Target.Store, isSmall: planned.Length <= smallCopyBytes}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copySlots[class] == nil {
		s.copySlots[class] = newCopySlots(class)
	}
	return s.copySlots[class]
}

func (s *Scheduler) getPacer(store object.StoreID) *pacer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pacers[store] == nil {
		s.pacers[store] = &pacer{getRate: func() uint64 { return s.Registry.GetView(store).Health.CopyRate }}
	}
	return s.pacers[store]
}

// signal wakes the reader of a channel with a buffer of one.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
