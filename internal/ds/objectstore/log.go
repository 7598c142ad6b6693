package objectstore

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// logBuffer holds consecutive frames of one segment that are not yet written.
type logBuffer struct {
	data   *frameBuffer
	length int
	start  location
	// largeWriteBytes is the part of length that dataQueue.largeWrites counts.
	largeWriteBytes int
}

func (b *logBuffer) getEnd() location { return b.start + location(b.length/blockSize) }

// writeLog packs records into frames and group-commits them. An append assigns
// locations and copies to memory; one goroutine writes and syncs.
type writeLog struct {
	lifetime context.Context
	stop     context.CancelCauseFunc
	salt     uint64
	space    *spaceMap
	writer   segmentWriter
	pacer    syncPacer
	queue    dataQueue
	running  sync.WaitGroup

	durableSequence atomic.Uint64
	// writtenEnd is the location before which all blocks are in the files.
	writtenEnd atomic.Uint64

	mutex         sync.Mutex
	hasWork       sync.Cond
	hasQueueSpace sync.Cond
	// head is the next free block, and sequence the latest frame.
	head     location
	sequence uint64
	// queued buffers accept no more records, and leave the queue once written.
	queued []*logBuffer
	// open is the buffer that accepts records, or nil.
	open *logBuffer
	// frameStart is the header of the frame in open that accepts records, or zero.
	frameStart       location
	frameRecordBytes int
	// isConfirmed is true if a later frame attests that all records are durable.
	isConfirmed           bool
	currentSync, nextSync *syncGroup
	// currentBatch is zero while the writing goroutine is idle.
	currentBatch batch
	syncLatency  time.Duration
	// isolatedLatency was measured at isolationTime. No later sync has been faster.
	isolatedLatency time.Duration
	isolationTime   time.Time
}

// startWriteLog continues the log at head, which starts a segment, after the durable frame sequence.
func startWriteLog(s *Store, head location, sequence uint64) *writeLog {
	l := &writeLog{
		lifetime: s.lifetime, stop: s.stop, salt: s.superblock.salt, space: s.space,
		writer: segmentWriter{files: s.files, space: s.space},
		pacer:  syncPacer{interval: s.config.SyncInterval},
		queue:  newDataQueue(),
		head:   head, sequence: sequence, isConfirmed: true,
	}
	l.hasWork.L, l.hasQueueSpace.L = &l.mutex, &l.mutex
	l.durableSequence.Store(sequence)
	l.writtenEnd.Store(uint64(head))
	context.AfterFunc(l.lifetime, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.hasWork.Signal()
		l.hasQueueSpace.Broadcast()
		if l.nextSync != nil {
			go l.completeGroup(l.nextSync)
			l.nextSync = nil
		}
	})
	l.running.Go(l.runWriter)
	return l
}

// close requires that the store has stopped.
func (l *writeLog) close() error {
	l.running.Wait()
	return l.writer.close()
}

// awaitQueueSpace bounds the cleaner. Its many small moves would starve in Store.admitData.
func (l *writeLog) awaitQueueSpace() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.queued)*maxFrameBytes >= 2*l.queue.limitBytes && l.lifetime.Err() == nil {
		l.hasQueueSpace.Wait()
	}
}

// appendRecord adds r with its data blocks, given in parts, and returns the location of the first.
func (l *writeLog) appendRecord(r *record, parts [][]byte) (location, error) {
	// Most records fit, and a whole block here would grow the stack of every request.
	var scratch [256]byte
	encoded := r.appendEncoding(scratch[:0])
	blockCount := len(r.getFrameChecksums())
	if blockCount == 0 {
		parts = nil
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lifetime.Err() != nil {
		return 0, context.Cause(l.lifetime)
	}
	if l.frameStart == 0 || l.frameRecordBytes+len(encoded) > maxFrameRecordBytes || !l.hasRoom(blockCount) {
		l.startFrame(blockCount)
	}
	r.sequence = l.sequence
	l.frameRecordBytes += copy(l.getHeaderBlock()[frameRecordsOffset+l.frameRecordBytes:], encoded)
	for _, part := range parts {
		l.open.length += copy(l.open.data[l.open.length:], part)
	}
	if !isSmallWrite(blockCount * blockSize) {
		l.open.largeWriteBytes += blockCount * blockSize
	}
	dataStart := l.head
	l.head = l.open.getEnd()
	l.space.extendSegment(l.head)
	l.isConfirmed = false
	if l.open.length == maxFrameBytes {
		l.queueOpenBuffer()
	}
	return dataStart, nil
}

func (l *writeLog) getHeaderBlock() []byte {
	return getBlockAt(l.open.data[:], int(l.frameStart-l.open.start))
}

func (l *writeLog) fitsSegment(blockCount int) bool {
	return l.head.getBlock()+uint64(blockCount) <= l.space.segmentBlocks
}

func (l *writeLog) hasRoom(blockCount int) bool {
	return l.open != nil && l.open.length+blockCount*blockSize <= maxFrameBytes && l.fitsSegment(blockCount)
}

// startFrame opens a frame with room for dataBlockCount blocks.
func (l *writeLog) startFrame(dataBlockCount int) {
	l.finishFrame()
	if !l.hasRoom(1 + dataBlockCount) {
		l.queueOpenBuffer()
		if !l.fitsSegment(1 + dataBlockCount) {
			l.head = makeLocation(l.head.getSegment()+1, 0)
		}
		l.open = &logBuffer{data: getFrameBuffer(), start: l.head}
	}
	l.frameStart, l.frameRecordBytes = l.head, 0
	l.open.length += blockSize
	l.head++
	l.sequence++
}

func (l *writeLog) finishFrame() {
	if l.frameStart == 0 {
		return
	}
	header := frameHeader{location: l.frameStart, sequence: l.sequence, durableSequence: l.durableSequence.Load()}
	finishFrameHeader(l.getHeaderBlock(), header, l.frameRecordBytes, l.salt)
	l.frameStart = 0
}

func (l *writeLog) queueOpenBuffer() {
	if l.open == nil {
		return
	}
	l.finishFrame()
	l.queued = append(l.queued, l.open)
	l.queue.chargeBuffer(l.open)
	l.open = nil
	l.hasWork.Signal()
}

// getPosition returns the next free block and the latest frame.
func (l *writeLog) getPosition() (location, uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.head, l.sequence
}

// markBoundary is getPosition, and ensures that later records follow that position.
func (l *writeLog) markBoundary() (location, uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.finishFrame()
	return l.head, l.sequence
}

// startSegment leaves the current segment, so that it can be cleaned or freed.
func (l *writeLog) startSegment() error {
	l.mutex.Lock()
	if l.head.getBlock() > 0 {
		l.queueOpenBuffer()
		l.head = makeLocation(l.head.getSegment()+1, 0)
	}
	// The empty frame makes the writer create the files that follow.
	l.startFrame(0)
	l.space.extendSegment(l.head)
	l.mutex.Unlock()
	return l.sync()
}

// confirmTail syncs the log and appends an empty frame that attests it. Without
// that frame, recovery cannot tell damage to the last group from a torn write.
func (l *writeLog) confirmTail() error {
	if err := l.sync(); err != nil {
		return err
	}
	l.mutex.Lock()
	if !l.isConfirmed && l.durableSequence.Load() == l.sequence {
		l.isConfirmed = true
		l.startFrame(0)
		l.space.extendSegment(l.head)
	}
	l.mutex.Unlock()
	return l.sync()
}

func (l *writeLog) runWriter() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.lifetime.Err() == nil {
		if l.nextSync == nil && len(l.queued) == 0 {
			l.hasWork.Wait()
			continue
		}
		l.admitRunnableWriters()
		start, firstBlock := time.Now(), l.writer.end
		group := l.nextSync
		l.writeQueue()
		// A measurement may wait for the disk, and the many replies of a large batch would delay the next one.
		needsIsolation := group != nil && l.currentBatch.needsIsolation(l.writer.files.meter, l.isolatedLatency, l.isolationTime)
		repliesEarly := l.currentBatch.isLarge() || needsIsolation
		if group != nil && repliesEarly {
			go l.completeGroup(group)
		}
		l.finishBatch(group != nil)
		if group == nil {
			continue
		}
		pause := l.pacer.computePause(time.Since(start), uint64(l.writer.end-firstBlock))
		// A single writer has nothing to share a sync with.
		isShared := len(group.waiters) > 1 || l.nextSync != nil
		if needsIsolation {
			l.measureIsolatedLatency()
		}
		if !repliesEarly {
			l.mutex.Unlock()
			l.completeGroup(group)
			l.mutex.Lock()
		}
		if pause > 0 && isShared && len(l.queued) == 0 {
			l.mutex.Unlock()
			collectWrites(pause)
			l.mutex.Lock()
		}
	}
}

// admitRunnableWriters lets the requests that are already received join the next sync.
// With one thread for Go code, they would otherwise get a sync each. It releases l.mutex meanwhile.
func (l *writeLog) admitRunnableWriters() {
	for waiterCount := 0; l.nextSync != nil && len(l.nextSync.waiters) > waiterCount && len(l.queued) == 0 && isSingleThreaded(); {
		waiterCount = len(l.nextSync.waiters)
		l.mutex.Unlock()
		runtime.Gosched()
		l.mutex.Lock()
	}
}

// writeQueue writes the queued buffers, and syncs if a group waits. It releases l.mutex meanwhile.
func (l *writeLog) writeQueue() {
	group := l.nextSync
	if group != nil {
		l.queueOpenBuffer()
		group.sequence = l.sequence
		l.currentSync, l.nextSync = group, nil
	}
	buffers := l.queued
	byteCount := 0
	for _, buffer := range buffers {
		byteCount += buffer.length
	}
	l.currentBatch = startBatch(l.writer.files.meter, byteCount)

	l.mutex.Unlock()
	err := l.writer.writeBuffers(buffers)
	if err == nil && group != nil {
		err = l.writer.sync()
	}
	l.mutex.Lock()

	if err != nil {
		l.stop(err)
		return
	}
	if group != nil {
		l.durableSequence.Store(group.sequence)
	}
	l.currentSync = nil
	l.writtenEnd.Store(uint64(l.writer.end))
	for _, buffer := range buffers {
		frameBufferPool.Put(buffer.data)
	}
	// A late batch counts against the disk until finishBatch has measured it.
	l.syncLatency = l.computeSyncLatency()
	l.queue.releaseBuffers(buffers, time.Since(l.currentBatch.startTime), l.syncLatency)
	l.queued = slices.Delete(l.queued, 0, len(buffers))
	l.hasQueueSpace.Broadcast()
}

// readUnwritten copies blocks of one frame from memory. It returns false if they are in the files.
func (l *writeLog) readUnwritten(start location, destination []byte) bool {
	if uint64(start) < l.writtenEnd.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	copyFrom := func(buffer *logBuffer) bool {
		if buffer == nil || start < buffer.start || start >= buffer.getEnd() {
			return false
		}
		copy(destination, buffer.data[(start-buffer.start)*blockSize:buffer.length])
		return true
	}
	return copyFrom(l.open) || slices.ContainsFunc(l.queued, copyFrom)
}
