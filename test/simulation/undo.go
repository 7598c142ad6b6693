package simulation

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// undoEntry is an element of an immutable list of the client writes since an object's last fence, newest first.
type undoEntry struct {
	sequence uint64
	epoch    object.Epoch
	block    uint64
	id       writeID
	// previous is the object before the write. Its undoLog is the next element.
	previous storedObject
}

// listWrites returns the writes since the last fence, oldest first.
func (o *storedObject) listWrites() (writes []object.WriteRecord) {
	for current := o; current.undoLog != nil; current = &current.undoLog.previous {
		position := object.WritePosition{Epoch: current.writeEpoch, Count: current.writeCount}
		writes = append(writes, object.WriteRecord{Position: position, Fingerprint: uint64(current.undoLog.id)})
	}
	slices.Reverse(writes)
	return writes
}

// undoWrites applies undo to stored. Every second store stands for one whose overwritten blocks are unreadable.
func (s *store) undoWrites(stored *storedObject, undo object.Undo) {
	if s.id%2 == 0 || s.restoreBaseline(stored, undo.Baseline) {
		return
	}
	if undo.SavedSequence == 0 || stored.undoLog == nil || !undo.IsNeededFor(stored.getStatus()) {
		return
	}
	stored.writeTime = object.BaselineWriteTime
	writes := stored.listWrites()
	isShared, length := undo.FindSharedWrites(writes), stored.Length
	var kept blockSet
	for entry, index := stored.undoLog, len(writes)-1; entry != nil && entry.sequence > undo.SavedSequence && entry.epoch > undo.OtherWriterEpoch; entry, index = entry.previous.undoLog, index-1 {
		isExtension, exceedsBaseline := length > entry.previous.Length, length > max(entry.previous.Length, undo.Baseline.Length)
		if length = entry.previous.Length; isShared[index] && !exceedsBaseline {
			s.count("shared writes kept by an undo")
			kept |= 1 << entry.block
			continue
		}
		s.count("writes undone by position")
		if !kept.has(entry.block) {
			stored.setBlock(entry.block, entry.previous.blocks[entry.block])
			stored.corrupt |= entry.previous.corrupt & (1 << entry.block)
		}
		if isExtension {
			stored.Length = entry.previous.Length
		}
		if !entry.previous.written.has(entry.block) {
			stored.written &^= 1 << entry.block
		}
		stored.writeTime = object.UndoneWriteTime
		stored.writeEpoch, stored.writeCount = entry.epoch, 0
		if entry.previous.writeEpoch == entry.epoch {
			stored.writeCount = entry.previous.writeCount
		}
	}
}

// restoreBaseline undoes the last writes of stored if that leads to baseline.
func (s *store) restoreBaseline(stored *storedObject, baseline object.Status) (isRestored bool) {
	if stored.Length < baseline.Length {
		return false
	}
	restored := *stored
	restored.Length, restored.writeTime = baseline.Length, object.BaselineWriteTime
	for entry := stored.undoLog; ; entry = entry.previous.undoLog {
		if restored.setState(restored.State); restored.getStatus().HasSameContent(baseline) {
			break
		} else if entry == nil {
			return false
		}
		restored.setBlock(entry.block, entry.previous.blocks[entry.block])
	}
	if !stored.getStatus().HasSameContent(baseline) {
		s.count("undone writes of revoked writers")
		restored.writeEpoch, restored.writeCount = baseline.WriteEpoch, baseline.WriteCount
	}
	*stored = restored
	return true
}
