package metastore

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
)

// Counter is a stored integer that concurrent batches change without a lock of their own. Each log
// entry that changes it ends with its new value, so it is exact after a restart. Its key must not be
// read or written in any other way during the term.
type Counter struct {
	key []byte
	// value changes under the mutex of the commit queue.
	value atomic.Int64
}

// LoadCounter returns the counter under key, which is 0 if key is absent. Call it once for each key.
func (l *Leader) LoadCounter(key []byte) (*Counter, error) {
	value, found, err := l.Get(key)
	if err != nil {
		return nil, err
	}
	counter := &Counter{key: slices.Clone(key)}
	if found {
		if len(value) != 8 {
			return nil, fmt.Errorf("%w: counter %q has %d bytes, expected 8", ErrCorrupt, key, len(value))
		}
		counter.value.Store(int64(binary.BigEndian.Uint64(value)))
	}
	return counter, nil
}

// SetCounter changes counter without a batch, which is far cheaper than a Submit. The
// value is committed no later than the next batch that is submitted after the call.
func (l *Leader) SetCounter(counter *Counter, value int64) {
	q := l.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	counter.value.Store(value)
	if !slices.Contains(q.setCounters, counter) {
		q.setCounters = append(q.setCounters, counter)
	}
}

// GetValue returns the value after all submitted batches.
func (c *Counter) GetValue() int64 { return c.value.Load() }

// encodeCounters returns a batch that stores the current values of counters.
func encodeCounters(counters []*Counter) []byte {
	var batch Batch
	for _, counter := range counters {
		batch.Set(counter.key, binary.BigEndian.AppendUint64(nil, uint64(counter.GetValue())))
	}
	return batch.data
}
