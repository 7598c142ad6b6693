package nfs4client

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// The server answers SEQUENCE with NFS4ERR_DELAY while it has executed a change that it cannot acknowledge.
// That lasts as long as the outage of a data server, during which reads must continue.

// handleDelay keeps an exchange whose reply is withheld from blocking other requests or a recovery.
func (e *exchange) handleDelay() {
	if e.isSlotReleased {
		return
	}
	e.table.demoteSlot(e.slot)
	if e.request.onDelay != nil {
		e.request.onDelay()
	}
	// A lost table gives its slots to no other request, so the exchange can go on asking for the recorded reply.
	hasReplayRecord := func(operation nfs4.Operation) bool { return operation.Args.Opcode().HasReplayRecord() }
	if e.table.isLost() && !e.request.WaitsWhenAbandoned && slices.ContainsFunc(e.compound.Operations, hasReplayRecord) {
		e.finish()
	}
}

// demoteSlot counts an urgent slot as an ordinary one, if one is free.
func (t *slotTable) demoteSlot(demoted *slot) {
	if demoted.tokens != t.urgentTokens {
		return
	}
	select {
	case t.ordinaryTokens <- struct{}{}:
		demoted.tokens = t.ordinaryTokens
		<-t.urgentTokens
	default:
	}
}

// setDelayed removes the sender from the window of batches in flight, or returns it there.
func (s *batchSender) setDelayed(isDelayed bool) {
	if s.isDelayed == isDelayed {
		return
	}
	s.isDelayed = isDelayed
	b := s.batcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !isDelayed {
		b.activeSenderCount++
		return
	}
	b.activeSenderCount--
	if sender := b.activateSender(); sender != nil {
		go sender.sendNextBatch()
	}
}
