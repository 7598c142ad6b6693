package fsclient

import (
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxWritesInFlight is the depth of one file's write pipeline.
const maxWritesInFlight = 16

// inFlightWrite is one record that is being written to all mirrors of a layout.
type inFlightWrite struct {
	state    *fileState
	layout   *layout
	sequence writeback.Sequence
	pending  mirrorio.PendingWrite
}

var inFlightWritePool = sync.Pool{New: func() any { return new(inFlightWrite) }}

// startWrites fills the write pipeline.
func (s *fileState) startWrites() {
	current := s.layouts.write
	for current != nil && current.isResolved && s.writes.log.GetInFlightCount() < maxWritesInFlight {
		needsRelay := s.layouts.needsRelay()
		if needsRelay && s.writes.log.GetInFlightCount() > 0 {
			return // Each relayed write takes one of the session's slots, which all files share.
		}
		started, found := s.writes.log.StartWrite()
		if !found {
			return
		}
		if needsRelay {
			go s.relayWrite(current, current.stateID, started)
			continue
		}
		if chain, found := s.writes.log.StartChain(started); found {
			go s.writeChain(current, chain)
			continue
		}
		write := inFlightWritePool.Get().(*inFlightWrite)
		write.state = s
		write.layout = current
		write.sequence = started.Sequence
		s.writes.inFlight = append(s.writes.inFlight, write)
		s.client.dataServers.StartWrite(current.ctx, &write.pending, current.mirrors, started.Offset, started.Data, write)
	}
}

// CompleteWrite implements mirrorio.WriteCompletion.
func (w *inFlightWrite) CompleteWrite(err error) {
	s := w.state
	s.mutex.Lock()
	s.writes.log.FinishWrite(w.sequence, classifyWrite(err, len(w.layout.mirrors)))
	s.recordWriteOutcome(w.layout, w.pending.Sequences, err)
	s.writes.inFlight = slices.DeleteFunc(s.writes.inFlight, func(other *inFlightWrite) bool { return other == w })
	inFlightWritePool.Put(w)
	// A layout commit is usually due now.
	s.client.session.DeferTasks()
	s.advanceAndUnlock()
	s.client.session.SendDeferredTasks()
}

// recordWriteOutcome keeps the receipts of a write under current, or reports its error and ends the layout.
func (s *fileState) recordWriteOutcome(current *layout, mirrorSequences []object.SignedSequence, err error) {
	if err == nil {
		s.update.receipts.AddWrite(current.devices, mirrorSequences)
		s.layouts.outage = nil
		return
	}
	s.reportFailures(current, getFailures(err))
	s.layouts.recordUnreachableMirrors(current, getFailures(err))
	s.releaseFailedLayout()
}

func (s *fileState) releaseFailedLayout() {
	if !s.layouts.isReleasing {
		s.layouts.getFetch(nfs4.IOModeReadWrite).failureCount++
	}
	s.beginRelease(drainTimeout)
}

// cancelWrites ends all I/O under held, which may have ended already.
func (s *fileState) cancelWrites(held *layout) {
	held.cancel()
	for _, write := range s.writes.inFlight {
		if write.layout == held {
			write.pending.Cancel()
		}
	}
}

// classifyWrite interprets the error of a write to mirrorCount mirrors.
func classifyWrite(err error, mirrorCount int) writeback.Result {
	if err == nil {
		return writeback.Written
	}
	refusalCount := 0
	for _, failure := range getFailures(err) {
		if mirrorio.IsRefusal(failure.Err) {
			refusalCount++
		}
	}
	if refusalCount == mirrorCount {
		return writeback.Refused
	}
	return writeback.Unknown
}
