package layout

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A Linux host's layout must cover the whole file, so its data servers enforce the size limit. They ask for
// a higher one before they store a write beyond it. See journal/linux-writer-exceeds-quota.md.
//
// Invariant: the file's size or its reservation covers every write that a mirror has admitted.

// quotaRefusalTimeout is how long a refused write keeps the file's later flushes from getting a layout.
const quotaRefusalTimeout = 2 * time.Minute

// reserveForMirror serves an object.IndirectReserve.
func (m *Manager) reserveForMirror(ctx context.Context, entry *filestate.Entry, call object.IndirectCall) object.IndirectResult {
	file := entry.File
	m.marks.ReviewRepetition(entry, file.Intent.Client)
	for deadline := time.Now().Add(holdTimeout); file.Intent.SavesWithoutCommit && file.GrantEpoch == call.Epoch; {
		m.restoreReservation(entry) // loadIntents may not have reached the file yet.
		hasTimedOut := time.Now().After(deadline)
		sizeLimit, err := m.reserveSize(entry, file.Intent.Client, call.EndOffset)
		// Two flushes would otherwise wait for each other's bytes forever. After one refusal, the other mirrors must fail before the recall.
		if (hasTimedOut || entry.RefusedSize != 0) && errors.Is(err, syscall.EAGAIN) && m.Namespace.IsQuotaExhausted(file.ID, call.EndOffset) {
			sizeLimit, err = m.reserveBeyondQuota(entry, file.Intent.Client, call.EndOffset)
		}
		switch {
		case err == nil:
			file.SetSizeLimit(sizeLimit)
			entry.ReservationCount++
			return object.IndirectResult{Outcome: object.IndirectDone, Size: cmp.Or(sizeLimit, max(call.EndOffset, object.MaxLength))}
		case errors.Is(err, syscall.EDQUOT) && isRecalledBeforeRefusal(entry):
			return object.IndirectResult{Outcome: object.IndirectDelayed}
		case errors.Is(err, syscall.EDQUOT):
			m.recordQuotaRefusal(entry, call.EndOffset)
			return object.IndirectResult{Outcome: object.IndirectFailed}
		case hasTimedOut || ctx.Err() != nil || !m.SleepUnlocked(entry, flushPollInterval):
			return object.IndirectResult{Outcome: object.IndirectDelayed}
		}
	}
	return object.IndirectResult{Outcome: object.IndirectRefused}
}

// isRecalledBeforeRefusal reports whether the recall at a full quota has met a new flush. That recall can cancel
// the reply with the error, so the flush must count as interrupted, not as failed.
func isRecalledBeforeRefusal(entry *filestate.Entry) bool {
	writer := entry.File.Intent.Client
	grant := flushquery.FindLayoutGrant(entry, writer)
	return grant != nil && grant.HasFilledQuota && entry.RefusedSize == 0 && entry.Layouts[writer].Returned != nil
}

// reserveSize returns a size limit that admits a write of client up to size, or EDQUOT, or EAGAIN.
func (m *Manager) reserveSize(entry *filestate.Entry, client clientstate.Key, size uint64) (sizeLimit uint64, err error) {
	sizeLimit, err = m.Namespace.ReserveQuota(entry.File.ID, size, 0, getGrantedSize(entry, client))
	if err == nil && sizeLimit != namespace.NoSizeLimit && sizeLimit < size {
		err = syscall.EDQUOT
	}
	if errors.Is(err, syscall.EDQUOT) {
		return m.reserveBeyondQuota(entry, client, size)
	}
	return sizeLimit, err
}

// reserveBeyondQuota is reserveSize for a size that does not fit.
func (m *Manager) reserveBeyondQuota(entry *filestate.Entry, client clientstate.Key, size uint64) (sizeLimit uint64, err error) {
	if !m.isExemptFromQuota(entry, client, size) {
		return 0, syscall.EDQUOT
	}
	return m.Namespace.ReserveQuota(entry.File.ID, size, size, getGrantedSize(entry, client))
}

// recordQuotaRefusal ends the holder's layout after a refused write, because a data server can only give EIO.
// The error must precede the recall, which would let a close on a mount without sync succeed.
func (m *Manager) recordQuotaRefusal(entry *filestate.Entry, size uint64) {
	if entry.RefusedSize == 0 {
		m.ScheduleTask(entry, quotaRefusalTimeout, func() { entry.RefusedSize = 0 })
	}
	entry.RefusedSize, entry.Barrier.HasUncommittedFlush = size, true
	if grant := flushquery.FindLayoutGrant(entry, entry.File.Intent.Client); grant != nil {
		grant.Policy = object.FailAllWrites
		m.deferRecall(entry)
	}
}

// checkLayoutQuota is checkWriteQuota for a layout. It also returns EDQUOT while a refused write would still not fit.
func (m *Manager) checkLayoutQuota(entry *filestate.Entry, client clientstate.Key) error {
	if entry.Barrier.Repetitions[client] != nil {
		return nil
	}
	if m.marks.HasSyncMounts(client) {
		if entry.RefusedSize != 0 && flushquery.FindLayoutGrant(entry, client) == nil {
			return syscall.EDQUOT // The metadata server's own WRITE has the exact answer.
		}
		return m.Namespace.CheckWriteQuota(entry.File.ID)
	}
	if entry.RefusedSize != 0 && !entry.File.IsHeldBy(client) && m.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) {
		inode, err := m.Namespace.GetInode(entry.File.ID)
		if err == nil && m.Namespace.CheckQuotaGrowth(&inode, entry.RefusedSize) != nil && !m.isExemptFromQuota(entry, client, 0) {
			return syscall.EDQUOT
		}
	}
	return m.checkWriteQuota(entry, client)
}

// recallReservation frees the reserved bytes of a file that another request waits for. A Linux host keeps its layout.
func (m *Manager) recallReservation(entry *filestate.Entry) {
	grant := flushquery.FindGrant(entry, entry.File.Intent.Client)
	if grant == nil {
		m.chargeUncommittedFlush(entry)
		m.endCurrentGrant(entry)
		return
	}
	writes, err := m.queryUncommittedWrites(m.ctx, entry)
	if err == nil && len(writes.statuses) > 0 {
		grant.InheritedSizeLimit = min(grant.InheritedSizeLimit, writes.maxLength) // That query has fenced the earlier grants.
	}
	// Only the synced length is charged, because a larger size would reveal the holes of a flush.
	if err == nil && writes.syncedLength > writes.recordedSize {
		_ = m.recordUncommittedWrites(entry, writes.syncedLength, writes.writeTime) // After an error, the request asks again.
	}
	m.shrinkReservation(entry, grant)
}

// chargeUncommittedFlush takes the size of a file without a writer from its reachable mirrors, so that
// its reservation need not last until all of them can be compared. It unlocks entry meanwhile.
func (m *Manager) chargeUncommittedFlush(entry *filestate.Entry) {
	const unknownClient = 0
	epoch := entry.File.GrantEpoch
	isIdle := func() bool {
		return !entry.File.HasIntent() && entry.File.GrantEpoch == epoch && len(entry.Barrier.Marks) == 0
	}
	if !entry.Barrier.HasUncommittedFlush || !isIdle() {
		return
	}
	if _, err := m.refreshInode(m.ctx, entry, unknownClient); err != nil {
		return
	}
	if writes, err := m.queryUncommittedWrites(m.ctx, entry); err == nil && isIdle() {
		if entry.Barrier.HasUncommittedFlush = writes.maxLength > writes.recordedSize; entry.Barrier.HasUncommittedFlush {
			revokedLimit, _ := m.pruneRevokedReservations(entry)
			m.Namespace.LowerReservation(entry.File.ID, max(revokedLimit, writes.maxLength), writes.maxLength)
		}
	}
}

// shrinkReservation lowers the reservation of grant to the writes that its mirrors have admitted.
// They then ask before any further growth. It unlocks entry meanwhile.
func (m *Manager) shrinkReservation(entry *filestate.Entry, grant *flushbarrier.Grant) {
	file, reservationCount := entry.File, entry.ReservationCount
	mirrors := m.flushes.QueryMirrors(entry, grant, holdTimeout, control.FlushQuery{ReleasesReservation: true})
	// One mirror suffices, because a write succeeds only on all of them.
	if !slices.ContainsFunc(mirrors, func(mirror flushbarrier.Mirror) bool { return !mirror.IsUnreachable }) {
		return
	}
	grant.NeedsReservation = true
	if file.Intent.SavesWithoutCommit && file.GrantEpoch == grant.Epoch && entry.ReservationCount == reservationCount {
		sizeLimit := grant.InheritedSizeLimit
		for _, mirror := range mirrors {
			sizeLimit = max(sizeLimit, mirror.AdmittedLength)
		}
		file.SetSizeLimit(sizeLimit)
		m.Namespace.ReplaceReservation(file.ID, sizeLimit)
		m.Namespace.MarkReservationUsed(file.ID)
	}
}
