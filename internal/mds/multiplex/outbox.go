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
	// minBusyStreamCount of them, a flush of under fullBatchSize bytes waits for flushDelay.
	// A few busy clients are therefore never delayed.
	activityPeriod     = 50 * time.Millisecond
	minBusyStreamCount = 32
	flushDelay         = 500 * time.Microsecond
	fullBatchSize      = 16 << 10
)

// outbox joins the frames of all streams into few writes.
type outbox struct {
	mutex             sync.Mutex
	nonempty, hasRoom sync.Cond
	pending           []byte
	activity          activity
	err               error
}

// activity counts the distinct streams that send in each period.
type activity struct {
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
	return flushDelay
}

func newOutbox() *outbox {
	o := &outbox{}
	o.nonempty.L, o.hasRoom.L = &o.mutex, &o.mutex
	return o
}

func (o *outbox) sendData(sender *stream, data []byte) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.err == nil && len(o.pending) >= maxPendingSize && !sender.isClosed.Load() {
		o.hasRoom.Wait()
	}
	if sender.isClosed.Load() {
		return net.ErrClosed
	}
	if o.err == nil {
		o.pending = append(appendFrameHeader(o.pending, frameData, sender.id, len(data)), data...)
		o.activity.recordSend(sender)
		o.nonempty.Signal()
	}
	return o.err
}

func (o *outbox) sendControl(kind frameKind, id uint64, length int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.pending) >= 2*maxPendingSize {
		o.stopLocked(fmt.Errorf("the peer has not accepted %d queued bytes", len(o.pending)))
	} else if o.err == nil {
		o.pending = appendFrameHeader(o.pending, kind, id, length)
		o.nonempty.Signal()
	}
}

// sendClose also wakes the sendData call of the closed stream id.
func (o *outbox) sendClose(id uint64) {
	o.sendControl(frameClose, id, 0)
	o.hasRoom.Broadcast()
}

// stop discards the unsent frames.
func (o *outbox) stop(cause error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.stopLocked(cause)
}

func (o *outbox) stopLocked(cause error) {
	if o.err == nil {
		o.err, o.pending = cause, nil
	}
	o.nonempty.Signal()
	o.hasRoom.Broadcast()
}

func (o *outbox) flushUntilFailure(output io.Writer) (err error) {
	for batch := []byte(nil); err == nil; {
		if batch, err = o.takeBatch(batch); err == nil {
			_, err = output.Write(batch)
		}
	}
	return err
}

// takeBatch waits for frames and exchanges their buffer for spare.
func (o *outbox) takeBatch(spare []byte) (batch []byte, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.err == nil && len(o.pending) == 0 {
		o.nonempty.Wait()
	}
	if delay := o.activity.getFlushDelay(time.Now()); delay > 0 && len(o.pending) < fullBatchSize {
		o.mutex.Unlock()
		time.Sleep(delay)
		o.mutex.Lock()
	}
	batch, o.pending = o.pending, spare[:0]
	o.hasRoom.Broadcast()
	return batch, o.err
}
