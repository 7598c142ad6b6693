package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// LockFileName names the file on which the process that has opened a store holds an fcntl lock.
const LockFileName = "LOCK"

// recoverState opens all parts of the store, replays the log tail, and writes
// a checkpoint in a new segment, so that a torn tail is never read again.
func (s *Store) recoverState() error {
	meter := &diskMeter{FS: s.config.FileSystem}
	s.config.FileSystem = meter
	fileSystem, directory := s.config.FileSystem, s.config.Directory
	s.files = newSegmentFiles(meter, fileSystem.PathJoin(directory, segmentsName))
	if expected := s.config.ExpectedID; expected != 0 {
		if found, err := readSuperblock(fileSystem, directory); err != nil {
			return fmt.Errorf("store %016x is no longer accessible: %w", expected, err)
		} else if found.id != expected {
			return fmt.Errorf("the directory holds store %016x, expected %016x", found.id, expected)
		}
	}
	if err := durabledir.Create(fileSystem, s.files.directory); err != nil {
		return err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, LockFileName))
	if err != nil {
		return fmt.Errorf("lock the directory, which another data server may be using: %w", err)
	}
	s.directoryLock = lock
	if err := s.releaseReserve(); err != nil {
		return err
	}
	segments, err := s.files.listSegments()
	if err != nil {
		return err
	}
	if err := s.loadSuperblock(segments); err != nil {
		return err
	}
	if err := s.openFastDirectory(); err != nil {
		return err
	}
	return s.recoverLog()
}

func (s *Store) recoverLog() error {
	segments, err := s.files.listSegments()
	if err != nil {
		return err
	}
	checkpoint, err := s.loadCheckpoint(segments)
	if err != nil {
		return err
	}
	if err := s.startAudit(checkpoint.head); err != nil {
		return err
	}
	tail, err := s.readTail(checkpoint, segments)
	if err != nil {
		return err
	}
	for _, frame := range tail {
		if err := s.replayFrame(frame.frameHeader); err != nil {
			return err
		}
	}
	s.bootSequence = checkpoint.sequence + uint64(len(tail))

	head := segmentID(1)
	if s.isHybrid() {
		if s.bootSequence < s.initialBackupSequence {
			return s.index.fail(fmt.Errorf("the log ends at frame %d, before frame %d of the backup: %w", s.bootSequence, s.initialBackupSequence, ErrCorrupt))
		}
		head = max(firstFastSegment, checkpoint.head.getSegment()+1)
	}
	if len(segments) > 0 {
		head = max(head, segments[len(segments)-1]+1)
	}
	if err := s.files.createFirstFiles(head); err != nil {
		return err
	}
	s.log = startWriteLog(s, makeLocation(head, 0), s.bootSequence)
	if err := s.checkLatestExtent(tail); err != nil {
		return err
	}
	if err := s.writeCheckpoint(); err != nil {
		return err
	}
	if err := s.writeSuperblockCopy(makeLocation(head, 0)); err != nil {
		return err
	}
	if s.isHybrid() {
		if err := s.recoverDevices(segments); err != nil {
			return err
		}
	}
	if err := s.removeUnusedSpace(segments, checkpoint.head.getSegment()); err != nil {
		return err
	}
	for _, frame := range tail {
		for _, suspect := range frame.suspects {
			if _, err := s.scrubPageGroup(suspect); err != nil {
				return err
			}
		}
	}
	err = errors.Join(s.growReserve(), s.refreshDamagedObjects(), s.loadDamagedSegments())
	s.damageCount.Add(uint64(len(*s.damagedObjects.Load())))
	return err
}

// loadCheckpoint opens the index and the space map. A new store has the zero checkpoint.
func (s *Store) loadCheckpoint(segments []segmentID) (checkpoint checkpointState, err error) {
	disk, err := s.measureDisk(s.config.Directory)
	if err != nil {
		return checkpoint, err
	}
	s.space = newSpaceMap(s.config.CapacityBytes, disk)
	if checkpoint, err = s.openIndexes(segments); err != nil {
		return checkpoint, err
	}
	for _, x := range []*index{s.index, s.backup} {
		x.store.Store(s)
		s.stopOnError(x.getError())
	}
	_, err = s.config.FileSystem.Stat(s.getPath(rollbackMarkerName))
	s.isRolledBack.Store(!errors.Is(err, fs.ErrNotExist))
	s.objectCount.Store(int64(checkpoint.objectCount))
	s.RaiseWatermark(checkpoint.watermark)
	s.serviceState.Store(&checkpoint.serviceState)

	err = scanTable(s.index, usageTable, decodeSegmentUsage,
		func(key indexKey, usage segmentUsage) bool {
			s.space.loadSegment(segmentID(key.fields[0]), usage)
			return true
		})
	return checkpoint, errors.Join(err, s.loadHoleCounts(s.index), s.loadUndoLog())
}

// openIndexes opens the index and its backup, and replaces each that is unusable.
func (s *Store) openIndexes(segments []segmentID) (checkpoint checkpointState, err error) {
	if s.superblock.checkpoint == 0 {
		// An interrupted creation may have left a database that Pebble cannot open.
		if s.index, err = openIndex(s, indexName, openEmpty); err == nil {
			s.backup, err = openIndex(s, backupName, openEmpty)
		}
		return checkpoint, errors.Join(err, durabledir.Sync(s.config.FileSystem, s.config.Directory))
	}
	s.index, checkpoint, err = s.openCheckedIndex(indexName, openExisting, s.superblock.checkpoint)
	if errors.Is(err, ErrIndexDamaged) && s.isHybrid() {
		s.config.Logger.Error("restoring the index from its backup", "cause", err)
		checkpoint, err = s.restoreIndex()
	} else if errors.Is(err, ErrIndexDamaged) {
		s.config.Logger.Error("rebuilding the index from the segments", "segment_count", len(segments), "cause", err)
		checkpoint, err = s.rebuildIndex(segments)
	}
	if err != nil {
		return checkpoint, err
	}
	if err := s.removeDamagedIndexes(); err != nil {
		return checkpoint, err
	}
	return checkpoint, s.openBackup(checkpoint.head)
}

// loadSuperblock writes the superblock of a new store before any other file, so
// its absence beside other files is damage.
func (s *Store) loadSuperblock(segments []segmentID) (err error) {
	s.superblock, err = readSuperblock(s.config.FileSystem, s.config.Directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := s.config.FileSystem.Stat(s.getPath(indexName)); err == nil || len(segments) > 0 {
		if s.superblock, err = readSuperblockFile(s.config.FileSystem, s.getPath(superblockCopyName)); err != nil {
			return fmt.Errorf("superblock is missing, but an index or segments exist: %w; its copy: %w", ErrCorrupt, err)
		}
		return writeSuperblock(s.config.FileSystem, s.config.Directory, s.superblock)
	}
	s.superblock = newSuperblock()
	return writeSuperblock(s.config.FileSystem, s.config.Directory, s.superblock)
}

// pageReference names a page of an object without a family, or a page group by the root of its family.
type pageReference struct {
	object object.ID
	page   uint64
}

// tailFrame is a frame after the checkpoint, with the pages of its data blocks that fail their checksums.
type tailFrame struct {
	*frameHeader
	suspects []pageReference
}

func verifyFrame(header *frameHeader, data []byte) tailFrame {
	frame := tailFrame{frameHeader: header}
	for _, r := range header.records {
		for i, checksum := range r.getFrameChecksums() {
			if computeChecksum(data[:blockSize]) != checksum {
				frame.suspects = append(frame.suspects, pageReference{r.header.getRoot(r.object), (r.firstBlock + uint64(i)) / pageBlocks})
			}
			data = data[blockSize:]
		}
	}
	frame.suspects = slices.Compact(frame.suspects)
	return frame
}

// readTail returns the frames to replay, and makes them durable.
//
// The log ends at the first frame that is missing or has a bad data block,
// unless a later frame attests that it was durable. Then it is damage, not a
// torn write: a bad data block is replayed and marked, and a missing frame still
// ends the log, because its changes are unknown. The store is then an old disk.
func (s *Store) readTail(checkpoint checkpointState, segments []segmentID) ([]tailFrame, error) {
	// convertToHybrid leaves no tail.
	if checkpoint.head == 0 || !s.files.isOnLogDevice(checkpoint.head.getSegment()) {
		return nil, nil
	}
	var frames []tailFrame
	durableSequence := checkpoint.sequence
	lastUsed := checkpoint.head.getSegment()
	next := checkpoint.head
	firstIndex, _ := slices.BinarySearch(segments, lastUsed)
	for _, segment := range segments[firstIndex:] {
		if segment != next.getSegment() {
			lastUsed = segment
			break
		}
		err := scanFrames(s.files, next, s.superblock.salt, func(header *frameHeader, data []byte) error {
			frames = append(frames, verifyFrame(header, data))
			durableSequence, lastUsed = max(durableSequence, header.durableSequence), segment
			return nil
		})
		if err == nil {
			err = s.files.syncFile(segment)
		}
		if err != nil {
			return nil, fmt.Errorf("log segment %d: %w", segment, err)
		}
		next = makeLocation(segment+1, 0)
	}
	if next.getSegment() <= lastUsed+1 {
		if !s.isHybrid() {
			return nil, fmt.Errorf("log segment %d is missing: %w", next.getSegment(), ErrCorrupt)
		}
		if err := errors.Join(s.requestDeviceCheck(), s.markRolledBack("a log segment is missing", "segment", next.getSegment())); err != nil {
			return nil, err
		}
	}

	sequence := checkpoint.sequence
	for _, frame := range frames {
		if frame.sequence != sequence+1 || (len(frame.suspects) > 0 && frame.sequence > durableSequence) {
			break
		}
		sequence++
	}
	if sequence < durableSequence {
		if err := s.markRolledBack("the log has lost durable frames", "damaged_frame", sequence+1, "last_durable_frame", durableSequence); err != nil {
			return nil, err
		}
	}
	return frames[:sequence-checkpoint.sequence], nil
}

func (s *Store) replayFrame(header *frameHeader) error {
	s.closeOtherPageLists(header.location.getSegment())
	s.space.extendSegment(header.location + location(header.countBlocks()))
	dataStart := header.location + 1
	for i := range header.records {
		r := &header.records[i]
		r.sequence = header.sequence
		entry, _, err := getValue(s.index, makeKey(objectTable, r.object, 0), decodeObjectEntry)
		if err != nil {
			return err
		}
		if _, err := s.applyRecord(entry, r, dataStart); err != nil {
			return err
		}
		dataStart += location(len(r.getFrameChecksums()))
	}
	return nil
}

// removeUnusedSpace removes the files of earlier runs that the index does not
// reference, and trims those from firstTailSegment on, and the last extent segment.
func (s *Store) removeUnusedSpace(segments []segmentID, firstTailSegment segmentID) error {
	if err := s.files.removeRecycledFiles(); err != nil {
		return err
	}
	for _, segment := range segments {
		var err error
		if usage, isReferenced := s.space.getUsage(segment); !isReferenced {
			err = s.files.removeFile(segment, false)
		} else if segment >= firstTailSegment || !segment.isFast() && segment+1 >= findLastSlowSegment(segments) {
			err = s.files.trimFile(makeLocation(segment, uint64(usage.blockCount)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
