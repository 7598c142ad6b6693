package journalstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

const (
	formatVersion  = 1
	superblockName = "superblock"
	objectsName    = "objects"
	tombstoneBytes = 3 * 8
)

// recoverState loads the files, replays two generations, and checkpoints them.
// The journal continues after both, so the remains of a torn group never match.
func (s *Store) recoverState() error {
	if err := durabledir.Create(s.config.FileSystem, s.getPath(objectsName)); err != nil {
		return err
	}
	generation, err := s.readSuperblock()
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		generation = 1
	} else if err != nil {
		return err
	}
	names, err := s.config.FileSystem.List(s.getPath(objectsName))
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := s.loadObject(name); err != nil {
			return fmt.Errorf("object file %s: %w", name, err)
		}
	}
	replayed := map[*storedObject]struct{}{}
	for current := generation; current < generation+2; current++ {
		if err := s.openJournalFile(current%2, isNew); err != nil {
			return err
		}
		s.replayGeneration(current, replayed)
	}
	s.journal.generation = generation + 2
	if err := s.writeCheckpoint(generation+1, slices.Collect(maps.Keys(replayed))); err != nil {
		return err
	}
	for _, o := range s.objectByID {
		// The zero state is a file whose first append has no durable record.
		if o.state.Presence == fencing.Deleted || o.state == (fencing.State{}) {
			o.hasDurableName.Store(false)
			if err := s.removeFile(o); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) readSuperblock() (generation uint64, err error) {
	file, err := s.config.FileSystem.Open(s.getPath(superblockName))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return 0, err
	}
	end := len(content) - checksumBytes
	if end < 16 || xxh3.Hash(content[:end]) != getInteger(content[end:], 0) {
		return 0, fmt.Errorf("superblock of %d bytes: %w", len(content), ErrDamaged)
	}
	if version := getInteger(content, 0); version != formatVersion {
		return 0, fmt.Errorf("format version %d, supported version %d", version, formatVersion)
	}
	s.tombstones = content[16:end]
	for tombstone := range slices.Chunk(s.tombstones, tombstoneBytes) {
		s.getObject(decodeID(tombstone)).state = fencing.State{}.ApplyDelete(object.Epoch(getInteger(tombstone, 2)))
	}
	return getInteger(content, 1), nil
}

func (s *Store) loadObject(name string) error {
	var id object.ID
	if _, err := fmt.Sscanf(name, fileNameFormat, &id.File, &id.Serial); err != nil {
		return err
	}
	o := s.getObject(id)
	o.hasFile.Store(true)
	o.hasDurableName.Store(true)
	if o.state.Presence == fencing.Deleted {
		return nil
	}
	file, err := s.config.FileSystem.Open(s.getObjectPath(id))
	if err != nil {
		return err
	}
	defer file.Close()
	metadata := make([]byte, blockSize)
	if err := readPadded(file, metadata, 0); err != nil {
		return err
	}
	state := metadata[stateOffset:]
	if o.state = decodeState(state); o.state != (fencing.State{}) && xxh3.Hash(state[:24]) != getInteger(state, 3) {
		return ErrDamaged
	}
	o.reservedBlockCount = countBlocks(o.state.Length)
	s.usedBytes.Add(getFileBytes(o.state.Length))
	for block := range o.reservedBlockCount {
		if block > 0 && block%chunkBlocks == 0 {
			if err := readPadded(file, metadata, getChunkOffset(block/chunkBlocks)); err != nil {
				return err
			}
		}
		o.checksums = append(o.checksums, getInteger(metadata, int(block%chunkBlocks)))
	}
	return nil
}

// openJournalFile fills a new file with zeros, so that its later syncs need no metadata update.
func (s *Store) openJournalFile(index uint64, isNew bool) error {
	file, err := s.config.FileSystem.OpenReadWrite(s.getPath(fmt.Sprint("journal", index)), vfs.WriteCategoryUnspecified, directOption{})
	if err != nil {
		return err
	}
	s.journal.files[index] = file
	if isNew {
		_, err = file.WriteAt(s.journal.buffers[index], 0)
	} else {
		_, err = file.ReadAt(s.journal.buffers[index], 0)
	}
	return errors.Join(err, file.Sync(), durabledir.Sync(s.config.FileSystem, s.config.Directory))
}

func (s *Store) replayGeneration(generation uint64, replayed map[*storedObject]struct{}) {
	buffer := s.journal.buffers[generation%2]
	for offset, index := 0, uint64(0); ; index++ {
		r := decodeRecord(buffer[offset:], makeRecordSeed(generation, index))
		if r == nil {
			// The next group starts at a block boundary.
			offset = int(countBlocks(uint64(offset))) * blockSize
			if r = decodeRecord(buffer[offset:], makeRecordSeed(generation, index)); r == nil {
				return
			}
		}
		offset += r.getSize()
		o := s.getObject(r.id)
		s.applyRecord(o, r, generation)
		replayed[o] = struct{}{}
	}
}
