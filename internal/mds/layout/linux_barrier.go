package layout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/tails"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxHeldRequestCount limits clientState.heldRequestCount, because each request occupies a session slot.
const maxHeldRequestCount = 8

// errTooManyWaiters is recovery.ErrMustWait for a request that is not held at all.
var errTooManyWaiters = fmt.Errorf("%d requests of the client already wait for a mark: %w", maxHeldRequestCount, recovery.ErrMustWait)

// awaitFlushes delays a request of client for the size and the change attribute, which
// precedes the reads after an open or a lock, while another host may have unsaved pages.
func (m *Manager) awaitFlushes(ctx context.Context, entry *filestate.Entry, client clientstate.Key) error {
	previous := map[object.Epoch]flushbarrier.Mirrors{}
	for deadline := time.Now().Add(holdTimeout); !entry.Barrier.IsBlocking(client) && m.isReportExpected(entry, client, previous); {
		if time.Now().After(deadline) || !m.SleepUnlocked(entry, flushPollInterval) {
			return recovery.ErrMustWait
		}
	}
	return m.awaitMarks(ctx, entry, client, func() bool { return entry.Barrier.IsBlocking(client) })
}

// isReportExpected reports whether a request of client may have overtaken another host's report of
// an interrupted flush, for which close does not wait. previous holds the mirrors' earlier answers.
func (m *Manager) isReportExpected(entry *filestate.Entry, client clientstate.Key, previous map[object.Epoch]flushbarrier.Mirrors) bool {
	for _, writer := range m.listLinuxWriters(entry) {
		grant := flushquery.FindGrant(entry, writer)
		if writer == client || grant == nil {
			continue
		}
		mirrors := m.flushes.QueryFlush(entry, grant)
		isExpected := mirrors.IsReportExpected(previous[grant.Epoch])
		previous[grant.Epoch] = mirrors
		// Only the LAYOUTRETURN tells whether a recall has canceled a write.
		layout := entry.Layouts[writer]
		if isExpected || layout != nil && layout.Returned != nil && !isRecallStalled(layout) {
			return true
		}
	}
	return false
}

// listLinuxWriters returns the clients that may be using a Linux grant: a revoked one, or one from before a restart too.
func (m *Manager) listLinuxWriters(entry *filestate.Entry) (writers []clientstate.Key) {
	writers = slices.Collect(maps.Keys(entry.Barrier.IndirectGrants))
	holder := entry.File.Intent.Client
	if entry.File.Intent.SavesWithoutCommit {
		layout := entry.Layouts[holder]
		state, isKnown := m.clients.Load(holder)
		if layout != nil && layout.HasWrite || isKnown && state.(*clientState).isUndecided.Load() {
			writers = append(writers, holder)
		}
	}
	if m.staleLayoutCount.Load() == 0 {
		return writers
	}
	for client, layout := range entry.Layouts {
		if client != holder && layout.HasWrite {
			writers = append(writers, client)
		}
	}
	return writers
}

// errFlushInterrupted takes a request out of the queue of waiters, where it would delay the write-back.
var errFlushInterrupted = errors.New("a flush of the file was interrupted")

// awaitChange is awaitGrant for a write or a truncate of client. It first waits for interrupted
// flushes, and avoids causing one. waiter is client, ServerWriter or AttributeWaiter.
func (m *Manager) awaitChange(ctx context.Context, entry *filestate.Entry, client, waiter clientstate.Key, attempt func() error) error {
	return m.awaitChangeWithinScope(ctx, entry, client, waiter, changeScope{maxSize: object.MaxLength}, attempt)
}

// changeScope bounds the effects of a change.
type changeScope struct {
	// maxSize is the largest size that the file can have afterwards.
	maxSize uint64
	// keepsContent means that only attributes other than the size change.
	keepsContent bool
}

// awaitChangeWithinScope is awaitChange for a change within scope.
func (m *Manager) awaitChangeWithinScope(ctx context.Context, entry *filestate.Entry, client, waiter clientstate.Key, scope changeScope, attempt func() error) error {
	m.checkIndirectWriters(entry, client)
	isWrite := waiter != recovery.AttributeWaiter
	if isWrite && entry.Barrier.Marks[client] != nil {
		entry.Barrier.RecordWriteRequest(time.Now(), client)
	}
	if !isWrite {
		m.recordOwnFlush(entry, client)
	}
	err := m.queueChange(ctx, entry, client, waiter, scope, attempt)
	if err == nil && waiter != recovery.ServerWriter {
		m.tails.UpdateTail(entry, func() { entry.HiddenTail = flushbarrier.HiddenTail{} }) // It does not follow this change of the size.
	}
	switch {
	case err != nil && isWrite:
		entry.Barrier.PostponeMark(time.Now(), client)
	case isWrite:
		m.marks.RecordWriteBack(entry, client)
	case (errors.Is(err, recovery.ErrMustWait) || errors.Is(err, nfs4.ErrDelay)) && m.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache):
		entry.Barrier.RecordRefusedChange(time.Now(), client)
	}
	return err
}

// recordOwnFlush accounts for the flush that precedes a truncate by a Linux host, or a change of the mtime.
func (m *Manager) recordOwnFlush(entry *filestate.Entry, client clientstate.Key) {
	layout := entry.Layouts[client]
	if flushquery.FindLayoutGrant(entry, client) != nil {
		if layout.Returned != nil || layout.MayBeShared {
			return
		}
		// The recall for this request makes the host report any interruption of that flush.
		layout.IsFlushExcluded = true
	}
	if entry.Barrier.IsFlushedByChange(time.Now(), client) {
		m.marks.RemoveMark(entry, client)
	}
}

func (m *Manager) queueChange(ctx context.Context, entry *filestate.Entry, client, waiter clientstate.Key, scope changeScope, attempt func() error) error {
	barrier := &entry.Barrier
	// A host's late write would also undo its own truncate.
	isBehindOwnMark := func() bool { return waiter == recovery.AttributeWaiter && barrier.Marks[client] != nil }
	// A writer that was admitted before the marks must finish first. After the write-back it would have to discard its writes.
	isContinuing := func() bool {
		if layout := entry.Layouts[client]; m.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) {
			return waiter == client && layout != nil && layout.HasWrite // Linux discards no write.
		}
		return waiter == client && (entry.File.IsHeldBy(client) || entry.File.InterruptedWriter == client)
	}
	// A grant or a change of the attributes reveals the whole size.
	revealedSize := object.MaxLength
	isBehindHoles := func() bool {
		return waiter != recovery.ServerWriter && entry.HiddenTail.HasHoles() && entry.HiddenTail.HasHoleIn(0, revealedSize)
	}
	// A change of the attributes need not wait for the guard that its own recall causes.
	awaitsGuards := waiter != recovery.AttributeWaiter || barrier.IsBehindGuard(client)
	isBlocked := func() bool {
		isBehindOthers := barrier.IsBlockingChanges(client, entry.File.Intent.Client) || awaitsGuards && m.isBehindGuard(entry, client, waiter)
		return isBehindOthers && !isContinuing() || isBehindOwnMark() || isBehindHoles()
	}
	if waiter != recovery.ServerWriter {
		defer freezeTail(entry)()
	}
	if isBehindHoles() {
		err := m.awaitRelayedTail(entry)
		if errors.Is(err, tails.ErrHostStalled) {
			revealedSize = scope.maxSize // A truncate that removes the holes need not wait for their host.
		}
		if err != nil && (isBehindHoles() || !errors.Is(err, tails.ErrHostStalled)) {
			return err
		}
	}
	if err := m.awaitMarks(ctx, entry, client, isBlocked); err != nil {
		return err
	}
	entry.ChangeCount++
	var cloneWait contentWait
	err := m.awaitGrant(ctx, entry, waiter, func() error {
		if isBlocked() {
			return errFlushInterrupted
		}
		if waiter == recovery.AttributeWaiter && m.recallOwnIndirectLayout(entry, client) {
			return recovery.ErrMustWait
		}
		if intent := entry.File.Intent; intent.SavesWithoutCommit && intent.Client != client {
			m.recordContention(entry)
			m.deferRecall(entry)
		} else if intent.SavesWithoutCommit && waiter != client {
			// The holder's own request follows its flush, or is part of it.
			entry.File.EndExtendedHold()
			m.Scheduler.Schedule(entry)
		}
		// A snapshot that is being created recognizes written files by their mtime, and takes the times of each clone until it is ready.
		if !scope.keepsContent || m.capture.Load() != nil || m.Namespace.IsCreatingSnapshot() {
			if err := m.checkContentUnshared(entry, waiter, &cloneWait); err != nil {
				return err
			}
		}
		return attempt()
	})
	entry.ChangeCount--
	if errors.Is(err, errFlushInterrupted) {
		return recovery.ErrMustWait
	}
	return err
}

// awaitMarks returns recovery.ErrMustWait if isBlocked stays true for holdTimeout. A request of Linux,
// which would sleep up to 15 s before its retry, is held longer if the marks are about to end.
func (m *Manager) awaitMarks(ctx context.Context, entry *filestate.Entry, client clientstate.Key, isBlocked func() bool) error {
	if !isBlocked() {
		return nil
	}
	for writer, mark := range maps.Clone(entry.Barrier.Marks) {
		m.marks.ExamineSuspect(entry, writer, mark)
	}
	checkMarks := func() error {
		switch {
		case entry.IsDeleted():
			return syscall.ESTALE
		case isBlocked():
			return recovery.ErrMustWait
		}
		return nil
	}
	if !m.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) {
		return m.retryUntilAvailable(ctx, entry, checkMarks, nil)
	}
	heldRequestCount := &m.getClient(client).heldRequestCount
	defer heldRequestCount.Add(-1)
	if heldRequestCount.Add(1) > maxHeldRequestCount && isBlocked() {
		return errTooManyWaiters
	}
	err := m.retryUntilAvailable(ctx, entry, checkMarks, nil)
	refusalTime := time.Now()
	for errors.Is(err, recovery.ErrMustWait) && ctx.Err() == nil && m.ctx.Err() == nil && entry.Barrier.IsEndingBeforeRetry(time.Now(), refusalTime) {
		err = m.retryUntilAvailable(ctx, entry, checkMarks, nil)
	}
	return err
}
