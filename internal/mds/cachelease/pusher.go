package cachelease

import (
	"cmp"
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

// PushFunc sends one callback, and returns the client's answer.
type PushFunc func(context.Context, clientstate.Key, []coherence.FileVersion) (coherence.PendingSet, error)

// Pusher delivers new versions to the clients that have their files open. It is safe for concurrent use.
//
// A client has one callback at a time, and the changes during it share the next one, with one version for each file.
// Neither memory nor messages therefore grow with the rate of changes, and recalls keep the other slots of the backchannel.
//
// Invariant: a client that HasFailed gets no renewal, so its lease ends even if only its callbacks fail.
type Pusher struct {
	sendCallback   PushFunc
	getRenewalTime func(clientstate.Key) time.Time

	mutex         sync.Mutex
	queueByClient map[clientstate.Key]*pushQueue
}

// Outcome is the state of a push. That of several clients is their largest one.
type Outcome int

const (
	// Applied means that a client has applied the push, or that its lease has ended.
	Applied Outcome = iota
	// Pending means that a client has answered, and is still applying it.
	Pending
	// Undelivered means that a client's callbacks fail, and that its lease has not ended.
	Undelivered
)

type pushState int

const (
	// pushSending means that a callback is in progress, and that changes wait for their versions.
	pushSending pushState = iota
	// pushFailed means that the latest callback has failed. Changes wait only for pushQueue.leaseEnd, so a dead client delays each writer once.
	pushFailed
	// pushRetrying is pushFailed with a callback in progress, whose success leads back to pushSending.
	pushRetrying
)

// pushQueue exists while a client has unconfirmed versions.
type pushQueue struct {
	state pushState
	next  *pushBatch
	// leaseEnd is set when the queue leaves pushSending.
	leaseEnd time.Time
}

// pushKey identifies the versions that replace each other.
type pushKey struct {
	file object.FileID
	kind coherence.PushKind
	// confirmedChange keeps a later change from delaying the confirmation of an earlier one.
	confirmedChange uint64
}

func newPushKey(version coherence.FileVersion) pushKey {
	key := pushKey{file: version.File, kind: version.Kind}
	if version.Kind != coherence.PushChange {
		key.confirmedChange = version.Change
	}
	return key
}

type pushBatch struct {
	versionByKey map[pushKey]coherence.FileVersion
	// ended is closed once the client has answered or failed. It publishes the following fields.
	ended       chan struct{}
	pendingKeys []pushKey
	// leaseEnd is zero unless the client has failed.
	leaseEnd time.Time
}

func newPushBatch() *pushBatch {
	return &pushBatch{versionByKey: make(map[pushKey]coherence.FileVersion), ended: make(chan struct{})}
}

// addVersion keeps the newer attributes, and the changed bytes of both versions.
// Unknown attributes count as the newest, because the client fetches the current ones.
func (b *pushBatch) addVersion(added coherence.FileVersion) {
	key, merged := newPushKey(added), added
	if queued, isQueued := b.versionByKey[key]; isQueued {
		if added.Change != 0 && (queued.Change == 0 || queued.Change > added.Change) {
			merged = queued
		}
		merged.TruncateID = max(added.TruncateID, queued.TruncateID)
		merged.StartOffset, merged.EndOffset = min(added.StartOffset, queued.StartOffset), max(added.EndOffset, queued.EndOffset)
	}
	b.versionByKey[key] = merged
}

// Delivery is one version on its way to several clients.
type Delivery struct {
	key     pushKey
	batches []*pushBatch
	// leaseEnd is the latest one of the clients that had already failed.
	leaseEnd time.Time
}

// AwaitOutcome returns once each client has answered or failed.
func (d Delivery) AwaitOutcome() (outcome Outcome) {
	for _, batch := range d.batches {
		<-batch.ended
		if slices.Contains(batch.pendingKeys, d.key) {
			outcome = Pending
		}
		if batch.leaseEnd.After(d.leaseEnd) {
			d.leaseEnd = batch.leaseEnd
		}
	}
	if time.Now().Before(d.leaseEnd) {
		return Undelivered
	}
	return outcome
}

// NewPusher returns the Pusher of one leadership term. getRenewalTime tells when a client last renewed its lease.
func NewPusher(sendCallback PushFunc, getRenewalTime func(clientstate.Key) time.Time) *Pusher {
	return &Pusher{sendCallback: sendCallback, getRenewalTime: getRenewalTime, queueByClient: make(map[clientstate.Key]*pushQueue)}
}

// PushVersion starts the delivery of version. A client that has failed gets only a coherence.PushChange, and later.
func (p *Pusher) PushVersion(clients []clientstate.Key, version coherence.FileVersion) Delivery {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delivery := Delivery{key: newPushKey(version)}
	for _, client := range clients {
		queue := p.queueByClient[client]
		if queue == nil {
			queue = &pushQueue{next: newPushBatch()}
			p.queueByClient[client] = queue
			go p.drainQueue(client, queue)
		}
		if queue.state == pushSending || version.Kind == coherence.PushChange {
			queue.next.addVersion(version)
		}
		if queue.state == pushSending {
			delivery.batches = append(delivery.batches, queue.next)
		} else if queue.leaseEnd.After(delivery.leaseEnd) {
			delivery.leaseEnd = queue.leaseEnd
		}
	}
	return delivery
}

// HasFailed reports whether a renewal must be refused. Call it after the renewal has been recorded.
func (p *Pusher) HasFailed(client clientstate.Key) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := p.queueByClient[client]
	return queue != nil && queue.state != pushSending
}

// RetryFailedPushes repeats the failed callbacks, and frees the versions of the clients that are gone.
func (p *Pusher) RetryFailedPushes(hasClient func(clientstate.Key) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for client, queue := range p.queueByClient {
		switch {
		case queue.state != pushFailed:
		case hasClient(client):
			queue.state = pushRetrying
			go p.drainQueue(client, queue)
		default:
			delete(p.queueByClient, client)
		}
	}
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
		if err != nil {
			p.recordFailure(client, queue, sent)
			return
		}
		close(sent.ended)
		queue.state = pushSending
	}
	delete(p.queueByClient, client)
}

// recordFailure ends all deliveries of queue, and keeps their changes for a retry. It requires the mutex.
func (p *Pusher) recordFailure(client clientstate.Key, queue *pushQueue, sent *pushBatch) {
	if queue.state == pushSending {
		queue.leaseEnd = p.getRenewalTime(client).Add(coherence.PushLeaseDuration)
	}
	retried := newPushBatch()
	for _, batch := range []*pushBatch{sent, queue.next} {
		for _, version := range batch.versionByKey {
			if version.Kind == coherence.PushChange {
				retried.addVersion(version)
			}
		}
		batch.leaseEnd = queue.leaseEnd
		close(batch.ended)
	}
	queue.state, queue.next = pushFailed, retried
}

func (p *Pusher) sendBatch(client clientstate.Key, batch *pushBatch) error {
	// An announcement or a confirmation must not precede the change that it follows.
	byKind := func(a, b coherence.FileVersion) int { return cmp.Compare(a.Kind, b.Kind) }
	for versions := range slices.Chunk(slices.SortedFunc(maps.Values(batch.versionByKey), byKind), coherence.MaxPushCount) {
		ctx, cancel := withPushTimeout()
		pending, err := p.sendCallback(ctx, client, versions)
		cancel()
		if err != nil {
			return err
		}
		for index, version := range versions {
			if pending&(1<<index) != 0 {
				batch.pendingKeys = append(batch.pendingKeys, newPushKey(version))
			}
		}
	}
	return nil
}

// withPushTimeout counts coherence.PushTimeout in two halves, so that a pause of this process leaves the client one of them.
func withPushTimeout() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(coherence.PushTimeout/2, func() { time.AfterFunc(coherence.PushTimeout/2, cancel) })
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
