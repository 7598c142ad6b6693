package objectstore

import (
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ErrWouldWait means that TryWrite has changed nothing, and that Write must decide.
var ErrWouldWait = errors.New("the write would wait")

// TryWrite is Write, for a complete mirror, without any wait for the disk or for a lock that
// is held during disk I/O. It needs the object's entry and the page of the range in memory.
func (s *Store) TryWrite(id object.ID, access fencing.Access, offset uint64, data []byte) error {
	bytes, err := checkRange(offset, uint64(len(data)))
	blocks := bytes.scaleDown(blockSize)
	// One page makes one record, so the write is never applied in part.
	pages := blocks.scaleDown(pageBlocks)
	if err != nil || access.Mode != fencing.Write || bytes.isEmpty() || pages.end != pages.start+1 {
		return ErrWouldWait
	}
	queuedBytes := int(blocks.end-blocks.start) * blockSize
	if s.space.getTotals().isFull() || s.requestDueCheckpoint() || !s.log.queue.getBudget(queuedBytes).TryAcquire(queuedBytes, 0) {
		return ErrWouldWait
	}
	defer s.finishData(queuedBytes)

	o := lockedObject{store: s, id: id, lock: s.getObjectLock(id), mode: lockExclusive, isImmediate: true}
	if !o.lock.TryLock() {
		return ErrWouldWait
	}
	defer o.unlock()
	key := makeKey(objectTable, id, 0)
	value, _, isFound := s.index.getShard(key).findValue(key)
	o.entry, _ = value.(objectEntry)
	if !isFound || o.entry.header.hasFamily() || o.entry.header.CheckAccess(access, s.getWatermark()) != nil {
		return ErrWouldWait
	}
	return o.writeRange(access, bytes, data, false)
}

// tryCommitRecord is commitRecord for TryWrite.
func (s *Store) tryCommitRecord(entry objectEntry, r *record, parts ...[]byte) (objectEntry, location, error) {
	// A checkpoint that waits for the gate may be behind an append that waits for the disk.
	if !s.changeGate.TryRLock() {
		return entry, 0, ErrWouldWait
	}
	defer s.changeGate.RUnlock()
	key := makeKey(pageTable, r.object, r.firstBlock/pageBlocks)
	current, isMutable, err := s.findResidentPage(key)
	if err != nil {
		return entry, 0, err
	}
	// Only a page that has changed since the last snapshot is certain to stay in memory.
	if !isMutable {
		current = current.clone()
		s.index.setValue(key, current)
		s.index.changedBytes.Add(int64(cap(current.pointers)) * blockPointerBytes)
	}
	return s.appendAndApply(entry, r, parts)
}

func (s *Store) findResidentPage(key indexKey) (current *page, isMutable bool, err error) {
	value, isMutable, _ := s.index.getShard(key).findValue(key)
	current, isResident := value.(*page)
	if !isResident {
		return nil, false, ErrWouldWait
	}
	return current, isMutable, nil
}

func (o *lockedObject) getPage(number uint64) (*page, error) {
	if !o.isImmediate {
		return o.store.getObjectPage(o.id, o.entry.header, number)
	}
	current, _, err := o.store.findResidentPage(makeKey(pageTable, o.id, number))
	return current, err
}
