package objectstore

import (
	"cmp"
	"container/list"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The cost of an undoEntry is its number of blocks, and at least minUndoCost. The limits are for confirmed
// entries, which an undo needs only if the mirrors have applied their writes in different orders.
const (
	minUndoCost       = 16
	maxObjectUndoCost = 64 << 20 / blockSize
	maxStoreUndoCost  = 4 << 30 / blockSize
)

// replacedBlock is a block of an object before a client overwrote it.
type replacedBlock struct {
	number  uint64
	pointer blockPointer
}

// undoEntry holds the blocks that one record of a client write has changed. It is immutable.
type undoEntry struct {
	key      indexKey
	position object.WritePosition
	blocks   []replacedBlock
}

func (e undoEntry) getCost() int { return max(len(e.blocks), minUndoCost) }

func (e undoEntry) appendEncoding(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(e.position.Epoch), e.position.Count, uint64(len(e.blocks)))
	for _, block := range e.blocks {
		buffer = appendIntegers(buffer, block.number, uint64(block.pointer.location), block.pointer.checksum)
	}
	return buffer
}

func decodeUndoEntry(d *decoder) undoEntry {
	entry := undoEntry{position: object.WritePosition{Epoch: object.Epoch(d.readInteger()), Count: d.readInteger()}}
	for range d.readBoundedInteger(maxRecordBlocks) {
		entry.blocks = append(entry.blocks, replacedBlock{d.readInteger(), blockPointer{location(d.readInteger()), d.readInteger()}})
	}
	return entry
}

// undoLog points to the blocks that clients have overwritten since each object's last fence; see undo.go.
// Those blocks are dead but still in the log, so an overwrite reads and copies nothing. undoTable
// holds the same entries, for the next run. Lock order: mutex, then the index and the space map.
type undoLog struct {
	mutex sync.Mutex
	// unconfirmedByObject has the entries that must stay; see undo_confirmation.go.
	unconfirmedByObject                    map[object.ID]unconfirmedQueue
	unconfirmedCost, unconfirmedBlockCount int
	// entries has every confirmed undoEntry, oldest first.
	entries       list.List
	cost          int
	queueByObject map[object.ID]undoQueue
}

// unconfirmedQueue has the entries that follow those of an object's undoQueue, oldest first.
type unconfirmedQueue struct {
	entries []undoEntry
	cost    int
}

// undoQueue has one object's elements of undoLog.entries, oldest first.
type undoQueue struct {
	elements []*list.Element
	cost     int
}

// updateUndoLog precedes the application of r to an object with the header previous.
func (s *Store) updateUndoLog(previous objectHeader, r *record, dataStart location) error {
	if s.undo.queueByObject == nil {
		return nil // A rebuild of the index replays only some of the records.
	}
	// A fence, and so every copy, raises the minimum epoch above that of the last client write.
	isFenced := r.header.MinimumEpoch != r.header.writeEpoch
	if isFenced && r.header.MinimumEpoch != previous.MinimumEpoch || r.header.Length < previous.Length {
		s.removeUndoEntries(r.object)
	}
	if isFenced {
		return nil
	}
	entry := undoEntry{
		key:      makeKey(undoTable, r.object, uint64(dataStart)),
		position: object.WritePosition{Epoch: r.header.writeEpoch, Count: r.header.writeCount},
	}
	// A truncate undoes the blocks beyond the previous length.
	for number := r.firstBlock; number < min(r.firstBlock+uint64(len(r.checksums)), countBlocks(previous.Length)); number++ {
		current, err := s.getPage(r.object, number/pageBlocks)
		if err != nil {
			return err
		}
		if pointer := current.getPointer(number); !pointer.isDamaged() && pointer.checksum != r.checksums[number-r.firstBlock] {
			entry.blocks = append(entry.blocks, replacedBlock{number, pointer})
		}
	}
	if len(entry.blocks) > 0 {
		s.index.setValue(entry.key, entry)
		s.addUndoEntry(entry)
	}
	return nil
}

// loadUndoLog precedes the replay of the log.
func (s *Store) loadUndoLog() error {
	var entries []undoEntry
	err := scanTable(s.index, undoTable, decodeUndoEntry, func(key indexKey, entry undoEntry) bool {
		entry.key = key
		entries = append(entries, entry)
		return true
	})
	slices.SortFunc(entries, func(a, b undoEntry) int { return cmp.Compare(a.key.getPosition(), b.key.getPosition()) })
	s.undo.queueByObject = map[object.ID]undoQueue{}
	s.undo.unconfirmedByObject = map[object.ID]unconfirmedQueue{}
	for _, entry := range entries {
		s.addUndoEntry(entry)
	}
	return err
}

func (s *Store) addUndoEntry(entry undoEntry) {
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	if s.config.ConfirmWrites == nil {
		s.addConfirmedEntry(entry)
		return
	}
	queue := s.undo.unconfirmedByObject[entry.key.getObject()]
	s.undo.unconfirmedByObject[entry.key.getObject()] = unconfirmedQueue{append(queue.entries, entry), queue.cost + entry.getCost()}
	s.undo.unconfirmedCost += entry.getCost()
	s.undo.unconfirmedBlockCount += len(entry.blocks)
	s.space.addUndoReferences(entry, 0, 1)
}

// takeUnconfirmedEntry removes the oldest one of an object. It requires s.undo.mutex.
func (s *Store) takeUnconfirmedEntry(id object.ID) undoEntry {
	queue := s.undo.unconfirmedByObject[id]
	entry := queue.entries[0]
	s.undo.unconfirmedByObject[id] = unconfirmedQueue{queue.entries[1:], queue.cost - entry.getCost()}
	if len(queue.entries) == 1 {
		delete(s.undo.unconfirmedByObject, id)
	}
	s.undo.unconfirmedCost -= entry.getCost()
	s.undo.unconfirmedBlockCount -= len(entry.blocks)
	s.space.addUndoReferences(entry, 0, -1)
	return entry
}

// confirmUndoEntries confirms the entries of an object up to the write at last.
func (s *Store) confirmUndoEntries(id object.ID, last object.WritePosition) {
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	for _, entry := range s.undo.unconfirmedByObject[id].entries {
		if entry.position.Compare(last) > 0 {
			return
		}
		s.addConfirmedEntry(entry)
		s.takeUnconfirmedEntry(id)
	}
}

// addConfirmedEntry requires s.undo.mutex.
func (s *Store) addConfirmedEntry(entry undoEntry) {
	id := entry.key.getObject()
	queue := s.undo.queueByObject[id]
	s.undo.queueByObject[id] = undoQueue{append(queue.elements, s.undo.entries.PushBack(entry)), queue.cost + entry.getCost()}
	s.undo.cost += entry.getCost()
	s.space.addUndoReferences(entry, 1, 0)
	for s.undo.queueByObject[id].cost > maxObjectUndoCost {
		s.removeOldestUndoEntry(id)
	}
	for s.undo.cost > maxStoreUndoCost {
		s.removeOldestUndoEntry(s.undo.entries.Front().Value.(undoEntry).key.getObject())
	}
}

// removeOldestUndoEntry requires s.undo.mutex.
func (s *Store) removeOldestUndoEntry(id object.ID) {
	queue := s.undo.queueByObject[id]
	entry := s.undo.entries.Remove(queue.elements[0]).(undoEntry)
	s.undo.queueByObject[id] = undoQueue{queue.elements[1:], queue.cost - entry.getCost()}
	if len(queue.elements) == 1 {
		delete(s.undo.queueByObject, id)
	}
	s.undo.cost -= entry.getCost()
	s.space.addUndoReferences(entry, -1, 0)
	s.index.setValue(entry.key, nil)
}

func (s *Store) removeUndoEntries(id object.ID) {
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	for range s.undo.unconfirmedByObject[id].entries {
		s.index.setValue(s.takeUnconfirmedEntry(id).key, nil)
	}
	for range s.undo.queueByObject[id].elements {
		s.removeOldestUndoEntry(id)
	}
}

// listUndoEntries returns the entries of an object, newest first.
func (s *Store) listUndoEntries(id object.ID) (entries []undoEntry) {
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	entries = slices.Clone(s.undo.unconfirmedByObject[id].entries)
	slices.Reverse(entries)
	for _, element := range slices.Backward(s.undo.queueByObject[id].elements) {
		entries = append(entries, element.Value.(undoEntry))
	}
	return entries
}

// maxRetainedSegmentCount limits the segments without live blocks that are kept for confirmed entries.
const maxRetainedSegmentCount = 8

// undoReferences describes the blocks of one segment to which the undo log points.
type undoReferences struct {
	confirmedCount, unconfirmedCount int
	// newestWrite is the location of the last write that replaced one of them.
	newestWrite location
}

// isPinned reports whether the segment must stay. Only planHolesAroundPins may punch it.
func (r undoReferences) isPinned() bool { return r.unconfirmedCount > 0 }

func (m *spaceMap) addUndoReferences(entry undoEntry, confirmedDelta, unconfirmedDelta int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, block := range entry.blocks {
		segment := block.pointer.location.getSegment()
		references := m.undoBySegment[segment]
		references.confirmedCount += confirmedDelta
		references.unconfirmedCount += unconfirmedDelta
		references.newestWrite = max(references.newestWrite, location(entry.key.getPosition()))
		if references.confirmedCount == 0 && references.unconfirmedCount == 0 {
			delete(m.undoBySegment, segment)
		} else {
			m.undoBySegment[segment] = references
		}
	}
}

// listFreeableSegments returns the unpinned segments before head without live blocks. Unless space
// is low, it omits those that the latest overwrites need. It requires m.mutex.
func (m *spaceMap) listFreeableSegments(head segmentID) (freeable []segmentID) {
	var retained []segmentID
	for segment := range m.changed {
		switch {
		case segment >= head || m.usageBySegment[segment].liveCount > 0 || m.undoBySegment[segment].isPinned():
		case m.undoBySegment[segment].confirmedCount > 0 && !m.computeTotals().isLow():
			retained = append(retained, segment)
		default:
			freeable = append(freeable, segment)
		}
	}
	slices.SortFunc(retained, func(a, b segmentID) int {
		return cmp.Compare(m.undoBySegment[b].newestWrite, m.undoBySegment[a].newestWrite)
	})
	return append(freeable, retained[min(len(retained), maxRetainedSegmentCount):]...)
}
