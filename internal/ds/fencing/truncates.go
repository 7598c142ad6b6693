package fencing

import (
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// TruncateTable records the truncating fences of one boot, which no filehandle outlives.
// A truncate waits for no reader, and a reader's old size can cover a later,
// uncommitted append, so a filehandle from before a truncate must not read beyond it.
//
// Objects share a fixed number of slots, so the table has false positives, but no
// false negatives. It is safe for concurrent use.
type TruncateTable struct{ slots []truncateSlot }

// truncateSlot holds the highest epoch and the lowest length of its fences. Epoch 0 means none.
type truncateSlot struct {
	mutex  sync.Mutex
	epoch  object.Epoch
	length uint64
}

// NewTruncateTable returns an empty table. slotCount must be positive.
func NewTruncateTable(slotCount int) TruncateTable {
	return TruncateTable{make([]truncateSlot, slotCount)}
}

func (t TruncateTable) getSlot(id object.ID) *truncateSlot {
	return &t.slots[uint64(id.Serial)%uint64(len(t.slots))]
}

// RecordFence must be called before fence is applied.
func (t TruncateTable) RecordFence(fence object.Fence) {
	if fence.TruncateLength == object.NoTruncate || fence.CloneSource != (object.ID{}) {
		return
	}
	slot := t.getSlot(fence.Object)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.epoch == 0 || fence.TruncateLength < slot.length {
		slot.length = fence.TruncateLength
	}
	slot.epoch = max(slot.epoch, fence.Epoch)
}

// MayBeTruncated reports whether a fence above epoch may have truncated the object
// to less than endOffset. It must be called after the data is read.
func (t TruncateTable) MayBeTruncated(id object.ID, epoch object.Epoch, endOffset uint64) bool {
	slot := t.getSlot(id)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	return epoch < slot.epoch && slot.length < endOffset
}
