package metastore

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"
)

const (
	shardCount = 256
	// shardPrefixLength is the length of a table byte plus a 64-bit ID. Keys that share this
	// prefix share a shard, so a scan of one directory or one inode locks a single shard.
	shardPrefixLength = 9
)

// overlay holds the latest write of each key that is submitted but not yet in the database.
//
// Invariant: a write is removed only after the database holds it, so a key that is absent from
// the overlay has its latest value in the database. A batch holds the locks of all its shards,
// taken in ascending order, so readers see all of it or none of it.
type overlay struct {
	shards [shardCount]overlayShard
}

type overlayShard struct {
	mutex       sync.Mutex
	writesByKey btree.Map[string, overlayWrite]
	_           [64]byte // Keeps the mutexes of adjacent shards on different cache lines.
}

type overlayWrite struct {
	value         []byte
	groupSequence uint64
	isDelete      bool
}

func getShardIndex(key []byte) uint8 {
	return uint8(xxh3.Hash(key[:min(len(key), shardPrefixLength)]))
}

// castToString aliases data, which must not change while the result is in use.
func castToString(data []byte) string {
	return unsafe.String(unsafe.SliceData(data), len(data))
}

// insert adds writes atomically and keeps their bytes. It calls enqueue while their shards are
// locked, so the log order of two writes to one key is the order in which they became visible.
func (o *overlay) insert(writes []write, enqueue func() (groupSequence uint64)) {
	var indexBuffer, lockBuffer [16]uint8
	shardIndexes := indexBuffer[:0]
	for i := range writes {
		shardIndexes = append(shardIndexes, getShardIndex(writes[i].key))
	}
	lockOrder := append(lockBuffer[:0], shardIndexes...)
	slices.Sort(lockOrder)
	lockOrder = slices.Compact(lockOrder)
	for _, index := range lockOrder {
		o.shards[index].mutex.Lock()
	}
	groupSequence := enqueue()
	for i, w := range writes {
		o.shards[shardIndexes[i]].writesByKey.Set(castToString(w.key), overlayWrite{w.value, groupSequence, w.isDelete})
	}
	for _, index := range lockOrder {
		o.shards[index].mutex.Unlock()
	}
}

func (o *overlay) get(key []byte) (overlayWrite, bool) {
	shard := &o.shards[getShardIndex(key)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.writesByKey.Get(castToString(key))
}

// collectRange returns the writes in [lower, upper) in key order; a nil upper is unbounded. It
// calls whileLocked while no key of the range can change.
func (o *overlay) collectRange(lower, upper []byte, whileLocked func()) []write {
	shards := o.shards[:]
	if isWithinOnePrefix(lower, upper) {
		index := int(getShardIndex(lower))
		shards = shards[index : index+1]
	}
	for i := range shards {
		shards[i].mutex.Lock()
	}
	whileLocked()
	var writes []write
	for i := range shards {
		shards[i].writesByKey.Ascend(castToString(lower), func(key string, w overlayWrite) bool {
			if upper != nil && key >= string(upper) {
				return false
			}
			writes = append(writes, write{[]byte(key), w.value, w.isDelete})
			return true
		})
		shards[i].mutex.Unlock()
	}
	if len(shards) > 1 {
		slices.SortFunc(writes, func(a, b write) int { return bytes.Compare(a.key, b.key) })
	}
	return writes
}

// isWithinOnePrefix reports whether all keys in [lower, upper) have the shard prefix of lower.
func isWithinOnePrefix(lower, upper []byte) bool {
	if len(lower) < shardPrefixLength || len(upper) < shardPrefixLength {
		return false
	}
	successor := [shardPrefixLength]byte(lower)
	for i := shardPrefixLength - 1; i >= 0; i-- {
		if successor[i]++; successor[i] != 0 {
			return bytes.Compare(upper, successor[:i+1]) <= 0
		}
	}
	return true
}

// evict removes the writes of all groups up to and including groupSequence.
func (o *overlay) evict(groupSequence uint64) {
	for i := range o.shards {
		shard := &o.shards[i]
		shard.mutex.Lock()
		if shard.writesByKey.Len() > 0 {
			var remaining btree.Map[string, overlayWrite]
			shard.writesByKey.Scan(func(key string, w overlayWrite) bool {
				if w.groupSequence > groupSequence {
					remaining.Load(key, w)
				}
				return true
			})
			shard.writesByKey = remaining
		}
		shard.mutex.Unlock()
	}
}
