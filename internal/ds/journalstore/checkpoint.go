package journalstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/durabledir"
)

// switchJournal leaves a full generation, once the other journal file is free, and starts its checkpoint.
func (s *Store) switchJournal() error {
	s.switchMutex.Lock()
	defer s.switchMutex.Unlock()
	if !s.journal.needsSwitch() {
		return nil
	}
	s.checkpoint.Wait()
	if err := s.Sync(); err != nil {
		return err
	}
	generation, objects := s.journal.startGeneration()
	s.checkpoint.Go(func() { _ = s.stopOnError(s.writeCheckpoint(generation, objects)) })
	return nil
}

// writeCheckpoint makes the records up to generation unnecessary. The metadata
// that it stores may be newer, so the journal is synced before any file changes.
func (s *Store) writeCheckpoint(generation uint64, objects []*storedObject) error {
	snapshots := make([][]fileBlock, len(objects))
	for i, o := range objects {
		o.mutex.Lock()
		if o.state.Presence == fencing.Deleted {
			s.tombstones = appendIntegers(s.tombstones, uint64(o.id.File), uint64(o.id.Serial), uint64(o.state.MinimumEpoch))
		} else {
			snapshots[i] = o.takeSnapshot(generation)
		}
		o.mutex.Unlock()
	}
	if err := s.Sync(); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(s.config.CheckpointConcurrency)
	for i, o := range objects {
		writers.Go(func() error { return s.storeSnapshot(o, snapshots[i], generation) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	if err := durabledir.Sync(s.config.FileSystem, s.getPath(objectsName)); err != nil {
		return err
	}
	for _, o := range objects {
		o.hasDurableName.Store(true)
	}
	return s.writeSuperblock(generation + 1)
}

// takeSnapshot returns the changed metadata blocks, and the dirty blocks up to generation.
func (o *storedObject) takeSnapshot(generation uint64) (blocks []fileBlock) {
	for block, dirty := range o.dirtyBlocks {
		if dirty.generation <= generation {
			blocks = append(blocks, fileBlock{getBlockOffset(block), dirty.data})
		}
	}
	o.dirtyChunks[0] = struct{}{}
	for chunk := range o.dirtyChunks {
		if chunk > 0 && chunk >= countChunks(uint64(len(o.checksums))) {
			continue
		}
		metadata := make([]byte, blockSize)
		appendIntegers(metadata[:0], o.checksums[chunk*chunkBlocks:min(uint64(len(o.checksums)), (chunk+1)*chunkBlocks)]...)
		if chunk == 0 {
			state := appendIntegers(metadata[stateOffset:stateOffset], uint64(o.state.MinimumEpoch), uint64(o.state.Presence), o.state.Length)
			appendIntegers(state, xxh3.Hash(state))
		}
		blocks = append(blocks, fileBlock{getChunkOffset(chunk), metadata})
	}
	clear(o.dirtyChunks)
	return blocks
}

func (s *Store) storeSnapshot(o *storedObject, blocks []fileBlock, generation uint64) error {
	o.fileMutex.Lock()
	defer o.fileMutex.Unlock()
	o.mutex.RLock()
	isDeleted := o.state.Presence == fencing.Deleted
	o.mutex.RUnlock()
	if isDeleted {
		return nil
	}
	slices.SortFunc(blocks, func(a, b fileBlock) int { return cmp.Compare(a.offset, b.offset) })
	if err := s.writeFile(o, blocks); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.dirtyBlocks, func(_ uint64, dirty dirtyBlock) bool { return dirty.generation <= generation })
	if o.reservedBlockCount == uint64(len(o.checksums)) {
		return nil
	}
	// After a failed sync, the cut may not be durable.
	if s.lifetime.Err() != nil {
		return s.Sync()
	}
	o.reservedBlockCount = uint64(len(o.checksums))
	return s.modifyFile(o, func(file vfs.File) error {
		if file.Fd() == vfs.InvalidFd {
			return nil
		}
		return unix.Ftruncate(int(file.Fd()), max(blockSize, getFileBytes(o.state.Length)))
	})
}

// writeSuperblock atomically stores the first generation to replay, and the tombstones.
func (s *Store) writeSuperblock(generation uint64) error {
	content := append(appendIntegers(nil, formatVersion, generation), s.tombstones...)
	path := s.getPath(superblockName)
	file, err := s.config.FileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(appendIntegers(content, xxh3.Hash(content)))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.config.FileSystem.Rename(path+".new", path); err != nil {
		return err
	}
	return durabledir.Sync(s.config.FileSystem, s.config.Directory)
}
