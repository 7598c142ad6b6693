package objectstore

import (
	"errors"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// rollbackMarkerName exists from a rebuild or a replay that may have lost changes until the next SetServiceState.
const rollbackMarkerName = "rolled-back"

func (s *Store) writeRollbackMarker() error {
	return durabledir.ReplaceLockedFile(s.config.FileSystem, s.getPath(rollbackMarkerName), nil)
}

// markRolledBack logs reason, and makes the store an old disk unless it is one already.
func (s *Store) markRolledBack(reason string, attributes ...any) error {
	if s.isRolledBack.Swap(true) {
		return nil
	}
	s.config.Logger.Error(reason+"; the store will be treated as an old disk", attributes...)
	return s.writeRollbackMarker()
}

// rebuilder makes a new index in two steps. It replays the frame headers of the
// remaining segments, which finds every live block. Then it applies the changes
// of the removed segments, by comparing each object with a reference.
type rebuilder struct {
	store     *Store
	reference *index
	// hasGap is true if the replay lacked some frames. Without a gap it is exact.
	hasGap bool
	// isInexact is true if the reference could not supply what a gap may have held.
	isInexact bool
}

// rebuildIndex replaces the index with one as of the last checkpoint. The caller replays the rest of the log.
func (s *Store) rebuildIndex(segments []segmentID) (checkpoint checkpointState, err error) {
	s.index, err = s.createIndex(indexName, func(x *index) (err error) {
		// The replay changes a store, and this one must then be loaded from the finished index.
		r := rebuilder{store: &Store{config: s.config, superblock: s.superblock, files: s.files, index: x, space: newSpaceMap(0, s.space.disk)}}
		r.store.serviceState.Store(new([]byte))
		if r.reference, err = s.openReference(); err != nil {
			return err
		}
		checkpoint, err = r.fillIndex(segments)
		if err := errors.Join(err, r.reference.close()); err != nil || !r.isInexact {
			return err
		}
		s.config.Logger.Error("rebuilt index may lack changes; the store will be treated as an old disk")
		return s.writeRollbackMarker()
	})
	if err != nil {
		return checkpoint, err
	}
	// The backup lacks the blocks that the rebuild has marked as damaged.
	return checkpoint, s.config.FileSystem.RemoveAll(s.getPath(backupName))
}

func (r *rebuilder) fillIndex(segments []segmentID) (checkpointState, error) {
	s := r.store
	checkpoint, checkpointError := r.reference.getCheckpoint()
	head := max(checkpoint.head, s.superblock.checkpoint)
	sequence, err := r.replaySegments(segments, head)
	if err != nil {
		return checkpoint, err
	}
	if checkpointError == nil {
		sequence = checkpoint.sequence
		s.RaiseWatermark(checkpoint.watermark)
		s.serviceState.Store(&checkpoint.serviceState)
	}
	if err := r.reconcileObjects(); err != nil {
		return checkpoint, err
	}
	// Damage here only makes some holes count as dead blocks.
	_ = s.loadHoleCounts(r.reference)
	// An error other than damage, such as a lack of descriptors, may have hidden intact keys.
	if err := r.reference.getError(); err != nil && !errors.Is(err, ErrIndexDamaged) {
		return checkpoint, err
	}
	s.stageCheckpoint(head, sequence)
	return s.index.getCheckpoint()
}

// replaySegments applies the frames before head, and returns the sequence number that the log has there.
func (r *rebuilder) replaySegments(segments []segmentID, head location) (sequence uint64, err error) {
	var end location
	replayFrames := func(headers []*frameHeader) error {
		for _, header := range headers {
			if header.location == head {
				sequence = header.sequence - 1
			}
			if header.location >= head {
				break
			}
			r.hasGap = r.hasGap || header.sequence != sequence+1
			sequence = header.sequence
			for index := range header.records {
				header.records[index].reduceForRebuild()
			}
			end = header.location + location(header.countBlocks())
			if err := errors.Join(r.store.replayFrame(header), r.store.index.limitChanges()); err != nil {
				return err
			}
		}
		return nil
	}
	var previous []*frameHeader
	for _, segment := range segments {
		headers, err := r.readHeaders(segment)
		if err != nil {
			return 0, err
		}
		if len(headers) == 0 {
			continue
		}
		// A recovery leaves a torn tail on the disk, and uses its sequence numbers again in the next segment.
		previous = slices.DeleteFunc(previous, func(header *frameHeader) bool { return header.sequence >= headers[0].sequence })
		if err := replayFrames(previous); err != nil {
			return 0, err
		}
		previous = headers
	}
	err = replayFrames(previous)
	r.hasGap = r.hasGap || end != head
	return sequence, err
}

// readHeaders omits the frames beyond the end that the reference has for segment.
func (r *rebuilder) readHeaders(segment segmentID) (headers []*frameHeader, err error) {
	usage, _, err := getValue(r.reference, makeUsageKey(segment), decodeSegmentUsage)
	if err != nil {
		usage.blockCount = math.MaxUint32
	}
	err = scanFrameHeaders(r.store.files, makeLocation(segment, 0), r.store.superblock.salt, func(header *frameHeader) {
		if header.location.getBlock() < uint64(usage.blockCount) {
			headers = append(headers, header)
		}
	})
	return headers, err
}
