package simulation

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// undoEntry is an element of an immutable list of the client writes since an object's last fence, newest first.
type undoEntry struct {
	block    uint64
	replaced writeID
	next     *undoEntry
}

// restoreBaseline undoes the last writes of stored if that leads to baseline. Every
// second store stands for one whose undo log has lost its entries.
func (s *store) restoreBaseline(stored *storedObject, baseline object.Status) {
	if s.id%2 == 0 || stored.Length < baseline.Length {
		return
	}
	restored := *stored
	restored.Length, restored.writeTime = baseline.Length, object.BaselineWriteTime
	for entry := stored.undoLog; ; entry = entry.next {
		if restored.setState(restored.State); restored.getStatus().HasSameContent(baseline) {
			break
		} else if entry == nil {
			return
		}
		restored.setBlock(entry.block, entry.replaced)
	}
	if !stored.getStatus().HasSameContent(baseline) {
		s.count("undone writes of revoked writers")
		restored.writeEpoch, restored.writeCount = baseline.WriteEpoch, baseline.WriteCount
	}
	*stored = restored
}
