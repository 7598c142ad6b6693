package layout

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// A refused recall is repeated after a delay that doubles between these bounds.
	// After an accepted one, the delay is at least acceptedRecallDelay.
	minimumRecallDelay  = 5 * time.Millisecond
	maximumRecallDelay  = 2 * time.Second
	acceptedRecallDelay = 250 * time.Millisecond
	// callbackTimeout limits one CB_LAYOUTRECALL.
	callbackTimeout = 10 * time.Second
	// serverWriteDrain is how long a recalled write through the metadata server may continue.
	serverWriteDrain = 500 * time.Millisecond
)

// applyEffects sends the recalls that a change of a locked file requires.
func (m *Manager) applyEffects(entry *filestate.Entry, effects recovery.Effects) {
	m.retainReservation(entry, effects.RevokedWriter, effects.RevokedSizeLimit)
	m.releaseEndedReservation(entry)
	if entry.IsDeleted() {
		m.marks.DeleteRecords(entry)
		for client := range entry.Layouts {
			m.removeLayout(entry, client)
		}
		return
	}
	if layout := entry.Layouts[effects.RevokedWriter]; layout != nil && layout.HasWrite {
		m.marks.SuspectWriter(entry, effects.RevokedWriter)
	}
	m.marks.ExpediteSuspect(entry, effects.RevokedWriter)
	if effects.RevokedWriter != 0 {
		go m.ObserveRevocation(effects.RevokedWriter, entry.File.ID)
	}
	if effects.AreReadersStale {
		entry.InvalidationCount++
	}
	if effects.AreReadersStale || effects.HasServerFailed {
		for client := range entry.Layouts {
			m.recallIfNeeded(entry, client, &effects)
		}
		return
	}
	// A file can have thousands of readers, and these effects concern none.
	m.recallIfNeeded(entry, effects.RecalledWriter, &effects)
	m.recallIfNeeded(entry, effects.RevokedWriter, &effects)
}

func (m *Manager) recallIfNeeded(entry *filestate.Entry, client clientstate.Key, effects *recovery.Effects) {
	layout := entry.Layouts[client]
	isUnfenced := mayReadUnfencedMirror(entry, client, effects)
	if layout == nil || !layout.NeedsRecall(client, effects) && !isUnfenced {
		return
	}
	if !layout.IsStale && (layout.BecomesStale(client, effects) || isUnfenced) {
		layout.IsStale = true
		m.staleLayouts.Store(layoutKey{client, entry.File.ID}, nil)
		m.staleLayoutCount.Add(1)
	}
	m.startRecall(entry, client, layout)
}

// CheckAttributeAccess withholds the size and change attribute from a client
// whose layout may name a mirror without the saved data that they would announce.
// A writer therefore never waits for a reader, not even a dead one.
func (m *Manager) CheckAttributeAccess(client clientstate.Key, file object.FileID) error {
	if m.staleLayoutCount.Load() != 0 {
		if _, isStale := m.staleLayouts.Load(layoutKey{client, file}); isStale {
			return nfs4.ErrDelay
		}
	}
	return nil
}

// startRecall recalls the whole layout until the client has returned or forgotten it.
func (m *Manager) startRecall(entry *filestate.Entry, client clientstate.Key, layout *filestate.Layout) {
	if layout.Returned != nil {
		return
	}
	layout.Returned, layout.RecallTime = make(chan struct{}), time.Now()
	entry.WakeWaiters()
	if client == recovery.ServerWriter {
		time.AfterFunc(serverWriteDrain, layout.CancelWrite)
		return
	}
	if grant := entry.Barrier.IndirectGrants[client]; grant != nil && !layout.IsFlushExcluded {
		m.marks.MarkPossibleInterruption(entry, client) // No intent makes other writers wait for the return.
	}
	layout.RecallAnswered = make(chan struct{})
	layout.AdvanceSequence()
	go m.repeatRecall(client, entry.File.ID, layout, makeStateID(layout))
}

// RecallWriteBack implements nfsserver.Layouts. A silent writer delays only the calls within holdTimeout after the start of its recall.
func (m *Manager) RecallWriteBack(ctx context.Context, client clientstate.Key, file object.FileID) {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return
	}
	intent := entry.File.Intent
	layout := entry.Layouts[intent.Client]
	if !intent.UsesWriteBack || intent.Client == client || layout == nil || !layout.HasWrite {
		m.unlock(entry)
		return
	}
	m.startRecall(entry, intent.Client, layout)
	deadline := layout.RecallTime.Add(holdTimeout)
	m.unlock(entry)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	m.awaitRecall(ctx, intent.Client, file)
}

// abandonLayout ends a layout that its client will not return.
func (m *Manager) abandonLayout(entry *filestate.Entry, client clientstate.Key) {
	m.marks.SuspectWriter(entry, client)
	m.removeLayout(entry, client)
	entry.File.AbandonIntent(client)
}

// isRecallStalled reports whether a client that asks for a layout has had time to
// return its recalled one. Linux can keep that one in use until it gets another,
// so NFS4ERR_RECALLCONFLICT would be answered forever. NFS4ERR_BAD_STATEID makes
// it discard the layout.
func isRecallStalled(layout *filestate.Layout) bool {
	return layout != nil && layout.Returned != nil && time.Since(layout.RecallTime) >= holdTimeout
}

func (m *Manager) recordRecallAnswer(client clientstate.Key, file object.FileID, layout *filestate.Layout) {
	if entry := m.Files.LockIfActive(file); entry != nil {
		if entry.Layouts[client] == layout {
			entry.File.RecordRecallAnswer(client)
		}
		m.Files.Unlock(entry)
	}
}

func (m *Manager) repeatRecall(client clientstate.Key, file object.FileID, layout *filestate.Layout, stateID nfs4.StateID) {
	markAnswered := sync.OnceFunc(func() { close(layout.RecallAnswered) })
	defer markAnswered()
	latestSequence := stateID.Sequence
	wasAccepted := false
	for delay := minimumRecallDelay; ; delay = min(2*delay, maximumRecallDelay) {
		ctx, cancel := context.WithTimeout(m.ctx, callbackTimeout)
		err := m.Sessions.RecallLayout(ctx, client, file, m.Namespace.Handles.Encode(file), stateID)
		cancel()
		// Linux answers NFS4ERR_BAD_STATEID if it knows only another layout of the file.
		if errors.Is(err, nfs4.ErrNoMatchingLayout) || errors.Is(err, nfs4.ErrBadStateID) {
			m.notifyFile(file, func(entry *filestate.Entry) {
				if entry.Layouts[client] != layout {
					return
				}
				if wasAccepted && entry.Barrier.Marks[client] == nil {
					m.marks.RecordLostReturn(entry, client)
				}
				m.abandonLayout(entry, client)
			})
			return
		} else if err == nil {
			wasAccepted = true
			markAnswered()
			delay = max(delay, acceptedRecallDelay)
		}
		if err == nil || errors.Is(err, nfs4.ErrDelay) {
			m.recordRecallAnswer(client, file, layout)
		}
		select {
		case <-layout.Returned:
			return
		case <-m.ctx.Done():
			return
		case <-time.After(delay):
		}
		// The next recall must follow the seqid of a partial return. Linux can also refuse
		// the seqid of a recall that it has accepted as old.
		if entry := m.Files.LockIfActive(file); entry != nil {
			if layout.Sequence != latestSequence || errors.Is(err, nfs4.ErrOldStateID) {
				layout.AdvanceSequence()
				latestSequence = layout.Sequence
				stateID = makeStateID(layout)
			} else if layout.MayBeShared && errors.Is(err, nfs4.ErrDelay) && stateID.Sequence > 1 {
				// A mount accepts only the successor of its own seqid, which the other mount's requests have passed.
				stateID.Sequence--
			}
			m.Files.Unlock(entry)
		}
	}
}
