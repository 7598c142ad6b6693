// Package leasecache is the client's side of the protocol in package coherence, without I/O.
package leasecache

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// usableLeaseDuration allows the server's clock to run 10% faster than the client's.
const usableLeaseDuration = coherence.LeaseDuration * 9 / 10

// Cache holds a value for each subject. It is not safe for concurrent use.
//
// Invariant: while HasLease is true, the server has revealed no change of a cached subject to
// anyone. The values outlive the lease, so one renewal makes all of them usable again.
type Cache[V any] struct {
	values *lru.Map[coherence.Subject, V]
	// onRemoval receives each value that leaves the cache, unless Put replaces it.
	onRemoval func(coherence.Subject, V)
	applied   coherence.Position
	// acknowledged is Renewal.Applied of the latest answered renewal.
	acknowledged coherence.Position
	// leaseStart is the time at which the latest answered renewal was sent.
	leaseStart time.Time
	// sequenceByInvalidated holds the invalidations after historyStart. One of them can
	// overtake the reply that has the value from before it.
	sequenceByInvalidated map[coherence.Subject]uint64
	historyStart          uint64
}

// Renewal is a request for a lease.
type Renewal struct {
	// Applied acknowledges the invalidations through this position.
	Applied coherence.Position
	sentAt  time.Time
}

// New returns an empty cache whose values have at most maxSize in total.
func New[V any](maxSize int, onRemoval func(coherence.Subject, V)) *Cache[V] {
	return &Cache[V]{
		values:                lru.NewMap[coherence.Subject, V](maxSize),
		onRemoval:             onRemoval,
		sequenceByInvalidated: make(map[coherence.Subject]uint64),
	}
}

// GetLeaseAge returns the time since the latest answered renewal was sent.
// It also compares the wall clock, because the monotonic clock stops while the host is suspended.
func (c *Cache[V]) GetLeaseAge(now time.Time) time.Duration {
	return max(now.Sub(c.leaseStart), now.Round(0).Sub(c.leaseStart))
}

// HasLease reports whether the values may answer a call that began before now.
func (c *Cache[V]) HasLease(now time.Time) bool { return c.GetLeaseAge(now) < usableLeaseDuration }

// IsRenewalDue reports whether a client that uses the cache should renew its lease in advance.
// That is early, because the kernel takes a record only while a third of the lease remains.
func (c *Cache[V]) IsRenewalDue(now time.Time) bool {
	return c.GetLeaseAge(now) >= coherence.LeaseDuration/3
}

// HasUnacknowledged reports whether the server may still await the acknowledgment of an applied invalidation.
func (c *Cache[V]) HasUnacknowledged() bool { return c.acknowledged != c.applied }

// BeginRenewal precedes the first transmission of a request. The lease counts from then, because
// the reply can be delayed for any time.
func (c *Cache[V]) BeginRenewal(now time.Time) Renewal {
	return Renewal{Applied: c.applied, sentAt: now}
}

// ApplyRenewal takes the server's answer to renewal. It reports whether the server watches what
// the rest of that request reads, which it does only for a client that knew its stream.
func (c *Cache[V]) ApplyRenewal(renewal Renewal, answer coherence.Invalidations) (isWatched bool) {
	if answer.End.StreamID == 0 {
		return false
	}
	if answer.End.StreamID != c.applied.StreamID {
		if renewal.Applied.StreamID != c.applied.StreamID {
			// A late answer must not lead back to a stream, because its history is forgotten.
			return false
		}
		c.restartAt(answer.End)
		c.leaseStart = time.Time{}
	}
	c.ApplyInvalidations(answer)
	if renewal.sentAt.After(c.leaseStart) {
		c.leaseStart = renewal.sentAt
		c.acknowledged = renewal.Applied
	}
	return renewal.Applied.StreamID == answer.End.StreamID
}

// ApplyInvalidations takes a range of a stream, which may be late or repeated. It returns the
// position to acknowledge.
func (c *Cache[V]) ApplyInvalidations(received coherence.Invalidations) coherence.Position {
	start := received.GetStartSequence()
	switch {
	case received.End.StreamID != c.applied.StreamID || received.End.Sequence <= c.applied.Sequence:
	case start > c.applied.Sequence:
		c.restartAt(received.End)
	default:
		if len(c.sequenceByInvalidated) >= coherence.MaxInvalidationCount {
			c.clearHistory()
		}
		for _, subject := range received.Subjects[c.applied.Sequence-start:] {
			c.applied.Sequence++
			c.sequenceByInvalidated[subject] = c.applied.Sequence
			c.removeSubject(subject)
		}
	}
	return c.applied
}

// Clear discards every value.
func (c *Cache[V]) Clear() { c.restartAt(c.applied) }

// restartAt discards every value, because the invalidations before position are unknown.
func (c *Cache[V]) restartAt(position coherence.Position) {
	for subject, value := range c.values.All {
		c.onRemoval(subject, value)
	}
	c.values.Clear()
	c.applied = position
	c.clearHistory()
}

func (c *Cache[V]) clearHistory() {
	clear(c.sequenceByInvalidated)
	c.historyStart = c.applied.Sequence
}

func (c *Cache[V]) removeSubject(subject coherence.Subject) {
	if value, found := c.values.Remove(subject); found {
		c.onRemoval(subject, value)
	}
}

// IsUnchangedSince reports whether no applied invalidation of subject follows position.
func (c *Cache[V]) IsUnchangedSince(subject coherence.Subject, position coherence.Position) bool {
	return position.StreamID == c.applied.StreamID &&
		position.Sequence >= c.historyStart &&
		position.Sequence >= c.sequenceByInvalidated[subject]
}

// Get returns the value of subject, or the zero value. It is current only while HasLease is true.
func (c *Cache[V]) Get(subject coherence.Subject) V {
	value, _ := c.values.Get(subject)
	return value
}

// Put stores a value that the server has read under a watch, and evicts the least recently used
// ones. IsUnchangedSince must be true for the answer to the renewal that preceded the read.
func (c *Cache[V]) Put(subject coherence.Subject, value V, size int) {
	c.values.Put(subject, value, size)
	for {
		evicted, isFull := c.values.FindExcess()
		if !isFull {
			return
		}
		c.removeSubject(evicted)
	}
}
