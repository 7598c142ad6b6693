package layout

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// FinalizeSize precedes an OPEN for writing by the Linux host client. Linux sends no truncate to the size that it has, as for O_TRUNC of an
// empty file. So that size must not grow afterwards through another client's earlier writes. This ends them, as the truncate would.
func (m *Manager) FinalizeSize(ctx context.Context, client clientstate.Key, file object.FileID) error {
	entry := m.Files.LockIfUncommitted(file)
	if entry == nil {
		return nil
	}
	defer m.unlock(entry)
	if !m.mayHideEarlierWrites(entry, client) {
		return nil
	}
	err := m.queueChange(ctx, entry, client, recovery.AttributeWaiter, changeScope{maxSize: object.MaxLength}, func() error { return layoutstate.AdmitAttributeChange(entry.File, client) })
	return toStatus(err, nfs4.ErrDelay)
}

// mayHideEarlierWrites reports whether the mirrors may have another client's writes beyond the size that client would get. It may unlock entry meanwhile.
func (m *Manager) mayHideEarlierWrites(entry *filestate.Entry, client clientstate.Key) bool {
	isOther := func(writer clientstate.Key) bool { return writer != client }
	if entry.File.HasAbandonedAppend() || entry.HiddenTail.HasHoles() && slices.ContainsFunc(entry.HiddenTail.ListWriters(), isOther) {
		return true
	}
	intent := entry.File.Intent
	if !entry.File.HasIntent() || intent.IsClosed || intent.Client == client || intent.Client == recovery.ServerWriter {
		return false
	} else if !intent.SavesWithoutCommit {
		return true
	}
	// The size covers every finished flush of another Linux host. Its recall could interrupt one, which only O_TRUNC justifies.
	inode, err := m.Namespace.GetInode(entry.File.ID)
	grant := flushquery.FindGrant(entry, intent.Client)
	if err != nil || inode.Size > 0 || grant == nil {
		return false
	}
	mirrors := m.flushes.QueryFlush(entry, grant)
	hasWrite := func(mirror flushbarrier.Mirror) bool { return mirror.WriteCount > 0 }
	return slices.ContainsFunc(mirrors, hasWrite) && mirrors.LimitToSyncedLength(object.MaxLength) == 0
}
