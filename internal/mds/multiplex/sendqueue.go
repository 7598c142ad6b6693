package multiplex

import (
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// Data waits while maxPendingSize bytes are queued. Other frames never wait, and
	// end the link at twice that size.
	maxPendingSize = 1 << 20

	// A stream is active if it has sent data in the previous activityPeriod. With at least
	// minBusyStreamCount of them, a flush of under fullBatchSize bytes is delayed.
	// A few busy clients are therefore never delayed.
	activityPeriod     = 50 * time.Millisecond
	minBusyStreamCount = 16
	fullBatchSize      = 32 << 10
	// Requests arrive one by one, and replies in the bursts of a group commit.
	requestFlushDelay = 2 * time.Millisecond
	replyFlushDelay   = time.Millisecond
)

// sendQueue joins the frames of all streams into few writes.
type sendQueue struct {
	mutex                 sync.Mutex
	nonempty, hasCapacity sync.Cond
	pending               []byte
	activity              activity
	err                   error
}

// activity counts the distinct streams that send in each period.
type activity struct {
	flushDelay                  time.Duration
	period                      uint64
	periodStart                 time.Time
	currentCount, previousCount int
}

func (a *activity) recordSend(sender *stream) {
	if sender.activePeriod != a.period+1 {
		sender.activePeriod = a.period + 1
		a.currentCount++
	}
}

func (a *activity) getFlushDelay(now time.Time) time.Duration {
	if elapsed := now.Sub(a.periodStart); elapsed >= activityPeriod {
		if a.previousCount = a.currentCount; elapsed >= 2*activityPeriod {
			a.previousCount = 0
		}
		a.period, a.periodStart, a.currentCount = a.period+1, now, 0
	}
	if a.previousCount < minBusyStreamCount {
		return 0
	}
	return a.flushDelay
}

func newSendQueue(flushDelay time.Duration) *sendQueue {
	q := &sendQueue{activity: activity{flushDelay: flushDelay}}
	q.nonempty.L, q.hasCapacity.L = &q.mutex, &q.mutex
	return q
}

func (q *sendQueue) sendData(sender *stream, data []byte) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.err == nil && len(q.pending) >= maxPendingSize && !sender.isClosed.Load() {
		q.hasCapacity.Wait()
	}
	if sender.isClosed.Load() {
		return net.ErrClosed
	}
	if q.err == nil {
		q.appendDataLocked(sender, data)
	}
	return q.err
}

// trySendData returns false where sendData would wait or fail.
func (q *sendQueue) trySendData(sender *stream, data []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil || len(q.pending) >= maxPendingSize {
		return false
	}
	q.appendDataLocked(sender, data)
	return true
}

func (q *sendQueue) appendDataLocked(sender *stream, data []byte) {
	q.pending = append(appendFrameHeader(q.pending, frameData, sender.id, len(data)), data...)
	q.activity.recordSend(sender)
	q.nonempty.Signal()
}

func (q *sendQueue) sendControl(kind frameKind, id uint64, length int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) >= 2*maxPendingSize {
		q.stopLocked(fmt.Errorf("the peer has not accepted %d queued bytes", len(q.pending)))
	} else if q.err == nil {
		q.pending = appendFrameHeader(q.pending, kind, id, length)
		q.nonempty.Signal()
	}
}

// sendClose also wakes the sendData call of the closed stream id.
func (q *sendQueue) sendClose(id uint64) {
	q.sendControl(frameClose, id, 0)
	q.hasCapacity.Broadcast()
}

// stop discards the unsent frames.
func (q *sendQueue) stop(cause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.stopLocked(cause)
}

func (q *sendQueue) stopLocked(cause error) {
	if q.err == nil {
		q.err, q.pending = cause, nil
	}
	q.nonempty.Signal()
	q.hasCapacity.Broadcast()
}

func (q *sendQueue) flushUntilFailure(output io.Writer) (err error) {
	for batch := []byte(nil); err == nil; {
		if batch, err = q.takeBatch(batch); err == nil {
			_, err = output.Write(batch)
		}
	}
	return err
}

// takeBatch waits for frames and exchanges their buffer for reusedBuffer.
func (q *sendQueue) takeBatch(reusedBuffer []byte) (batch []byte, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.err == nil && len(q.pending) == 0 {
		q.nonempty.Wait()
	}
	if delay := q.activity.getFlushDelay(time.Now()); delay > 0 && len(q.pending) < fullBatchSize {
		q.mutex.Unlock()
		time.Sleep(delay)
		q.mutex.Lock()
	}
	batch, q.pending = q.pending, reusedBuffer[:0]
	q.hasCapacity.Broadcast()
	return batch, q.err
}
