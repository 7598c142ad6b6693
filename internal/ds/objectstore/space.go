package objectstore

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reservedSegmentCount segments of the capacity are left to fences, deletes and cleaning.
	reservedSegmentCount = 2
	// maxDiskReserveBytes of the file system stay free for the index, for
	// queued buffers, and for what other programs write between measurements.
	maxDiskReserveBytes = 1 << 30
)

// segmentUsage counts the appended blocks of a segment, those that objects reference, and those in holes.
type segmentUsage struct {
	blockCount, liveCount uint32
	// holeCount is stored in holeTable, and is not part of the encoding.
	holeCount holeCount
}

// countAllocatedBlocks returns the number of blocks that take disk space.
func (u segmentUsage) countAllocatedBlocks() uint32 { return u.blockCount - uint32(u.holeCount) }

// isAlmostEmpty reports whether the segment is cleaned even if its dead blocks are in holes. That bounds the number of files.
func (u segmentUsage) isAlmostEmpty() bool {
	return float64(u.liveCount) < ampleSpaceCleaningThreshold*float64(u.blockCount)
}

func (u segmentUsage) getUtilization() float64 {
	return float64(u.liveCount) / float64(max(1, u.countAllocatedBlocks()))
}

func (u segmentUsage) appendEncoding(buffer []byte) []byte {
	return appendIntegers(buffer, uint64(u.blockCount), uint64(u.liveCount))
}

func decodeSegmentUsage(d *decoder) segmentUsage {
	blockCount := d.readBoundedInteger(1 << segmentShift)
	return segmentUsage{blockCount: uint32(blockCount), liveCount: uint32(d.readBoundedInteger(blockCount))}
}

// spaceMap tracks the usage of every segment. Live counts change only under
// Store.changeGate, so a checkpoint stores counts that agree with its index.
type spaceMap struct {
	capacityBytes uint64
	segmentBlocks uint64
	fast          fastSpace

	mutex          sync.Mutex
	usageBySegment map[segmentID]segmentUsage
	// headerCountBySegment counts the frame headers that were written since Open.
	headerCountBySegment map[segmentID]uint32
	// changed holds the segments that the next checkpoint must store or free.
	changed map[segmentID]struct{}
	// plannedHoles holds what the next checkpoint must punch.
	plannedHoles        map[segmentID]holeList
	undoBySegment       map[segmentID]undoReferences
	writerPinsBySegment map[segmentID]int
	// pinnedCount counts the stored blocks to which unconfirmed undo entries point.
	pinnedCount int
	// blockCount excludes holes.
	blockCount, liveCount int64
	freedSegmentCount     uint64
	indexBytes            uint64
	disk                  vfs.DiskUsage
	// allocatedBytes counts the disk space taken since Open. disk reflects the first measuredBytes of it.
	allocatedBytes, measuredBytes uint64
}

// newSpaceMap selects a segment size of about 1/64 of the capacity, from 2 to 64
// MiB. A store above 16 TiB uses 256 MiB, which keeps the map and the directory small.
func newSpaceMap(capacityBytes uint64, disk vfs.DiskUsage) *spaceMap {
	if capacityBytes == 0 || capacityBytes > disk.TotalBytes {
		capacityBytes = disk.TotalBytes
	}
	frameCount := min(max(capacityBytes/64/maxFrameBytes, 2), 64)
	if capacityBytes > 16<<40 {
		frameCount = 256
	}
	return &spaceMap{
		capacityBytes: capacityBytes, segmentBlocks: frameCount * maxFrameBlocks, disk: disk,
		usageBySegment: map[segmentID]segmentUsage{}, changed: map[segmentID]struct{}{},
		headerCountBySegment: map[segmentID]uint32{}, plannedHoles: map[segmentID]holeList{},
		undoBySegment: map[segmentID]undoReferences{}, writerPinsBySegment: map[segmentID]int{},
	}
}

// setUsage requires m.mutex.
func (m *spaceMap) setUsage(segment segmentID, previous, usage segmentUsage) {
	m.blockCount += int64(usage.countAllocatedBlocks()) - int64(previous.countAllocatedBlocks())
	m.liveCount += int64(usage.liveCount) - int64(previous.liveCount)
	m.usageBySegment[segment] = usage
}

// loadSegment adds a segment from the last checkpoint.
func (m *spaceMap) loadSegment(segment segmentID, usage segmentUsage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.setUsage(segment, segmentUsage{}, usage)
	if usage.liveCount == 0 {
		m.changed[segment] = struct{}{}
	}
}

// extendSegment records that the log has reached end. The new blocks count as headers until addLiveBlocks claims them.
func (m *spaceMap) extendSegment(end location) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	segment := end.getSegment()
	previous := m.usageBySegment[segment]
	m.headerCountBySegment[segment] += uint32(end.getBlock()) - previous.blockCount
	m.allocatedBytes += (end.getBlock() - uint64(previous.blockCount)) * blockSize
	m.setUsage(segment, previous, segmentUsage{blockCount: uint32(end.getBlock()), liveCount: previous.liveCount})
	m.changed[segment] = struct{}{}
}

func (m *spaceMap) addLiveBlocks(segment segmentID, delta int) {
	if delta == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delta > 0 {
		m.headerCountBySegment[segment] -= uint32(delta)
	}
	previous := m.usageBySegment[segment]
	usage := previous
	usage.liveCount = uint32(int(previous.liveCount) + delta)
	m.setUsage(segment, previous, usage)
	m.changed[segment] = struct{}{}
}

func (m *spaceMap) getUsage(segment segmentID) (usage segmentUsage, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage, isFound = m.usageBySegment[segment]
	return usage, isFound
}

func (m *spaceMap) getHeaderCount(segment segmentID) uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.headerCountBySegment[segment]
}

// takeChanges returns what a checkpoint in segment head must store, and the
// dead segments, which it may free once it is durable.
func (m *spaceMap) takeChanges(head segmentID) (usageBySegment map[segmentID]segmentUsage, dead []segmentID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usageBySegment = map[segmentID]segmentUsage{}
	dead = m.listFreeableSegments(head)
	for _, segment := range dead {
		delete(m.changed, segment)
	}
	for segment := range m.changed {
		usage := m.usageBySegment[segment]
		usageBySegment[segment] = usage
		if segment < head && usage.liveCount > 0 {
			delete(m.changed, segment)
		}
	}
	return usageBySegment, dead
}

// hasFreeableSpace reports whether a checkpoint would remove a segment or punch a hole.
func (m *spaceMap) hasFreeableSpace(head segmentID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.listFreeableSegments(head)) > 0 || len(m.plannedHoles) > 0
}

func (m *spaceMap) removeSegment(segment segmentID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.blockCount -= int64(m.usageBySegment[segment].countAllocatedBlocks())
	delete(m.usageBySegment, segment)
	delete(m.headerCountBySegment, segment)
	delete(m.changed, segment)
	m.freedSegmentCount++
}

// getDeadFraction returns the share of a segment that cleaning is expected to free. It
// excludes the headers, because moved blocks need new ones: counting them would make the
// cleaner move the same blocks forever. It requires m.mutex.
func (m *spaceMap) getDeadFraction(segment segmentID, usage segmentUsage) float64 {
	return 1 - float64(usage.liveCount+m.headerCountBySegment[segment])/float64(usage.countAllocatedBlocks())
}

type sparseSegment struct {
	id      segmentID
	benefit float64
}

// listSparseSegments returns the segments before end that have live blocks, and a
// utilization below threshold or a dead fraction above maxDeadFraction.
//
// They are in descending order of the bytes freed for each byte moved, times their age (Rosenblum and Ousterhout,
// 1992). A young segment is likely to lose more blocks by itself, whereas an old one holds its dead blocks for long.
func (m *spaceMap) listSparseSegments(end segmentID, threshold, maxDeadFraction float64) []sparseSegment {
	m.mutex.Lock()
	var sparse []sparseSegment
	for segment, usage := range m.usageBySegment {
		isSparse := usage.getUtilization() < threshold || usage.isAlmostEmpty() || m.getDeadFraction(segment, usage) > maxDeadFraction
		if segment < end && usage.liveCount > 0 && isSparse && m.plannedHoles[segment] == nil && m.writerPinsBySegment[segment] == 0 {
			sparse = append(sparse, sparseSegment{segment, (1/usage.getUtilization() - 1) * float64(end-segment)})
		}
	}
	// Every write takes the mutex, so the sort must not hold it.
	m.mutex.Unlock()
	slices.SortFunc(sparse, func(a, b sparseSegment) int { return cmp.Compare(b.benefit, a.benefit) })
	return sparse
}

// addAllocation accounts for disk space that is taken outside of the log.
func (m *spaceMap) addAllocation(byteCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.allocatedBytes += byteCount
}

func (m *spaceMap) getAllocatedBytes() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.allocatedBytes
}

// setMeasurement takes the result that getAllocatedBytes gave before disk was measured,
// because the measurement may miss whatever was appended after that call.
func (m *spaceMap) setMeasurement(disk vfs.DiskUsage, measuredBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.disk = disk
	m.measuredBytes = measuredBytes
}

func (m *spaceMap) setIndexBytes(indexBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.indexBytes = indexBytes
}

type spaceTotals struct {
	capacityBytes, usedBytes, liveBytes uint64
	// logBytes is usedBytes without the index.
	logBytes uint64
	// freeBytes excludes the reserves, and diskFreeBytes includes them.
	freeBytes, diskFreeBytes uint64
	// undoBytes is what an undo may write. It can exceed the capacity, and use half of the disk's reserve.
	undoBytes uint64
	// diskUsedBytes includes the files of other stores and programs.
	diskUsedBytes uint64
	// freedSegmentCount counts the segments freed, in whole or by holes, since Open.
	freedSegmentCount uint64
}

// isFull reports whether writes must wait or be refused. The decision does not
// depend on a write's size, so that Statistics.IsFull agrees with ErrNoSpace.
func (t spaceTotals) isFull() bool { return t.freeBytes < maxFrameBytes }

// isLow reports whether dead blocks are worth a high cleaning cost.
func (t spaceTotals) isLow() bool { return t.isFull() || t.getHeadroom() < 1 }

// getHeadroom falls from 1, at one free byte for four used ones, to 0 without free bytes.
func (t spaceTotals) getHeadroom() float64 {
	return min(1, 4*float64(t.freeBytes)/float64(max(1, t.usedBytes)))
}

// getBusyHeadroom is getHeadroom from one free byte for 64 used ones. Free space holds no dead
// blocks, so each byte that a busy store keeps free makes the segments that it cleans denser.
func (t spaceTotals) getBusyHeadroom() float64 { return min(1, 16*t.getHeadroom()) }

// getWritableBytes adds the space that the cleaner is certain to free when writes need it.
func (t spaceTotals) getWritableBytes() uint64 {
	return t.freeBytes + subtractSaturating(min(t.logBytes, t.capacityBytes), uint64(float64(t.liveBytes)/lowSpaceCleaningThreshold))
}

// getSurplus rises from 0, where getHeadroom reaches 1, to 1 at three free bytes for
// four used ones. It also counts the use of a disk that several stores share.
func (t spaceTotals) getSurplus() float64 {
	ratio := min(float64(t.freeBytes)/float64(max(1, t.usedBytes)), float64(t.diskFreeBytes)/float64(max(1, t.diskUsedBytes)))
	return min(1, max(0, 2*ratio-0.5))
}

func (m *spaceMap) getTotals() spaceTotals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.computeTotals()
}

// computeTotals requires m.mutex.
func (m *spaceMap) computeTotals() spaceTotals {
	totals := spaceTotals{
		capacityBytes:     m.capacityBytes,
		usedBytes:         uint64(m.blockCount)*blockSize + m.indexBytes,
		logBytes:          uint64(m.blockCount) * blockSize,
		liveBytes:         uint64(m.liveCount) * blockSize,
		diskFreeBytes:     subtractSaturating(m.disk.AvailBytes, m.allocatedBytes-m.measuredBytes),
		diskUsedBytes:     m.disk.UsedBytes,
		freedSegmentCount: m.freedSegmentCount,
	}
	diskReserveBytes := min(m.disk.TotalBytes/16, maxDiskReserveBytes)
	totals.undoBytes = subtractSaturating(totals.diskFreeBytes, diskReserveBytes/2)
	// An undo writes the pinned blocks again, so no later write may take that space.
	available := min(
		subtractSaturating(m.capacityBytes, totals.usedBytes),
		subtractSaturating(totals.diskFreeBytes, diskReserveBytes+uint64(m.pinnedCount)*blockSize))
	totals.freeBytes = subtractSaturating(available, reservedSegmentCount*m.segmentBlocks*blockSize)
	return totals
}

func subtractSaturating(a, b uint64) uint64 { return a - min(a, b) }
