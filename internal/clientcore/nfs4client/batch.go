package nfs4client

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	// MaxTaskOperations is the most operations that one Task may append.
	MaxTaskOperations = 9
	// batchExtensionOperations is the room that each batch leaves to Config.ExtendBatch.
	batchExtensionOperations = 2
	// maxBatchesInFlight is the number of tasks that are sent without delay, unless pacing
	// lowers it. Further ones accumulate until a reply arrives, and then share a compound.
	maxBatchesInFlight = 4
	// maxRecoveryBatchesInFlight is the corresponding limit for reclaims.
	maxRecoveryBatchesInFlight = 8
	nobodyID                   = 65534
	taskRetryDelay             = 10 * time.Millisecond
)

// Task is a sequence of operations that can share a compound with other tasks.
// It must be comparable. Its methods have the guarantees of Request.Build and Request.Apply.
// They usually run on a goroutine that reads connections, so they must not block.
type Task interface {
	// AppendOperations appends from 1 to MaxTaskOperations operations.
	AppendOperations(*Compound)
	// ApplyResults runs if the server reached them. If it returns false, the task
	// is sent again after a delay. Byte slices in the results are valid only until it returns.
	ApplyResults(Results) (isDone bool)
}

// Results is the outcome of one task.
type Results struct {
	Operations []nfs4.Operation
	// The first SuccessCount operations succeeded. The next one, if any, failed with Status.
	SuccessCount int
	Status       nfs4.Status
}

// All yields each executed operation with its status.
func (r Results) All() iter.Seq2[nfs4.Operation, nfs4.Status] {
	return func(yield func(nfs4.Operation, nfs4.Status) bool) {
		for _, operation := range r.Operations[:r.SuccessCount] {
			if !yield(operation, nfs4.OK) {
				return
			}
		}
		if r.SuccessCount < len(r.Operations) {
			yield(r.Operations[r.SuccessCount], r.Status)
		}
	}
}

// batch is the tasks of one compound.
type batch struct {
	tasks []Task
	// ends[n] is the index after the last operation of tasks[n].
	ends []int
	// After a reply, the tasks from tasks[reachedCount] on were not executed.
	reachedCount int
	delayed      []Task
}

func (b *batch) build(compound *Compound) {
	b.ends = b.ends[:0]
	for _, task := range b.tasks {
		task.AppendOperations(compound)
		b.ends = append(b.ends, len(compound.Operations))
	}
}

func (b *batch) apply(compound *Compound) {
	start := 1
	for index, end := range b.ends {
		if b.reachedCount++; !b.tasks[index].ApplyResults(compound.SelectResults(start, end)) {
			b.delayed = append(b.delayed, b.tasks[index])
		}
		if start = end; compound.SuccessCount < end {
			return
		}
	}
}

// batcher sends submitted tasks. Its queue holds each Task at most once.
type batcher struct {
	session *Session
	// credential is nil for that of the session.
	credential *rpc.Credential

	mutex sync.Mutex
	queue []Task
	// activeSenderCount counts the senders that are not in idleSenders.
	activeSenderCount int
	idleSenders       []*batchSender
	pacing            pacing
	// heldSender, if not nil, is the only active sender. It waits for recurring tasks until holdTimer fires.
	heldSender *batchSender
	holdTimer  *time.Timer
}

// Submit sends task in the background until it is done. It never blocks.
func (s *Session) Submit(task Task) { s.batcher.enqueue(task) }

// SubmitUnprivileged is Submit with the credential of the user nobody.
func (s *Session) SubmitUnprivileged(task Task) { s.unprivilegedBatcher.enqueue(task) }

// DeferTasks makes Submit only queue its task, until SendDeferredTasks. The caller must not
// block between the two. That saves the goroutine which Submit needs otherwise, because its
// caller may hold a lock that the task takes.
func (s *Session) DeferTasks() { s.deferralCount.Add(1) }

// SendDeferredTasks ends a DeferTasks, and sends the queued tasks on the caller's goroutine.
// The caller must hold no lock that a task takes. It waits for no I/O.
func (s *Session) SendDeferredTasks() {
	s.deferralCount.Add(-1)
	for _, b := range [...]*batcher{&s.batcher, &s.unprivilegedBatcher} {
		b.mutex.Lock()
		sender := b.activateSender()
		b.mutex.Unlock()
		if sender != nil {
			sender.sendNextBatch()
		}
	}
}

func (b *batcher) enqueue(tasks ...Task) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queue = append(b.queue, tasks...)
	if b.session.deferralCount.Load() > 0 {
		return
	}
	if sender := b.activateSender(); sender != nil {
		go sender.sendNextBatch()
	}
}

// activateSender returns a sender whose sendNextBatch the caller must run, or nil if the
// queue must wait for a reply or for more tasks. It requires the mutex.
func (b *batcher) activateSender() (sender *batchSender) {
	switch {
	case len(b.queue) == 0:
	case b.heldSender != nil:
		if b.pacing.getHoldTimeout(b.queue) == 0 {
			b.holdTimer.Stop()
			sender = b.heldSender
			b.heldSender = nil
		}
	case b.activeSenderCount < b.pacing.getWindow(b.queue):
		b.activeSenderCount++
		if len(b.idleSenders) == 0 {
			return newBatchSender(b)
		}
		sender = b.idleSenders[len(b.idleSenders)-1]
		b.idleSenders = b.idleSenders[:len(b.idleSenders)-1]
	}
	return sender
}

// recordReply records the reply to the batch of sender. If pacing expects more tasks, it
// takes the sender over and returns true.
func (b *batcher) recordReply(sender *batchSender, latency time.Duration) (isHeld bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pacing.recordReply(sender.batch.tasks[:sender.batch.reachedCount], latency)
	timeout := b.pacing.getHoldTimeout(b.queue)
	if timeout == 0 || b.activeSenderCount > 1 {
		return false
	}
	b.heldSender = sender
	if b.holdTimer == nil {
		b.holdTimer = time.AfterFunc(timeout, b.endHold)
	} else {
		b.holdTimer.Reset(timeout)
	}
	return true
}

func (b *batcher) endHold() {
	b.mutex.Lock()
	sender := b.heldSender
	b.heldSender = nil
	b.mutex.Unlock()
	if sender != nil {
		sender.sendNextBatch()
	}
}

// dequeue refills the batch of sender, keeping its unreached tasks. If there are none, sender becomes idle.
func (b *batcher) dequeue(sender *batchSender, limit int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current := &sender.batch
	tasks := slices.Delete(current.tasks, 0, current.reachedCount)
	count := min(len(b.queue), max(limit-len(tasks), 0))
	if len(tasks) == 0 && b.activeSenderCount > b.pacing.getWindow(b.queue) {
		count = 0 // Another sender takes the queue.
	}
	*current = batch{tasks: append(tasks, b.queue[:count]...), ends: current.ends}
	b.queue = slices.Delete(b.queue, 0, count)
	if len(current.tasks) == 0 {
		b.activeSenderCount--
		b.idleSenders = append(b.idleSenders, sender)
	}
	return len(current.tasks) > 0
}
