package ds

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
)

// Linux sends the queued calls of its threads in round-robin order, so the write-back of a sequential writer can
// commit a range seconds before it has sent an earlier one. A size must cover every synced write, and no unwritten
// byte. The reply that makes a write synced therefore waits for the queued WRITEs below it.
//
// Linux numbers the calls of a connection when it queues them. A hole is thus part of a sparse file,
// and needs no wait, if no earlier call is missing. See journal/follower-of-large-copy-gets-zeros.md.

const (
	holePollInterval = 2 * time.Millisecond
	// missingCallTimeout is the time without progress after which the missing calls count as canceled.
	// It exceeds the 5 s after which Linux repeats a call that got NFS3ERR_JUKEBOX.
	missingCallTimeout = 8 * time.Second
	// otherConnectionTimeout replaces it if no call is missing, but the flush has used several connections.
	otherConnectionTimeout = time.Second
	// maxQueuedCallSpan bounds the distance between the numbers of two queued calls.
	maxQueuedCallSpan = 1 << 20
)

// getCallNumber returns the counter that a little-endian Linux host sends as xid.
func getCallNumber(xid uint32) uint32 { return bits.ReverseBytes32(xid) }

// callSequence records which calls of a connection have been served, from its first WRITE of a Linux host on.
// It is safe for concurrent use, and its zero value has not started.
type callSequence struct {
	mutex sync.Mutex
	// numbers holds call numbers that are extended to 64 bits.
	numbers coverage.Tracker
}

func (s *callSequence) startAt(xid uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.numbers.GetLength() == 0 {
		s.numbers.AddRange(0, 1<<32+uint64(getCallNumber(xid)))
	}
}

func (s *callSequence) recordCall(xid uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if end := s.numbers.GetLength(); end != 0 {
		number := end + uint64(int32(getCallNumber(xid)-uint32(end)))
		s.numbers.AddRange(number, number+1)
		s.numbers.AddRange(0, end-maxQueuedCallSpan)
	}
}

// getEnd returns the number after the highest one.
func (s *callSequence) getEnd() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.numbers.GetLength()
}

func (s *callSequence) countMissing(end uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.numbers.CountMissing(end)
}

func (s *callSequence) discardMissing(end uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.numbers.AddRange(0, end)
}

// awaitQueuedWrites returns once the host has no WRITE queued for a hole below length.
func (t *flushTable) awaitQueuedWrites(ctx context.Context, key flushKey, length uint64) error {
	var calls *callSequence
	var callEnd, missingCount uint64
	var progressTime time.Time
	isSettled := func(f *flush) bool {
		// A flush without calls has replaced one that the table evicted.
		if f.calls == nil || f.content.GetContiguousLength() >= min(length, f.content.GetLength()) {
			return true
		}
		if calls == nil {
			calls, callEnd = f.calls, f.calls.getEnd()
		}
		missingCallCount := calls.countMissing(callEnd)
		timeout := missingCallTimeout
		if missingCallCount == 0 {
			if !f.hasSeveralConnections {
				return true
			}
			timeout = otherConnectionTimeout
		}
		if time.Since(progressTime) < timeout {
			return false
		}
		previousCount := missingCount
		missingCount, progressTime = missingCallCount+f.content.CountMissing(length), time.Now()
		if missingCount == previousCount {
			calls.discardMissing(callEnd)
		}
		return missingCount == previousCount
	}
	for {
		isDone := false
		if t.updateFlush(key, func(f *flush) { isDone = isSettled(f) }); isDone {
			return nil
		}
		if !contexttime.Sleep(ctx, holePollInterval) {
			return errConnectionAbandoned
		}
	}
}
