package objectstore

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// extent is up to maxRecordBlocks blocks that lie consecutively in an extent segment. object and firstBlock describe the first.
type extent struct {
	object     object.ID
	firstBlock uint64
	// The data of logBuffer is nil once it has been written.
	logBuffer
	checksums []uint64
}

// newExtent copies parts, and pads them with zeros to whole blocks.
func newExtent(id object.ID, firstBlock uint64, parts ...[]byte) *extent {
	e := &extent{object: id, firstBlock: firstBlock, logBuffer: logBuffer{data: getFrameBuffer()}}
	length := 0
	for _, part := range parts {
		length += copy(e.data[length:], part)
	}
	e.length = int(countBlocks(uint64(length))) * blockSize
	clear(e.data[length:e.length])
	for index := range e.length / blockSize {
		e.checksums = append(e.checksums, computeChecksum(getBlockAt(e.data[:], index)))
	}
	return e
}

// findExtentStart returns the location at which one of extents has the data blocks of r, or zero.
func findExtentStart(extents []*extent, r *record) location {
	for _, e := range extents {
		if start := r.firstBlock - e.firstBlock; r.firstBlock >= e.firstBlock && start+uint64(len(r.checksums)) <= uint64(len(e.checksums)) &&
			slices.Equal(e.checksums[start:][:len(r.checksums)], r.checksums) {
			return e.start + location(start)
		}
	}
	return 0
}

// extentWriter appends to the extent segments of a hybrid store. The extents that arrive during
// one write form the next batch, which is sorted by object and has one sync.
type extentWriter struct {
	store *Store

	queueMutex sync.Mutex
	// nextBatch accepts extents, or is nil. The caller that has created it writes it.
	nextBatch *extentBatch
	// hungTime is when the current batch counts as hung, or nil if there is none.
	hungTime atomic.Pointer[time.Time]

	writeMutex sync.Mutex
	writer     segmentWriter
	// head is the next free block. Its segment is open, and pinned, unless it is the first.
	head location
}

type extentBatch struct {
	extents []*extent
	done    chan struct{}
}

func newExtentWriter(s *Store, firstSegment segmentID) *extentWriter {
	return &extentWriter{store: s, writer: segmentWriter{files: s.files, space: s.space}, head: makeLocation(firstSegment, 0)}
}

// writeExtents returns once extents are durable. Their segments are pinned until releaseExtents. An error stops the store.
func (w *extentWriter) writeExtents(extents []*extent) error {
	w.queueMutex.Lock()
	isWriter := w.nextBatch == nil
	if isWriter {
		w.nextBatch = &extentBatch{done: make(chan struct{})}
	}
	joined := w.nextBatch
	joined.extents = append(joined.extents, extents...)
	w.queueMutex.Unlock()

	if isWriter {
		w.writeMutex.Lock()
		w.queueMutex.Lock()
		w.nextBatch = nil
		w.queueMutex.Unlock()
		w.store.stopOnError(w.writeBatch(joined.extents))
		w.writeMutex.Unlock()
		close(joined.done)
	}
	<-joined.done
	return w.store.Err()
}

// releaseExtents follows the last record that can refer to extents.
func (w *extentWriter) releaseExtents(extents []*extent) {
	for _, e := range extents {
		w.store.space.addWriterPins(e.start.getSegment(), -1)
	}
}

func (w *extentWriter) writeBatch(extents []*extent) error {
	if err := w.store.Err(); err != nil || len(extents) == 0 {
		return err
	}
	w.hungTime.Store(new(time.Now().Add(hungBatchDuration + time.Duration(len(extents))*time.Second/transferFactor)))
	defer w.hungTime.Store(nil)
	if w.head.getBlock() == 0 {
		if err := w.store.files.createFirstFiles(w.head.getSegment()); err != nil {
			return err
		}
		w.store.space.addWriterPins(w.head.getSegment(), 1)
	}
	slices.SortFunc(extents, func(a, b *extent) int {
		return cmp.Or(cmp.Compare(a.object.File, b.object.File), cmp.Compare(a.firstBlock, b.firstBlock))
	})
	space, firstSegment := w.store.space, w.head.getSegment()
	buffers := make([]*logBuffer, len(extents))
	for index, e := range extents {
		if w.head.getBlock()+uint64(len(e.checksums)) > space.segmentBlocks {
			w.head = makeLocation(w.head.getSegment()+1, 0)
		}
		e.start = w.head
		buffers[index], w.head = &e.logBuffer, e.getEnd()
		space.addWriterPins(w.head.getSegment(), 1)
		space.extendSegment(w.head)
	}
	space.addWriterPins(w.head.getSegment(), 1)
	defer space.addWriterPins(firstSegment, -1)
	if err := w.writer.writeBuffers(buffers); err != nil {
		return err
	}
	for _, e := range extents {
		frameBufferPool.Put(e.data)
		e.data = nil
	}
	return w.writer.sync()
}

// getHungDuration returns a lower bound of the age of a hung batch, or zero.
func (w *extentWriter) getHungDuration() time.Duration {
	if w == nil {
		return 0
	}
	if hungTime := w.hungTime.Load(); hungTime != nil && time.Now().After(*hungTime) {
		return hungBatchDuration + time.Since(*hungTime)
	}
	return 0
}

// releaseSparseSegment leaves the open segment if its utilization is below threshold, so that it can be cleaned or freed.
func (w *extentWriter) releaseSparseSegment(threshold float64) error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	end := w.head
	if usage, _ := w.store.space.getUsage(end.getSegment()); end.getBlock() == 0 || usage.getUtilization() >= threshold {
		return nil
	}
	w.head = makeLocation(end.getSegment()+1, 0)
	defer w.store.space.addWriterPins(end.getSegment(), -1)
	return errors.Join(w.writer.close(), w.store.files.trimFile(end))
}

func (w *extentWriter) close() error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	return w.writer.close()
}

// addWriterPins keeps a segment that may yet gain live blocks from being cleaned or freed.
func (m *spaceMap) addWriterPins(segment segmentID, delta int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writerPinsBySegment[segment] += delta; m.writerPinsBySegment[segment] == 0 {
		delete(m.writerPinsBySegment, segment)
	}
}

// prewriteStream puts the data of a large, aligned write into extents, before the write takes any lock. It returns nil for other writes.
func (s *Store) prewriteStream(id object.ID, offset uint64, data []byte) (extents []*extent, _ error) {
	if !s.isHybrid() || offset%blockSize != 0 || isSmallWrite(len(data)) {
		return nil, nil
	}
	for chunk := range slices.Chunk(data, maxRecordBlocks*blockSize) {
		extents = append(extents, newExtent(id, offset/blockSize+uint64(len(extents))*maxRecordBlocks, chunk))
	}
	return extents, s.extents.writeExtents(extents)
}

// commitHybridRecord is commitRecord for a record with data. That enters the log only if it is in no extent yet, and the fast device has room.
func (o *lockedObject) commitHybridRecord(r record, parts [][]byte) (location, error) {
	if r.extentStart = findExtentStart(o.prewritten, &r); r.extentStart == 0 && o.store.space.fast.isFull() {
		if o.isImmediate {
			return 0, ErrWouldWait
		}
		extents := []*extent{newExtent(o.id, r.firstBlock, parts...)}
		if err := o.store.extents.writeExtents(extents); err != nil {
			return 0, err
		}
		defer o.store.extents.releaseExtents(extents)
		r.extentStart = extents[0].start
	}
	return o.appendRecord(r, parts)
}

// claimExtent accounts for the extent of r as replayFrame does for a frame.
func (s *Store) claimExtent(r *record) {
	segment, end := r.extentStart.getSegment(), r.extentStart+location(len(r.checksums))
	if usage, _ := s.space.getUsage(segment); uint64(usage.blockCount) < end.getBlock() {
		s.space.extendSegment(end) // Only a replay gets here.
	}
}
