package rpc

import (
	"fmt"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/goroutine"
)

// maxBacklogCount limits the calls that are read beyond the in-flight limits.
const maxBacklogCount = 4096

// admission applies backpressure to the calls of the peer. Conn.mutex guards it.
//
// A call that exceeds the in-flight limits enters the backlog, and reading
// stops. Reading continues while this end awaits replies, because the handlers
// in flight may depend on them. If the backlog is then full as well and no call
// finishes within OverloadTimeout, the connection ends.
type admission struct {
	// changed is signaled when a call of the peer finishes, a call to the peer
	// begins, or the connection ends.
	changed sync.Cond

	callCount     int
	argumentBytes int
	payloadBytes  int

	backlog      []*Request
	backlogBytes int
}

// admitRequest starts or queues request, and returns when reading may continue.
func (c *Conn) admitRequest(request *Request) error {
	c.mutex.Lock()
	a := &c.admission
	if !c.closed && len(a.backlog) == 0 && c.reserveCall(request) {
		c.mutex.Unlock()
		c.dispatchFromReader(request)
		return nil
	}
	defer c.mutex.Unlock()
	if c.closed {
		return c.Err()
	}
	a.backlog = append(a.backlog, request)
	a.backlogBytes += len(request.record)
	c.waitForBacklog()
	return c.Err()
}

func (c *Conn) waitForBacklog() {
	a := &c.admission
	var overloadTimer *time.Timer
	for len(a.backlog) > 0 {
		awaitsReplies := len(c.callByXID) > 0
		if awaitsReplies && len(a.backlog) < maxBacklogCount && a.backlogBytes < c.config.MaxInFlightBytes {
			break
		}
		if awaitsReplies && overloadTimer == nil {
			err := fmt.Errorf("%w: %d in flight and %d queued for %v",
				ErrOverloaded, a.callCount, len(a.backlog), c.config.OverloadTimeout)
			overloadTimer = time.AfterFunc(c.config.OverloadTimeout, func() { c.fail(err) })
		} else if !awaitsReplies && overloadTimer != nil {
			overloadTimer.Stop()
			overloadTimer = nil
		}
		a.changed.Wait()
	}
	if overloadTimer != nil {
		overloadTimer.Stop()
	}
}

// reserveCall counts request as in flight if the limits permit it. The caller holds c.mutex.
func (c *Conn) reserveCall(request *Request) bool {
	a := &c.admission
	if !c.hasRoomForCall(len(request.record)) {
		return false
	}
	a.callCount++
	a.argumentBytes += len(request.record)
	request.inFlightCount = a.callCount
	return true
}

// hasRoomForCall requires c.mutex.
func (c *Conn) hasRoomForCall(length int) bool {
	a := &c.admission
	maxCalls, maxBytes := c.getInFlightLimits()
	return a.callCount < maxCalls && (a.callCount == 0 || a.argumentBytes+length <= maxBytes)
}

// reservePayload waits until length more payload bytes fit in the limit.
func (c *Conn) reservePayload(length int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	a := &c.admission
	for !c.closed && a.payloadBytes > 0 && a.payloadBytes+length > c.config.MaxInFlightBytes {
		a.changed.Wait()
	}
	a.payloadBytes += length
}

// finishRequest returns the reservations of one call and starts queued calls.
func (c *Conn) finishRequest(request *Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	a := &c.admission
	a.callCount--
	a.argumentBytes -= len(request.record)
	a.payloadBytes -= request.payloadLength
	c.releaseMemory(request.recordMemory)
	c.releaseMemory(request.payloadMemory)
	c.startBacklog()
}

// startBacklog starts the queued calls that the limits permit. The caller holds c.mutex.
func (c *Conn) startBacklog() {
	a := &c.admission
	for len(a.backlog) > 0 && c.reserveCall(a.backlog[0]) {
		request := a.backlog[0]
		a.backlogBytes -= len(request.record)
		c.handlers.Go(func() {
			goroutine.GrowStack()
			if program := c.selectProgram(request); program != nil {
				program.Handler(c.ctx, request)
			}
		})
		a.backlog[0] = nil
		a.backlog = a.backlog[1:]
	}
	a.changed.Broadcast()
}
