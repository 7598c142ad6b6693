package marks

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// RecordRefusedFlush marks a Linux host whose flush must ask for its layout again, which an exiting process does not do.
func (t *Tracker) RecordRefusedFlush(entry *filestate.Entry, client clientstate.Key) {
	switch {
	case entry.IsDeleted():
	case t.Namespace.CheckWriteQuota(entry.File.ID) != nil:
		t.MarkPossibleInterruption(entry, client) // A confirmed mark would exempt the flush from its quota.
	default:
		t.MarkWriter(entry, client)
		if flushquery.FindLayoutGrant(entry, client) == nil {
			t.recordDirtyPages(entry, client, time.Now())
		}
	}
}

// DelayChangesAfterReclaim follows the reclaim of an open for writing.
func (t *Tracker) DelayChangesAfterReclaim(entry *filestate.Entry, client clientstate.Key) {
	if t.CanInterruptFlush(client) {
		entry.Barrier.RecordReclaimedOpen(time.Now(), client)
		t.ScheduleTask(entry, flushbarrier.WriteBackTimeout, func() {
			if entry.Barrier.HasReclaimDelayElapsed(time.Now(), client) {
				endReclaimDelay(entry, client)
			}
		})
	}
}

func endReclaimDelay(entry *filestate.Entry, client clientstate.Key) {
	if entry.Barrier.EndReclaimDelay(client) {
		entry.WakeWaiters()
	}
}

// MarkWriter records that a flush of client was interrupted, if it is a Linux host.
func (t *Tracker) MarkWriter(entry *filestate.Entry, client clientstate.Key) {
	if t.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) {
		t.addMark(entry, client, nil)
	}
}

// SuspectWriter records that the grant of client ends without the statistics of a LAYOUTRETURN.
func (t *Tracker) SuspectWriter(entry *filestate.Entry, client clientstate.Key) {
	if grant := flushquery.FindGrant(entry, client); grant != nil {
		t.getHost(client).continuations.Store(entry.File.ID, ContinuesMirrored)
		t.addMark(entry, client, grant)
	}
}

// SuspectReclaimer is SuspectWriter for a reclaim, in which Linux discards its layouts, in the middle of a flush too.
func (t *Tracker) SuspectReclaimer(entry *filestate.Entry, client clientstate.Key) {
	if grant := flushquery.FindGrant(entry, client); grant != nil {
		t.getHost(client).continuations.Store(entry.File.ID, ContinuesMirrored)
		mark, isNew := entry.Barrier.RecordReclaim(time.Now(), client, grant)
		t.applyMark(entry, client, mark, isNew)
	}
}

// RecordLostReturn precedes the end of a recalled layout that client was using, but has not returned.
func (t *Tracker) RecordLostReturn(entry *filestate.Entry, client clientstate.Key) {
	if flushquery.FindLayoutGrant(entry, client) != nil {
		t.MarkWriter(entry, client)
	}
}

// ExamineReturn marks client if args, which returns its layout, shows an interrupted flush or follows a recall.
func (t *Tracker) ExamineReturn(entry *filestate.Entry, client clientstate.Key, args *nfs4.LayoutReturnArgs) {
	layout := entry.Layouts[client]
	grant := flushquery.FindLayoutGrant(entry, client)
	if grant == nil || args.IOMode == nfs4.IOModeRead {
		return
	}
	if len(grant.Locations) > 1 {
		t.getHost(client).continuations.Store(entry.File.ID, ContinuesMirrored)
	} else {
		t.EndContinuation(client, entry.File.ID)
	}
	if args.FlexFiles.HasUndeliveredWrites() {
		t.recordDiscardedPages(entry, client)
	}
	wasRecalled := layout.Returned != nil
	switch {
	case grant.WasInterrupted(&args.FlexFiles, wasRecalled):
		t.addMark(entry, client, nil)
		t.examineDirtyPages(entry, client, grant, &args.FlexFiles)
		if wasRecalled && grant.WasRecalledWhileConnecting(&args.FlexFiles) {
			t.getHost(client).continuations.Store(entry.File.ID, ContinuesConnecting)
		}
	case wasRecalled && !layout.IsFlushExcluded && !grant.HasReportedFailure(&args.FlexFiles):
		t.MarkPossibleInterruption(entry, client)
	}
}

// MarkPossibleInterruption records an event that can have interrupted a flush of client without a trace.
func (t *Tracker) MarkPossibleInterruption(entry *filestate.Entry, client clientstate.Key) {
	mark, isNew := entry.Barrier.AddUnconfirmedMark(time.Now(), client)
	t.applyMark(entry, client, mark, isNew)
}

func (t *Tracker) addMark(entry *filestate.Entry, client clientstate.Key, suspect *flushbarrier.Grant) {
	mark, isNew := entry.Barrier.AddMark(time.Now(), client, suspect)
	entry.Barrier.HasUncommittedFlush = true
	if mark.Suspect == nil {
		t.expectRepetition(entry, client)
	}
	t.applyMark(entry, client, mark, isNew)
}

func (t *Tracker) applyMark(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark, isNew bool) {
	t.storeMark(time.Now(), entry.File.ID, client, mark)
	if isNew {
		if layout := entry.Layouts[client]; layout != nil && layout.Returned != nil {
			mark.CauseTime = layout.RecallTime
		}
		t.watchMark(entry, client, mark)
	}
}

// LoseWriter records that client will not repeat an interrupted flush.
func (t *Tracker) LoseWriter(entry *filestate.Entry, client clientstate.Key) {
	endReclaimDelay(entry, client)
	t.SuspectWriter(entry, client)
	if mark := entry.Barrier.Marks[client]; mark != nil {
		mark.IsWriterLost = true
	}
}
