package flushbarrier

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// HiddenTail is the end of a file that a Linux host is flushing through the metadata server. The WRITEs of a flush arrive
// in any order, so until its COMMIT other clients get a size without the temporary holes. Its zero value hides nothing.
type HiddenTail struct {
	writer clientstate.Key
	offset uint64
	// expiryTime ends the hiding if the COMMIT never comes.
	expiryTime time.Time
}

// RecordWrite precedes the update of size for a WRITE of client from offset to endOffset.
func (t *HiddenTail) RecordWrite(now time.Time, client clientstate.Key, size, offset, endOffset uint64, isUnstable bool) {
	if t.writer != client || !now.Before(t.expiryTime) {
		*t = HiddenTail{offset: size}
	}
	if !isUnstable || offset <= t.offset {
		t.offset = max(t.offset, endOffset)
	}
	if t.offset < max(size, endOffset) {
		t.writer = client
		t.expiryTime = now.Add(writeBackTimeout)
	} else {
		*t = HiddenTail{}
	}
}

// IsWrittenBy reports whether there is a tail, and client has written it.
func (t *HiddenTail) IsWrittenBy(client clientstate.Key) bool {
	return t.writer != 0 && t.writer == client
}

// LimitSize returns the part of size that client may learn.
func (t *HiddenTail) LimitSize(now time.Time, client clientstate.Key, size uint64) uint64 {
	if t.writer == client || !now.Before(t.expiryTime) {
		return size
	}
	return min(size, t.offset)
}
