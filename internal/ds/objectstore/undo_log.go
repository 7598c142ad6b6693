package objectstore

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The cost of an undoEntry is its number of blocks, and at least minUndoCost. The limits are for confirmed
// entries, which only an undo to a baseline can use.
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

// unknownSequence is the sequence of an entry from before format 5, which has no previousLength and addedRanges either.
const unknownSequence = 0

// undoEntry holds what one record of a client write has changed. It is immutable.
type undoEntry struct {
	key      indexKey
	position object.WritePosition
	// blocks has those before previousLength. A truncate undoes the others.
	blocks                   []replacedBlock
	sequence, previousLength uint64
	// addedRanges are the bytes that have joined the written ranges of a partial mirror.
	addedRanges []span
	// trace is zero in an entry from before format 6.
	trace writeTrace
	// earlierAppends has the records that directly precede an append and are appends too, oldest first.
	earlierAppends []appendRecord
}

// maxMergedAppendCount limits undoEntry.earlierAppends, which saves an index entry for each append.
const maxMergedAppendCount = 64

// appendRecord is a record that has only extended its object.
type appendRecord struct {
	sequence, previousLength, writeCount uint64
	trace                                writeTrace
}

func (e undoEntry) isAppend() bool { return len(e.blocks) == 0 && len(e.addedRanges) == 0 }

// listRecords returns an entry for each record of e, newest first.
func (e undoEntry) listRecords() []undoEntry {
	entries := []undoEntry{e}
	for _, earlier := range slices.Backward(e.earlierAppends) {
		position := object.WritePosition{Epoch: e.position.Epoch, Count: earlier.writeCount}
		entries = append(entries, undoEntry{position: position, sequence: earlier.sequence, previousLength: earlier.previousLength, trace: earlier.trace})
	}
	return entries
}

func (e undoEntry) getCost() int { return max(len(e.blocks), minUndoCost) }

func (e undoEntry) appendEncoding(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(e.position.Epoch), e.position.Count, uint64(len(e.blocks)))
	for _, block := range e.blocks {
		buffer = appendIntegers(buffer, block.number, uint64(block.pointer.location), block.pointer.checksum)
	}
	buffer = appendIntegers(buffer, e.sequence, e.previousLength, uint64(len(e.addedRanges)))
	for _, bytes := range e.addedRanges {
		buffer = appendIntegers(buffer, bytes.start, bytes.end)
	}
	buffer = appendIntegers(buffer, uint64(len(e.earlierAppends)))
	for _, earlier := range e.earlierAppends {
		buffer = appendIntegers(buffer, earlier.sequence, earlier.previousLength, earlier.writeCount)
	}
	buffer = e.trace.appendEncoding(buffer)
	for _, earlier := range e.earlierAppends {
		buffer = earlier.trace.appendEncoding(buffer)
	}
	return buffer
}

func decodeUndoEntry(d *decoder) undoEntry {
	entry := undoEntry{position: object.WritePosition{Epoch: object.Epoch(d.readInteger()), Count: d.readInteger()}}
	for range d.readBoundedInteger(maxRecordBlocks) {
		entry.blocks = append(entry.blocks, replacedBlock{d.readInteger(), blockPointer{location(d.readInteger()), d.readInteger()}})
	}
	if len(d.remaining) == 0 {
		return entry
	}
	entry.sequence, entry.previousLength = d.readInteger(), d.readInteger()
	for range d.readBoundedInteger(maxRecordBlocks * blockSize) {
		entry.addedRanges = append(entry.addedRanges, span{d.readInteger(), d.readInteger()})
	}
	for range d.readBoundedInteger(maxMergedAppendCount) {
		entry.earlierAppends = append(entry.earlierAppends, appendRecord{d.readInteger(), d.readInteger(), d.readInteger(), writeTrace{}})
	}
	if len(d.remaining) == 0 {
		return entry
	}
	entry.trace = decodeWriteTrace(d)
	for index := range entry.earlierAppends {
		entry.earlierAppends[index].trace = decodeWriteTrace(d)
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

// isFenced reports whether a fence, which also precedes every copy, has followed the last client write.
func (h objectHeader) isFenced() bool { return h.MinimumEpoch != h.writeEpoch }

// updateUndoLog precedes the application of r to an object with the header previous.
func (s *Store) updateUndoLog(previous objectHeader, r *record, dataStart location) error {
	if s.undo.queueByObject == nil {
		return nil // A rebuild of the index replays only some of the records.
	}
	if r.header.isFenced() || r.header.Presence != fencing.Present || r.link.kind != linkNone {
		if r.header.State != previous.State {
			s.removeUndoEntries(r.object)
		}
		return nil
	}
	addedRanges, err := s.listUnwrittenSpans(r.object, r.writtenBytes)
	if err != nil {
		return err
	}
	entry := undoEntry{
		key:      makeKey(undoTable, r.object, uint64(dataStart)),
		position: object.WritePosition{Epoch: r.header.writeEpoch, Count: r.header.writeCount},
		sequence: r.sequence, previousLength: previous.Length, addedRanges: addedRanges, trace: makeWriteTrace(r),
	}
	for number := r.firstBlock; number < min(r.firstBlock+uint64(len(r.checksums)), countBlocks(previous.Length)); number++ {
		current, err := s.getObjectPage(r.object, r.header, number/pageBlocks)
		if err != nil {
			return err
		}
		switch pointer := current.getPointer(number); {
		case pointer.checksum == r.checksums[number-r.firstBlock]:
		case pointer.isDamaged():
			entry.blocks = append(entry.blocks, replacedBlock{number, blockPointer{location: damagedLocation}})
		default:
			entry.blocks = append(entry.blocks, replacedBlock{number, pointer})
		}
	}
	if !entry.isAppend() || r.header.Length > previous.Length && !s.mergeAppend(entry) {
		entry.key = s.makeUniqueUndoKey(entry.key)
		s.index.setValue(entry.key, entry)
		s.addUndoEntry(entry)
	}
	return nil
}

// makeUniqueUndoKey raises key above those of its object's entries. Records whose data is in extents can have equal log positions.
func (s *Store) makeUniqueUndoKey(key indexKey) indexKey {
	if !s.isHybrid() {
		return key
	}
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	var latest undoEntry
	if entries := s.undo.unconfirmedByObject[key.getObject()].entries; len(entries) > 0 {
		latest = entries[len(entries)-1]
	} else if elements := s.undo.queueByObject[key.getObject()].elements; len(elements) > 0 {
		latest = elements[len(elements)-1].Value.(undoEntry)
	}
	return makeKey(undoTable, key.getObject(), max(key.getPosition(), latest.key.getPosition()+1))
}

// mergeAppend replaces the latest unconfirmed entry of an object with one that also covers entry, if it can.
func (s *Store) mergeAppend(entry undoEntry) bool {
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	entries := s.undo.unconfirmedByObject[entry.key.getObject()].entries
	if len(entries) == 0 {
		return false
	}
	latest := &entries[len(entries)-1]
	if !latest.isAppend() || latest.position.Epoch != entry.position.Epoch || len(latest.earlierAppends) == maxMergedAppendCount {
		return false
	}
	entry.key, entry.earlierAppends = latest.key, latest.earlierAppends
	entry.earlierAppends = append(entry.earlierAppends, appendRecord{latest.sequence, latest.previousLength, latest.position.Count, latest.trace})
	*latest = entry
	s.index.setValue(entry.key, entry)
	return true
}

// listUnwrittenSpans returns the parts of bytes that are outside the written ranges of object id.
func (s *Store) listUnwrittenSpans(id object.ID, bytes span) (unwritten []span, _ error) {
	if bytes.isEmpty() {
		return nil, nil
	}
	written, err := s.listWrittenSpans(id, bytes, math.MaxInt)
	for _, next := range append(written, span{bytes.end, bytes.end}) {
		if bytes.start < next.start {
			unwritten = append(unwritten, span{bytes.start, next.start})
		}
		bytes.start = max(bytes.start, next.end)
	}
	return unwritten, err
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
	if len(entry.blocks) == 0 {
		s.index.setValue(entry.key, nil) // A baseline states its own length.
		return
	}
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
		if block.pointer.isStored() {
			m.pinnedCount += unconfirmedDelta
		}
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
		case segment >= head || m.usageBySegment[segment].liveCount > 0 || m.undoBySegment[segment].isPinned() || m.writerPinsBySegment[segment] > 0:
		case m.undoBySegment[segment].confirmedCount > 0 && !m.computeTotals().isLow() && (!segment.isFast() || !m.fast.isFull()):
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
