package trash

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// A server with less than minFreePercent of its space free loses its oldest trash, up to goalFreePercent.
	minFreePercent  = 10
	goalFreePercent = 15
	// reportDelay is the time in which a deletion reaches a data server and shows in its free space.
	reportDelay = 2 * time.Second
	// A purge needs a deficit in estimateCount consecutive estimates, because each omits the deletions that begin during its call.
	estimateCount = 3
	// The entries whose blocks other files hold are examined again after rescanPauseFactor times the duration of their scan.
	rescanPauseFactor = 20
)

// purgeCursor spares the scan of the entries that cannot free space on one server.
type purgeCursor struct {
	// position is the deletion time of the last of them.
	position int64
	// expiryTime is zero unless the deletion of another file or of a snapshot can change that.
	expiryTime time.Time
}

// purgeTimes describes the latest purge on one server.
type purgeTimes struct {
	// scheduleTime follows the scheduling of its deletions, and reportTime the report of their space.
	scheduleTime, reportTime time.Time
}

// isPurgePending reports whether the free space of store may not include the latest purge yet.
func (c *Collector) isPurgePending(store object.StoreID) bool {
	times := c.purgeTimesByStore[store]
	if !c.Registry.HasFinishedDeletions(store, times.scheduleTime) {
		times.reportTime = time.Now().Add(reportDelay)
		c.purgeTimesByStore[store] = times
	}
	return time.Now().Before(times.reportTime)
}

// computeDeficit returns the bytes to free on a server that has freeBytes, and on which waiting writers lack missingBytes.
func (c *Collector) computeDeficit(view *serverregistry.View, freeBytes, missingBytes int64) (deficitBytes int64) {
	// The capacity can include what other programs use of the disk, which no purge frees.
	percentBytes := int64(view.Health.FreeBytes+view.Health.LiveBytes) / 100
	removedBytes := int64(min(c.loadedKeptBytes, c.getBytesKeptForGrace()))
	if view.State == recovery.ServerUp && !view.IsDraining && freeBytes+removedBytes < minFreePercent*percentBytes {
		deficitBytes = goalFreePercent*percentBytes - freeBytes
	}
	if missingBytes > 0 {
		// The margin covers the dead blocks that the server does not report as free.
		return max(deficitBytes, missingBytes+percentBytes*(goalFreePercent-minFreePercent))
	}
	return deficitBytes
}

// findDeficits returns the bytes to free on each server, given what waiting writers lack. The unfinished deletions count as free space.
func (c *Collector) findDeficits(ctx context.Context, writerDeficitByStore map[object.StoreID]recovery.Deficit) map[object.StoreID]int64 {
	deficitByStore := map[object.StoreID]int64{}
	for _, view := range c.Registry.ListViews() {
		deficitBytes := c.computeDeficit(view, int64(view.Health.FreeBytes), int64(writerDeficitByStore[view.Store].Bytes))
		if !c.isPurgePending(view.Store) && deficitBytes > 0 {
			deficitByStore[view.Store] = deficitBytes
		}
	}
	for range estimateCount {
		shortStores := map[object.StoreID][]object.ID{}
		for store := range deficitByStore {
			shortStores[store] = nil
		}
		clear(deficitByStore)
		for store, estimate := range c.requestEstimates(ctx, shortStores) {
			// The deletions that a writer has waited for may have ended since its request.
			requested := writerDeficitByStore[store]
			gainedBytes := max(int64(estimate.PendingBytes), int64(estimate.FreeBytes)-int64(requested.Server.FreeBytes))
			if deficitBytes := c.computeDeficit(c.Registry.GetView(store), int64(estimate.FreeBytes), int64(requested.Bytes)-gainedBytes); deficitBytes > 0 {
				deficitByStore[store] = deficitBytes
			}
		}
	}
	return deficitByStore
}

// freeSpace purges the oldest files that free space on a server with a deficit.
func (c *Collector) freeSpace(ctx context.Context) error {
	writerDeficitByStore, err := c.findWriterDeficits(ctx)
	if err != nil {
		return err
	}
	scan := candidateScan{Collector: c, bytesByStore: c.findDeficits(ctx, writerDeficitByStore)}
	scan.visit = scan.purgeCandidate
	c.hasReleasedFile = false
	// An entry appears shortly after its deletion time, so the cursors stay behind the present.
	startTime := time.Now()
	completeTime := startTime.Add(-time.Second).UnixNano()
	if c.isGraceActive() {
		completeTime, scan.isExcluded = 0, c.mayBeOpen
	}
	position := int64(math.MaxInt64)
	for store := range scan.bytesByStore {
		// A repair may have moved older entries to the server of a waiting writer.
		if cursor := c.cursorByStore[store]; writerDeficitByStore[store].Bytes > 0 || !cursor.expiryTime.IsZero() && startTime.After(cursor.expiryTime) {
			delete(c.cursorByStore, store)
		}
		position = min(position, c.cursorByStore[store].position)
	}
	if position, err = scan.scanEntries(ctx, position); err != nil {
		return err
	}
	for store := range scan.bytesByStore {
		cursor := c.cursorByStore[store]
		if cursor.position = max(cursor.position, min(position, completeTime)); scan.hasHeldEntries && cursor.expiryTime.IsZero() {
			cursor.expiryTime = time.Now().Add(reportDelay + rescanPauseFactor*time.Since(startTime))
		}
		c.cursorByStore[store] = cursor
	}
	if c.hasReleasedFile {
		c.Logger.Warn("purged the oldest files of the trash before the end of their retention, because space is short")
		// A request from before the purge says nothing about what is still missing.
		c.takeShortages()
		contexttime.Sleep(ctx, reportDelay)
	}
	return nil
}

// purgeCandidate subtracts the space of the last entry of a file from the deficits.
func (s *candidateScan) purgeCandidate(found *candidate) error {
	entry, err := s.Namespace.GetTrashEntry(found.key)
	isReleased := false
	if err == nil {
		isReleased, err = s.PurgeEntry(&entry)
	}
	if errors.Is(err, namespace.ErrNotInTrash) {
		return nil
	} else if !isReleased {
		return err
	}
	s.hasReleasedFile = true
	for _, mirror := range found.mirrors {
		s.Registry.RecordReleasedSpace(mirror.store, mirror.Bytes)
		s.purgeTimesByStore[mirror.store] = purgeTimes{scheduleTime: time.Now().Add(reportDelay / 2)}
		s.subtractBytes(mirror.store, int64(mirror.Bytes))
	}
	return nil
}
