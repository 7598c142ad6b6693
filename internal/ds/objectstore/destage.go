package objectstore

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
)

const (
	// The data in the log of a hybrid store moves to extents after destageInterval, or once there are destageBytes of it.
	// A longer wait gives each object longer extents, and lets more temporary files end on the fast device.
	destageInterval = 30 * time.Second
	destageBytes    = 1 << 30
	// The log takes no data beyond maxFastLogBytes, or once the device has only maxFastFreeBytes or an eighth of it free.
	maxFastLogBytes  = 4 << 30
	maxFastFreeBytes = 4 << 30
)

// fastSpace describes the fast device of a hybrid store.
type fastSpace struct {
	// availableBytes is the data that the log may still take.
	availableBytes atomic.Int64
	// stagedBytes is the data that it has taken since the start of the last destaging.
	stagedBytes atomic.Int64
	// hasReserve means that the reserve file exists. After Open, only runCheckpoints uses it.
	hasReserve bool
}

func (f *fastSpace) isFull() bool { return f.availableBytes.Load() <= 0 }

func (f *fastSpace) addStagedBytes(byteCount int64) {
	f.availableBytes.Add(-byteCount)
	f.stagedBytes.Add(byteCount)
}

// listFastSegments returns the log segments of a hybrid store, and the sums of their bytes.
func (s *Store) listFastSegments() (segments []segmentID, usedBytes, liveBytes uint64, err error) {
	segments, err = s.files.listFiles(s.files.fastDirectory, "")
	for _, segment := range segments {
		usage, _ := s.space.getUsage(segment)
		usedBytes += uint64(usage.countAllocatedBlocks()) * blockSize
		liveBytes += uint64(usage.liveCount) * blockSize
	}
	return segments, usedBytes, liveBytes, err
}

// refreshFastSpace returns the space that destaging will take on the other device.
func (s *Store) refreshFastSpace() (liveBytes uint64, _ error) {
	if !s.isHybrid() {
		return 0, nil
	}
	_, usedBytes, liveBytes, err := s.listFastSegments()
	if err != nil {
		return 0, err
	}
	disk, err := s.measureDisk(s.files.fastDirectory)
	freeBytes := subtractSaturating(disk.AvailBytes, min(disk.TotalBytes/8, maxFastFreeBytes)+uint64(s.log.queue.getUsedBytes()))
	s.space.fast.availableBytes.Store(int64(min(freeBytes, subtractSaturating(maxFastLogBytes, usedBytes))))
	return liveBytes, err
}

func (s *Store) getFastReservePath() string {
	return s.config.FileSystem.PathJoin(s.GetFastDirectory(), reserveName)
}

// createFastReserve lets the log and the index continue after another program has filled the fast device; see reserve_file.go.
func (s *Store) createFastReserve() error {
	const sizeBytes = 4 * minReserveBytes
	if !s.isHybrid() || s.space.fast.hasReserve || s.space.fast.availableBytes.Load() < 2*sizeBytes {
		return nil
	}
	s.space.fast.hasReserve = true
	if err := s.allocateFile(s.getFastReservePath(), sizeBytes); !diskerror.IsFull(err) {
		return err
	}
	return nil
}

// destageIfDue reports whether it has destaged the log.
func (c *cleaner) destageIfDue(ctx context.Context) (bool, error) {
	s := c.store
	stagedBytes := s.space.fast.stagedBytes.Load()
	// Dead blocks in the log count as used, so a full store must not wait for them.
	isDue := stagedBytes >= min(destageBytes, s.space.fast.availableBytes.Load()) || time.Since(c.destageTime) >= destageInterval || s.space.getTotals().isFull()
	if stagedBytes == 0 || !isDue {
		return false, nil
	}
	// refreshDiskUsage has already subtracted the live blocks of the log, so only another program can have taken their space.
	if s.space.getTotals().diskFreeBytes < startupBytes {
		return false, nil
	}
	c.destageTime = time.Now()
	return true, s.destageLog(ctx)
}

// destageLog moves the live blocks of the whole log to extents, in object order. The next checkpoint frees its segments.
func (s *Store) destageLog(ctx context.Context) error {
	s.space.fast.stagedBytes.Store(0)
	if err := s.log.startSegment(); err != nil {
		return err
	}
	end := location(s.log.writtenEnd.Load()).getSegment()
	segments, _, _, err := s.listFastSegments()
	var pages pageList
	for ; len(segments) > 0 && err == nil; segments = segments[1:] {
		var listed pageList
		listed, err = s.readPageList(segments[0])
		pages = append(pages, listed...)
	}
	if err != nil {
		return err
	}
	return newBlockMover(s).movePages(ctx, pages, func(block location) bool { return block.getSegment().isFast() && block.getSegment() < end })
}

// prewriteBatch copies the blocks of batch to extents, and sets their destinations.
func (s *Store) prewriteBatch(batch []pageMove) (extents []*extent, _ error) {
	var blocks []*blockMove
	var owners []pageReference
	for _, move := range batch {
		for index := range move.blocks {
			blocks, owners = append(blocks, &move.blocks[index]), append(owners, move.pageReference)
		}
	}
	for chunk := range slices.Chunk(blocks, maxRecordBlocks) {
		var parts [][]byte
		for _, block := range chunk {
			parts = append(parts, block.content)
		}
		extents = append(extents, newExtent(owners[len(extents)*maxRecordBlocks].object, chunk[0].block, parts...))
	}
	err := s.extents.writeExtents(extents)
	for index, block := range blocks {
		if e, slot := extents[index/maxRecordBlocks], index%maxRecordBlocks; e.checksums[slot] == block.pointer.checksum {
			block.destination = e.start + location(slot)
		}
	}
	return extents, err
}
