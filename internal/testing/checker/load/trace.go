package load

import (
	"sync"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

// writerState is what the trace of one actor has shown of its writes. A time is 0 before its first event.
type writerState struct {
	// mirrorAddresses and grantedAt describe the latest read-write layout.
	mirrorAddresses []string
	grantedAt       model.Time
	// failedAt is the time of the latest write error, and reportedInGraceAt that of
	// the latest acknowledgment of such an error during a reclaim.
	failedAt, reportedInGraceAt model.Time
}

// writerTrace maintains a writerState. It is safe for concurrent use.
type writerTrace struct {
	mutex sync.Mutex
	state writerState
	// grantTimesByFile holds the model.Time of each read-write layout that is not yet released, by file ID.
	grantTimesByFile sync.Map
}

func (w *writerTrace) getState() writerState {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.state
}

func (w *writerTrace) updateState(isRelevant bool, update func(*writerState)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isRelevant {
		update(&w.state)
	}
}

// extendTrace adds checkReport and the callbacks of w to those of a reclaimWatcher.
func (w *writerTrace) extendTrace(trace client.Trace, checkReport func(client.ErrorReport)) client.Trace {
	onReportCreated := trace.ErrorReportCreated
	trace.ErrorReportCreated = func(report client.ErrorReport) {
		onReportCreated(report)
		checkReport(report)
		w.updateState(report.IsWrite, func(state *writerState) { state.failedAt = model.Now() })
	}
	trace.ErrorReportAcknowledged = func(report client.ErrorReport) {
		w.updateState(report.IsWrite && report.DuringGrace, func(state *writerState) { state.reportedInGraceAt = model.Now() })
	}
	trace.LayoutGranted = func(layout client.LayoutEvent) {
		w.updateState(layout.IsWritable, func(state *writerState) { state.mirrorAddresses, state.grantedAt = layout.MirrorAddresses, model.Now() })
		if layout.IsWritable {
			w.grantTimesByFile.Store(layout.FileID, model.Now())
		}
	}
	trace.LayoutReleased = func(layout client.LayoutEvent) {
		if layout.IsWritable {
			w.grantTimesByFile.Delete(layout.FileID)
		}
	}
	return trace
}
