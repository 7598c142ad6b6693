package trash

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Invariant: an entry is purged for space only if that helps to free a block. A name, a snapshot or a clone can hold the blocks of its file.

// estimateTimeout limits the wait for a data server's estimate. A server without one loses no trash.
const estimateTimeout = time.Minute

// candidate is an entry whose file has no name and is in no snapshot.
type candidate struct {
	key  namespace.TrashKey
	file object.FileID
	// spaceBytes is the space of a mirror that shares no block.
	spaceBytes uint64
	// mirrors has those on the selected stores.
	mirrors []candidateMirror
}

type candidateMirror struct {
	store  object.StoreID
	object object.ID
	object.Release
}

// candidateScan visits the entries whose purge, in that order, frees space on some stores.
type candidateScan struct {
	*Collector
	// bytesByStore has the bytes that each selected store still needs. The scan ends once it is empty.
	bytesByStore map[object.StoreID]int64
	// visit lowers those bytes. It can get a member of a family twice, with the later result in place of the earlier one.
	visit func(*candidate) error
	// isExcluded may be nil.
	isExcluded func(*namespace.TrashEntry) (bool, error)

	// failedStores have given no estimate, and were removed from bytesByStore.
	failedStores []object.StoreID
	// hasHeldEntries means that the scan has skipped an entry whose purge may later free space.
	hasHeldEntries bool
}

// subtractBytes removes store from the scan once it needs no more.
func (s *candidateScan) subtractBytes(store object.StoreID, byteCount int64) {
	if neededBytes, isSelected := s.bytesByStore[store]; isSelected && neededBytes > byteCount {
		s.bytesByStore[store] -= byteCount
	} else {
		delete(s.bytesByStore, store)
	}
}

// scanEntries starts after the deletion time position, and returns that of the last entry that it has read.
func (s *candidateScan) scanEntries(ctx context.Context, position int64) (int64, error) {
	keysByOrigin := map[object.FileID][]namespace.TrashKey{}
	pageCount := 0
	for ; len(s.bytesByStore) > 0; pageCount++ {
		keys, err := s.Namespace.ListOldestTrash(position, pageLength)
		if err != nil {
			return position, err
		} else if len(keys) == 0 {
			break
		}
		candidates, err := s.visitCandidates(ctx, keys)
		if err != nil {
			return position, err
		}
		for _, found := range candidates {
			if index := slices.IndexFunc(found.mirrors, func(mirror candidateMirror) bool { return mirror.Origin != 0 }); index >= 0 {
				origin := found.mirrors[index].Origin
				keysByOrigin[origin] = append(keysByOrigin[origin], found.key)
			}
		}
		position = keys[len(keys)-1].DeletionTime
	}
	if pageCount < 2 {
		return position, nil
	}
	return position, s.scanFamilies(ctx, keysByOrigin)
}

// scanFamilies finds the blocks that only entries of different pages hold.
func (s *candidateScan) scanFamilies(ctx context.Context, keysByOrigin map[object.FileID][]namespace.TrashKey) (err error) {
	var batch []namespace.TrashKey
	visitBatch := func() {
		for keys := range slices.Chunk(batch, control.MaxReleaseCount) {
			if err == nil && len(s.bytesByStore) > 0 {
				_, err = s.visitCandidates(ctx, keys)
			}
		}
		batch = nil
	}
	for _, origin := range slices.Sorted(maps.Keys(keysByOrigin)) {
		if keys := keysByOrigin[origin]; len(keys) > 1 {
			if len(batch)+len(keys) > pageLength {
				visitBatch()
			}
			batch = append(batch, keys...)
		}
	}
	visitBatch()
	return err
}

// visitCandidates returns all candidates among keys.
func (s *candidateScan) visitCandidates(ctx context.Context, keys []namespace.TrashKey) (candidates []*candidate, _ error) {
	err := s.visitEntries(ctx, keys, func(entry *namespace.TrashEntry) error {
		found, err := s.loadCandidate(entry)
		if found != nil {
			candidates = append(candidates, found)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s.estimateReleases(ctx, candidates)
	for _, found := range candidates {
		if !slices.ContainsFunc(found.mirrors, func(mirror candidateMirror) bool { return mirror.IsNeeded && s.isSelected(mirror.store) }) {
			s.hasHeldEntries = true
		} else if err := s.visit(found); err != nil {
			return nil, err
		}
	}
	return candidates, s.Leader.WaitDurable(ctx)
}

func (s *candidateScan) isSelected(store object.StoreID) bool {
	_, isSelected := s.bytesByStore[store]
	return isSelected
}

// loadCandidate returns nil if entry is no candidate, or has no mirror on a selected store.
func (s *candidateScan) loadCandidate(entry *namespace.TrashEntry) (*candidate, error) {
	file, err := filestate.LoadStoredFile(s.Leader, entry.Inode.ID)
	found := &candidate{key: entry.TrashKey, file: entry.Inode.ID}
	for _, mirror := range file.Record.Mirrors {
		if s.isSelected(mirror.Store) {
			found.mirrors = append(found.mirrors, candidateMirror{store: mirror.Store, object: object.ID{File: found.file, Serial: mirror.Serial}})
		}
	}
	if err != nil || len(found.mirrors) == 0 {
		return nil, err
	}
	inode, err := s.Namespace.GetInode(found.file)
	isHeld := inode.LinkCount > 0
	if err == nil && !isHeld {
		isHeld, err = s.Namespace.IsContentShared(found.file)
	}
	if err == nil && !isHeld && s.isExcluded != nil {
		isHeld, err = s.isExcluded(entry)
	}
	if errors.Is(err, syscall.ESTALE) {
		return nil, nil
	} else if err != nil || isHeld {
		s.hasHeldEntries = true
		return nil, err
	}
	found.spaceBytes = max(inode.GetSpaceUsed(), object.BlockSize)
	return found, nil
}

// estimateReleases sets the Release of each mirror.
func (s *candidateScan) estimateReleases(ctx context.Context, candidates []*candidate) {
	objectsByStore := map[object.StoreID][]object.ID{}
	for _, found := range candidates {
		for _, mirror := range found.mirrors {
			objectsByStore[mirror.store] = append(objectsByStore[mirror.store], mirror.object)
		}
	}
	estimateByStore := s.requestEstimates(ctx, objectsByStore)
	for store := range objectsByStore {
		if estimateByStore[store] == nil {
			s.failedStores = append(s.failedStores, store)
			delete(s.bytesByStore, store)
		}
	}
	for _, found := range candidates {
		for index := range found.mirrors {
			mirror := &found.mirrors[index]
			if estimate := estimateByStore[mirror.store]; estimate != nil {
				if mirror.Release, estimate.Releases = estimate.Releases[0], estimate.Releases[1:]; mirror.Origin == 0 {
					mirror.IsNeeded, mirror.Bytes = true, found.spaceBytes
				}
			}
		}
	}
}

// requestEstimates calls all stores at once. The result omits those that fail.
func (c *Collector) requestEstimates(ctx context.Context, objectsByStore map[object.StoreID][]object.ID) map[object.StoreID]*object.ReleaseEstimate {
	ctx, cancel := context.WithTimeout(ctx, estimateTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	estimateByStore := map[object.StoreID]*object.ReleaseEstimate{}
	for store, objects := range objectsByStore {
		calls.Go(func() {
			estimate, err := c.Registry.EstimateRelease(ctx, store, objects)
			if err != nil {
				c.Logger.Debug("a data server has not estimated the space of the trash", "server", c.Registry.GetView(store).Name, "error", err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			estimateByStore[store] = &estimate
		})
	}
	calls.Wait()
	return estimateByStore
}
