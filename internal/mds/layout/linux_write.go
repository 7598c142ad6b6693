package layout

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/marks"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// WriteUnstable implements nfsserver.Layouts.
func (m *Manager) WriteUnstable(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte) error {
	return m.writeData(ctx, client, file, offset, data, true)
}

// TrackBacklog implements nfsserver.Layouts.
func (m *Manager) TrackBacklog(client clientstate.Key, highestSlotID uint32) (finish func()) {
	return m.getClient(client).backlog.TrackWrite(highestSlotID)
}

// CommitWrites implements nfsserver.Layouts.
func (m *Manager) CommitWrites(client clientstate.Key, file object.FileID) error {
	return m.commitPrefix(client, file, object.MaxLength)
}

func (m *Manager) commitPrefix(client clientstate.Key, file object.FileID, endOffset uint64) error {
	if entry := m.Files.LockIfActive(file); entry != nil {
		marks.RecordServerFlush(entry, client)
		m.Files.Unlock(entry)
	}
	return toStatus(m.tails.CommitPrefix(client, file, endOffset), nfs4.ErrDelay)
}

// LimitSize implements nfsserver.Layouts. It waits for the pending holes below its result. The hole of a stalled host
// limits that result instead, because a listing or a push concerns other files too. RefreshAttributes waits for that one.
func (m *Manager) LimitSize(client clientstate.Key, file object.FileID, size uint64) uint64 {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return size
	}
	defer m.Files.Unlock(entry)
	size = entry.HiddenTail.LimitSize(client, size)
	if m.awaitPendingHoles(entry, client, size) != nil {
		return min(size, m.tails.FindPendingHole(entry, client))
	}
	return size
}

// HasWrittenUpTo implements nfsserver.Layouts.
func (m *Manager) HasWrittenUpTo(client clientstate.Key, file object.FileID, size uint64) bool {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false
	}
	defer m.Files.Unlock(entry)
	if entry.Barrier.LastExtension == (flushbarrier.Extension{Client: client, Size: size}) {
		return true
	}
	endsAtSize := func(mirror flushbarrier.Mirror) bool { return mirror.WriteCount > 0 && mirror.AdmittedLength == size }
	grant := flushquery.FindLayoutGrant(entry, client)
	return grant != nil && entry.File.IsHeldBy(client) && slices.ContainsFunc(m.flushes.QueryFlush(entry, grant), endsAtSize)
}
