package marks

import (
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Continuation says what may be left of a flush whose layout has ended.
type Continuation int

const (
	// NoContinuation means that the host's next LAYOUTGET starts a new flush.
	NoContinuation Continuation = iota
	// ContinuesMirrored means that the flush may have a page queued for only some of its former mirrors.
	ContinuesMirrored
	// ContinuesConnecting is ContinuesMirrored for a flush that a recall has met while it was connecting to its mirrors.
	ContinuesConnecting
)

// host is the state of one Linux host's write-back. Its mutex is a leaf lock.
type host struct {
	mutex          sync.Mutex
	delayedFlushes flushbarrier.DelayedFlushes
	// continuations maps the object.FileID of an open file to its Continuation.
	continuations sync.Map
}

func (t *Tracker) getHost(client clientstate.Key) *host {
	value, isFound := t.hosts.Load(client)
	if !isFound {
		value, _ = t.hosts.LoadOrStore(client, new(host))
	}
	return value.(*host)
}

// RemoveHost follows the last request of client.
func (t *Tracker) RemoveHost(client clientstate.Key) { t.hosts.Delete(client) }

// GetContinuation describes the latest flush of file by client.
func (t *Tracker) GetContinuation(client clientstate.Key, file object.FileID) Continuation {
	value, _ := t.getHost(client).continuations.Load(file)
	continuation, _ := value.(Continuation)
	return continuation
}

// EndContinuation follows a close, or a layout that makes any flush start again.
func (t *Tracker) EndContinuation(client clientstate.Key, file object.FileID) {
	if value, isFound := t.hosts.Load(client); isFound {
		value.(*host).continuations.Delete(file)
	}
}

func (h *host) recordFlushDelay(file object.FileID, isDelayed bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.delayedFlushes.RecordResult(time.Now(), file, isDelayed)
}

func (h *host) hasDelayedFlush() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.delayedFlushes.IsBlocking(time.Now())
}
