package filestate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// censusTimeout is how long TakeCensus waits for a new census.
	censusTimeout = 200 * time.Millisecond
	// A longer census is repeated after censusIntervalFactor times its duration.
	censusIntervalFactor = 10
)

// CensusCounts describes the files that have a mirror on an offline, draining or rolled-back data server.
type CensusCounts struct {
	// OfflineCount is the number of files with a mirror on a server that is not up.
	OfflineCount int
	// AtRiskCount is the number of those with at most one reachable complete
	// mirror, and LastCopyCount the number that Counts.LastCopies includes.
	AtRiskCount, LastCopyCount int
	// RepairCount and RepairBytes cover the files of dead, draining and rolled-back servers, queued or not.
	// Queueing writes a record for each file, so the queue alone can understate them for a long time.
	RepairCount int
	RepairBytes uint64
	// IsLowerBound means that the first census of these servers has not ended.
	IsLowerBound bool
	// completedRepairs is Counts.CompletedRepairs at the end of the census.
	completedRepairs uint64
}

// censusScope has the sorted stores whose files a census reads.
type censusScope struct{ offlineStores, repairStores []object.StoreID }

func (t *Table) getCensusScope() (scope censusScope) {
	for _, view := range t.registry.ListViews() {
		if view.State != recovery.ServerUp {
			scope.offlineStores = append(scope.offlineStores, view.Store)
		}
		if view.IsEvacuated() || view.NeedsRollbackScan {
			scope.repairStores = append(scope.repairStores, view.Store)
		}
	}
	slices.Sort(scope.offlineStores)
	slices.Sort(scope.repairStores)
	return scope
}

func (s censusScope) isEqual(other censusScope) bool {
	return slices.Equal(s.offlineStores, other.offlineStores) && slices.Equal(s.repairStores, other.repairStores)
}

func (s censusScope) listStores() []object.StoreID {
	stores := slices.Concat(s.offlineStores, s.repairStores)
	slices.Sort(stores)
	return slices.Compact(stores)
}

// census counts the files of one set of servers. It reads only those servers'
// indexes and files, and only on request, so a healthy cluster pays nothing for it.
type census struct {
	scope  censusScope
	cancel context.CancelFunc
	// counts is the previous result for the same servers, or else a lower bound, until done is closed.
	counts atomic.Pointer[CensusCounts]
	done   chan struct{}
	// expiry is valid once done is closed.
	expiry time.Time
}

// censusCache holds the latest census.
type censusCache struct {
	mutex  sync.Mutex
	latest *census
}

// TakeCensus returns the current CensusCounts. If counting takes longer than
// censusTimeout, it returns an earlier result or a lower bound, which is never a false zero.
func (t *Table) TakeCensus() CensusCounts {
	current, isNew := t.getCensus()
	if isNew {
		select {
		case <-current.done:
		case <-time.After(censusTimeout):
		}
	}
	counts := *current.counts.Load()
	if !counts.IsLowerBound && counts.RepairCount > 0 {
		completedCount := min(counts.RepairCount, int(t.counts.completedRepairs.Load()-counts.completedRepairs))
		counts.RepairBytes -= counts.RepairBytes / uint64(counts.RepairCount) * uint64(completedCount)
		counts.RepairCount -= completedCount
	}
	return counts
}

// getCensus returns the census of the current scope, and whether this call has started it.
func (t *Table) getCensus() (current *census, isNew bool) {
	t.censuses.mutex.Lock()
	defer t.censuses.mutex.Unlock()
	current = &census{scope: t.getCensusScope(), done: make(chan struct{})}
	unknownCount := min(1, len(current.scope.offlineStores))
	current.counts.Store(&CensusCounts{OfflineCount: unknownCount, AtRiskCount: unknownCount, IsLowerBound: len(current.scope.listStores()) > 0})
	if previous := t.censuses.latest; previous != nil {
		if previous.scope.isEqual(current.scope) {
			if !previous.isExpired() {
				return previous, false
			}
			current.counts.Store(previous.counts.Load())
		}
		previous.cancel()
	}
	ctx, cancel := context.WithCancel(context.Background())
	current.cancel = cancel
	t.censuses.latest = current
	go t.runCensus(ctx, current)
	return current, true
}

func (c *census) isExpired() bool {
	select {
	case <-c.done:
		return time.Now().After(c.expiry)
	default:
		return false
	}
}

func (t *Table) runCensus(ctx context.Context, c *census) {
	defer close(c.done)
	startTime := time.Now()
	var counts CensusCounts
	for _, store := range c.scope.listStores() {
		isComplete := true
		err := t.ScanStore(store, func(id object.FileID) bool {
			file, err := LoadStoredFile(t.leader, id)
			counts.addFile(&file, store, c.scope)
			if published := c.counts.Load(); counts.OfflineCount > published.OfflineCount || counts.RepairCount > published.RepairCount {
				c.counts.Store(&CensusCounts{
					OfflineCount: max(counts.OfflineCount, published.OfflineCount),
					AtRiskCount:  max(counts.AtRiskCount, published.AtRiskCount), LastCopyCount: counts.LastCopyCount,
					RepairCount: counts.RepairCount, RepairBytes: counts.RepairBytes, IsLowerBound: true,
				})
			}
			isComplete = err == nil && ctx.Err() == nil
			return isComplete
		})
		if err != nil || !isComplete {
			return // The lower bound stays, and the next request counts again.
		}
	}
	counts.completedRepairs = t.counts.completedRepairs.Load()
	c.counts.Store(&counts)
	if duration := time.Since(startTime); duration > censusTimeout {
		c.expiry = time.Now().Add(censusIntervalFactor * duration)
	}
}

// addFile counts file under the first of its stores in each list of scope, so that it counts once.
func (c *CensusCounts) addFile(file *StoredFile, store object.StoreID, scope censusScope) {
	mirrors := file.Record.Mirrors
	isFirstOf := func(stores []object.StoreID) bool {
		index := slices.IndexFunc(mirrors, func(mirror recovery.Mirror) bool { return slices.Contains(stores, mirror.Store) })
		return index >= 0 && mirrors[index].Store == store
	}
	if isFirstOf(scope.repairStores) {
		c.RepairCount++
		c.RepairBytes += file.Record.Length
	}
	if !isFirstOf(scope.offlineStores) {
		return
	}
	c.OfflineCount++
	isOffline := func(mirror recovery.Mirror) bool { return slices.Contains(scope.offlineStores, mirror.Store) }
	available := slices.DeleteFunc(mirrors, func(mirror recovery.Mirror) bool { return isOffline(mirror) || !mirror.IsComplete() })
	if len(available) <= 1 {
		c.AtRiskCount++
		if file.priority == PriorityLastCopy {
			c.LastCopyCount++
		}
	}
}
