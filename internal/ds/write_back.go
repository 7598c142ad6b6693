package ds

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// writeBackReportTimeout limits the delay of a COMMIT by its object.IndirectReportWriteBack.
const writeBackReportTimeout = 3 * time.Second

// lateRepetitionDelay replaces object.WriteBackIdlePeriod after a probe. Linux's flusher thread runs every 5 s.
const lateRepetitionDelay = 3 * time.Second

// writeBackState recognizes the flushes that need an object.IndirectReportWriteBack.
type writeBackState struct {
	// isSoleWrite means that only one WRITE, at offset, has arrived since object.WriteBackIdlePeriod without a request.
	isSoleWrite bool
	offset      uint64
	// isProbed means that this WRITE has had a probe, and followsProbe that it is the repetition of one that had.
	isProbed, followsProbe bool
}

// recordWriteStart precedes beginWrite.
func (t *flushTable) recordWriteStart(handle filehandle.Handle, offset uint64) {
	t.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
		idlePeriod, followsProbe := object.WriteBackIdlePeriod, f.writeBack.isProbed && f.writeBack.offset == offset
		if followsProbe {
			idlePeriod = lateRepetitionDelay
		}
		f.writeBack = writeBackState{isSoleWrite: !f.isFlushing() && time.Since(f.replyTime) >= idlePeriod, offset: offset, followsProbe: followsProbe}
	})
}

// reportWriteBack precedes a COMMIT, and reports whether its reply is a probe. A lost report only defers the recognition of the host.
func (s *server) reportWriteBack(ctx context.Context, request *rpc.Request, handle filehandle.Handle) (isProbe bool) {
	if !isLinuxWriter(request) || s.config.ExecuteIndirectCall == nil {
		return false
	}
	key, isWriteBack := flushKey{handle.Object, handle.Epoch}, false
	call := object.IndirectCall{Procedure: object.IndirectReportWriteBack, File: handle.Object.File, Epoch: handle.Epoch, ID: object.IndirectCallID{Store: s.store.GetID()}}
	s.flushes.updateFlush(key, func(f *flush) {
		isWriteBack, call.FollowsProbe = f.writeBack.isSoleWrite && f.requestCount == 0 && f.unstableCount == f.committedCount+1, f.writeBack.followsProbe
		// A retransmitted COMMIT replaces the reply with the probe.
		f.writeBack.isSoleWrite, f.writeBack.isProbed = false, false
	})
	if !isWriteBack {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, writeBackReportTimeout)
	defer cancel()
	result, err := s.config.ExecuteIndirectCall(ctx, call)
	if err != nil {
		s.config.Logger.Debug("cannot report a write-back to the metadata server", "file", call.File, "error", err)
	}
	isProbe = err == nil && result.Outcome == object.IndirectDone
	s.flushes.updateFlush(key, func(f *flush) { f.writeBack.isProbed = isProbe })
	return isProbe
}
