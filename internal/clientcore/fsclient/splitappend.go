package fsclient

import (
	"context"
	"time"
)

// maxTailHold ends the wait for the rest of an append, whose caller can have been killed, or have passed an invalid buffer.
const maxTailHold = 5 * time.Second

// AppendFirstPart is AppendContext for the start of an append of totalLength bytes, at most writeback.MaxRecordSize.
// The mirrors get it in one write with the rest, which the next WriteAtEndContext must pass. SaveWrites ends that wait.
func (f *File) AppendFirstPart(ctx context.Context, p []byte, totalLength int) (offset uint64, count int, err error) {
	end, count, err := f.write(ctx, p, 0, writeMode{isAppend: true, totalLength: totalLength})
	return end - uint64(count), count, f.wrapError("write", err)
}

// scheduleTailRelease requires the mutex.
func (s *fileState) scheduleTailRelease() {
	if w := &s.writes; w.tailTimer == nil {
		w.tailTimer = time.AfterFunc(maxTailHold, s.releaseTail)
	} else {
		w.tailTimer.Reset(maxTailHold)
	}
}

// releaseTail must be called without the mutex.
func (s *fileState) releaseTail() {
	s.mutex.Lock()
	if !s.writes.log.IsTailHeld() {
		s.mutex.Unlock()
		return
	}
	s.writes.log.ReleaseTail()
	s.advanceAndUnlock()
}
