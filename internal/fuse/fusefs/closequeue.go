package fusefs

import (
	"slices"
	"sync"
	"time"
)

const (
	// closeDelay is the longest time for which a released file stays open at the server.
	closeDelay         = 10 * time.Millisecond
	maxQueuedFileCount = 48
)

// closeQueue closes released files together, so that they share a request and a
// commit. FLUSH has already saved them, except for pages that a mapping dirtied after
// it. The zero value is ready for use.
type closeQueue struct {
	mutex sync.Mutex
	files []*openFile
	// hasTimer is separate from files, which closeReader can empty many times in one closeDelay.
	hasTimer bool
}

func (q *closeQueue) addFile(open *openFile) {
	q.mutex.Lock()
	q.files = append(q.files, open)
	fileCount := len(q.files)
	if !q.hasTimer {
		q.hasTimer = true
		time.AfterFunc(closeDelay, q.closeFiles)
	}
	q.mutex.Unlock()
	if fileCount == maxQueuedFileCount {
		q.closeFiles()
	}
}

func (q *closeQueue) closeFiles() {
	q.mutex.Lock()
	files := q.files
	q.files = nil
	q.hasTimer = false
	q.mutex.Unlock()
	for _, open := range files {
		open.file.CloseInBackground()
	}
}

// closeReader closes one queued read-only open of n, so that the next open can reuse it without a request.
func (q *closeQueue) closeReader(n *node) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.IndexFunc(q.files, func(open *openFile) bool { return open.node == n && !open.isWritable }); index >= 0 {
		q.files[index].file.CloseInBackground()
		q.files = slices.Delete(q.files, index, index+1)
	}
}
