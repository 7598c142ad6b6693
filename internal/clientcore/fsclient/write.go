package fsclient

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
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
	log writeback.State
	// inFlight has the writes that have started and not finished. They all belong to layouts.write.
	inFlight []*inFlightWrite
	// chargedBytes is the memory of log that the client's budget counts.
	chargedBytes int64
	// isInDoubt means that the file has changed since the log's last grant. Only the next
	// grant tells whether the unsaved writes still belong to its content.
	isInDoubt bool
	// isAppending serializes the appends of this client.
	isAppending    bool
	recallDeferral recallDeferral
	updateDeferral updateDeferral
	// attributeChangeCount counts this client's changes of attributes in progress, for which writes wait.
	attributeChangeCount int
	saveTimer, tailTimer *time.Timer
	isSaveScheduled      bool
	// overwriteCount counts the overwrites under nfs4.FlexFilesWriteThrough, and publishedCount those that PublishOverwrites has handled.
	overwriteCount, publishedCount atomic.Uint64
}

func (w *writeState) canAccept() bool { return w.attributeChangeCount == 0 && w.log.CanAccept() }

func (w *writeState) stopTimer() {
	if w.isSaveScheduled {
		w.saveTimer.Stop()
		w.isSaveScheduled = false
	}
}

// writeMode selects the offset of a write. The zero value uses the given offset.
type writeMode struct {
	isAppend bool
	// requiresEnd gives ErrNotAtEnd unless the file ends at the given offset.
	requiresEnd bool
	// remoteChange, unless it is nil, gives ErrChanged if another client may have changed the file since GetRemoteChange returned it.
	remoteChange *uint64
	// grant, unless it is nil, gives ErrChanged under any other read-write layout.
	grant *layout
	// totalLength, unless it is 0, is that of an append whose rest follows in another call.
	totalLength int
}

// write retains data for saving, and returns the offset after the last byte written.
func (f *File) write(ctx context.Context, data []byte, offset uint64, mode writeMode) (end uint64, count int, err error) {
	end, count, err = f.retainData(ctx, data, offset, mode)
	if err == nil && f.flag&(os.O_SYNC|syscall.O_DSYNC) != 0 {
		err = f.sync(ctx)
	} else if err == nil && !mode.isAppend && f.state.client.getKernelCache() == nil {
		f.PublishOverwrites(ctx, func() bool { return false })
	}
	return end, count, err
}

func (f *File) retainData(ctx context.Context, data []byte, offset uint64, mode writeMode) (end uint64, count int, err error) {
	s := f.state
	isAppend := mode.isAppend
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if err := f.checkAccess(nfs4.ShareAccessWrite); err != nil || len(data) == 0 {
		return offset, 0, err
	}
	if isAppend {
		if err := s.waitUntil(ctx, func() bool { return !s.writes.isAppending }); err != nil {
			return offset, 0, err
		}
		s.writes.isAppending = true
		defer func() { s.writes.isAppending = false }()
	}
	// Waiting releases the mutex, which lets a recall in, so an atomic append is one piece.
	appendPieceSize := len(data)
	if len(data) > maxAtomicAppendSize {
		appendPieceSize = writeback.MaxRecordSize
	}
	for {
		if err := s.awaitMemory(ctx, max(len(data)-count, mode.totalLength)); err != nil {
			return offset, count, err
		}
		if err := f.awaitWriteGrant(ctx, isAppend || mode.requiresEnd); err != nil {
			return offset, count, err
		}
		if mode.requiresEnd && count == 0 && offset != s.getSize() {
			return offset, 0, ErrNotAtEnd
		}
		if mode.remoteChange != nil && (!s.layouts.write.isVersionKnown || s.remoteChange != *mode.remoteChange) || mode.grant != nil && mode.grant != s.layouts.write {
			return offset, count, ErrChanged
		}
		remaining := data[count:]
		if isAppend {
			offset = s.getSize()
		}
		if offset+uint64(len(remaining)) > object.MaxLength {
			return offset, count, syscall.EFBIG
		}
		if size := offset + uint64(max(len(remaining), mode.totalLength)); size > s.layouts.write.sizeLimit {
			if err := f.awaitSizeLimit(ctx, size); err != nil {
				return offset, count, err
			}
			continue
		}
		// Other files may have taken the memory since awaitMemory, and an atomic piece cannot wait between its records.
		var reservedBytes int64
		if pieceSize := min(len(remaining), appendPieceSize); (isAppend || mode.requiresEnd) && pieceSize > writeback.MaxRecordSize {
			if reservedBytes = int64(pieceSize); !s.client.unsavedMemory.TryAddUsage(reservedBytes) {
				continue
			}
		}
		if held := s.layouts.write; !held.writeThroughEnd.IsZero() && (offset < s.getSize() || !held.isSizeKnown) {
			s.writes.overwriteCount.Add(1)
		}
		var retainedCount int
		if writeTime := time.Now().UnixNano(); mode.totalLength > 0 {
			retainedCount = len(remaining)
			s.writes.log.AppendFirstPart(offset, remaining, mode.totalLength, writeTime)
			s.scheduleTailRelease()
		} else if isAppend {
			retainedCount = min(len(remaining), appendPieceSize)
			s.writes.log.Append(offset, remaining[:retainedCount], writeTime)
		} else {
			// With requiresEnd, no wait may let another client's append in between two records.
			for retainedCount == 0 || mode.requiresEnd && retainedCount < min(len(remaining), appendPieceSize) {
				retainedCount += s.writes.log.Write(offset+uint64(retainedCount), remaining[retainedCount:], writeTime)
			}
		}
		s.dataGeneration++
		s.accountForLog()
		s.client.unsavedMemory.AddUsage(-reservedBytes)
		s.scheduleSave()
		offset += uint64(retainedCount)
		if count += retainedCount; count == len(data) {
			return offset, count, nil
		}
		s.advance()
	}
}

// awaitWriteGrant returns once the log accepts a write. With needsSize, getSize then includes
// every other client's writes. It requires state.mutex, and may release it.
func (f *File) awaitWriteGrant(ctx context.Context, needsSize bool) error {
	for {
		current, err := f.awaitLayout(ctx, nfs4.IOModeReadWrite)
		if err != nil || !needsSize || current.isSizeKnown {
			return err
		}
		if err := f.state.revalidate(ctx); err != nil {
			return err
		}
		current.isSizeKnown = true
	}
}

// awaitMemory applies backpressure to a write of byteCount bytes. It may release the mutex.
func (s *fileState) awaitMemory(ctx context.Context, byteCount int) error {
	budget, log := &s.client.unsavedMemory, &s.writes.log
	hasRoom := func() bool {
		return log.GetMemorySize() <= min(maxUnsavedBytesPerFile, budget.LimitBytes/2) && log.GetRecordCount() < maxUnsavedRecordsPerFile
	}
	// The first part of an append has waited for the memory of its rest, and delays the saves that would free more.
	for !log.IsTailHeld() {
		if !hasRoom() {
			// Half of the log keeps the pipeline full while the other half is committed.
			log.RequestSave(log.GetRemoved() + writeback.Sequence(log.GetRecordCount()+1)/2)
			s.advance()
			if err := s.awaitRemoval(ctx, log.GetRemoved()+1); err != nil {
				return err
			}
			continue
		}
		available, isFirstWaiter := budget.CheckExhausted(log.GetMemorySize() + int64(byteCount))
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
	return nil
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

func (s *fileState) scheduleSave() {
	w := &s.writes
	if w.isSaveScheduled {
		return
	}
	w.isSaveScheduled = true
	if w.saveTimer == nil {
		w.saveTimer = time.AfterFunc(backgroundSaveDelay, s.saveInBackground)
	} else {
		w.saveTimer.Reset(backgroundSaveDelay)
	}
}

// accountForLog follows each change of the log's memory.
func (s *fileState) accountForLog() {
	w := &s.writes
	s.client.unsavedMemory.AddUsage(w.log.GetMemorySize() - w.chargedBytes)
	w.chargedBytes = w.log.GetMemorySize()
	if w.log.GetRecordCount() == 0 {
		w.isInDoubt = false
		w.stopTimer()
	}
}

// beginGrant runs when a read-write layout arrives, together with the size if there are unsaved writes.
func (s *fileState) beginGrant(epochs object.GrantEpochs) {
	if s.writes.log.GetRecordCount() > 0 {
		s.dataGeneration++ // They may move.
	}
	s.writes.isInDoubt, s.grantTime = false, time.Now().UnixNano()
	switch s.writes.log.BeginGrant(epochs, s.version.size) {
	case writeback.Kept:
	case writeback.DataLost:
		s.failWrites(ErrDataLost)
	case writeback.AppendInterrupted:
		s.failWrites(ErrAppendInterrupted)
	}
	s.accountForLog()
}

// awaitValidLog returns once reads and attributes may include the unsaved writes. It may release the mutex.
func (s *fileState) awaitValidLog(ctx context.Context) error {
	return s.waitUntil(ctx, func() bool { return !s.writes.isInDoubt })
}

// discardUnsaved drops writes that cannot be saved.
func (s *fileState) discardUnsaved(err error) {
	if s.writes.log.GetRecordCount() == 0 {
		return
	}
	s.writes.log.Discard()
	s.accountForLog()
	s.failWrites(err)
	if s.layouts.write != nil {
		s.beginRelease(drainTimeout)
	}
}

// failWrites tells every present open that unsaved writes were discarded.
func (s *fileState) failWrites(err error) {
	s.client.logger.Warn("discarding unsaved writes", "file", s.id, "error", err)
	s.invalidate()
	for _, file := range s.opens {
		if file.writeErr == nil {
			file.writeErr = err
		}
	}
}

// saveInBackground starts saving all writes. The mutex must not be held.
func (s *fileState) saveInBackground() {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	s.writes.stopTimer()
	s.writes.log.RequestSave(s.writes.log.GetLast())
}

// saveAndWait returns once all earlier writes are saved or discarded.
func (s *fileState) saveAndWait(ctx context.Context) error {
	last := s.writes.log.GetLast()
	s.writes.log.RequestSave(last)
	s.advance()
	return s.awaitRemoval(ctx, last)
}
