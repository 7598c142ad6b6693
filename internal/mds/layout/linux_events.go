package layout

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushrecords"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/layoutrecords"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/marks"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/stalls"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/tails"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Opens is what the Manager needs to know about open files. No entry may be locked during a call.
type Opens interface {
	marks.Opens
	HasOtherWriteOpen(clientstate.Key, object.FileID) bool
	ProtectKilledWrite(clientstate.Key, object.FileID)
	MayHaveSkippedFlush(clientstate.Key, object.FileID) bool
	HasExpiredOpen(object.FileID) bool
	HasOutdatedSize(clientstate.Key, object.FileID) bool
	GetOwnSize(clientstate.Key, object.FileID) uint64
	SetOwnSize(client clientstate.Key, file object.FileID, size uint64)
}

func (m *Manager) createLinuxState() {
	m.FlushRecords = flushrecords.NewTable(m.Leader, m.Logger)
	m.flushes = flushquery.NewQuerier(m.ctx, m.Files, m.Registry)
	m.marks = marks.NewTracker(m.ctx, marks.Config{
		Files: m.Files, Namespace: m.Namespace, Sessions: m.Sessions, Scheduler: m.Scheduler,
		Registry: m.Registry, Records: m.FlushRecords, Flushes: m.flushes, ProbeClient: m.probeClient,
	})
	m.tails = tails.NewTracker(m.ctx, tails.Config{
		Leader: m.Leader, Files: m.Files, Namespace: m.Namespace, GetProfile: m.Sessions.GetProfile, HasClient: m.Sessions.HasClient, Logger: m.Logger,
		GetBacklog: func(client clientstate.Key) *flushbarrier.Backlog { return &m.getClient(client).backlog },
		SampleStalls: func(now time.Time, client clientstate.Key) stalls.Sample {
			return m.getClient(client).stalls.TakeSample(m.ctx, now, m.Sessions, client)
		},
		IncrementChange: func(entry *filestate.Entry) error { return m.recordUncommittedWrites(entry, 0, 0) },
	})
	m.layoutRecords = layoutrecords.NewTable(m.ctx, layoutrecords.Config{
		Leader: m.Leader, Registry: m.Registry, Sessions: m.Sessions, MarkWriter: m.RecordStateRecovery,
	})
}

// RunFlushChecks ends marks and adapts the policy of Linux layouts, until the term ends.
func (m *Manager) RunFlushChecks(opens Opens) {
	m.opens = opens
	close(m.opensAttached)
	m.marks.AttachOpens(opens)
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
	m.notifyFile(file, func(entry *filestate.Entry) { m.marks.RecordRefusedFlush(entry, client) })
}

// RecordRefusedDevice implements nfsserver.Layouts. The request names no file, so it concerns every write layout with device.
func (m *Manager) RecordRefusedDevice(client clientstate.Key, device nfs4.DeviceID) {
	store, _ := layoutstate.ParseDeviceID(device)
	isOnDevice := func(mirror recovery.Mirror) bool { return mirror.Store == store }
	for _, file := range m.getClient(client).storedIntents {
		m.notifyFile(file, func(entry *filestate.Entry) {
			if entry.File.IsHeldBy(client) && slices.ContainsFunc(entry.File.Mirrors, isOnDevice) {
				m.marks.MarkWriter(entry, client)
			}
		})
	}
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

// RecordStateRecovery implements nfsserver.Layouts. As during a reclaim, an exiting process gives up its flush then.
func (m *Manager) RecordStateRecovery(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) { m.marks.MarkPossibleInterruption(entry, client) })
}

// RecordReconnect implements nfsserver.Layouts. It delays only other hosts' changes, as a reclaim does.
func (m *Manager) RecordReconnect(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) { m.marks.DelayChangesAfterReclaim(entry, client) })
}
