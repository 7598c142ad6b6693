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
	// cleaningDelay is how long after a purge a full server may still be rewriting its segments.
	cleaningDelay = 5 * time.Second

	// anyStore stands for all servers, on behalf of a writer that has found no space.
	anyStore object.StoreID = 0
)

// requestSpace is called instead of returning ENOSPC. It reports whether the writer should wait.
func (c *Collector) requestSpace() bool {
	hasData := c.Namespace.GetLatestTrashDataTime() != c.emptiedTime.Load()
	c.isSpaceRequested.Store(true)
	purgeTime := c.purgeTime.Load()
	return hasData || purgeTime != nil && time.Since(*purgeTime) < cleaningDelay
}

// findDeficits returns the bytes to free on each server.
func (c *Collector) findDeficits() map[object.StoreID]int64 {
	deficitByStore := map[object.StoreID]int64{}
	isRequested := c.isSpaceRequested.Swap(false)
	for _, view := range c.Registry.ListViews() {
		if view.State != recovery.ServerUp || view.IsDraining {
			continue
		}
		// The capacity can include what other programs use of the disk, which no purge frees.
		freeBytes := int64(view.Health.FreeBytes)
		percentBytes := (freeBytes + int64(view.Health.LiveBytes)) / 100
		if freeBytes < minFreePercent*percentBytes {
			deficitByStore[view.Store] = goalFreePercent*percentBytes - freeBytes
		}
		// A large file can lack a new server although only its own is short of space.
		if isRequested {
			deficitByStore[anyStore] += percentBytes * (goalFreePercent - minFreePercent) / recovery.MinimumMirrorCount
		}
	}
	return deficitByStore
}

// freeSpace purges the oldest files that have data on a server with a deficit.
func (c *Collector) freeSpace(ctx context.Context) error {
	deficitByStore := c.findDeficits()
	dataTime := c.Namespace.GetLatestTrashDataTime()
	previousPurgeTime := c.purgeTime.Load()
	// An entry appears shortly after its deletion time, so the cursors stay behind the present.
	completeTime := time.Now().Add(-time.Second).UnixNano()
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
	if _, isUnsatisfied := deficitByStore[anyStore]; isUnsatisfied && dataTime <= completeTime {
		c.emptiedTime.Store(dataTime)
	}
	if c.purgeTime.Load() != previousPurgeTime {
		c.Logger.Warn("purged the oldest files of the trash before the end of their retention, because space is short")
		contexttime.Sleep(ctx, reportDelay)
		// A request from before the report says nothing about what is still missing.
		c.isSpaceRequested.Store(false)
	}
	return nil
}

// purgeIfNeeded purges entry if that can reduce a deficit, and removes the deficits that are covered.
func (c *Collector) purgeIfNeeded(entry *namespace.TrashEntry, deficitByStore map[object.StoreID]int64) error {
	file, err := filestate.LoadStoredFile(c.Leader, entry.Inode.ID)
	if err != nil || len(file.Record.Mirrors) == 0 {
		return err
	}
	stores := []object.StoreID{anyStore}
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
	if isReleased, err := c.PurgeEntry(entry); !isReleased {
		return err
	}
	c.purgeTime.Store(new(time.Now()))
	for _, store := range stores {
		deficitByStore[store] -= int64(max(entry.Inode.Size, file.Record.Length, object.BlockSize))
		if deficitByStore[store] <= 0 {
			delete(deficitByStore, store)
		}
	}
	return nil
}
