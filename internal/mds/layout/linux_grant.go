package layout

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// flushPollInterval separates the queries about a flush for which a request waits.
	flushPollInterval = 20 * time.Millisecond
	// unlimitedHold protects a grant from waiters until watchWriter ends the hold.
	unlimitedHold = 100 * 365 * 24 * time.Hour
)

// errFlushInterrupted takes a request out of the queue of waiters, where it would delay the write-back.
var errFlushInterrupted = errors.New("a flush of the file was interrupted")

// beginLinuxGrant returns the record of a grant to a Linux host, and states its policy in body.
func (m *Manager) beginLinuxGrant(entry *filestate.Entry, client clientstate.Key, granted recovery.Grant, isForFlush bool, body *nfs4.FlexFilesLayout) *flushbarrier.Grant {
	grant := &flushbarrier.Grant{Epoch: granted.Epoch, Locations: granted.Mirrors}
	if layout := entry.Layouts[client]; layout != nil && layout.LinuxGrant != nil && layout.LinuxGrant.Epoch == granted.Epoch {
		grant = layout.LinuxGrant
	}
	m.expediteSuspect(entry, client)
	grant.Time = time.Now()
	grant.IsForFlush = grant.IsForFlush || isForFlush
	if !m.Registry.HasSpareSpace() {
		grant.Policy = max(grant.Policy, object.FailWritesWithoutSpace)
	}
	for _, mirror := range body.Mirrors {
		mirror.DataServers[0].User = strconv.Itoa(int(grant.Policy.GetUser()))
	}
	entry.File.ExtendHold(unlimitedHold)
	return grant
}

// findLinuxGrant returns the write grant of client, from before a restart too, or nil unless it is a Linux host.
func findLinuxGrant(entry *filestate.Entry, client clientstate.Key) *flushbarrier.Grant {
	if layout := entry.Layouts[client]; layout != nil && layout.HasWrite {
		return layout.LinuxGrant
	}
	file := entry.File
	if !file.IsHeldBy(client) || !file.Intent.SavesWithoutCommit {
		return nil
	}
	grant := &flushbarrier.Grant{Epoch: file.GrantEpoch}
	for index := range file.Mirrors {
		if mirror := &file.Mirrors[index]; mirror.ReceivesWrites() {
			location := file.Locate(mirror)
			if mirror.IsSuspect {
				// The run that knew the flush has ended. The current one would show no interruption.
				location.Boot = 0
			}
			grant.Locations = append(grant.Locations, location)
		}
	}
	return grant
}

// queryFlush asks the mirrors of grant for their state, and tells them its policy. It unlocks entry meanwhile.
func (m *Manager) queryFlush(entry *filestate.Entry, grant *flushbarrier.Grant) flushbarrier.Mirrors {
	policy := grant.Policy
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	ctx, cancel := context.WithTimeout(m.ctx, holdTimeout)
	defer cancel()
	mirrors := make(flushbarrier.Mirrors, len(grant.Locations))
	var queries sync.WaitGroup
	for index, location := range grant.Locations {
		queries.Go(func() {
			state, err := m.Registry.QueryFlush(ctx, location, grant.Epoch, policy)
			mirrors[index] = flushbarrier.Mirror{FlushState: state, IsUnreachable: err != nil}
		})
	}
	queries.Wait()
	return mirrors
}

// sleepUnlocked unlocks entry for duration, and reports whether the term and the file still exist.
func (m *Manager) sleepUnlocked(entry *filestate.Entry, duration time.Duration) bool {
	m.Files.Suspend(entry)
	time.Sleep(duration)
	m.Files.Resume(entry)
	return m.ctx.Err() == nil && !entry.IsDeleted()
}

// awaitChange is awaitGrant for a write or a truncate of client. It first waits for interrupted
// flushes, and avoids causing one. waiter is client, ServerWriter or AttributeWaiter.
func (m *Manager) awaitChange(ctx context.Context, entry *filestate.Entry, client, waiter clientstate.Key, attempt func() error) error {
	isWrite := waiter != recovery.AttributeWaiter
	if isWrite && entry.Barrier.Marks[client] != nil {
		entry.Barrier.RecordWriteRequest(time.Now(), client)
	}
	err := m.queueChange(ctx, entry, client, waiter, attempt)
	if err != nil && isWrite {
		entry.Barrier.PostponeMark(time.Now(), client)
	}
	return err
}

func (m *Manager) queueChange(ctx context.Context, entry *filestate.Entry, client, waiter clientstate.Key, attempt func() error) error {
	barrier := &entry.Barrier
	// A host's late write would also undo its own truncate.
	isBehindOwnMark := func() bool { return waiter == recovery.AttributeWaiter && barrier.Marks[client] != nil }
	// A writer that was admitted before the marks must finish first. After the write-back it would have to discard its writes.
	isContinuing := func() bool {
		return waiter == client && (entry.File.IsHeldBy(client) || entry.File.InterruptedWriter == client)
	}
	isBlocked := func() bool { return barrier.IsBlocking(client) && !isContinuing() || isBehindOwnMark() }
	if err := m.awaitMarks(ctx, entry, client, isBlocked); err != nil {
		return err
	}
	entry.ChangeCount++
	err := m.awaitGrant(ctx, entry, waiter, func() error {
		if isBlocked() {
			return errFlushInterrupted
		}
		if intent := entry.File.Intent; intent.SavesWithoutCommit && intent.Client != client {
			m.deferRecall(entry)
		} else if intent.SavesWithoutCommit && waiter != client {
			// The holder's own request follows its flush, or is part of it.
			entry.File.EndExtendedHold()
			m.Scheduler.Schedule(entry)
		}
		return attempt()
	})
	entry.ChangeCount--
	if errors.Is(err, errFlushInterrupted) {
		return recovery.ErrMustWait
	}
	return err
}

// deferRecall recalls the Linux host that holds the intent when that is least likely to interrupt a flush.
func (m *Manager) deferRecall(entry *filestate.Entry) {
	writer := entry.File.Intent.Client
	layout := entry.Layouts[writer]
	if layout == nil || layout.LinuxGrant == nil || layout.IsRecallDeferred {
		return
	}
	layout.IsRecallDeferred = true
	m.startTask(entry, func() {
		m.watchWriter(entry, writer, layout)
		layout.IsRecallDeferred = false
	})
}

// startTask runs task on another goroutine, with entry locked.
func (m *Manager) startTask(entry *filestate.Entry, task func()) {
	m.Files.Pin(entry)
	go func() {
		m.Files.Resume(entry)
		defer m.Files.Unlock(entry)
		task()
	}()
}

func isRecallNeeded(entry *filestate.Entry, writer clientstate.Key, layout *filestate.Layout) bool {
	return entry.Layouts[writer] == layout && layout.HasWrite && entry.File.IsHeldBy(writer) &&
		(entry.ChangeCount > 0 || layout.LinuxGrant.Policy == object.FailAllWrites)
}

func (m *Manager) watchWriter(entry *filestate.Entry, writer clientstate.Key, layout *filestate.Layout) {
	for isRecallNeeded(entry, writer, layout) {
		grant := layout.LinuxGrant
		mirrors := m.queryFlush(entry, grant)
		if isRecallNeeded(entry, writer, layout) && layout.LinuxGrant == grant && (layout.Returned != nil || grant.IsRecallDue(time.Now(), mirrors)) {
			m.recallWriter(entry, writer, layout)
			return
		}
		if !m.sleepUnlocked(entry, flushPollInterval) {
			return
		}
	}
}

// recallWriter starts the recall, and lets the file's plan revoke a writer that ignores it.
func (m *Manager) recallWriter(entry *filestate.Entry, writer clientstate.Key, layout *filestate.Layout) {
	m.startRecall(entry, writer, layout)
	if entry.File.EndExtendedHold() {
		m.Scheduler.Schedule(entry)
	}
}

// recallDuringCommit sends a deferred recall while writer waits for the reply to its LAYOUTCOMMIT.
// A program in fsync starts no flush, so a writer that syncs every write need not become idle.
func (m *Manager) recallDuringCommit(entry *filestate.Entry, writer clientstate.Key) {
	layout := entry.Layouts[writer]
	if layout == nil || !layout.IsRecallDeferred {
		return
	}
	if m.queryFlush(entry, layout.LinuxGrant).HasUnfinishedFlush() || !isRecallNeeded(entry, writer, layout) {
		return
	}
	m.recallWriter(entry, writer, layout)
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	select {
	case <-layout.RecallAnswered:
	case <-time.After(holdTimeout):
	}
}
