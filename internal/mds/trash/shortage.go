package trash

import (
	"context"
	"errors"
	"math"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Invariant: a writer causes a purge only on the servers that it lacks, and only if the purge can let it continue.

const (
	// censusLifetime bounds the error of a census from repairs, which move mirrors, and from open files, which grow.
	censusLifetime = time.Minute
	// maxShortageCount limits the requests of one check. Every waiting writer repeats its own.
	maxShortageCount = 64
)

// census bounds the bytes that a purge of the whole trash would free on each server. It includes shared blocks, whose other holders can leave at any time.
type census struct {
	bytesByStore map[object.StoreID]uint64
	// addedBytes is a result of Namespace.GetAddedTrashBytes that bytesByStore accounts for.
	addedBytes uint64
	time       time.Time
}

// requestSpace is called instead of returning ENOSPC. It reports whether the writer should wait.
func (c *Collector) requestSpace(shortage recovery.Shortage) bool {
	if c.mayFreeKeptFiles() {
		c.needsKeptFiles.Store(true)
		return true
	}
	wait := c.waits.joinWait(shortage)
	// Steady deletions on other servers keep the upper bound below from ever refusing.
	if wait.isRefused.Load() {
		c.waits.endWait(shortage)
		return false
	}
	latest := c.census.Load()
	uncountedBytes := c.Namespace.GetAddedTrashBytes() - latest.addedBytes + c.getBytesKeptForGrace()
	if latest.addedBytes > 0 && time.Since(latest.time) > censusLifetime {
		uncountedBytes = math.MaxInt64
	}
	if !shortage.CanEndAfterOutage(func(deficit recovery.Deficit) bool {
		return deficit.Bytes <= min(latest.bytesByStore[deficit.Store]+uncountedBytes, c.Registry.GetView(deficit.Store).Health.LiveBytes)
	}) {
		c.waits.endWait(shortage)
		return false
	}
	select {
	case c.shortages <- request{shortage, wait}:
	default:
	}
	return true
}

// getBytesKeptForGrace bounds the space of the removed files that only the grace period keeps, until their deletion has shown.
func (c *Collector) getBytesKeptForGrace() uint64 {
	if c.isGraceSpaceReported.Load() {
		return 0
	}
	return c.Namespace.GetUnclaimedOrphanBytes()
}

func (c *Collector) awaitGraceSpace(ctx context.Context) {
	select {
	case <-c.GraceEnded:
		c.isGraceSpaceReported.Store(contexttime.Sleep(ctx, reportDelay))
	case <-ctx.Done():
	}
}

func (c *Collector) takeShortages() (shortages []request) {
	for range len(c.shortages) {
		shortages = append(shortages, <-c.shortages)
	}
	return shortages
}

// findWriterDeficits returns the largest deficit of a waiting writer on each server whose trash can supply them.
func (c *Collector) findWriterDeficits(ctx context.Context) (map[object.StoreID]recovery.Deficit, error) {
	// An entry appears shortly after its bytes are counted, so a census accounts only for those of the previous check.
	addedBytes := c.previousAddedBytes
	c.previousAddedBytes = c.Namespace.GetAddedTrashBytes()
	c.waits.removeAbandonedWaits()
	shortages := c.takeShortages()
	if len(shortages) == 0 {
		return nil, nil
	}
	bytesByStore, err := c.countBytesByStore(ctx)
	if err != nil {
		return nil, err
	}
	c.census.Store(&census{bytesByStore: bytesByStore, addedBytes: addedBytes, time: time.Now()})
	// The data servers are asked only about the deficits that the bound admits.
	neededByStore := map[object.StoreID]int64{}
	for _, shortage := range shortages {
		for _, deficit := range shortage.Deficits {
			if deficit.Bytes > 0 && deficit.Bytes <= bytesByStore[deficit.Store] {
				neededByStore[deficit.Store] = max(neededByStore[deficit.Store], int64(deficit.Bytes))
			}
		}
	}
	releasableByStore, isKnown, err := c.countReleasableBytes(ctx, neededByStore)
	if err != nil {
		return nil, err
	}
	deficitByStore := map[object.StoreID]recovery.Deficit{}
	for _, shortage := range shortages {
		selected := shortage.SelectDeficits(func(deficit recovery.Deficit) bool { return deficit.Bytes <= releasableByStore[deficit.Store] })
		// An offline server cannot tell which blocks are shared, so the writer waits for it unless the bound is too low.
		mayBeCovered := func(deficit recovery.Deficit) bool {
			return deficit.Bytes <= releasableByStore[deficit.Store] || deficit.Server.State != recovery.ServerUp && deficit.Bytes <= bytesByStore[deficit.Store]
		}
		if isKnown && c.getBytesKeptForGrace() == 0 && !shortage.CanEndAfterOutage(mayBeCovered) {
			shortage.wait.isRefused.Store(true)
		}
		for _, deficit := range selected {
			if deficit.Bytes > deficitByStore[deficit.Store].Bytes {
				deficitByStore[deficit.Store] = deficit
			}
		}
	}
	return deficitByStore, nil
}

// countReleasableBytes returns what a purge would free on each store of neededByStore. It stops counting at the needed
// bytes, and consumes that map. isKnown is false if a server has not answered.
func (c *Collector) countReleasableBytes(ctx context.Context, neededByStore map[object.StoreID]int64) (_ map[object.StoreID]uint64, isKnown bool, _ error) {
	bytesByStore, countedByObject := map[object.StoreID]uint64{}, map[object.ID]uint64{}
	scan := candidateScan{Collector: c, bytesByStore: neededByStore}
	scan.visit = func(found *candidate) error {
		for _, mirror := range found.mirrors {
			addedBytes := mirror.Bytes - min(mirror.Bytes, countedByObject[mirror.object])
			countedByObject[mirror.object] += addedBytes
			bytesByStore[mirror.store] += addedBytes
			scan.subtractBytes(mirror.store, int64(addedBytes))
		}
		return nil
	}
	_, err := scan.scanEntries(ctx, 0)
	return bytesByStore, len(scan.failedStores) == 0, err
}

func (c *Collector) countBytesByStore(ctx context.Context) (map[object.StoreID]uint64, error) {
	bytesByStore := map[object.StoreID]uint64{}
	// A file with several entries still had another name at the first of them.
	isCounted := map[object.FileID]bool{}
	visit := func(entry *namespace.TrashEntry) error {
		if isCounted[entry.Inode.ID] {
			return nil
		}
		if entry.Inode.Type == namespace.TypeRegular && entry.Inode.LinkCount > 1 {
			isCounted[entry.Inode.ID] = true
		}
		return c.countEntry(entry, bytesByStore)
	}
	for position := int64(0); ; {
		keys, err := c.Namespace.ListOldestTrash(position, pageLength)
		if err != nil || len(keys) == 0 {
			return bytesByStore, err
		}
		if err := c.visitEntries(ctx, keys, visit); err != nil {
			return nil, err
		}
		position = keys[len(keys)-1].DeletionTime
	}
}

// countEntry adds the space of a regular file that has no name outside the trash.
func (c *Collector) countEntry(entry *namespace.TrashEntry, bytesByStore map[object.StoreID]uint64) error {
	inode, err := c.Namespace.GetInode(entry.Inode.ID)
	if errors.Is(err, syscall.ESTALE) {
		return nil
	} else if err != nil || inode.LinkCount > 0 {
		return err
	}
	file, err := filestate.LoadStoredFile(c.Leader, inode.ID)
	for _, mirror := range file.Record.Mirrors {
		bytesByStore[mirror.Store] += inode.GetSpaceUsed()
	}
	return err
}
