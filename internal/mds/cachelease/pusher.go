package cachelease

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// PushRetryInterval is the time between two calls of RetryFailedPushes.
const PushRetryInterval = 100 * time.Millisecond

// PushFunc sends one callback, and returns nil once the client's kernel has the versions.
type PushFunc func(context.Context, clientstate.Key, []coherence.FileVersion) error

// Pusher delivers new versions to the clients that have their files open. It is safe for concurrent use.
//
// A client has one callback at a time, and the changes during it share the next one, with one version for each file.
// Neither memory nor messages therefore grow with the rate of changes, and recalls keep the other slots of the backchannel.
type Pusher struct {
	sendCallback   PushFunc
	getReceiveTime func(clientstate.Key) time.Time

	mutex         sync.Mutex
	queueByClient map[clientstate.Key]*pushQueue
}

type pushState int

const (
	// pushSending means that a callback is in progress, and that changes wait for their versions.
	pushSending pushState = iota
	// pushFailed means that the latest callback has failed. Changes do not wait until the client sends a message, so a dead one delays each writer only once.
	pushFailed
	// pushRetrying is pushFailed with a callback in progress, whose success leads back to pushSending.
	pushRetrying
)

// pushQueue exists while a client has unconfirmed versions.
type pushQueue struct {
	state       pushState
	next        pushBatch
	failureTime time.Time
}

// pushKey keeps an announcement from replacing a version.
type pushKey struct {
	file           object.FileID
	isAnnouncement bool
}

type pushBatch struct {
	versionByKey map[pushKey]coherence.FileVersion
	// ended is closed once the versions are confirmed, or the client has failed.
	ended chan struct{}
}

func newPushBatch() pushBatch {
	return pushBatch{make(map[pushKey]coherence.FileVersion), make(chan struct{})}
}

// addVersion keeps the newer version. An unknown one counts as the newest, because the client fetches the current one.
func (b pushBatch) addVersion(added coherence.FileVersion) {
	key := pushKey{added.File, added.AnnouncesTruncate}
	queued, isQueued := b.versionByKey[key]
	if !isQueued || added.Change == 0 || queued.Change != 0 && added.Change >= queued.Change {
		b.versionByKey[key] = added
	}
}

// NewPusher returns the Pusher of one leadership term. getReceiveTime tells when a client's latest message arrived.
func NewPusher(sendCallback PushFunc, getReceiveTime func(clientstate.Key) time.Time) *Pusher {
	return &Pusher{sendCallback: sendCallback, getReceiveTime: getReceiveTime, queueByClient: make(map[clientstate.Key]*pushQueue)}
}

// PushVersion starts the delivery of version. Each returned channel is closed when one client has confirmed it or failed.
func (p *Pusher) PushVersion(clients []clientstate.Key, version coherence.FileVersion) (ends []<-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, client := range clients {
		queue := p.queueByClient[client]
		if queue == nil {
			queue = &pushQueue{next: newPushBatch()}
			p.queueByClient[client] = queue
			go p.drainQueue(client, queue)
		}
		queue.next.addVersion(version)
		if queue.state != pushSending && !p.getReceiveTime(client).After(queue.failureTime) {
			continue
		}
		if ends = append(ends, queue.next.ended); queue.state == pushFailed {
			p.startRetry(client, queue)
		}
	}
	return ends
}

// RetryFailedPushes repeats the failed callbacks, and frees the versions of the clients that are gone.
func (p *Pusher) RetryFailedPushes(hasClient func(clientstate.Key) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for client, queue := range p.queueByClient {
		switch {
		case queue.state != pushFailed:
		case hasClient(client):
			p.startRetry(client, queue)
		default:
			delete(p.queueByClient, client)
		}
	}
}

// startRetry requires the mutex.
func (p *Pusher) startRetry(client clientstate.Key, queue *pushQueue) {
	queue.state = pushRetrying
	go p.drainQueue(client, queue)
}

func (p *Pusher) drainQueue(client clientstate.Key, queue *pushQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(queue.next.versionByKey) > 0 {
		sent := queue.next
		queue.next = newPushBatch()
		p.mutex.Unlock()
		err := p.sendBatch(client, sent)
		p.mutex.Lock()
		close(sent.ended)
		if err != nil {
			for _, version := range sent.versionByKey {
				if !version.AnnouncesTruncate {
					queue.next.addVersion(version)
				}
			}
			close(queue.next.ended)
			queue.state, queue.failureTime, queue.next.ended = pushFailed, time.Now(), make(chan struct{})
			return
		}
		queue.state = pushSending
	}
	delete(p.queueByClient, client)
}

func (p *Pusher) sendBatch(client clientstate.Key, batch pushBatch) error {
	for versions := range slices.Chunk(slices.Collect(maps.Values(batch.versionByKey)), coherence.MaxPushCount) {
		ctx, cancel := context.WithTimeout(context.Background(), coherence.PushTimeout)
		err := p.sendCallback(ctx, client, versions)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
