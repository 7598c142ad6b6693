package objectstore

import (
	"errors"
	"slices"
)

// The index backup is a second database with everything in the index that the
// segments cannot restore. A segment is removed once it has no live block, and
// its fences, deletions and truncations go with it, so the log alone would bring
// back deleted data. The record of a live block always remains, so the backup
// omits the pages that have only stored blocks, which are nearly all of the index.
//
// A checkpoint reaches the backup before the index. After a crash in between, the
// replay from the index's checkpoint changes the same keys again, so the backup
// is complete whenever its checkpoint is not the older one.

// getBackupValue returns what the backup stores for value, or nil.
func (s *Store) getBackupValue(value indexValue) indexValue {
	if s.isHybrid() {
		return value // Its log does not keep the records of live blocks.
	}
	switch value.(type) {
	case pageList, undoEntry:
		return nil
	}
	if p, isPage := value.(*page); isPage && !p.needsBackup && !slices.ContainsFunc(p.pointers, func(b blockPointer) bool { return !b.isStored() }) {
		return nil
	}
	return value
}

// openBackup opens the backup of an index whose checkpoint is at head. It
// replaces a backup that is absent, damaged or older.
func (s *Store) openBackup(head location) (err error) {
	var checkpoint checkpointState
	s.backup, checkpoint, err = s.openCheckedIndex(backupName, openExisting, head)
	s.initialBackupSequence = checkpoint.sequence
	if !errors.Is(err, ErrIndexDamaged) {
		return err
	}
	if err := s.requestDeviceCheck(); err != nil {
		return err
	}
	s.backup, err = s.createIndex(backupName, s.copyIndexToBackup)
	return err
}

func (s *Store) copyIndexToBackup(backup *index) error {
	if s.isHybrid() {
		return s.index.copyAllTables(backup)
	}
	var candidatePages []indexKey
	err := errors.Join(
		copyTable(s.index, backup, checkpointTable, decodeCheckpointState),
		copyTable(s.index, backup, holeTable, decodeHoleCount),
		copyTable(s.index, backup, objectTable, decodeObjectEntry),
		copyTable(s.index, backup, summaryTable, decodePageEntry),
		copyTable(s.index, backup, versionTable, decodeVersionList),
		copyTable(s.index, backup, usageTable, decodeSegmentUsage),
		copyTable(s.index, backup, writtenTable, decodeRangeStart),
		// The summaries select the pages, so that the large page table is not read.
		scanTable(s.index, summaryTable, decodePageEntry, func(key indexKey, entry pageEntry) bool {
			if entry.summary.dataCount-entry.summary.damagedCount < pageBlocks {
				candidatePages = append(candidatePages, indexKey{pageTable, key.fields})
			}
			return true
		}),
		scanTable(s.index, versionTable, decodeVersionList, func(key indexKey, list versionList) bool {
			for _, counted := range list.versions {
				candidatePages = append(candidatePages, makeVersionKey(pageReference{key.getObject(), key.getPosition()}, counted.version))
			}
			return true
		}))
	if err != nil {
		return err
	}
	for _, key := range candidatePages {
		found, _, err := getValue(s.index, key, decodePage)
		if err == nil && found != nil && s.getBackupValue(found) != nil {
			backup.setValue(key, found)
			err = backup.limitChanges()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// encodedValue is a value of any table.
type encodedValue []byte

func (v encodedValue) appendEncoding(buffer []byte) []byte { return append(buffer, v...) }

func (x *index) copyAllTables(target *index) (err error) {
	decodeAny := func(d *decoder) encodedValue {
		target.changedBytes.Add(int64(len(d.remaining)))
		return slices.Clone(d.readBytes(uint64(len(d.remaining))))
	}
	for t := table('a'); t <= 'z' && err == nil; t++ {
		err = copyTable(x, target, t, decodeAny)
	}
	return err
}

func copyTable[V indexValue](source, target *index, t table, decode func(*decoder) V) error {
	var writeError error
	readError := scanTable(source, t, decode, func(key indexKey, value V) bool {
		target.setValue(key, value)
		writeError = target.limitChanges()
		return writeError == nil
	})
	return errors.Join(readError, writeError)
}
