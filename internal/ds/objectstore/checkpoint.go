package objectstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
)

const (
	// A checkpoint starts when the log tail or the changes in memory reach
	// these sizes. At twice these sizes, changes wait for it.
	checkpointTailBytes    = 256 << 20
	checkpointChangedBytes = 16 << 20

	maintenanceInterval = 200 * time.Millisecond
	// idleTickThreshold intervals without a Write make the store idle.
	idleTickThreshold       = 10
	maxListedDamagedObjects = 64
)

// getBacklog returns the work for the next checkpoint, in multiples of its trigger.
func (s *Store) getBacklog() int64 {
	return max(s.tailBytes.Load()/checkpointTailBytes, s.index.changedBytes.Load()/checkpointChangedBytes)
}

// requestDueCheckpoint requests a checkpoint when one is due.
func (s *Store) requestDueCheckpoint() (isOverdue bool) {
	backlog := s.getBacklog()
	if backlog == 1 {
		select {
		case s.checkpointRequests <- struct{}{}:
		default:
		}
	}
	return backlog > 1
}

// limitBacklog requests a checkpoint when one is due, and waits when it is overdue.
func (s *Store) limitBacklog() error {
	if !s.requestDueCheckpoint() {
		return nil
	}
	return s.writeCheckpointIf(func() bool { return s.getBacklog() > 1 })
}

func (s *Store) writeCheckpoint() error { return s.writeCheckpointIf(func() bool { return true }) }

// writeCheckpointIf evaluates isNeeded once no other checkpoint runs.
func (s *Store) writeCheckpointIf(isNeeded func() bool) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if isNeeded() {
		if err := s.advanceCheckpoint(); err != nil {
			s.stop(fmt.Errorf("checkpoint: %w", err))
		}
	}
	return s.Err()
}

// stageCheckpoint adds the space map and the store-wide state to the changes of the index, and returns the dead segments.
func (s *Store) stageCheckpoint(head location, sequence uint64) []segmentID {
	usageBySegment, deadSegments := s.space.takeChanges(head.getSegment())
	for segment, usage := range usageBySegment {
		s.index.setValue(makeUsageKey(segment), usage)
		if usage.holeCount > 0 {
			s.index.setValue(makeHoleKey(segment), usage.holeCount)
		}
	}
	for _, segment := range deadSegments {
		s.index.setValue(makeUsageKey(segment), nil)
		s.index.setValue(makePageListKey(segment), nil)
		s.index.setValue(makeHoleKey(segment), nil)
	}
	s.closePageLists(head.getSegment())
	if s.isAudited.Load() {
		s.index.setValue(indexKey{table: listAuditTable}, auditedHead(head))
	}
	s.index.setValue(indexKey{table: checkpointTable}, checkpointState{
		store: s.superblock.id, head: head, sequence: sequence, objectCount: uint64(s.objectCount.Load()),
		watermark: s.getWatermark(), serviceState: *s.serviceState.Load(),
	})
	return deadSegments
}

// advanceCheckpoint makes the index durable as of now, and frees the dead segments.
func (s *Store) advanceCheckpoint() error {
	s.changeGate.Lock()
	plannedHoles := s.space.listPlannedHoles()
	head, sequence := s.log.markBoundary()
	deadSegments := s.stageCheckpoint(head, sequence)
	snapshot := s.index.takeSnapshot()
	s.tailBytes.Store(0)
	s.changeGate.Unlock()

	if err := s.log.sync(); err != nil {
		return err
	}
	backupBytes, err := s.backup.writeSnapshot(snapshot, s.getBackupValue)
	if err != nil {
		return err
	}
	indexBytes, err := s.index.storeSnapshot(snapshot)
	if err != nil {
		return err
	}
	s.space.setIndexBytes(indexBytes + backupBytes)
	next := s.superblock
	next.checkpoint = head
	if err := writeSuperblock(s.config.FileSystem, s.config.Directory, next); err != nil {
		return err
	}
	s.punchHoles(plannedHoles)
	mayRecycle := !s.needsCompactFiles()
	for _, segment := range deadSegments {
		usage, _ := s.space.getUsage(segment)
		if err := s.files.removeFile(segment, mayRecycle && usage.holeCount == 0); err != nil {
			return err
		}
		s.space.removeSegment(segment)
	}
	return s.refreshDiskUsage()
}

func (s *Store) hasFreeableSpace() bool {
	head, _ := s.log.getPosition()
	return s.space.hasFreeableSpace(head.getSegment())
}

// needsCompactFiles reports whether returning space matters more than write speed.
func (s *Store) needsCompactFiles() bool {
	return s.isIdle() || s.space.getTotals().isLow() || s.isHybrid() && s.space.fast.isFull()
}

func (s *Store) isIdle() bool { return s.idleTickCount.Load() >= idleTickThreshold }

// measureDisk treats a file system that reports no size as unlimited.
func (s *Store) measureDisk(directory string) (vfs.DiskUsage, error) {
	disk, err := s.config.FileSystem.GetDiskUsage(directory)
	if errors.Is(err, vfs.ErrUnsupported) {
		return vfs.DiskUsage{TotalBytes: math.MaxInt64, AvailBytes: math.MaxInt64}, nil
	}
	return disk, err
}

func (s *Store) refreshDiskUsage() error {
	allocatedBytes := s.space.getAllocatedBytes()
	// The file system does not yet know of the queued data.
	queuedBytes := uint64(s.log.queue.getUsedBytes())
	stagedBytes, err := s.refreshFastSpace()
	if diskerror.IsOutOfDescriptors(err) {
		return nil // The previous measurement and the allocations since stay valid.
	} else if err != nil {
		return err
	}
	disk, err := s.measureDisk(s.config.Directory)
	if err == nil {
		disk.AvailBytes = subtractSaturating(disk.AvailBytes, queuedBytes+stagedBytes)
		s.space.setMeasurement(disk, allocatedBytes)
	}
	return err
}

// runCheckpoints serves checkpoint requests and does the short periodic tasks, until ctx ends.
func (s *Store) runCheckpoints(ctx context.Context) error {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	var previousSequence uint64
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.checkpointRequests:
		case <-ticker.C:
			s.idleTickCount.Add(1)
			// A busy log confirms itself: each frame attests the groups before it.
			_, sequence := s.log.getPosition()
			if sequence == previousSequence {
				if err := s.log.confirmTail(); err != nil {
					return err
				}
			}
			previousSequence = sequence
			if err := errors.Join(s.files.checkPresence(), s.refreshDiskUsage(), s.growReserve(), s.createFastReserve(), s.refreshDamagedObjects()); err != nil {
				return err
			}
		}
		err := s.writeCheckpointIf(func() bool { return s.getBacklog() > 0 || s.hasFreeableSpace() })
		if err != nil {
			return err
		}
	}
}

// refreshDamagedObjects rotates through the damaged objects, so that those that
// cannot be repaired do not hide the others.
func (s *Store) refreshDamagedObjects() error {
	lower := indexKey{table: damagedTable}
	if previous := *s.damagedObjects.Load(); len(previous) == maxListedDamagedObjects {
		lower = makeKey(damagedTable, previous[len(previous)-1], 0)
	}
	ids, err := s.listMarkedObjects(lower, getTableEnd(damagedTable), maxListedDamagedObjects)
	s.damagedObjects.Store(&ids)
	return err
}
