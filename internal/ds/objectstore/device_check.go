package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// One device of a hybrid store can be lost or rolled back without the other. The newer of the index and its backup then points to
// blocks that do not exist, while its digests still match those of the other mirrors. Open marks those blocks as damaged, and
// reports an old disk. These are the signs:
//
//	fast device   the index is absent or older than the superblock, or a log segment is missing
//	other device  the backup is older than the index, or lacks the latest extent of the log's tail
//
// A log that has lost only a part of its tail is consistent, and the metadata server detects its low sequence number.

// deviceCheckMarkerName exists from such a sign until the end of the check.
const deviceCheckMarkerName = "rolled-back-device"

func (s *Store) requestDeviceCheck() error {
	if !s.isHybrid() {
		return nil
	}
	return durabledir.ReplaceLockedFile(s.config.FileSystem, s.getPath(deviceCheckMarkerName), nil)
}

// restoreIndex is rebuildIndex for a hybrid store. It reads no segment.
func (s *Store) restoreIndex() (checkpointState, error) {
	backup, checkpoint, err := s.openCheckedIndex(backupName, openForSalvage, s.superblock.checkpoint)
	if err != nil {
		return checkpoint, fmt.Errorf("the index and its backup are both unusable: %w", err)
	}
	if err = s.requestDeviceCheck(); err == nil {
		s.index, err = s.createIndex(indexName, backup.copyAllTables)
	}
	return checkpoint, errors.Join(err, backup.close())
}

// checkLatestExtent requests a device check unless the end of the extents of tail is intact.
// Their last block reveals a missing file, and the last that is not zeros a short one.
func (s *Store) checkLatestExtent(tail []tailFrame) error {
	var last, lastWithData blockPointer
	for _, frame := range tail {
		for _, r := range frame.records {
			for index := 0; r.extentStart != 0 && index < len(r.checksums); index++ {
				pointer := blockPointer{r.extentStart + location(index), r.checksums[index]}
				if pointer.location > last.location {
					last = pointer
				}
				if pointer.isBetterProbe(lastWithData) {
					lastWithData = pointer
				}
			}
		}
	}
	content := make([]byte, blockSize)
	if s.readBlockVersion(last, content) != nil || s.readBlockVersion(lastWithData, content) != nil {
		return s.requestDeviceCheck()
	}
	return nil
}

// recoverDevices follows the replay of a hybrid store, whose devices had the files of segments.
func (s *Store) recoverDevices(segments []segmentID) error {
	usedSegments := s.space.listSegments()
	_, err := s.config.FileSystem.Stat(s.getPath(deviceCheckMarkerName))
	if err == nil {
		err = s.checkDevices(usedSegments, segments)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	liveBytes, spaceError := s.refreshFastSpace()
	s.space.fast.stagedBytes.Store(int64(liveBytes))
	s.extents = newExtentWriter(s, max(findLastSlowSegment(usedSegments), findLastSlowSegment(segments))+1)
	return errors.Join(err, spaceError)
}

// findLastSlowSegment returns the last of the sorted segments that is not fast, or zero.
func findLastSlowSegment(segments []segmentID) segmentID {
	if count, _ := slices.BinarySearch(segments, firstFastSegment); count > 0 {
		return segments[count-1]
	}
	return 0
}

func (s *Store) checkDevices(usedSegments, existingSegments []segmentID) error {
	membersByRoot, err := s.listFamilies(func(object.ID) bool { return true })
	if err != nil {
		return err
	}
	for _, segment := range usedSegments {
		// An extent segment is complete before the file of the next but one exists.
		if _, exists := slices.BinarySearch(existingSegments, segment); !exists || segment+1 >= findLastSlowSegment(existingSegments) {
			if err := s.discardLostBlocks(segment, exists, membersByRoot); err != nil {
				return err
			}
		}
	}
	if err := s.writeCheckpoint(); err != nil {
		return err
	}
	return s.config.FileSystem.Remove(s.getPath(deviceCheckMarkerName))
}

func (s *Store) discardLostBlocks(segment segmentID, exists bool, membersByRoot map[object.ID][]object.ID) error {
	content := make([]byte, blockSize)
	isLost := func(pointer blockPointer) bool {
		// A read error is no sign of a rollback, and may end.
		return segment.containsBlock(pointer.location) && (!exists || s.files.readCached(pointer.location, content) == nil && computeChecksum(content) != pointer.checksum)
	}
	pages, err := s.readPageList(segment)
	for pages = pages.sortUnique(); len(pages) > 0 && err == nil; pages = pages[1:] {
		root := pages[0].object
		for _, id := range append([]object.ID{root}, membersByRoot[root]...) {
			err = errors.Join(err, s.discardPageBlocks(id, pages[0].page, isLost))
		}
	}
	return err
}

func (s *Store) discardPageBlocks(id object.ID, number uint64, isLost func(blockPointer) bool) error {
	o, err := s.lockObject(id, lockExclusive)
	if err != nil {
		return err
	}
	defer o.unlock()
	var runs []span
	err = o.visitPointers([]uint64{number}, getPageSpan(number), func(block uint64, pointer blockPointer) bool {
		switch last := len(runs) - 1; {
		case !isLost(pointer):
		case last >= 0 && runs[last].end == block:
			runs[last].end++
		default:
			runs = append(runs, span{block, block + 1})
		}
		return true
	})
	for ; len(runs) > 0 && err == nil; runs = runs[1:] {
		if err = s.markRolledBack("a device has lost blocks"); err == nil {
			_, err = o.commitRecord(record{header: o.entry.header, damagedBlocks: runs[0]})
		}
	}
	return err
}

// listSegments returns all segments with a usage, in order.
func (m *spaceMap) listSegments() []segmentID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.usageBySegment))
}
