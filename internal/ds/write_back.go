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

// recordWriteStart precedes the count of a WRITE.
func (f *flush) recordWriteStart() {
	f.hasSoleWriteAfterIdle = !f.isFlushing() && time.Since(f.replyTime) >= object.WriteBackIdlePeriod
}

// takeWriteBack reports whether the COMMIT that is about to start ends a flush that needs an object.IndirectReportWriteBack.
func (f *flush) takeWriteBack() bool {
	isWriteBack := f.hasSoleWriteAfterIdle && f.requestCount == 0 && f.unstableCount == f.committedCount+1
	f.hasSoleWriteAfterIdle = false
	return isWriteBack
}

// reportWriteBack precedes a COMMIT. A lost report only defers the recognition of the host to its next write-back.
func (s *server) reportWriteBack(ctx context.Context, request *rpc.Request, handle filehandle.Handle) {
	if !isLinuxWriter(request) || s.config.ExecuteIndirectCall == nil {
		return
	}
	isWriteBack := false
	if s.flushes.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) { isWriteBack = f.takeWriteBack() }); !isWriteBack {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, writeBackReportTimeout)
	defer cancel()
	call := object.IndirectCall{Procedure: object.IndirectReportWriteBack, File: handle.Object.File, Epoch: handle.Epoch, ID: object.IndirectCallID{Store: s.store.GetID()}}
	if _, err := s.config.ExecuteIndirectCall(ctx, call); err != nil {
		s.config.Logger.Debug("cannot report a write-back to the metadata server", "file", call.File, "error", err)
	}
}
