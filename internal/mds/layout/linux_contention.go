package layout

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/marks"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Every recall of a Linux host's used write layout leaves a mark, and so does every delay of a flush's
// LAYOUTGET, which an exiting process does not repeat. Linux hosts therefore write a contended file through
// the metadata server. Such a WRITE needs no recall, and Linux repeats it until it succeeds.

// contentionTimeout is how long a file stays contended after a conflict. It exceeds the 120 s
// for which Linux asks for no layout after NFS4ERR_LAYOUTUNAVAILABLE.
const contentionTimeout = 10 * time.Minute

// recordContention also keeps entry in memory for contentionTimeout.
func (m *Manager) recordContention(entry *filestate.Entry) {
	if entry.ContentionTime.IsZero() {
		m.expireContention(entry, contentionTimeout)
	}
	entry.ContentionTime = time.Now()
}

func (m *Manager) expireContention(entry *filestate.Entry, delay time.Duration) {
	m.ScheduleTask(entry, delay, func() {
		if remaining := contentionTimeout - time.Since(entry.ContentionTime); remaining > 0 {
			m.expireContention(entry, remaining)
		} else {
			entry.ContentionTime = time.Time{}
		}
	})
}

// isContended reports whether the Linux host client should get no write layout. It may unlock entry meanwhile.
func (m *Manager) isContended(entry *filestate.Entry, client clientstate.Key) bool {
	file := entry.File
	if file.AbsentWriter.Client != 0 && m.Sessions.HasClient(file.AbsentWriter.Client) {
		m.recordContention(entry) // Only a write through the metadata server has a known range.
	}
	hasOtherWriter := !entry.ContentionTime.IsZero() && (m.hasOtherWriter(entry, client) || m.mayWritePadding(entry, client)) || m.hasExpiredWriter(entry)
	if layout := entry.Layouts[client]; layout != nil && layout.HasWrite {
		return false
	} else if entry.Barrier.IndirectGrants[client] != nil {
		return true
	} else if file.IsHeldBy(client) {
		return entry.Barrier.IsBlockingChanges(client, client)
	}
	if m.isWithdrawn(client) || entry.Barrier.NeedsWriteRanges(client) {
		return true
	}
	// The waiter for which a marked host was recalled can be a truncate, which needs no open.
	wasRecalled := !entry.ContentionTime.IsZero() && entry.Barrier.Marks[client] != nil
	// A grant would wait for the COMMIT of the host's own flush, which can follow that grant.
	hasOwnHoles := entry.HiddenTail.HasHoles() && entry.HiddenTail.GetFlushEnd(client) > 0
	return hasOtherWriter || wasRecalled || hasOwnHoles || file.HasIntent() && !file.Intent.IsClosed || entry.Barrier.IsBlockingChanges(client, file.Intent.Client)
}

// hasOtherWriter reports whether another client has the file open for writing. It unlocks entry meanwhile.
func (m *Manager) hasOtherWriter(entry *filestate.Entry, client clientstate.Key) bool {
	file := entry.File.ID
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	return m.awaitOpens() && m.opens.HasOtherWriteOpen(client, file)
}

// unreclaimedGrantLifetime equals the lifetime of an expired open.
const unreclaimedGrantLifetime = time.Hour

// recordUnreclaimedGrant follows the loss of a holder in its grace period, which leaves no expired open.
func (m *Manager) recordUnreclaimedGrant(entry *filestate.Entry) {
	if entry.File.Intent.UsesWriteBack {
		m.unreclaimedGrants.Store(entry.File.GrantEpoch, time.Now())
	}
}

// hasExpiredWriter reports whether the absent writer may still repeat its writes after its lease or grace period. It may unlock entry meanwhile.
func (m *Manager) hasExpiredWriter(entry *filestate.Entry) bool {
	file := entry.File.ID
	if entry.File.AbsentWriter.GrantEpoch <= entry.File.Succession.TruncateEpoch {
		return false
	}
	if lossTime, isFound := m.unreclaimedGrants.Load(entry.File.AbsentWriter.GrantEpoch); isFound {
		return time.Since(lossTime.(time.Time)) < unreclaimedGrantLifetime
	}
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	return m.awaitOpens() && m.opens.HasExpiredOpen(file)
}

// divertFlush answers the LAYOUTGET of a flush of a contended file.
func (m *Manager) divertFlush(ctx context.Context, entry *filestate.Entry, client clientstate.Key) (*nfs4.LayoutGetResult, error) {
	if !m.isWithdrawn(client) {
		m.recordContention(entry)
	}
	m.marks.RecordFlushResult(entry, client, nil)
	if m.canRefuseFlush(entry, client) {
		return nil, nfs4.ErrLayoutUnavailable
	}
	return m.grantIndirectLayout(ctx, entry, client)
}

// RecordReplayedCreate implements nfsserver.Layouts.
func (m *Manager) RecordReplayedCreate(client clientstate.Key, file object.FileID) {
	m.getClient(client).replayedCreates.Store(file, nil)
}

// CanDivertLostFlush implements nfsserver.Layouts.
func (m *Manager) CanDivertLostFlush(client clientstate.Key, file object.FileID) (canDivert bool) {
	// Any layout of a replayed create was in the lost reply.
	_, isNew := m.getClient(client).replayedCreates.Load(file)
	if !isNew && m.layoutRecords.HasInheritedWriteLayout(client, file) {
		return false // The flush may have outlived that layout.
	}
	m.notifyFile(file, func(entry *filestate.Entry) {
		canDivert = (isNew || m.isContended(entry, client) && !entry.File.IsHeldBy(client)) && m.canRefuseFlush(entry, client)
	})
	return canDivert
}

// failFlush makes Linux send a flush that cannot succeed to the metadata server, whose WRITE has the exact error.
// An indirect layout could give only EIO, so a layout with one mirror on no device precedes the refusal instead.
// A call that flushes a single page then fails with EAGAIN.
func (m *Manager) failFlush(entry *filestate.Entry, client clientstate.Key) (*nfs4.LayoutGetResult, error) {
	if m.canRefuseFlush(entry, client) {
		return nil, nfs4.ErrLayoutUnavailable
	} else if layout := entry.Layouts[client]; layout != nil && layout.Returned != nil {
		return nil, nfs4.ErrRecallConflict
	}
	m.marks.EndContinuation(client, entry.File.ID)
	server := nfs4.DataServer{FileHandles: []nfs4.FileHandle{{0}}, User: writerUser, Group: writerUser}
	return m.grantWithoutIntent(entry, client, nfs4.FlexFilesLayout{Flags: nfs4.FlexFilesNoReadIO, Mirrors: []nfs4.Mirror{{DataServers: []nfs4.DataServer{server}}}}), nil
}

// grantWithoutIntent records and returns a write layout with body, which gives no access to a mirror.
func (m *Manager) grantWithoutIntent(entry *filestate.Entry, client clientstate.Key, body nfs4.FlexFilesLayout) *nfs4.LayoutGetResult {
	layout := entry.Layouts[client]
	if layout == nil {
		layout = m.addLayout(entry, client, m.Leader.AllocateID())
	} else {
		layout.AdvanceSequence()
	}
	m.layoutRecords.StoreLayout(client, entry.File.ID, layout.ID, nfs4.IOModeReadWrite, &body)
	layout.GrantCount++
	layout.GrantSequence = layout.Sequence
	layouts := []nfs4.Layout{{Length: nfs4.LengthToEOF, IOMode: nfs4.IOModeReadWrite, FlexFiles: body}}
	return &nfs4.LayoutGetResult{ReturnOnClose: true, StateID: makeStateID(layout), Layouts: layouts}
}

// canRefuseFlush reports whether a flush of client may get NFS4ERR_LAYOUTUNAVAILABLE.
//
// A flush that has outlived a mirrored layout may have a page queued for some of its mirrors. If it is refused
// a layout, Linux loses that page and hangs. Its LAYOUTGET looks like any other, so until the host has
// received a layout with one mirror, which makes such a flush start again, it is never refused.
func (m *Manager) canRefuseFlush(entry *filestate.Entry, client clientstate.Key) bool {
	return entry.Barrier.IndirectGrants[client] == nil && m.marks.GetContinuation(client, entry.File.ID) == marks.NoContinuation
}
