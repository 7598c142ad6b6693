package layout

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// WriteUnstable implements nfsserver.Layouts.
func (m *Manager) WriteUnstable(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte) error {
	return m.writeData(ctx, client, file, offset, data, true)
}

// CommitWrites implements nfsserver.Layouts.
func (m *Manager) CommitWrites(client clientstate.Key, file object.FileID) error {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return nil
	}
	defer m.Files.Unlock(entry)
	if !entry.HiddenTail.IsWrittenBy(client) {
		return nil
	}
	entry.HiddenTail = flushbarrier.HiddenTail{}
	return m.recordUncommittedWrites(entry, 0) // The new size needs a new change attribute.
}

// LimitSize implements nfsserver.Layouts.
func (m *Manager) LimitSize(client clientstate.Key, file object.FileID, size uint64) uint64 {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return size
	}
	defer m.Files.Unlock(entry)
	return entry.HiddenTail.LimitSize(time.Now(), client, size)
}
