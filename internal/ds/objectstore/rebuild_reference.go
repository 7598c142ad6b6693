package objectstore

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// openReference returns the database that a rebuild compares its objects with: an
// intact backup, or else the first damaged database that opens. If none does, every
// read of the result fails.
func (s *Store) openReference() (*index, error) {
	backup, _, err := s.openCheckedIndex(backupName, openForSalvage, s.superblock.checkpoint)
	if err == nil {
		if err = backup.verifyChecksums(); err == nil {
			// A full disk has no room for two indexes.
			err = errors.Join(s.config.FileSystem.RemoveAll(s.getPath(indexName)), s.removeDamagedIndexes())
		}
		if err == nil {
			return backup, nil
		}
		err = errors.Join(err, backup.close())
	}
	if !errors.Is(err, ErrIndexDamaged) {
		return nil, err
	}
	for _, name := range []string{indexName, indexName + damagedSuffix, backupName, backupName + damagedSuffix} {
		x, err := openIndex(s, name, openForSalvage)
		if errors.Is(err, ErrIndexDamaged) {
			continue
		} else if err != nil {
			return nil, err
		}
		if checkpoint, err := x.getCheckpoint(); err != nil || s.checkCheckpoint(checkpoint, s.superblock.checkpoint) == nil {
			return x, nil
		}
		if err := x.close(); err != nil {
			return nil, err
		}
	}
	unreadable := newIndex(s)
	unreadable.stop(ErrIndexDamaged)
	return unreadable, nil
}

// verifyChecksums reads the whole database.
func (x *index) verifyChecksums() error {
	return x.useDatabase(func(database *pebble.DB) error {
		iterator, err := database.NewIter(nil)
		if err != nil {
			return err
		}
		for isValid := iterator.First(); isValid; {
			isValid = iterator.Next()
		}
		return iterator.Close()
	})
}

// salvageTable visits the readable keys of t, and skips the damaged ranges.
func salvageTable[V indexValue](x *index, t table, decode func(*decoder) V, visit func(indexKey)) {
	scanFrom := func(firstField uint64, visit func(indexKey, V) bool) (isReadable bool) {
		return scanValues(x, indexKey{t, [3]uint64{firstField}}, getTableEnd(t), decode, visit) == nil
	}
	var position uint64
	visitKey := func(key indexKey, _ V) bool {
		position = key.fields[0]
		visit(key)
		return true
	}
	for hasMore := true; hasMore && !scanFrom(position, visitKey); {
		position, hasMore = findNextReadable(position, func(firstField uint64) bool {
			return scanFrom(firstField, func(indexKey, V) bool { return false })
		})
	}
}

// findNextReadable searches for the end of the damage that follows position,
// because a Pebble iterator cannot step over a damaged block.
func findNextReadable(position uint64, isReadable func(uint64) bool) (next uint64, isFound bool) {
	for step := uint64(1); ; step = 2*step + 1 {
		if position == math.MaxUint64 {
			return 0, false
		}
		next = position + min(step, math.MaxUint64-position)
		if isReadable(next) {
			break
		}
		position = next
	}
	for next-position > 1 {
		if middle := position + (next-position)/2; isReadable(middle) {
			next = middle
		} else {
			position = middle
		}
	}
	return next, true
}
