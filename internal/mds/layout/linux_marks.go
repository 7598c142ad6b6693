package layout

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// markPollInterval separates the checks for the end of a mark.
	markPollInterval = 250 * time.Millisecond
	// The queries about a suspect grant follow after one to two times suspectDelay, unless they are needed
	// sooner. After a restart, those about all open files would otherwise delay the clients.
	suspectDelay = 10 * time.Second
)

// Opens is what the Manager needs to know about open files. No entry may be locked during a call.
type Opens interface {
	HasWriteOpen(clientstate.Key, object.FileID) bool
	HasOtherWriteOpen(clientstate.Key, object.FileID) bool
	HasMappableOpen(clientstate.Key, object.FileID) bool
	HasHandedOverLocks(client clientstate.Key, file object.FileID, endTime time.Time) bool
	HasExpiredOpen(object.FileID) bool
	HasOutdatedSize(clientstate.Key, object.FileID) bool
}

// RunFlushChecks ends marks and adapts the policy of Linux layouts, until the term ends.
func (m *Manager) RunFlushChecks(opens Opens) {
	m.opens = opens
	close(m.opensAttached)
	m.watchSpareSpace()
}

// awaitOpens reports whether m.opens is valid. That is false only after the end of the term.
func (m *Manager) awaitOpens() bool {
	select {
	case <-m.opensAttached:
		return true
	case <-m.ctx.Done():
		return false
	}
}

// RecordRefusedFlush implements nfsserver.Layouts.
func (m *Manager) RecordRefusedFlush(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) { m.recordRefusedFlush(entry, client) })
}

// RecordRefusedDevice implements nfsserver.Layouts. The request names no file, so it concerns every write layout with device.
func (m *Manager) RecordRefusedDevice(client clientstate.Key, device nfs4.DeviceID) {
	store, _ := parseDeviceID(device)
	isOnDevice := func(mirror recovery.Mirror) bool { return mirror.Store == store }
	for _, file := range m.getClient(client).storedIntents {
		m.notifyFile(file, func(entry *filestate.Entry) {
			if entry.File.IsHeldBy(client) && slices.ContainsFunc(entry.File.Mirrors, isOnDevice) {
				m.markWriter(entry, client)
			}
		})
	}
}

// recordRefusedFlush marks a Linux host whose flush must ask for its layout again, which an exiting process does not do.
func (m *Manager) recordRefusedFlush(entry *filestate.Entry, client clientstate.Key) {
	switch {
	case entry.IsDeleted():
	case m.Namespace.CheckWriteQuota(entry.File.ID) != nil:
		m.markPossibleInterruption(entry, client) // A confirmed mark would exempt the flush from its quota.
	default:
		m.markWriter(entry, client)
		if findLayoutGrant(entry, client) == nil {
			m.recordDirtyPages(entry, client, time.Now())
		}
	}
}

// delayChangesAfterReclaim follows the reclaim of an open for writing.
func (m *Manager) delayChangesAfterReclaim(entry *filestate.Entry, client clientstate.Key) {
	if m.canInterruptFlush(client) {
		entry.Barrier.RecordReclaimedOpen(time.Now(), client)
		m.scheduleTask(entry, flushbarrier.WriteBackTimeout, func() {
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

// markWriter records that a flush of client was interrupted, if it is a Linux host.
func (m *Manager) markWriter(entry *filestate.Entry, client clientstate.Key) {
	if m.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) {
		m.addMark(entry, client, nil)
	}
}

// suspectWriter records that the grant of client ends without the statistics of a LAYOUTRETURN.
func (m *Manager) suspectWriter(entry *filestate.Entry, client clientstate.Key) {
	if grant := findLinuxGrant(entry, client); grant != nil {
		m.getClient(client).setFlushContinuation(entry.File.ID, true)
		m.addMark(entry, client, grant)
	}
}

// suspectReclaimer is suspectWriter for a reclaim, in which Linux discards its layouts, in the middle of a flush too.
func (m *Manager) suspectReclaimer(entry *filestate.Entry, client clientstate.Key) {
	if grant := findLinuxGrant(entry, client); grant != nil {
		m.getClient(client).setFlushContinuation(entry.File.ID, true)
		mark, isNew := entry.Barrier.RecordReclaim(time.Now(), client, grant)
		m.applyMark(entry, client, mark, isNew)
	}
}

// recordLostReturn precedes the end of a recalled layout that client was using, but has not returned.
func (m *Manager) recordLostReturn(entry *filestate.Entry, client clientstate.Key) {
	if findLayoutGrant(entry, client) != nil {
		m.markWriter(entry, client)
	}
}

// findLayoutGrant returns the direct or indirect write grant in the layout of a Linux host, or nil.
func findLayoutGrant(entry *filestate.Entry, client clientstate.Key) *flushbarrier.Grant {
	if indirect := entry.Barrier.IndirectGrants[client]; indirect != nil {
		return &indirect.Grant
	} else if layout := entry.Layouts[client]; layout != nil && layout.HasWrite {
		return layout.LinuxGrant
	}
	return nil
}

// examineReturn marks client if args, which returns its layout, shows an interrupted flush or follows a recall.
func (m *Manager) examineReturn(entry *filestate.Entry, client clientstate.Key, args *nfs4.LayoutReturnArgs) {
	layout := entry.Layouts[client]
	grant := findLayoutGrant(entry, client)
	if grant == nil || args.IOMode == nfs4.IOModeRead {
		return
	}
	m.getClient(client).setFlushContinuation(entry.File.ID, len(grant.Locations) > 1)
	if args.FlexFiles.HasUndeliveredWrites() {
		m.recordDiscardedPages(entry, client)
	}
	wasRecalled := layout.Returned != nil
	switch {
	case grant.WasInterrupted(&args.FlexFiles, wasRecalled):
		m.addMark(entry, client, nil)
		m.examineDirtyPages(entry, client, grant, &args.FlexFiles)
		if wasRecalled && grant.WasRecalledWhileConnecting(&args.FlexFiles) {
			m.getClient(client).recordConnectingFlush(entry.File.ID)
		}
	case wasRecalled && !layout.IsFlushExcluded && !grant.HasReportedFailure(&args.FlexFiles):
		m.markPossibleInterruption(entry, client)
	}
}

func (m *Manager) markPossibleInterruption(entry *filestate.Entry, client clientstate.Key) {
	mark, isNew := entry.Barrier.AddUnconfirmedMark(time.Now(), client)
	m.applyMark(entry, client, mark, isNew)
}

func (m *Manager) addMark(entry *filestate.Entry, client clientstate.Key, suspect *flushbarrier.Grant) {
	mark, isNew := entry.Barrier.AddMark(time.Now(), client, suspect)
	entry.Barrier.HasUncommittedFlush = true
	m.applyMark(entry, client, mark, isNew)
}

func (m *Manager) applyMark(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark, isNew bool) {
	m.storeMark(time.Now(), entry.File.ID, client, mark)
	if isNew {
		if layout := entry.Layouts[client]; layout != nil && layout.Returned != nil {
			mark.CauseTime = layout.RecallTime
		}
		m.watchMark(entry, client, mark)
	}
}

// watchMark reviews mark in the background until it ends.
func (m *Manager) watchMark(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) {
	delay := suspectDelay + rand.N(suspectDelay)
	if mark.Suspect == nil {
		delay = 0
	}
	// The pin keeps the mark in memory.
	m.Files.Pin(entry)
	time.AfterFunc(delay, func() {
		if !m.awaitOpens() {
			return
		}
		m.Files.Resume(entry)
		defer m.Files.Unlock(entry)
		for m.reviewMark(entry, client, mark); entry.Barrier.Marks[client] == mark && m.sleepUnlocked(entry, markPollInterval); {
			m.reviewMark(entry, client, mark)
		}
	})
}

func (m *Manager) removeMark(entry *filestate.Entry, client clientstate.Key) {
	if entry.Barrier.Marks[client].Suspect == nil {
		m.FlushRecords.DeleteMark(entry.File.ID, client)
	}
	entry.Barrier.RemoveMark(client)
	entry.WakeWaiters()
}

// closeMark ends the mark of a client that has no open for writing. Each unsaved
// page references its open file, so Linux closes it only after the last write.
// The opens of a lost client end too, but after its record.
func (m *Manager) closeMark(entry *filestate.Entry, client clientstate.Key) {
	endReclaimDelay(entry, client)
	if mark := entry.Barrier.Marks[client]; mark != nil && !mark.IsWriterLost && m.Sessions.HasClient(client) {
		m.removeMark(entry, client)
	}
}

// loseLinuxWriter records that client will not repeat an interrupted flush.
func (m *Manager) loseLinuxWriter(entry *filestate.Entry, client clientstate.Key) {
	endReclaimDelay(entry, client)
	m.suspectWriter(entry, client)
	if mark := entry.Barrier.Marks[client]; mark != nil {
		mark.IsWriterLost = true
	}
}

// expediteSuspect examines the suspect grant of client, if it has one, now. Once the
// file's record no longer holds that grant, a restart would lose the suspicion.
func (m *Manager) expediteSuspect(entry *filestate.Entry, client clientstate.Key) {
	if mark := entry.Barrier.Marks[client]; mark != nil && mark.Suspect != nil {
		m.startTask(entry, func() { m.examineSuspect(entry, client, mark) })
	}
}

// examineSuspect confirms or removes a mark whose grant is suspect, and ends the mark of a lost
// writer. It unlocks entry meanwhile, and reports whether mark remains.
func (m *Manager) examineSuspect(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) bool {
	isCurrent := func() bool { return entry.Barrier.Marks[client] == mark && m.ctx.Err() == nil }
	if grant := mark.Suspect; grant != nil && isCurrent() {
		switch mirrors := m.queryFlush(entry, grant); {
		case !isCurrent() || mark.Suspect != grant:
		case mirrors.HasUnfinishedFlush():
			m.addMark(entry, client, nil)
		default:
			m.removeMark(entry, client)
		}
	}
	if isCurrent() && mark.Suspect == nil && (mark.IsWriterLost || !m.Sessions.HasClient(client)) {
		m.FlushRecords.RecordLoss(entry.File.ID)
		m.removeMark(entry, client)
	}
	return isCurrent()
}

// reviewMark removes mark if its writer has saved or lost its pages. It unlocks entry meanwhile.
func (m *Manager) reviewMark(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) {
	if !m.examineSuspect(entry, client, mark) {
		return
	}
	file := entry.File.ID
	now := time.Now()
	isInGrace := m.Sessions.IsInGrace(client)
	mark.AdvanceTimer(now, isInGrace || m.getClient(client).hasDelayedFlush())
	m.storeMark(now, file, client, mark)
	if isInGrace {
		// The host has not reclaimed its opens.
		return
	}
	if m.hasSyncedAllPages(entry, client, mark) {
		m.finishMark(entry, client)
		return
	}
	isPending := mark.IsDue(now) && m.isWriteBackPending(entry, mark)
	hasTimedOut := isPending && mark.DirtyRange.HasTimedOut(now)
	isDue := mark.IsDue(now) && !isPending
	m.Files.Suspend(entry)
	isClosed := !m.opens.HasWriteOpen(client, file)
	isRunning := isDue && !isClosed && m.probeClient(client, file)
	m.Files.Resume(entry)
	isPollingLock := mark.IsPollingLock(now)
	var mirrors flushbarrier.Mirrors
	if grant := findLayoutGrant(entry, client); (isRunning || isPollingLock) && grant != nil {
		mirrors = m.queryFlush(entry, grant)
	}
	switch {
	case entry.Barrier.Marks[client] != mark:
	case isClosed:
		m.closeMark(entry, client)
	case mark.HasExceededPauseLimit() || hasTimedOut:
		m.FlushRecords.RecordLoss(file)
		m.removeMark(entry, client)
	case isDue && !isRunning:
		// A host that resumes needs time to start its write-back.
		entry.Barrier.PostponeMark(time.Now(), client)
	case isRunning && mark.IsExpired(time.Now(), mirrors), isPollingLock && mark.IsFlushedByLockAttempts(time.Now(), mirrors):
		m.finishMark(entry, client)
	}
}

// finishMark removes the mark of a host that has no write to finish. A grant that is reserved for it would only delay the waiters.
func (m *Manager) finishMark(entry *filestate.Entry, client clientstate.Key) {
	if layout := entry.Layouts[client]; layout == nil || !layout.HasWrite {
		entry.File.AbandonIntent(client)
	}
	entry.File.ReleaseReservation(client)
	m.Scheduler.Schedule(entry)
	m.removeMark(entry, client)
}

// RecordLockAttempt implements nfsserver.Layouts.
func (m *Manager) RecordLockAttempt(client clientstate.Key, file object.FileID) {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return
	}
	defer m.Files.Unlock(entry)
	if mark := entry.Barrier.Marks[client]; mark != nil {
		mark.RecordLockAttempt(time.Now())
	}
}

// probeClient reports whether client answers a callback in time. An idle host sends
// only one request a minute, so the callback recalls a layout that does not exist.
func (m *Manager) probeClient(client clientstate.Key, file object.FileID) bool {
	ctx, cancel := context.WithTimeout(m.ctx, holdTimeout)
	defer cancel()
	stateID := makeStateID(&filestate.Layout{State: layoutstate.State{ID: m.Leader.AllocateID()}, Sequence: 1})
	return isCallbackAnswered(m.Sessions.RecallLayout(ctx, client, file, m.Namespace.Handles.Encode(file), stateID))
}

func isCallbackAnswered(err error) bool {
	_, isStatus := errors.AsType[nfs4.Status](err)
	return err == nil || isStatus
}
