package trash

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// A server with less than minFreePercent of its space free loses its oldest trash, up to goalFreePercent.
	minFreePercent  = 10
	goalFreePercent = 15
	// reportDelay is the time in which a deletion reaches a data server and shows in its free space.
	reportDelay = 2 * time.Second
)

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

// findDeficits returns the bytes to free on each server, given those that waiting writers lack.
func (c *Collector) findDeficits(writerDeficitByStore map[object.StoreID]uint64) map[object.StoreID]int64 {
	deficitByStore := map[object.StoreID]int64{}
	for _, view := range c.Registry.ListViews() {
		if c.isPurgePending(view.Store) {
			continue
		}
		// The capacity can include what other programs use of the disk, which no purge frees.
		freeBytes := int64(view.Health.FreeBytes)
		percentBytes := (freeBytes + int64(view.Health.LiveBytes)) / 100
		removedBytes := int64(min(c.loadedKeptBytes, c.getBytesKeptForGrace()))
		if view.State == recovery.ServerUp && !view.IsDraining && freeBytes+removedBytes < minFreePercent*percentBytes {
			deficitByStore[view.Store] = goalFreePercent*percentBytes - freeBytes
		}
		if missingBytes, isRequested := writerDeficitByStore[view.Store]; isRequested {
			// The margin covers the dead blocks that the server does not report as free.
			deficitByStore[view.Store] = max(deficitByStore[view.Store], int64(missingBytes)+percentBytes*(goalFreePercent-minFreePercent))
			c.cursorByStore[view.Store] = 0 // A repair may have moved older entries to the server.
		}
	}
	return deficitByStore
}

// freeSpace purges the oldest files that have data on a server with a deficit.
func (c *Collector) freeSpace(ctx context.Context) error {
	writerDeficitByStore, err := c.findWriterDeficits(ctx)
	if err != nil {
		return err
	}
	deficitByStore := c.findDeficits(writerDeficitByStore)
	c.hasReleasedFile = false
	// An entry appears shortly after its deletion time, so the cursors stay behind the present.
	completeTime := time.Now().Add(-time.Second).UnixNano()
	if c.isGraceActive() {
		completeTime = 0 // The entries that may be open are skipped.
	}
	position := int64(math.MaxInt64)
	for store := range deficitByStore {
		position = min(position, c.cursorByStore[store])
	}
	for len(deficitByStore) > 0 {
		keys, err := c.Namespace.ListOldestTrash(position, pageLength)
		if err != nil {
			return err
		}
		if len(keys) == 0 {
			break
		}
		if err := c.visitEntries(ctx, keys, func(entry *namespace.TrashEntry) error { return c.purgeIfNeeded(entry, deficitByStore) }); err != nil {
			return err
		}
		position = keys[len(keys)-1].DeletionTime
		for store := range deficitByStore {
			c.cursorByStore[store] = max(c.cursorByStore[store], min(position, completeTime))
		}
	}
	if c.hasReleasedFile {
		c.Logger.Warn("purged the oldest files of the trash before the end of their retention, because space is short")
		// A request from before the purge says nothing about what is still missing.
		c.takeShortages()
		contexttime.Sleep(ctx, reportDelay)
	}
	return nil
}

// purgeIfNeeded purges entry if that can reduce a deficit, and removes the deficits that are covered.
func (c *Collector) purgeIfNeeded(entry *namespace.TrashEntry, deficitByStore map[object.StoreID]int64) error {
	file, err := filestate.LoadStoredFile(c.Leader, entry.Inode.ID)
	if err != nil || len(file.Record.Mirrors) == 0 {
		return err
	}
	var stores []object.StoreID
	for _, mirror := range file.Record.Mirrors {
		stores = append(stores, mirror.Store)
	}
	stores = slices.DeleteFunc(stores, func(store object.StoreID) bool {
		_, hasDeficit := deficitByStore[store]
		return !hasDeficit
	})
	if len(stores) == 0 {
		return nil
	}
	if c.isGraceActive() {
		if mayBeOpen, err := c.mayBeOpen(entry); mayBeOpen || err != nil {
			return err
		}
	}
	if isReleased, err := c.PurgeEntry(entry); !isReleased {
		return err
	}
	c.hasReleasedFile = true
	byteCount := max(entry.Inode.GetSpaceUsed(), object.BlockSize)
	for _, store := range stores {
		c.Registry.RecordReleasedSpace(store, byteCount)
		c.purgeTimesByStore[store] = purgeTimes{scheduleTime: time.Now().Add(reportDelay / 2)}
		deficitByStore[store] -= int64(byteCount)
		if deficitByStore[store] <= 0 {
			delete(deficitByStore, store)
		}
	}
	return nil
}
