package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// These follow package client.
const (
	drainTimeout      = 100 * time.Millisecond
	maxDrainDoublings = 4
)

// host is a Go client. The production writeback.State makes its decisions, and
// host makes the calls of package client around it. One byte stands for one block.
type host struct {
	*client
	process process
	// partitionEnd ends a partition from the metadata server.
	partitionEnd time.Duration
	hostState
}

// hostState is what a host loses when it crashes.
type hostState struct {
	writes writeback.State
	// written holds the records of the written prefix, whose receipts outlive their layout.
	written []*sentRecord
	// writeLayout is not nil exactly while writes has a grant.
	writeLayout *writeLayout
	size        uint64
	// readEpoch is the epoch of the filehandles of readLayout.
	readEpoch object.Epoch
	// hasStateID means that the current metadata server expects a layout return.
	hasStateID bool
	// isReleasing lasts until the writes have drained and are committed, and the layouts are returned.
	isReleasing bool
}

type writeLayout struct {
	recovery.Grant
	id uint64
	// sent holds the records after the written prefix.
	sent          []*sentRecord
	hasDrainTimer bool
}

func newHost(c *client) *host {
	h := &host{client: c}
	if c.Workload == WorkloadContention {
		// A file that is placed before all stores are admitted needs a repair.
		h.partitionEnd = 2 * time.Second
	}
	h.resetState()
	return h
}

func (h *host) resetState() {
	h.hostState = hostState{writes: writeback.State{RecordSize: recordSize}}
	h.process = process{}
}

// advance starts whatever has become possible.
func (h *host) advance() {
	if isSessionLost := h.key == 0; isSessionLost && h.writeLayout != nil {
		h.writes.RefuseCommit()
		h.beginRelease()
	}
	h.hasStateID = h.hasStateID && h.key != 0
	h.runProcess()
	if h.isRecalled && h.hasStateID {
		h.isRecalled = false
		h.releaseAfterDrain(drainTimeout << min(h.writes.Drain(), maxDrainDoublings))
	}
	h.startWrites()
	if h.isCalling {
		return
	}
	if h.isReleasing && h.writes.IsDrained() && !h.hasStateID && len(h.failedStores) == 0 && h.writes.GetCommittable().Count == 0 {
		h.dropLayouts()
	}
	if h.mds != nil && h.now >= h.partitionEnd && h.isOpen {
		h.startCall()
	}
}

func (h *host) startCall() {
	isReturnDue := h.isReleasing && h.hasStateID && h.writes.IsDrained()
	switch {
	case h.key == 0:
		h.register()
	case h.sessionTerm != h.term:
		if h.writeLayout == nil || h.isReleasing || len(h.failedStores) > 0 {
			h.releaseAfterRestart()
		}
		h.reclaimState()
	case isReturnDue || h.writes.IsCommitDue() || h.isAnnouncementDue() || len(h.failedStores) > 0 && !h.hasStateID:
		h.sendUpdate(isReturnDue)
	case h.isReleasing:
	case h.writeLayout == nil && h.writes.GetRecordCount() > 0:
		h.requestWriteLayout()
	case h.process.nextCall != nil:
		h.process.nextCall()
	}
}

// releaseAfterRestart lets the writes in flight finish. They are committed with the old stateid.
func (h *host) releaseAfterRestart() {
	h.hasStateID = false
	h.isReleasing = true
	h.writes.Stop()
}

func (h *host) requestWriteLayout() {
	granted := &writeLayout{}
	var size uint64
	unsaved := h.writes.GetOverwrittenRange()
	h.call(func(m *metadataServer, respond func(error)) {
		m.getWriteLayout(h.index, recovery.Intent{Client: h.key, UsesWriteBack: true}, h.avoided, unsaved, &granted.Grant, func(err error) {
			if err == nil {
				granted.id = m.layouts[h.index].ID
				size = m.state.size
			}
			respond(err)
		})
	}, func(err error) {
		switch {
		case err == nil:
			h.checkIntentIsDurable(granted.Grant)
			h.recordGrant(granted.Epoch)
			h.beginGrant(granted, size)
		case errors.Is(err, recovery.ErrNoSpace) && h.writes.GetRecordCount() > 0:
			h.discardUnsaved()
		}
		h.advance()
	})
}

var outcomeNames = [...]string{writeback.DataLost: "discarded writes", writeback.AppendInterrupted: "interrupted appends"}

func (h *host) beginGrant(granted *writeLayout, size uint64) {
	h.hasStateID = true
	if h.writes.HasEndedGrant(granted.Epoch) {
		h.beginRelease()
	}
	if h.isReleasing {
		return
	}
	h.writeLayout = granted
	h.readLayout = nil
	h.size = size
	recordCount := h.writes.GetRecordCount()
	outcome := h.writes.BeginGrant(granted.GetEpochs(), size)
	h.trace("host %d: begins grant %+v with size %d and %d records %s", h.index, granted.GetEpochs(), size, recordCount, outcomeNames[outcome])
	if outcome == writeback.Kept {
		return
	}
	h.count(outcomeNames[outcome])
	h.process.hasWriteError = true
	if !h.wasDisconnected && h.longDelayPercent == 0 {
		h.fail("no error while connected", "host %d: %s", h.index, outcomeNames[outcome])
	}
}

func (h *host) isAnnouncementDue() bool {
	_, isDue := h.writes.GetAnnouncement()
	return isDue
}

// sendUpdate sends one compound: the reports that no return carries, the commit, and the return.
func (h *host) sendUpdate(isReturnDue bool) {
	reports := h.failedStores
	isReportDue := !h.hasStateID
	committed := h.writes.GetCommittable()
	announcement, isAnnouncementDue := h.writes.GetAnnouncement()
	needsNextGrant := h.writes.NeedsNextGrant()
	held := h.writeLayout
	var receipts []receipt
	var ids []writeID
	for _, sent := range h.listWritten(committed.Last) {
		receipts = append(receipts, sent.receipts...)
		ids = append(ids, sent.ids...)
	}
	h.trace("host %d: commits %+v, returns %t, needs the next grant %t, reports %v", h.index, committed, isReturnDue, needsNextGrant, reports)
	h.call(func(m *metadataServer, respond func(error)) {
		if isReportDue {
			m.reportErrors(h.key, reports)
		}
		var err error
		if committed.Count > 0 {
			if err = m.commitLayout(h.key, held.id, committed.Start, committed.End, receipts); err == nil {
				m.loadFile().RecordCommittedWrite(committed.LastWrite)
			}
		}
		if err == nil && committed.SupersededEpoch != 0 && m.loadFile().MayHaveRemovedWrites(committed.SupersededEpoch) {
			m.count("commits refused after the removal of a tail")
			err = errRolledBack
		}
		if isAnnouncementDue && err == nil {
			err = m.announceAppend(h.key, held.id, announcement.Offset, announcement.End)
		}
		if isReturnDue && err == nil {
			m.reportErrors(h.key, reports)
			m.returnLayout(h.index, needsNextGrant)
		}
		respond(err)
	}, func(err error) {
		isReturned := isReturnDue && err == nil
		if isReportDue || isReturned {
			h.failedStores = slices.Clone(h.failedStores[len(reports):])
		}
		if isReturned {
			h.hasStateID = false
			h.isRecalled = false
		}
		if isAnnouncementDue && err == nil {
			h.writes.ApplyAnnouncement(announcement)
		}
		switch {
		case errors.Is(err, errRolledBack):
			if !h.writes.RepeatWrittenRecords() {
				h.discardUnsaved()
			}
			h.beginRelease()
		case err != nil:
			h.writes.RefuseCommit()
			h.beginRelease()
		case committed.Count > 0:
			h.size = max(h.size, committed.End)
			h.writes.ApplyCommit(committed.Last)
			for _, id := range ids {
				h.recordSavedWrite(id)
			}
		}
		h.advance()
	})
}

func (h *host) discardUnsaved() {
	h.writes.Discard()
	h.process.hasWriteError = true
}

func (h *host) beginRelease() {
	h.writes.Stop()
	h.releaseAfterDrain(drainTimeout)
}

func (h *host) releaseAfterDrain(timeout time.Duration) {
	h.isReleasing = true
	h.readLayout = nil
	if held := h.writeLayout; held != nil && !held.hasDrainTimer && !h.writes.IsDrained() {
		held.hasDrainTimer = true
		h.schedule(timeout, func() {
			// A cancellation stops the grant, so it starts no further write.
			for _, sent := range held.sent {
				sent.cancel()
			}
		})
	}
}

func (h *host) dropLayouts() {
	if h.writeLayout != nil {
		h.writes.EndGrant()
	}
	h.writeLayout = nil
	h.readLayout = nil
	h.hasStateID = false
	h.isReleasing = false
}

// answerRecall reports whether the host answers that it has no such layout.
func (h *host) answerRecall() (isForgotten bool) {
	switch {
	case h.now < h.partitionEnd:
	case h.writeLayout == nil && !h.isReleasing && !h.isCalling && len(h.failedStores) == 0 && h.writes.GetRecordCount() == 0:
		h.dropLayouts()
		return true
	default:
		h.isRecalled = true
		h.schedule(0, h.advance)
	}
	return false
}

// partitionFromMDS leaves the host's process and its writes to the data servers running.
func (h *host) partitionFromMDS(duration time.Duration) {
	h.trace("host %d: is cut from the mds for %v", h.index, duration)
	h.partitionEnd = max(h.partitionEnd, h.now+duration)
	h.disconnect(duration)
}
