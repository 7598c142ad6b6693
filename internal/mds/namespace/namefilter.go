package namespace

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// namesPerWord gives about 1% of false positives in a full filter.
	namesPerWord = 4
	// wordsPerDirectorySlot is the ratio of the lengths of a filter's two tables.
	wordsPerDirectorySlot = 16
	// entriesPerMiss is the number of entries that a scan reads in the time of one read of an absent key.
	entriesPerMiss = 64
	// maxScannedEntryCount limits the delay of the request that adds a directory to the filter.
	maxScannedEntryCount = 1 << 17
)

// nameFilter is a Bloom filter that proves names absent without a read of the metastore. All
// directories share it, so its size is fixed. A full filter is replaced by an empty one.
//
// Invariant: the filter has every bucket of each directory that it covers. A writer adds its bucket
// to the current filter after the submission, whether or not the directory is covered, so a scan
// that starts after the filter became current finds all other buckets.
type nameFilter struct {
	words []atomic.Uint64
	// directories is direct-mapped; a collision only ends the coverage of the earlier directory.
	directories []directorySlot
	_           [64]byte // Separates the read-only fields from nameCount.
	nameCount   atomic.Int64
}

type directorySlot struct {
	covered atomic.Uint64
	// missCount counts the reads of absent buckets since the slot last changed its directory.
	missCount atomic.Uint64
}

func newNameFilter(wordCount int) *nameFilter {
	return &nameFilter{words: make([]atomic.Uint64, wordCount), directories: make([]directorySlot, wordCount/wordsPerDirectorySlot+1)}
}

// reduceHash maps hash to an index below length, by its high bits.
func reduceHash(hash uint64, length int) uint64 {
	index, _ := bits.Mul64(hash, uint64(length))
	return index
}

func (f *nameFilter) getSlot(directory object.FileID) *directorySlot {
	return &f.directories[reduceHash(uint64(directory)*fibonacciMultiplier, len(f.directories))]
}

// locateBits returns four bits of one word, so that a query costs one cache miss.
func (f *nameFilter) locateBits(directory object.FileID, nameHash uint64) (word *atomic.Uint64, mask uint64) {
	hash := (uint64(directory)*fibonacciMultiplier ^ nameHash) * fibonacciMultiplier
	for shift := 0; shift < 24; shift += 6 {
		mask |= 1 << (hash >> shift % 64)
	}
	return &f.words[reduceHash(hash, len(f.words))], mask
}

func (f *nameFilter) addBucket(directory object.FileID, nameHash uint64) {
	if word, mask := f.locateBits(directory, nameHash); word.Or(mask)&mask != mask {
		f.nameCount.Add(1)
	}
}

func (f *nameFilter) isCovered(directory object.FileID) bool {
	return f.getSlot(directory).covered.Load() == uint64(directory)
}

func (f *nameFilter) markCovered(directory object.FileID) {
	slot := f.getSlot(directory)
	slot.covered.Store(uint64(directory))
	slot.missCount.Store(0)
}

func (f *nameFilter) isAbsent(directory object.FileID, nameHash uint64) bool {
	word, mask := f.locateBits(directory, nameHash)
	return f.isCovered(directory) && word.Load()&mask != mask
}

// replaceFullFilter ends the coverage of all directories if filter has too many names.
func (n *Namespace) replaceFullFilter(filter *nameFilter) {
	// Only one caller sees the swap return a positive count, so only one allocates.
	if capacity := int64(len(filter.words)) * namesPerWord; filter.nameCount.Load() > capacity && filter.nameCount.Swap(-1<<62) > 0 {
		n.names.Store(newNameFilter(len(filter.words)))
	}
}

// recordAbsentBucket follows a read of an absent bucket from the metastore. It covers directory once
// such reads have cost as much as a scan. The caller must hold no inode lock.
func (n *Namespace) recordAbsentBucket(directory object.FileID) error {
	const minMissCount = 4
	filter := n.names.Load()
	if filter.isCovered(directory) {
		return nil
	}
	missCount := filter.getSlot(directory).missCount.Add(1)
	if missCount < minMissCount || bits.OnesCount64(missCount) != 1 {
		return nil
	}
	// The caller reports an invalid directory.
	if inode, err := n.GetInode(directory); err != nil || inode.entryCount > min(missCount*entriesPerMiss, maxScannedEntryCount) {
		return nil
	}
	err := scanFileKeys(n.leader, bucketTable, directory, func(suffix []byte) bool {
		filter.addBucket(directory, binary.BigEndian.Uint64(suffix))
		return true
	})
	if err == nil {
		filter.markCovered(directory)
	}
	n.replaceFullFilter(filter)
	return err
}
