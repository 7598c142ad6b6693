// Package latency counts request durations in buckets that double in width.
package latency

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// BucketCount is part of the control protocol. The last bucket has no upper bound.
	BucketCount = 21
	firstBound  = 32 * time.Microsecond
	shardCount  = 32
)

// GetUpperBound returns the largest duration in the bucket at index, which is not the last.
func GetUpperBound(index int) time.Duration { return firstBound << index }

// Histogram is safe for concurrent use, and its zero value is empty. It is
// sharded, so that concurrent requests rarely write to the same cache line.
type Histogram struct {
	shards [shardCount]struct {
		sum    atomic.Int64
		counts [BucketCount]atomic.Uint64
		_      [16]byte // Pads the shard to three cache lines.
	}
}

// Record counts one request.
func (h *Histogram) Record(duration time.Duration) {
	index := min(bits.Len64(uint64(max(duration-1, 0)/firstBound)), BucketCount-1)
	shard := &h.shards[rand.Uint32()%shardCount]
	shard.counts[index].Add(1)
	shard.sum.Add(int64(duration))
}

// RecordSince counts one request that began at startTime and ends now.
func (h *Histogram) RecordSince(startTime time.Time) { h.Record(time.Since(startTime)) }

// GetSnapshot returns the totals. No value is lower than in an earlier snapshot.
func (h *Histogram) GetSnapshot() (snapshot Snapshot) {
	for shardIndex := range h.shards {
		shard := &h.shards[shardIndex]
		snapshot.SumSeconds += time.Duration(shard.sum.Load()).Seconds()
		for index := range shard.counts {
			snapshot.Counts[index] += shard.counts[index].Load()
		}
	}
	return snapshot
}

// Snapshot is the content of a Histogram at one time.
type Snapshot struct {
	Counts     Counts
	SumSeconds float64
}

// Counts holds the number of requests in each bucket.
type Counts [BucketCount]uint64

// AddIncrease adds the requests that one Histogram counted between earlier and later.
func (c *Counts) AddIncrease(earlier, later Counts) {
	for index := range c {
		c[index] += later[index] - min(earlier[index], later[index])
	}
}

// GetTotal returns the number of requests.
func (c *Counts) GetTotal() (total uint64) {
	for _, count := range c {
		total += count
	}
	return total
}

// EstimateQuantile interpolates within the bucket that holds the given fraction
// of the requests. It returns false if there is no request.
func (c *Counts) EstimateQuantile(fraction float64) (time.Duration, bool) {
	rank := fraction * float64(c.GetTotal())
	var lower time.Duration
	for index, count := range c {
		upper := GetUpperBound(min(index, BucketCount-2))
		if count > 0 && rank <= float64(count) {
			return lower + time.Duration(float64(upper-lower)*rank/float64(count)), true
		}
		rank, lower = rank-float64(count), upper
	}
	return 0, false
}
