package objectstore

import (
	"sync"

	"github.com/tidwall/btree"
)

const (
	// Sharding by object keeps the trees shallow and their locks uncontended.
	indexShardBits  = 6
	indexShardCount = 1 << indexShardBits
	// maxCachedValues bounds the decoded values of one shard. A page takes at most 4 KiB.
	maxCachedValues = 128
)

type indexValue interface{ appendEncoding(buffer []byte) []byte }

// indexChange overrides the database. A nil value is a deletion. The value is replaced
// in place, under the mutex of its shard, until the next snapshot.
type indexChange struct {
	key   indexKey
	value indexValue
	// generation is the number of snapshots taken before the change.
	generation uint64
}

type changeTree = btree.BTreeG[*indexChange]

// indexShard is the part of the index that is in memory, for some objects.
type indexShard struct {
	mutex   sync.Mutex
	changes *changeTree
	// changeByKey has the same elements, and finds one with fewer cache misses.
	changeByKey map[indexKey]*indexChange
	generation  uint64
	// cached holds immutable values that equal the database's, unless changes overrides them.
	cached map[indexKey]indexValue
}

func newIndexShard() *indexShard {
	isLess := func(a, b *indexChange) bool { return a.key.isLess(b.key) }
	return &indexShard{
		changes:     btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 8}),
		changeByKey: map[indexKey]*indexChange{},
		cached:      map[indexKey]indexValue{},
	}
}

// findValue returns a nil value for a key that is known to be absent.
func (h *indexShard) findValue(key indexKey) (value indexValue, isMutable, isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if change, isChanged := h.changeByKey[key]; isChanged {
		return change.value, change.value != nil && change.generation == h.generation, true
	}
	value, isFound = h.cached[key]
	return value, false, isFound
}

// setValue reports whether this is the first change of key since the last snapshot.
func (h *indexShard) setValue(key indexKey, value indexValue) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous := h.changeByKey[key]; previous != nil && previous.generation == h.generation {
		previous.value = value
		return false
	}
	change := &indexChange{key: key, value: value, generation: h.generation}
	h.changes.Set(change)
	h.changeByKey[key] = change
	return true
}

func (h *indexShard) cacheValue(key indexKey, value indexValue) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Map iteration order makes the eviction random.
	for victim := range h.cached {
		if len(h.cached) < maxCachedValues {
			break
		}
		delete(h.cached, victim)
	}
	h.cached[key] = value
}

// copyChanges takes constant time: the trees share their nodes until one changes.
func (h *indexShard) copyChanges(isSnapshot bool) *changeTree {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isSnapshot {
		h.generation++
	}
	return h.changes.Copy()
}

// dropSnapshot forgets the changes of the latest snapshot, which the database now holds.
func (h *indexShard) dropSnapshot(snapshot *changeTree) {
	snapshot.Scan(func(stored *indexChange) bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.cached, stored.key)
		if h.changeByKey[stored.key] == stored {
			delete(h.changeByKey, stored.key)
			h.changes.Delete(stored)
		}
		return true
	})
}

// changeIterator merges the changes of several shards in [lower, upper).
type changeIterator struct {
	upper indexKey
	// cursors are positioned on a key below upper. The first has the lowest.
	cursors []*changeCursor
}

type changeCursor struct {
	btree.IterG[*indexChange]
	shard *indexShard
}

func newChangeIterator(shards []*indexShard, lower, upper indexKey) *changeIterator {
	it := &changeIterator{upper: upper}
	for _, shard := range shards {
		if !shard.hasChange(lower, upper) {
			continue
		}
		if cursor := shard.copyChanges(false).Iter(); cursor.Seek(&indexChange{key: lower}) && cursor.Item().key.isLess(upper) {
			it.cursors = append(it.cursors, &changeCursor{cursor, shard})
		}
	}
	it.selectLowest()
	return it
}

func (h *indexShard) hasChange(lower, upper indexKey) (isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.changes.Ascend(&indexChange{key: lower}, func(change *indexChange) bool {
		isFound = change.key.isLess(upper)
		return false
	})
	return isFound
}

func (it *changeIterator) selectLowest() {
	for i, cursor := range it.cursors {
		if cursor.Item().key.isLess(it.cursors[0].Item().key) {
			it.cursors[0], it.cursors[i] = cursor, it.cursors[0]
		}
	}
}

// takeUpTo returns the next change if its key is at most limit.
func (it *changeIterator) takeUpTo(limit indexKey) (change indexChange, isFound bool) {
	if len(it.cursors) == 0 || limit.isLess(it.cursors[0].Item().key) {
		return change, false
	}
	cursor := it.cursors[0]
	cursor.shard.mutex.Lock()
	change = *cursor.Item()
	cursor.shard.mutex.Unlock()
	if !cursor.Next() || !cursor.Item().key.isLess(it.upper) {
		it.cursors = it.cursors[1:]
	}
	it.selectLowest()
	return change, true
}
