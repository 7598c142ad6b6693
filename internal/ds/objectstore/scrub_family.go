package objectstore

import (
	"errors"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A scrub visits page groups, not members, so its work follows the live blocks however many files share them.

// findNextPageGroup is findNextPage for page groups and the pages of objects without a family.
func (s *Store) findNextPageGroup(cursor ScrubCursor) (next ScrubCursor, found bool, err error) {
	start := cursor.getPage()
	lower, upper := makeKey(pageTable, start.object, start.page), getTableEnd(pageTable)
	selectKey := func(key indexKey) {
		next, found = ScrubCursor{Object: key.getObject(), Offset: key.getPosition() * pageBytes}, true
	}
	err = scanValues(s.index, indexKey{versionTable, lower.fields}, getTableEnd(versionTable), decodeVersionList, func(key indexKey, _ versionList) bool {
		selectKey(key)
		upper = indexKey{pageTable, key.fields}
		return false
	})
	// Only a rootVersion can be unlisted. The keys of the other versions follow those of all root versions of their family.
	for hasSkipped := true; hasSkipped && err == nil; {
		hasSkipped = false
		err = scanValues(s.index, lower, upper, decodePage, func(key indexKey, _ *page) bool {
			if hasSkipped = key.getPosition()>>versionShift != uint64(rootVersion); hasSkipped {
				lower = makeKey(pageTable, key.getObject(), math.MaxUint64)
			} else {
				selectKey(key)
			}
			return false
		})
	}
	if err != nil {
		return cursor, false, err
	}
	return next, found, nil
}

// measureFamily returns an offset above the data of root and of the other members of its family.
func (s *Store) measureFamily(root object.ID) (length uint64, _ error) {
	info, err := s.GetInfo(root)
	if err == nil {
		err = scanObject(s.index, versionTable, root, decodeVersionList, func(number uint64, _ versionList) { length = (number + 1) * pageBytes })
	}
	return max(length, info.Status.Length), err
}

// scrubPageGroup reads each block of a group once, and marks those that fail in every member that has them.
func (s *Store) scrubPageGroup(reference pageReference) (bytesRead uint64, _ error) {
	o, err := s.lockRoot(reference.object, lockShared)
	if err != nil {
		return 0, err
	}
	group, err := s.loadPageGroup(reference)
	if o.unlock(); err != nil {
		return 0, err
	}
	if len(group.versions) == 0 {
		return s.scrubPage(reference.object, reference.page)
	}
	// Members fork and release versions meanwhile, so the blocks are listed under one hold of the lock.
	blocks, err := s.listStoredBlocks(reference, func(location) bool { return true })
	slices.SortFunc(blocks, compareBlockLocations)
	var failures []blockFailure
	for len(blocks) > 0 && err == nil {
		// Each step reads at most one block of each offset. It needs no lock: markDamaged ignores a block that has since been freed.
		var step page
		for ; len(blocks) > 0 && !step.getPointer(blocks[0].block).isStored(); blocks = blocks[1:] {
			step.setPointer(blocks[0].block, blocks[0].pointer)
		}
		stepBytes, stepFailures, stepError := s.verifyPage(&step, reference.page)
		bytesRead, failures, err = bytesRead+stepBytes, append(failures, stepFailures...), stepError
	}
	return bytesRead, errors.Join(err, s.recordFamilyDamage(reference.object, failures))
}

// recordFamilyDamage is recordDamage for each present member of the family of root.
func (s *Store) recordFamilyDamage(root object.ID, failures []blockFailure) error {
	if len(failures) == 0 {
		return nil
	}
	membersByRoot, err := s.listFamilies(func(other object.ID) bool { return other == root })
	for ids := append([]object.ID{root}, membersByRoot[root]...); len(ids) > 0 && err == nil; ids = ids[1:] {
		var o lockedObject
		if o, err = s.lockObject(ids[0], lockExclusive); err == nil {
			if o.entry.header.Presence == fencing.Present {
				_, err = o.markDamaged(failures)
			}
			o.unlock()
		}
	}
	return err
}
