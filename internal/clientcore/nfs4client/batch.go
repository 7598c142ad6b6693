package nfs4client

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/goroutine"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	// MaxTaskOperations is the most operations that one Task may append.
	MaxTaskOperations = 9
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
type Task interface {
	// AppendOperations appends from 1 to MaxTaskOperations operations.
	AppendOperations(*Compound)
	// ApplyResults runs if the server reached them. If it returns false, the task
	// is sent again after a delay.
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
		results := Results{Operations: compound.Operations[start:end], SuccessCount: end - start}
		if compound.SuccessCount < end {
			results.SuccessCount, results.Status = compound.SuccessCount-start, compound.Status
		}
		if b.reachedCount++; !b.tasks[index].ApplyResults(results) {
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

	mutex       sync.Mutex
	queue       []Task
	workerCount int
	pacing      pacing
	// holdEnded is not nil while the only worker waits for recurring tasks.
	holdEnded chan struct{}
}

// Submit sends task in the background until it is done. It never blocks.
func (s *Session) Submit(task Task) { s.batcher.enqueue(task) }

// SubmitUnprivileged is Submit with the credential of the user nobody.
func (s *Session) SubmitUnprivileged(task Task) { s.unprivilegedBatcher.enqueue(task) }

func (b *batcher) enqueue(tasks ...Task) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queue = append(b.queue, tasks...)
	if b.holdEnded != nil {
		if b.pacing.getHoldTimeout(b.queue) == 0 {
			close(b.holdEnded)
			b.holdEnded = nil
		}
	} else if b.workerCount < b.pacing.getWindow(b.queue) {
		b.workerCount++
		go b.sendQueued()
	}
}

func (b *batcher) sendQueued() {
	goroutine.GrowStack()
	s := b.session
	var current batch
	request := Request{Credential: b.credential, Build: current.build, Apply: current.apply, isUrgent: true}
	for {
		table, err := s.awaitTable(s.lifetime)
		if err != nil || !b.dequeue(&current, table.tasksPerBatch) {
			return
		}
		sentAt := time.Now()
		if err = s.Send(s.lifetime, request); IsAbandoned(err) {
			return
		}
		if current.reachedCount == 0 {
			s.config.Logger.Warn("the metadata server refused a compound", "error", err)
			current.delayed, current.reachedCount = slices.Clone(current.tasks), len(current.tasks)
		}
		if delayed := current.delayed; len(delayed) > 0 {
			time.AfterFunc(taskRetryDelay, func() { b.enqueue(delayed...) })
		}
		b.paceNextBatch(&current, time.Since(sentAt))
	}
}

// paceNextBatch records the reply to finished, and waits if pacing expects more tasks.
func (b *batcher) paceNextBatch(finished *batch, latency time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pacing.recordReply(finished.tasks[:finished.reachedCount], latency)
	timeout := b.pacing.getHoldTimeout(b.queue)
	if timeout == 0 || b.workerCount > 1 {
		return
	}
	ended := make(chan struct{})
	b.holdEnded = ended
	b.mutex.Unlock()
	select {
	case <-ended:
	case <-time.After(timeout):
	}
	b.mutex.Lock()
	b.holdEnded = nil
}

// dequeue refills current, keeping its unreached tasks. If there are none, the worker ends.
func (b *batcher) dequeue(current *batch, limit int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tasks := slices.Delete(current.tasks, 0, current.reachedCount)
	count := min(len(b.queue), max(limit-len(tasks), 0))
	if len(tasks) == 0 && b.workerCount > b.pacing.getWindow(b.queue) {
		count = 0 // Another worker sends the queue.
	}
	*current = batch{tasks: append(tasks, b.queue[:count]...), ends: current.ends}
	b.queue = slices.Delete(b.queue, 0, count)
	if len(current.tasks) == 0 {
		b.workerCount--
	}
	return len(current.tasks) > 0
}
