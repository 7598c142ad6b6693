package namespace

import (
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// clockReservation is the range of timestamps that one write of the limit covers. It also bounds
// how far a fast restart moves timestamps ahead of the wall clock.
const clockReservation = 100 * time.Millisecond

// maxClockLead is how far timestamps may be ahead of the wall clock. While they are ahead they grow
// by only 1 ns each, so tools that compare whole seconds, such as rsync, would miss changes.
const maxClockLead = time.Second

// clock issues timestamps that increase strictly, unless the wall clock steps back by more than
// maxClockLead. They then follow it, as on a local file system.
//
// Invariant: a limit at or above a timestamp is submitted before that timestamp is issued. Batches
// commit in order, so the durable limit covers every durable timestamp.
type clock struct {
	leader      *metastore.Leader
	readClock   func() time.Time
	last, limit atomic.Int64
	// raised is set while one caller raises the limit, and closed afterwards. With a mutex, the
	// waiters would pass one at a time, which on a busy machine outlasts the new reservation.
	raised atomic.Pointer[chan struct{}]
}

func (c *clock) load(leader *metastore.Leader, readClock func() time.Time) error {
	c.leader, c.readClock = leader, readClock
	var limit integerRecord
	_, err := readRecord(leader, []byte(clockLimitKey), &limit)
	if int64(limit) > readClock().Add(maxClockLead).UnixNano() {
		limit = 0
	}
	c.last.Store(int64(limit))
	c.limit.Store(int64(limit))
	return err
}

func (c *clock) getNext() int64 {
	for {
		// The wall clock is read second, so that a delay of this caller does not look like a step.
		last := c.last.Load()
		next := c.readClock().UnixNano()
		if last-next <= maxClockLead.Nanoseconds() {
			next = max(next, last+1)
		}
		if c.isNearLimit(next) {
			if raised := c.raiseLimit(next); next > c.limit.Load() {
				<-raised
				continue
			}
		}
		if c.last.CompareAndSwap(last, next) {
			return next
		}
	}
}

// isNearLimit reports whether half of the reservation is used. Raising the limit then keeps the
// other callers from waiting for it.
func (c *clock) isNearLimit(timestamp int64) bool {
	return timestamp > c.limit.Load()-clockReservation.Nanoseconds()/2
}

// raiseLimit reserves the range after timestamp, unless another caller is raising the limit. It
// returns a channel that is closed once either has finished.
func (c *clock) raiseLimit(timestamp int64) <-chan struct{} {
	if other := c.raised.Load(); other != nil {
		return *other
	}
	raised := make(chan struct{})
	if !c.raised.CompareAndSwap(nil, &raised) {
		return c.raiseLimit(timestamp)
	}
	defer close(raised)
	defer c.raised.Store(nil)
	if c.isNearLimit(timestamp) {
		limit := integerRecord(timestamp + clockReservation.Nanoseconds())
		var batch metastore.Batch
		batch.Set([]byte(clockLimitKey), xdr.Marshal(&limit))
		c.leader.Submit(&batch)
		c.limit.Store(int64(limit))
	}
	return raised
}
