package namespace

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

// counterShardCount is part of the stored format.
const counterShardCount = 32

// fileCounter is the exact, durable number of inodes. It is the sum of several records, so that
// creates in different directories rarely share a lock. A single shard can be negative.
type fileCounter struct {
	leader *metastore.Leader
	shards [counterShardCount]struct {
		// mutex makes the writes of the shard's record commit in the order of their values.
		mutex sync.Mutex
		count atomic.Int64
		_     [48]byte // Keeps adjacent shards on different cache lines.
	}
}

func makeFileCountKey(shardIndex int) []byte {
	return []byte{fileCountKeyPrefix[0], fileCountKeyPrefix[1], byte(shardIndex)}
}

func (c *fileCounter) load(leader *metastore.Leader) error {
	c.leader = leader
	for i := range c.shards {
		var count integerRecord
		if _, err := readRecord(leader, makeFileCountKey(i), &count); err != nil {
			return err
		}
		c.shards[i].count.Store(int64(count))
	}
	return nil
}

// submitWithDelta submits batch together with a change of the count by delta.
func (c *fileCounter) submitWithDelta(batch *metastore.Batch, delta int64) {
	if delta != 0 {
		index := rand.IntN(counterShardCount)
		shard := &c.shards[index]
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		// This is the encoding of an integerRecord, without its allocations.
		var count [8]byte
		binary.BigEndian.PutUint64(count[:], uint64(shard.count.Add(delta)))
		batch.Set(makeFileCountKey(index), count[:])
	}
	c.leader.Submit(batch)
}

func (c *fileCounter) getTotal() uint64 {
	var total int64
	for i := range c.shards {
		total += c.shards[i].count.Load()
	}
	// The shards are not read at one instant, so the sum can include a removal but not its create.
	return uint64(max(total, 1))
}
