package fsclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	minReadAheadSegment   = 64 << 10
	maxReadAheadPerFile   = 16 << 20
	maxReadAheadPerClient = 256 << 20
	// reorderTolerance is the distance, in multiples of its length, by which a read
	// may miss the end of the previous ones and still be sequential. A kernel
	// issues the reads of one stream concurrently.
	reorderTolerance = 4
	// readAheadLifetime is the idle time after which a File frees its segments.
	readAheadLifetime = 2 * time.Second
)

// readAhead prefetches the data after a sequence of reads. The zero value is ready for use.
type readAhead struct {
	// isDisabled is constant once the File is open.
	isDisabled bool

	mutex sync.Mutex
	// nextOffset is the end of the current sequence of reads, and streamLength its size in bytes.
	nextOffset, streamLength uint64
	dataGeneration           uint64
	// segments are disjoint and in order.
	segments    []*segment
	expiryTimer *time.Timer
	isClosed    bool
}

// segment is one prefetched range. Its fields are guarded by readAhead.mutex,
// except that the fetch owns the contents of data until done is closed.
type segment struct {
	client              *Client
	offset              uint64
	data                []byte
	done                chan struct{}
	cancel              context.CancelFunc
	isFetched, isUsable bool
	isDropped           bool
}

func (s *segment) getEnd() uint64 { return s.offset + uint64(len(s.data)) }

func (s *segment) drop() {
	s.isDropped = true
	s.cancel()
	s.freeIfUnused()
}

func (s *segment) freeIfUnused() {
	if s.isDropped && s.isFetched {
		s.isUsable = false
		s.client.readAheadMemory.Release(int64(len(s.data)))
		bufferpool.Release(s.data)
	}
}

// IsUpdatedRemotely reports whether another client had the file open with os.O_RDWR when this
// File was opened for reading. Such a client can change it in place, so no read uses data
// or a size from an earlier time, and the caller should keep none either.
func (f *File) IsUpdatedRemotely() bool { return f.readAhead.isDisabled }

// disableReadCaching precedes the first read. It requires state.mutex.
func (f *File) disableReadCaching() {
	f.readAhead.isDisabled = true
	// Every read at the end of the file then fetches the size; see beginRead.
	f.hasReportedEOF = true
}

// PrefetchSmallFile starts to read a file of at most 64 KiB, for a caller that is about to.
func (f *File) PrefetchSmallFile() {
	s, r := f.state, &f.readAhead
	s.mutex.Lock()
	size, dataGeneration, err := s.getSize(), s.dataGeneration, f.checkAccess(nfs4.ShareAccessRead)
	s.mutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && size <= minReadAheadSegment && r.streamLength == 0 && !r.isClosed && !r.isDisabled {
		r.streamLength, r.dataGeneration = size, dataGeneration
		f.extendReadAhead(0, size)
	}
}

// readWithReadAhead is readRange, served from prefetched segments where possible.
func (f *File) readWithReadAhead(ctx context.Context, buffer []byte, offset uint64, view readView) (hasHole bool, err error) {
	if len(buffer) == 0 {
		return false, nil
	}
	for _, covering := range f.planReadAhead(offset, uint64(len(buffer)), view) {
		select {
		case <-covering.done:
		case <-ctx.Done():
			return false, ctx.Err()
		}
		count := f.readAhead.copyFromSegment(covering, buffer, offset)
		if count == 0 {
			break
		}
		buffer, offset = buffer[count:], offset+uint64(count)
	}
	if len(buffer) == 0 {
		return false, nil
	}
	return f.readRange(ctx, buffer, offset)
}

func (r *readAhead) copyFromSegment(source *segment, buffer []byte, offset uint64) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !source.isUsable || offset < source.offset {
		return 0
	}
	return copy(buffer, source.data[offset-source.offset:])
}

// planReadAhead records a read, extends the prefetch, and returns the segments that overlap the read.
func (f *File) planReadAhead(offset, length uint64, view readView) (covering []*segment) {
	r := &f.readAhead
	r.mutex.Lock()
	defer r.mutex.Unlock()
	end, tolerance := offset+length, reorderTolerance*length
	isSequential := r.streamLength > 0 && offset+tolerance >= r.nextOffset && offset <= r.nextOffset+tolerance
	if !isSequential || r.dataGeneration != view.dataGeneration || r.isClosed || r.isDisabled {
		r.dropSegments(len(r.segments))
		r.nextOffset, r.streamLength, r.dataGeneration = end, length, view.dataGeneration
		return nil
	}
	if end > r.nextOffset {
		r.streamLength += min(length, end-r.nextOffset)
		r.nextOffset = end
	}
	for len(r.segments) > 0 && r.segments[0].getEnd()+min(tolerance, maxReadAheadPerFile) <= offset {
		r.dropSegments(1)
	}
	f.extendReadAhead(end, view.size)
	for _, candidate := range r.segments {
		if candidate.offset < end && offset < candidate.getEnd() {
			covering = append(covering, candidate)
		}
	}
	return covering
}

// extendReadAhead starts fetches up to a distance that grows with the length of the stream.
func (f *File) extendReadAhead(readEnd, size uint64) {
	r, client := &f.readAhead, f.state.client
	offset := readEnd
	if len(r.segments) > 0 {
		offset = max(offset, r.segments[len(r.segments)-1].getEnd())
	}
	limit := min(size, r.nextOffset+min(2*r.streamLength, maxReadAheadPerFile))
	for offset < limit {
		length := min(max(r.streamLength, minReadAheadSegment), maxReadSize-offset%maxReadSize, size-offset)
		if !client.readAheadMemory.TryAcquire(int64(length)) {
			break
		}
		ctx, cancel := context.WithCancel(context.Background())
		added := &segment{client: client, offset: offset, data: bufferpool.Allocate(int(length))[:length], done: make(chan struct{}), cancel: cancel}
		r.segments = append(r.segments, added)
		go f.fetchSegment(ctx, added)
		offset += length
	}
	switch {
	case len(r.segments) == 0:
	case r.expiryTimer == nil:
		r.expiryTimer = time.AfterFunc(readAheadLifetime, r.expire)
	default:
		r.expiryTimer.Reset(readAheadLifetime)
	}
}

func (f *File) fetchSegment(ctx context.Context, fetched *segment) {
	hasHole, err := f.readPiece(ctx, fetched.data, fetched.offset)
	f.readAhead.mutex.Lock()
	defer f.readAhead.mutex.Unlock()
	// The reader handles errors and holes by reading the range itself.
	fetched.isFetched, fetched.isUsable = true, err == nil && !hasHole
	fetched.freeIfUnused()
	close(fetched.done)
}

func (r *readAhead) dropSegments(count int) {
	for _, dropped := range r.segments[:count] {
		dropped.drop()
	}
	r.segments = slices.Delete(r.segments, 0, count)
}

func (r *readAhead) expire() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dropSegments(len(r.segments))
}

func (r *readAhead) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.dropSegments(len(r.segments))
	if r.expiryTimer != nil {
		r.expiryTimer.Stop()
	}
}
