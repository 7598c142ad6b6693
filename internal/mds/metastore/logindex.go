package metastore

import (
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// logIndex locates the durable entries and serves raft's reads of them.
//
// Invariant: records[i] is the entry with index base.Index+1+i. Entries stay in memory until they
// are applied; later reads, for a follower that lags, go to the segment files.
type logIndex struct {
	mutex   sync.Mutex
	base    entryID
	records []logRecord
	// evictedIndex is the highest index whose cached entry has been dropped.
	evictedIndex uint64
}

type logRecord struct {
	term, checksum uint64
	segment        *segment
	offset, length uint32
	cached         *raftpb.Entry
}

// addFrame indexes the entries of a durable frame. An entry replaces all entries at and above its
// index. cached is nil or parallel to the frame's entries.
func (x *logIndex) addFrame(location *segment, added frame, cached []*raftpb.Entry) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for i, entry := range added.entries {
		if entry.id.Index <= x.base.Index || entry.id.Index > x.getLastIndexLocked()+1 {
			return fmt.Errorf("%w: entry index %d is outside the log (%d, %d]", ErrCorrupt, entry.id.Index, x.base.Index, x.getLastIndexLocked()+1)
		}
		record := logRecord{
			term: entry.id.Term, checksum: xxh3.Hash(entry.data), segment: location,
			offset: uint32(added.offset + entry.dataOffset), length: uint32(len(entry.data)),
		}
		if cached != nil {
			record.cached = cached[i]
		}
		x.records = append(x.records[:entry.id.Index-x.base.Index-1], record)
		location.maxIndex = max(location.maxIndex, entry.id.Index)
	}
	return nil
}

// resetTo discards all entries and continues the log after base.
func (x *logIndex) resetTo(base entryID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.base, x.records = base, nil
}

// discardSegment discards the entries of the oldest segment.
func (x *logIndex) discardSegment(oldest *segment) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for len(x.records) > 0 && x.records[0].segment == oldest {
		x.discardFirstLocked()
	}
}

func (x *logIndex) discardFirstLocked() {
	x.base = entryID{x.records[0].term, x.base.Index + 1}
	x.records[0] = logRecord{}
	x.records = x.records[1:]
}

// attachToDatabase checks that the recovered entries continue a database at applied, and sets
// the base term, which the segments do not record.
func (x *logIndex) attachToDatabase(applied entryID) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	switch lastIndex := x.getLastIndexLocked(); {
	case len(x.records) == 0 || x.base.Index == applied.Index:
		x.base = applied
	case applied.Index < x.base.Index || applied.Index > lastIndex:
		return fmt.Errorf("%w: applied index %d is outside the log [%d, %d]", ErrCorrupt, applied.Index, x.base.Index, lastIndex)
	case x.getTermLocked(applied.Index) != applied.Term:
		return fmt.Errorf("%w: entry %d has term %d in the log and %d in the database", ErrCorrupt, applied.Index, x.getTermLocked(applied.Index), applied.Term)
	default:
		x.discardFirstLocked()
	}
	return nil
}

// evictCache drops the cached entries up to and including index.
func (x *logIndex) evictCache(index uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for i := max(x.evictedIndex, x.base.Index); i < min(index, x.getLastIndexLocked()); i++ {
		x.records[i-x.base.Index].cached = nil
	}
	x.evictedIndex = index
}

func (x *logIndex) getLastIndexLocked() uint64 { return x.base.Index + uint64(len(x.records)) }

func (x *logIndex) getTermLocked(index uint64) uint64 {
	if index == x.base.Index {
		return x.base.Term
	}
	return x.records[index-x.base.Index-1].term
}

func (x *logIndex) getLastID() entryID {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return entryID{x.getTermLocked(x.getLastIndexLocked()), x.getLastIndexLocked()}
}

func (x *logIndex) getFirstIndex() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.base.Index + 1
}

// FirstIndex implements raft.Storage.
func (x *logIndex) FirstIndex() (uint64, error) { return x.getFirstIndex(), nil }

// LastIndex implements raft.Storage.
func (x *logIndex) LastIndex() (uint64, error) { return x.getLastID().Index, nil }

// Term implements raft.Storage.
func (x *logIndex) Term(index uint64) (uint64, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	switch {
	case index < x.base.Index:
		return 0, raft.ErrCompacted
	case index > x.getLastIndexLocked():
		return 0, raft.ErrUnavailable
	}
	return x.getTermLocked(index), nil
}

// readEntries returns the entries in [low, high): at least one, and at most maxBytes of them.
func (x *logIndex) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	switch {
	case low <= x.base.Index:
		return nil, raft.ErrCompacted
	case high > x.getLastIndexLocked()+1:
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	for index := low; index < high; index++ {
		record := &x.records[index-x.base.Index-1]
		if totalBytes += uint64(record.length) + entryHeaderBytes; totalBytes > maxBytes && index > low {
			break
		}
		entry, err := record.readEntry(index)
		if err != nil {
			return nil, fmt.Errorf("read entry %d from log segment %d: %w", index, record.segment.number, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (r *logRecord) readEntry(index uint64) (*raftpb.Entry, error) {
	if r.cached != nil {
		return r.cached, nil
	}
	data := make([]byte, r.length)
	if len(data) > 0 {
		if _, err := r.segment.file.ReadAt(data, int64(r.offset)); err != nil {
			return nil, err
		}
	}
	if xxh3.Hash(data) != r.checksum {
		return nil, fmt.Errorf("%w: checksum mismatch at offset %d", ErrCorrupt, r.offset)
	}
	return &raftpb.Entry{Term: new(r.term), Index: new(index), Data: data}, nil
}
