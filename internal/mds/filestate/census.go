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
	// censusTimeout is how long CountOfflineFiles waits for a new census.
	censusTimeout = 200 * time.Millisecond
	// A longer census is repeated after censusIntervalFactor times its duration.
	censusIntervalFactor = 10
)

// OfflineCounts describes the files that have a mirror on a data server that is not up.
type OfflineCounts struct {
	FileCount int
	// AtRiskCount is the number of those with at most one reachable complete
	// mirror, and LastCopyCount the number that Counts.LastCopies includes.
	AtRiskCount, LastCopyCount int
}

// census counts the files of one set of offline servers. It reads only those servers'
// indexes and files, and only on request, so a healthy cluster pays nothing for it.
type census struct {
	offlineStores []object.StoreID
	cancel        context.CancelFunc
	// counts is the previous result for the same servers, or else a lower bound, until done is closed.
	counts atomic.Pointer[OfflineCounts]
	done   chan struct{}
	// expiry is valid once done is closed.
	expiry time.Time
}

// censusCache holds the latest census.
type censusCache struct {
	mutex  sync.Mutex
	latest *census
}

// CountOfflineFiles returns the current OfflineCounts. If counting takes longer than
// censusTimeout, it returns an earlier result or a lower bound, which is never a false zero.
func (t *Table) CountOfflineFiles() OfflineCounts {
	current, isNew := t.getCensus()
	if isNew {
		select {
		case <-current.done:
		case <-time.After(censusTimeout):
		}
	}
	return *current.counts.Load()
}

// getCensus returns the census of the servers that are offline now, and whether this call has started it.
func (t *Table) getCensus() (current *census, isNew bool) {
	t.censuses.mutex.Lock()
	defer t.censuses.mutex.Unlock()
	current = &census{done: make(chan struct{})}
	for _, view := range t.registry.ListViews() {
		if view.State != recovery.ServerUp {
			current.offlineStores = append(current.offlineStores, view.Store)
		}
	}
	slices.Sort(current.offlineStores)
	unknownCount := min(1, len(current.offlineStores))
	current.counts.Store(&OfflineCounts{FileCount: unknownCount, AtRiskCount: unknownCount})
	if previous := t.censuses.latest; previous != nil {
		if slices.Equal(previous.offlineStores, current.offlineStores) {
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
	var counts OfflineCounts
	for _, store := range c.offlineStores {
		isComplete := true
		err := t.ScanStore(store, func(id object.FileID) bool {
			file, err := LoadStoredFile(t.leader, id)
			counts.addFile(&file, store, c.offlineStores)
			if published := c.counts.Load(); counts.FileCount > published.FileCount {
				c.counts.Store(&OfflineCounts{counts.FileCount, max(counts.AtRiskCount, published.AtRiskCount), counts.LastCopyCount})
			}
			isComplete = err == nil && ctx.Err() == nil
			return isComplete
		})
		if err != nil || !isComplete {
			return // The lower bound stays, and the next request counts again.
		}
	}
	c.counts.Store(&counts)
	if duration := time.Since(startTime); duration > censusTimeout {
		c.expiry = time.Now().Add(censusIntervalFactor * duration)
	}
}

// addFile counts file if store has its first offline mirror, so that each file counts once.
func (c *OfflineCounts) addFile(file *StoredFile, store object.StoreID, offlineStores []object.StoreID) {
	mirrors := file.Record.Mirrors
	isOffline := func(mirror recovery.Mirror) bool { return slices.Contains(offlineStores, mirror.Store) }
	if index := slices.IndexFunc(mirrors, isOffline); index < 0 || mirrors[index].Store != store {
		return
	}
	c.FileCount++
	available := slices.DeleteFunc(mirrors, func(mirror recovery.Mirror) bool { return isOffline(mirror) || !mirror.IsComplete() })
	if len(available) <= 1 {
		c.AtRiskCount++
		if file.priority == PriorityLastCopy {
			c.LastCopyCount++
		}
	}
}
