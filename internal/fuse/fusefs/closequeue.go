package fusefs

import (
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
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
	files []*client.File
}

func (q *closeQueue) addFile(file *client.File) {
	q.mutex.Lock()
	q.files = append(q.files, file)
	fileCount := len(q.files)
	q.mutex.Unlock()
	switch fileCount {
	case 1:
		time.AfterFunc(closeDelay, q.closeFiles)
	case maxQueuedFileCount:
		q.closeFiles()
	}
}

func (q *closeQueue) closeFiles() {
	q.mutex.Lock()
	files := q.files
	q.files = nil
	q.mutex.Unlock()
	for _, file := range files {
		file.CloseInBackground()
	}
}
