package fusefs

import (
	"maps"
	"slices"
	"sync"
)

// readerGenerationSize is the number of a file's latest readers that readerThreads keeps at least.
const readerGenerationSize = 1024

// readerThreads holds the threads that have read a file through the page cache. filemap_read takes a batch of pages, sleeps
// until the last one is filled, and only then reads the size. So a woken thread can hold a page that a loweringReply has
// zeroed and dropped. After a raise, it would return those zeros.
type readerThreads struct {
	mutex             sync.Mutex
	current, previous map[uint32]struct{}
}

func (r *readerThreads) addThread(threadID uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current == nil || len(r.current) == readerGenerationSize {
		r.current, r.previous = make(map[uint32]struct{}), r.current
	}
	r.current[threadID] = struct{}{}
}

// awaitRunnableThreads follows a drop of all pages, which has woken their waiters. Each has read the size once it has slept again or run on.
func (r *readerThreads) awaitRunnableThreads() {
	r.mutex.Lock()
	threadIDs := slices.AppendSeq(slices.Collect(maps.Keys(r.current)), maps.Keys(r.previous))
	r.mutex.Unlock()
	firstProgressByThread := make(map[uint32]threadProgress)
	pollUntilFinished(threadIDs, func(threadID uint32) bool {
		progress := readThreadProgress(threadID)
		if _, isKnown := firstProgressByThread[threadID]; !isKnown {
			firstProgressByThread[threadID] = progress
		}
		return progress.state == "R" && !progress.hasConsumedReply(firstProgressByThread[threadID])
	})
}
