package load

import (
	"maps"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// reclaimWatcher finds the private files that are reclaimed without an error
// report. It is safe for concurrent use.
type reclaimWatcher struct {
	mutex  sync.Mutex
	isOpen map[uint64]bool
	// isClean is nil after takeCleanFiles, which bounds its size.
	isClean map[object.FileID]bool
}

func (w *reclaimWatcher) watchFile(id uint64) (stop func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isOpen[id] = true
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.isOpen, id)
	}
}

func (w *reclaimWatcher) getTrace() client.Trace {
	return client.Trace{
		OpenReclaimed:      func(id uint64, isWritable bool) { w.recordOutcome(id, isWritable, true) },
		ErrorReportCreated: func(report client.ErrorReport) { w.recordOutcome(report.FileID, true, false) },
	}
}

func (w *reclaimWatcher) recordOutcome(id uint64, isRelevant, isClean bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if wasClean, isKnown := w.isClean[object.FileID(id)]; w.isClean != nil && isRelevant && w.isOpen[id] {
		w.isClean[object.FileID(id)] = isClean && (wasClean || !isKnown)
	}
}

func (w *reclaimWatcher) takeCleanFiles() map[object.FileID]bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	files := w.isClean
	w.isClean = nil
	maps.DeleteFunc(files, func(_ object.FileID, isClean bool) bool { return !isClean })
	return files
}
