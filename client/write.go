package client

import (
	"context"
	"os"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writelog"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/goroutine"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// maxWritesInFlight is the depth of one file's write pipeline.
	maxWritesInFlight = 16
	// One file retains at most this much, so that a blocked file leaves memory to others.
	maxUnsavedBytesPerFile   = 48 << 20
	maxUnsavedRecordsPerFile = 1024
	// maxAtomicAppendSize is the largest append that is never interleaved with another client's.
	maxAtomicAppendSize = 16 << 20
	// backgroundSaveDelay is the longest time for which a write waits to be sent.
	backgroundSaveDelay = time.Second
)

// writeState tracks a file's unsaved writes. Every data server write is
// FILE_SYNC; see journal/client-write-path.md.
type writeState struct {
	log writelog.Log
	// Records through flushThrough are sent without waiting for more data.
	flushThrough writelog.Sequence
	// Records through saveThrough have a waiter. The next commit waits for the
	// records through commitTarget, which later waiters do not postpone.
	saveThrough, commitTarget writelog.Sequence
	// Records through unansweredThrough were in a commit without a reply. Those through
	// storedThrough also had its repetition refused; see journal/lost-commit-reply.md.
	unansweredThrough, storedThrough writelog.Sequence
	lastWriteAt                      time.Time
	saveTimer                        *time.Timer
	isSaveScheduled                  bool
}

func (w *writeState) stopTimer() {
	if w.isSaveScheduled {
		w.saveTimer.Stop()
		w.isSaveScheduled = false
	}
}

// write retains data for saving, and returns the offset after the last byte written.
func (f *File) write(ctx context.Context, data []byte, offset uint64, isAppend bool) (end uint64, count int, err error) {
	end, count, err = f.retainData(ctx, data, offset, isAppend)
	if err == nil && f.flag&(os.O_SYNC|syscall.O_DSYNC) != 0 {
		err = f.sync(ctx)
	}
	return end, count, err
}

func (f *File) retainData(ctx context.Context, data []byte, offset uint64, isAppend bool) (end uint64, count int, err error) {
	s := f.state
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if err := f.checkAccess(nfs4.ShareAccessWrite); err != nil || len(data) == 0 {
		return offset, 0, err
	}
	if isAppend {
		if err := s.waitUntil(ctx, func() bool { return !s.appends.isBusy }); err != nil {
			return offset, 0, err
		}
		s.appends.isBusy = true
		defer func() { s.appends.isBusy = false }()
	}
	for {
		// Waiting releases the mutex, which would let a recall split an append.
		canWait := !isAppend || count == 0 || len(data) > maxAtomicAppendSize
		if canWait {
			if err := s.awaitMemory(ctx); err != nil {
				return offset, count, err
			}
		}
		if isAppend && canWait {
			if err := f.awaitExactSize(ctx); err != nil {
				return offset, count, err
			}
			offset = s.getSize()
		}
		if err := f.checkAccess(nfs4.ShareAccessWrite); err != nil {
			return offset, count, err
		}
		if offset+uint64(len(data)-count) > object.MaxLength {
			return offset, count, syscall.EFBIG
		}
		s.recordWriteKind(isAppend)
		retainedCount := s.appendToLog(offset, data[count:])
		if offset, count = offset+uint64(retainedCount), count+retainedCount; count == len(data) {
			return offset, count, nil
		}
		s.advance()
	}
}

// awaitMemory applies backpressure. It may release the mutex.
func (s *fileState) awaitMemory(ctx context.Context) error {
	budget, log := &s.client.unsavedMemory, &s.writes.log
	hasRoom := func() bool {
		return log.GetMemorySize() <= min(maxUnsavedBytesPerFile, budget.limit/2) && log.GetRecordCount() < maxUnsavedRecordsPerFile
	}
	for {
		if !hasRoom() {
			// Half of the log keeps the pipeline full while the other half is committed.
			s.requestSave(log.GetRemoved() + writelog.Sequence(log.GetRecordCount()+1)/2)
			s.advance()
			removed := log.GetRemoved()
			if err := s.waitUntil(ctx, func() bool { return log.GetRemoved() > removed }); err != nil {
				return err
			}
			continue
		}
		available, isFirstWaiter := budget.checkExhausted()
		if available == nil {
			return nil
		}
		s.mutex.Unlock()
		err := s.client.awaitBudget(ctx, available, isFirstWaiter)
		s.mutex.Lock()
		if err != nil {
			return err
		}
	}
}

func (c *Client) awaitBudget(ctx context.Context, available <-chan struct{}, isFirstWaiter bool) error {
	if isFirstWaiter {
		for _, state := range c.files.list() {
			state.saveInBackground()
		}
	}
	select {
	case <-available:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.lifetime.Done():
		return ErrClientClosed
	}
}

func (s *fileState) appendToLog(offset uint64, data []byte) int {
	w := &s.writes
	memorySize := w.log.GetMemorySize()
	count := w.log.Append(offset, data)
	s.client.unsavedMemory.add(w.log.GetMemorySize() - memorySize)
	s.dataGeneration++
	w.lastWriteAt = time.Now()
	if !w.isSaveScheduled {
		w.isSaveScheduled = true
		if w.saveTimer == nil {
			w.saveTimer = time.AfterFunc(backgroundSaveDelay, s.saveInBackground)
		} else {
			w.saveTimer.Reset(backgroundSaveDelay)
		}
	}
	return count
}

func (s *fileState) hasStoredWrites() bool { return s.writes.storedThrough > s.writes.log.GetRemoved() }

// skipStoredWrites runs when a read-write layout arrives. Every mirror acknowledged the stored
// writes, and the server recovers their size before it grants a layout. Writing them again
// could overwrite what another client has saved since their first commit.
func (s *fileState) skipStoredWrites() {
	if !s.hasStoredWrites() {
		return
	}
	log := &s.writes.log
	memorySize := log.GetMemorySize()
	log.MarkStored(s.writes.storedThrough)
	s.client.unsavedMemory.add(log.GetMemorySize() - memorySize)
	s.invalidate()
}

// removeFromLog frees the records through last.
func (s *fileState) removeFromLog(last writelog.Sequence) {
	w := &s.writes
	memorySize := w.log.GetMemorySize()
	w.log.RemoveThrough(last)
	s.client.unsavedMemory.add(w.log.GetMemorySize() - memorySize)
	if w.commitTarget <= last {
		w.commitTarget = w.saveThrough
	}
	if w.log.GetRecordCount() == 0 {
		w.stopTimer()
	}
}

// discardUnsaved drops writes that cannot be saved, and tells every present open.
func (s *fileState) discardUnsaved(err error) {
	if s.writes.log.GetRecordCount() == 0 {
		return
	}
	s.client.logger.Warn("discarding unsaved writes", "file", s.id, "error", err)
	s.removeFromLog(s.writes.log.GetLast())
	s.invalidate()
	for _, file := range s.opens {
		if file.writeErr == nil {
			file.writeErr = err
		}
	}
}

func (s *fileState) requestSave(last writelog.Sequence) {
	w := &s.writes
	w.flushThrough, w.saveThrough = max(w.flushThrough, last), max(w.saveThrough, last)
	if w.commitTarget <= w.log.GetRemoved() {
		w.commitTarget = w.saveThrough
	}
}

// saveInBackground starts saving all writes. The mutex must not be held.
func (s *fileState) saveInBackground() {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	s.writes.stopTimer()
	s.requestSave(s.writes.log.GetLast())
}

// saveAndWait returns once all earlier writes are saved or discarded.
func (s *fileState) saveAndWait(ctx context.Context) error {
	last := s.writes.log.GetLast()
	s.requestSave(last)
	s.advance()
	return s.waitUntil(ctx, func() bool { return s.writes.log.GetRemoved() >= last })
}

// awaitSaved is saveAndWait for a caller without the mutex.
func (s *fileState) awaitSaved(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.saveAndWait(ctx)
}

// startWrites starts writes until inFlightLimit of them are in flight.
func (s *fileState) startWrites(inFlightLimit int) {
	current := s.layouts.getUsable(nfs4.IOModeReadWrite)
	for current != nil && s.writes.log.GetInFlightCount() < inFlightLimit {
		record := s.writes.log.Start(s.writes.flushThrough)
		if record == nil {
			return
		}
		go s.writeToMirrors(current, record)
	}
}

// writeToMirrors runs without the mutex. A write that fails is never repeated
// under the same layout, because the first attempt could still arrive.
func (s *fileState) writeToMirrors(current *layout, record *writelog.Record) {
	goroutine.GrowStack()
	err := s.client.dataServers.WriteStable(current.ctx, current.mirrors, record.Offset, record.Data)
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	s.recordAppendOutcome(current, record, err)
	s.writes.log.Finish(record, err == nil)
	if err != nil {
		s.reportFailures(current, getFailures(err))
		if !s.layouts.isReleasing {
			s.layouts.getFetch(nfs4.IOModeReadWrite).failureCount++
		}
		s.beginRelease(drainTimeout)
	}
}
