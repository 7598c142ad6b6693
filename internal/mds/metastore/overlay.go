package metastore

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// scanPrefixLength is the length of a table byte plus a 64-bit ID. Keys that share this prefix
	// are on one chain, so a scan of one directory or one inode skips all other pending writes.
	scanPrefixLength = 9
	// overlayTableCost is the cost of writes at which a table is full.
	overlayTableCost  = 2 << 20
	keyBucketCount    = 1 << 15
	prefixBucketCount = 1 << 12
)

// overlay holds the writes that are submitted but possibly not in the database yet. It is a list
// of insert-only hash tables. Readers take no lock; insertBatch and evictBatches must be serialized.
//
// Invariants: readers ignore batches above visibleSequence, so they see all of a batch or none of
// it. A table is dropped, oldest first, only after the database holds all its writes, so a key
// that is absent from the overlay has its latest value in the database.
type overlay struct {
	// tables is ordered from oldest to newest, and is replaced rather than modified.
	tables atomic.Pointer[[]*overlayTable]
	// appliedSequence <= durableSequence <= visibleSequence.
	appliedSequence atomic.Uint64
	durableSequence atomic.Uint64
	visibleSequence atomic.Uint64
}

type overlayTable struct {
	// Each chain is ordered from newest to oldest.
	keyChains    [keyBucketCount]atomic.Pointer[overlayNode]
	prefixChains [prefixBucketCount]atomic.Pointer[overlayNode]
	// previousSequence is the last batch of the older tables.
	previousSequence uint64
	// cost and lastSequence belong to the writer.
	cost         int64
	lastSequence uint64
}

// overlayNode is one write. It does not change after it is inserted.
type overlayNode struct {
	write
	keyBucket, prefixBucket uint16
	// position orders the writes of one batch.
	position uint32
	sequence uint64
	// nextOtherKey is the first node after this one on the key chain that has a different key. It
	// lets a lookup skip the many versions of a hot key.
	nextByKey, nextOtherKey, nextByPrefix *overlayNode
}

func hashScanPrefix(key []byte) uint64 { return xxh3.Hash(key[:min(len(key), scanPrefixLength)]) }

// buildOverlayNodes does the part of an insertion that needs no lock. It keeps the writes' bytes.
func buildOverlayNodes(writes []write) []overlayNode {
	nodes := make([]overlayNode, len(writes))
	for i, w := range writes {
		nodes[i] = overlayNode{
			write: w, position: uint32(i),
			keyBucket: uint16(xxh3.Hash(w.key) % keyBucketCount), prefixBucket: uint16(hashScanPrefix(w.key) % prefixBucketCount),
		}
	}
	return nodes
}

func (o *overlay) initialize() { o.tables.Store(&[]*overlayTable{{}}) }

// insertBatch makes nodes visible atomically and returns their batch sequence.
func (o *overlay) insertBatch(nodes []overlayNode, cost int64) uint64 {
	tables := *o.tables.Load()
	table := tables[len(tables)-1]
	sequence := o.visibleSequence.Load() + 1
	for i := range nodes {
		node := &nodes[i]
		keyChain, prefixChain := &table.keyChains[node.keyBucket], &table.prefixChains[node.prefixBucket]
		node.sequence, node.nextByKey, node.nextByPrefix = sequence, keyChain.Load(), prefixChain.Load()
		if node.nextOtherKey = node.nextByKey; node.nextByKey != nil && bytes.Equal(node.nextByKey.key, node.key) {
			node.nextOtherKey = node.nextByKey.nextOtherKey
		}
		keyChain.Store(node)
		prefixChain.Store(node)
	}
	o.visibleSequence.Store(sequence)
	table.lastSequence = sequence
	if table.cost += cost; table.cost >= overlayTableCost {
		o.tables.Store(new(append(slices.Clip(tables), &overlayTable{previousSequence: sequence})))
	}
	return sequence
}

// evictBatches records that the database holds all batches up to sequence, and drops the full
// tables that have no later batch.
func (o *overlay) evictBatches(sequence uint64) {
	o.appliedSequence.Store(sequence)
	for tables := *o.tables.Load(); len(tables) > 1 && tables[0].lastSequence <= sequence; tables = tables[1:] {
		o.tables.Store(new(slices.Clone(tables[1:])))
	}
}

// hasPendingWrite reports whether a batch that is not durable writes key.
func (o *overlay) hasPendingWrite(key []byte) bool {
	durableSequence := o.durableSequence.Load()
	if durableSequence == o.visibleSequence.Load() {
		return false
	}
	bucket := xxh3.Hash(key) % keyBucketCount
	for _, table := range slices.Backward(*o.tables.Load()) {
		for node := table.keyChains[bucket].Load(); node != nil && node.sequence > durableSequence; node = node.nextOtherKey {
			if bytes.Equal(node.key, key) {
				return true
			}
		}
		if table.previousSequence <= durableSequence {
			break
		}
	}
	return false
}

// findWrite returns the latest write of key in the batches up to maxSequence, or nil.
func (o *overlay) findWrite(key []byte, maxSequence uint64) *write {
	bucket := xxh3.Hash(key) % keyBucketCount
	for _, table := range slices.Backward(*o.tables.Load()) {
		for node := table.keyChains[bucket].Load(); node != nil; {
			switch {
			case !bytes.Equal(node.key, key):
				node = node.nextOtherKey
			case node.sequence > maxSequence:
				node = node.nextByKey
			default:
				return &node.write
			}
		}
	}
	return nil
}

// overlayView is the batches in (appliedSequence, visibleSequence].
type overlayView struct {
	tables                           *[]*overlayTable
	appliedSequence, visibleSequence uint64
}

// beginView must precede, and finishView follow, the creation of a database iterator. If
// finishView returns true, the iterator holds every batch below the view and none above it.
func (o *overlay) beginView() overlayView {
	tables := o.tables.Load()
	return overlayView{tables: tables, appliedSequence: o.appliedSequence.Load()}
}

func (o *overlay) finishView(view *overlayView) bool {
	view.visibleSequence = o.visibleSequence.Load()
	return o.tables.Load() == view.tables
}

// collectRange returns the latest write of each key in [lower, upper), in key order. A nil upper
// is unbounded.
func (v overlayView) collectRange(lower, upper []byte) []*overlayNode {
	firstBucket, bucketCount := uint64(0), prefixBucketCount
	if isWithinOnePrefix(lower, upper) {
		firstBucket, bucketCount = hashScanPrefix(lower)%prefixBucketCount, 1
	}
	var nodes []*overlayNode
	for _, table := range *v.tables {
		chains := table.prefixChains[firstBucket:][:bucketCount]
		for i := range chains {
			for node := chains[i].Load(); node != nil && node.sequence > v.appliedSequence; node = node.nextByPrefix {
				if node.sequence <= v.visibleSequence && bytes.Compare(node.key, lower) >= 0 && (upper == nil || bytes.Compare(node.key, upper) < 0) {
					nodes = append(nodes, node)
				}
			}
		}
	}
	slices.SortFunc(nodes, func(a, b *overlayNode) int {
		return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.sequence, a.sequence), cmp.Compare(b.position, a.position))
	})
	return slices.CompactFunc(nodes, func(a, b *overlayNode) bool { return bytes.Equal(a.key, b.key) })
}

// isWithinOnePrefix reports whether all keys in [lower, upper) have the scan prefix of lower.
func isWithinOnePrefix(lower, upper []byte) bool {
	if len(lower) < scanPrefixLength || upper == nil {
		return false
	}
	successor := [scanPrefixLength]byte(lower)
	for i := scanPrefixLength - 1; i >= 0; i-- {
		if successor[i]++; successor[i] != 0 {
			return bytes.Compare(upper, successor[:i+1]) <= 0
		}
	}
	return true
}
