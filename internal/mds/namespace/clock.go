package namespace

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/xdr"
)

// clockReservation is the range of timestamps that one write of the limit covers. It also bounds
// how far a fast restart moves timestamps ahead of the wall clock.
const clockReservation = 100 * time.Millisecond

// clock issues strictly increasing timestamps.
//
// Invariant: a limit at or above a timestamp is submitted before that timestamp is issued. Batches
// commit in order, so the durable limit covers every durable timestamp.
type clock struct {
	leader      *metastore.Leader
	readClock   func() time.Time
	last, limit atomic.Int64
	limitMutex  sync.Mutex
}

func (c *clock) load(leader *metastore.Leader, readClock func() time.Time) error {
	c.leader, c.readClock = leader, readClock
	var limit integerRecord
	_, err := readRecord(leader, []byte(clockLimitKey), &limit)
	c.last.Store(int64(limit))
	c.limit.Store(int64(limit))
	return err
}

func (c *clock) getNext() int64 {
	wallTime := c.readClock().UnixNano()
	for {
		last := c.last.Load()
		next := max(wallTime, last+1)
		if next > c.limit.Load() {
			c.raiseLimit(next)
		}
		if c.last.CompareAndSwap(last, next) {
			return next
		}
	}
}

func (c *clock) raiseLimit(timestamp int64) {
	c.limitMutex.Lock()
	defer c.limitMutex.Unlock()
	if timestamp <= c.limit.Load() {
		return
	}
	limit := integerRecord(timestamp + clockReservation.Nanoseconds())
	var batch metastore.Batch
	batch.Set([]byte(clockLimitKey), xdr.Marshal(&limit))
	c.leader.Submit(&batch)
	c.limit.Store(int64(limit))
}
