package filestate

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// These limit a recordCache to about 16 MiB.
const (
	recordSlotCount      = 1 << 15
	maxCachedRecordBytes = 512
)

var recordSlotSeed = maphash.MakeSeed()

// recordCache holds the records that were stored last. A file is often read, renamed or removed
// soon after its close, when its record is in a new database table of which no block is cached yet.
//
// Invariant: a cached record is the latest submitted one, because every change of a record
// calls setRecord. Only the holder of a file's Entry uses the cache for that file.
type recordCache [recordSlotCount]atomic.Pointer[cachedRecord]

type cachedRecord struct {
	id      object.FileID
	encoded []byte
}

func (c *recordCache) getSlot(id object.FileID) *atomic.Pointer[cachedRecord] {
	return &c[maphash.Comparable(recordSlotSeed, id)%recordSlotCount]
}

// findRecord returns a read-only record, or nil.
func (c *recordCache) findRecord(id object.FileID) []byte {
	if cached := c.getSlot(id).Load(); cached != nil && cached.id == id {
		return cached.encoded
	}
	return nil
}

// setRecord keeps encoded, which is nil for a deleted file.
func (c *recordCache) setRecord(id object.FileID, encoded []byte) {
	if len(encoded) > maxCachedRecordBytes {
		encoded = nil
	}
	c.getSlot(id).Store(&cachedRecord{id: id, encoded: encoded})
}
