package simulation

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// undoEntry is an element of an immutable list of the client writes since an object's last fence, newest first.
type undoEntry struct {
	sequence uint64
	epoch    object.Epoch
	block    uint64
	// previous is the object before the write. Its undoLog is the next element.
	previous storedObject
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
	for entry := stored.undoLog; entry != nil && entry.sequence > undo.SavedSequence && entry.epoch > undo.OtherWriterEpoch; entry = entry.previous.undoLog {
		s.count("writes undone by position")
		stored.setBlock(entry.block, entry.previous.blocks[entry.block])
		stored.corrupt |= entry.previous.corrupt & (1 << entry.block)
		stored.Length, stored.written, stored.writeTime = entry.previous.Length, entry.previous.written, object.UndoneWriteTime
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
