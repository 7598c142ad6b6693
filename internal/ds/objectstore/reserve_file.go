package objectstore

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
)

// The store leaves part of its disk free, but another program can take that part.
// The reserve file holds space that no other program can take. Open releases it,
// so that the store can start on a full disk, delete objects and clean a segment.
// A running store never does: the program that fills the disk would take that too.
const (
	reserveName     = "reserve"
	minReserveBytes = 12 << 20
	// A disk with more available space than this needs no reserve file yet.
	maxAvailableBytesForReserve = 4 * maxDiskReserveBytes
	// startupBytes covers the files that Open writes, and the first step of a segment's growth.
	startupBytes = 2 * minPreallocationBytes
)

func (s *Store) allocateFile(path string, sizeBytes uint64) error {
	file, err := s.config.FileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(preallocate(file, 0, int64(sizeBytes)), file.Close())
}

// releaseReserve fails unless startupBytes are free afterwards, because Pebble panics if it cannot write its manifest.
func (s *Store) releaseReserve() error {
	// On a full XFS, fallocate returns ENOSPC even for a range that is already allocated.
	if err := s.config.FileSystem.RemoveAll(s.getPath(reserveName)); err != nil {
		return err
	}
	err := s.allocateFile(s.getPath(reserveName), startupBytes)
	if diskerror.IsFull(err) {
		err = fmt.Errorf("the store needs %d free bytes to start; remove other files from its disk: %w", startupBytes, err)
	}
	return errors.Join(err, s.config.FileSystem.RemoveAll(s.getPath(reserveName)))
}

// growReserve keeps the reserve in proportion to the store, because many small stores can share a disk.
// It leaves twice the reserve free, so a released reserve returns only once deletions have made room.
func (s *Store) growReserve() error {
	totals := s.space.getTotals()
	cleaningBytes := min(totals.usedBytes/16, reservedSegmentCount*s.space.segmentBlocks*blockSize)
	sizeBytes := min(minReserveBytes+cleaningBytes, (totals.diskUsedBytes+totals.diskFreeBytes)/16)
	hasRoom := totals.diskFreeBytes+s.reserveBytes > 3*sizeBytes
	if !hasRoom || s.hasHiddenQuota || totals.diskFreeBytes > maxAvailableBytesForReserve || sizeBytes < s.reserveBytes+startupBytes {
		return nil
	}
	// A checkpoint's measurement between the next two calls would drop the allocation.
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.space.addAllocation(sizeBytes - s.reserveBytes)
	err := s.allocateFile(s.getPath(reserveName), sizeBytes)
	if s.hasHiddenQuota = errors.Is(err, syscall.EDQUOT); s.hasHiddenQuota {
		// The failed call may have taken the rest of the quota, and so would each further attempt.
		return s.config.FileSystem.RemoveAll(s.getPath(reserveName))
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	s.reserveBytes = sizeBytes
	return err
}
