package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// balanceTolerance is the fraction by which a server may exceed its share of the data.
	balanceTolerance = 0.05
	// A rebalance adds a move only while the repair backlog is below both limits.
	maxRebalanceFileCount = 256
	maxRebalanceBytes     = 4 << 30
	// maxRebalancePassCount ends a rebalance that clients keep undoing.
	maxRebalancePassCount = 8
	// idleCheckCount checks without pending work let the servers' probes show their new usage.
	idleCheckCount = 5
)

// RebalanceStatus describes the running or the latest rebalance of this term.
type RebalanceStatus struct {
	IsActive               bool
	MovedCount, MovedBytes uint64
}

// rebalancer holds the state of the one rebalance that may run.
type rebalancer struct {
	mutex  sync.Mutex
	status RebalanceStatus
	cancel context.CancelFunc
	// isRequested is the argument of the latest SetRebalancing.
	isRequested bool
}

// GetRebalanceStatus returns the progress of the rebalance.
func (s *Scheduler) GetRebalanceStatus() RebalanceStatus {
	s.rebalancer.mutex.Lock()
	defer s.rebalancer.mutex.Unlock()
	return s.rebalancer.status
}

// SetRebalancing starts a rebalance unless one is running, or stops it. Moves
// that have started are durable repairs and always finish.
func (s *Scheduler) SetRebalancing(isActive bool) {
	r := &s.rebalancer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRequested = isActive
	switch {
	case r.status.IsActive && !isActive:
		r.cancel()
	case !r.status.IsActive && isActive:
		s.startRebalance()
	}
}

// startRebalance requires rebalancer.mutex.
func (s *Scheduler) startRebalance() {
	r := &s.rebalancer
	ctx, cancel := context.WithCancel(s.ctx)
	r.status, r.cancel = RebalanceStatus{IsActive: true}, cancel
	go func() {
		defer cancel()
		s.logFailure("rebalance failed", s.rebalanceServers(ctx))
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.status.IsActive = false
		if r.isRequested && ctx.Err() != nil && s.ctx.Err() == nil {
			// A start arrived while this rebalance was stopping.
			s.startRebalance()
		}
	}()
}

// serverLoad is the projected usage of a server during one pass.
type serverLoad struct {
	store object.StoreID
	// shareBytes is the server's part of all data, in proportion to its capacity.
	shareBytes float64
	// excessBytes is negative for a server below its share.
	excessBytes float64
}

// rebalanceServers makes passes until one finds no move.
func (s *Scheduler) rebalanceServers(ctx context.Context) error {
	for passCount := 0; s.waitUntilIdle(ctx) && passCount < maxRebalancePassCount; passCount++ {
		before, registryVersion := s.GetRebalanceStatus().MovedCount, s.Registry.GetRegistryVersion()
		loads := s.measureLoads()
		for _, source := range slices.Clone(loads) {
			if source.excessBytes > balanceTolerance*source.shareBytes {
				if err := s.moveExcess(ctx, source, loads); err != nil {
					return err
				}
			}
		}
		// A server that has returned during the pass is missing from loads.
		if s.GetRebalanceStatus().MovedCount == before && s.Registry.GetRegistryVersion() == registryVersion {
			break
		}
	}
	return nil
}

// waitUntilIdle waits for the repairs that can proceed, and reports whether ctx continues.
func (s *Scheduler) waitUntilIdle(ctx context.Context) bool {
	for idleCount := 0; idleCount < idleCheckCount && ctx.Err() == nil && s.waitForCheck(nil); idleCount++ {
		if s.hasRunnableRepairs() {
			idleCount = -1
		}
	}
	return ctx.Err() == nil
}

func (s *Scheduler) measureLoads() (loads []*serverLoad) {
	var totalBytes, totalCapacity float64
	for _, view := range s.Registry.ListViews() {
		if view.State == recovery.ServerUp && view.Policy == serverregistry.PolicyActive && view.Health.CapacityBytes > 0 {
			live, capacity := float64(view.Health.LiveBytes), float64(view.Health.CapacityBytes)
			loads = append(loads, &serverLoad{store: view.Store, shareBytes: capacity, excessBytes: live})
			totalBytes, totalCapacity = totalBytes+live, totalCapacity+capacity
		}
	}
	for _, load := range loads {
		load.shareBytes *= totalBytes / totalCapacity
		load.excessBytes -= load.shareBytes
	}
	return loads
}

func (s *Scheduler) isBacklogLong() bool {
	counts := s.Files.GetCounts()
	isLong := counts.LastCopies > 0 || counts.PendingRepairs >= maxRebalanceFileCount || counts.RepairBytes >= maxRebalanceBytes
	return isLong && s.hasRunnableRepairs()
}

// hasUnqueuedFilesAtRisk reports whether an offline server leaves a file at risk that isBacklogLong does not count.
// The count reads that server's files, so it is skipped at checkedVersion, the registry version of the latest false result.
func (s *Scheduler) hasUnqueuedFilesAtRisk(checkedVersion *uint64) bool {
	version := s.Registry.GetRegistryVersion()
	if version == *checkedVersion {
		return false
	}
	if offline := s.Files.TakeCensus(); offline.AtRiskCount > offline.LastCopyCount {
		return true
	}
	*checkedVersion = version
	return false
}

// hasRunnableRepairs reports whether a pending repair is not blocked. A rebalance must not
// wait for blocked ones: it may be what frees their targets. The list of blockers is
// limited, so if it is full, only the absence of progress shows that all are blocked.
func (s *Scheduler) hasRunnableRepairs() bool {
	blockedCount := len(s.ListBlockers())
	if blockedCount < maxBlockerCount {
		return s.Files.GetCounts().PendingRepairs > blockedCount
	}
	rate := s.GetRate()
	return rate.BytesPerSecond > 0 || rate.FilesPerSecond > 0
}
