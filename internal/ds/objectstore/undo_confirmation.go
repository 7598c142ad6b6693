package objectstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Invariant: an undoEntry and the blocks to which it points stay until its object is fenced, or
// its write is confirmed. At a limit the store refuses further writes instead. The metadata server
// confirms a write only once it has recorded its sequence number, so no object.Undo can require its entry.

// ErrUnconfirmed means that a write has changed nothing, and can succeed once earlier ones are confirmed or undone.
var ErrUnconfirmed = errors.New("too many overwrites are unconfirmed")

// ConfirmFunc returns the last confirmed write for each query.
type ConfirmFunc func(context.Context, []object.WriteQuery) ([]object.WritePosition, error)

const (
	// At confirmationThresholdCost, the store asks about all its unconfirmed entries.
	confirmationThresholdCost = maxStoreUndoCost / 4
	maxUnconfirmedCost        = 4 * maxStoreUndoCost
	// An object's entries may reach exemptUndoCost at any limit, so that one writer cannot stop the others.
	exemptUndoCost = maxRecordBlocks
	// An undo writes the blocks again, so they may fill only one in undoSpaceDivisor free bytes of the disk.
	undoSpaceDivisor = 4
	// pinStallTimeout is how long a full store waits for the other mirrors before it calls Config.RecordWrites.
	pinStallTimeout = 2 * time.Second
)

// isAboveLimit reports whether factor times the unconfirmed entries would exceed a limit. It requires l.mutex.
func (l *undoLog) isAboveLimit(space *spaceMap, factor int) bool {
	return factor*l.unconfirmedCost > maxUnconfirmedCost ||
		uint64(factor*l.unconfirmedBlockCount)*blockSize > space.getTotals().diskFreeBytes/undoSpaceDivisor
}

// admitWrite precedes a client write to object id. An append pins no block, so only the memory of its entry limits it.
func (s *Store) admitWrite(id object.ID, isOverwrite bool) error {
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	if !isOverwrite && s.undo.unconfirmedCost < 2*maxUnconfirmedCost {
		return nil
	}
	if s.undo.unconfirmedByObject[id].cost < exemptUndoCost || !s.undo.isAboveLimit(s.space, 1) {
		return nil
	}
	select {
	case s.confirmationRequests <- struct{}{}:
	default:
	}
	return ErrUnconfirmed
}

// runConfirmations keeps the unconfirmed entries below their limits, until ctx ends.
func (s *Store) runConfirmations(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.confirmationRequests:
		case <-time.After(maintenanceInterval):
		}
		if err := s.confirmWrites(ctx, s.config.ConfirmWrites); err != nil {
			s.config.Logger.Debug("overwrites stay unconfirmed", "error", err)
		}
	}
}

// confirmWrites confirms as many as it can of the entries whose memory or space is needed.
func (s *Store) confirmWrites(ctx context.Context, sendQueries ConfirmFunc) error {
	for queries := range slices.Chunk(s.listWriteQueries(), object.MaxWriteQueryCount) {
		positions, err := sendQueries(ctx, queries)
		if err != nil {
			return err
		}
		for index, query := range queries {
			s.confirmUndoEntries(query.Object, positions[index])
		}
	}
	return nil
}

// releaseStalledPins stops waiting for the other mirrors once isStalled has been true for pinStallTimeout.
// Two full mirrors would otherwise wait for each other.
func (s *Store) releaseStalledPins(ctx context.Context, isStalled bool) {
	switch stallTime := &s.backpressure.pinStallTime; {
	case !isStalled:
		*stallTime = time.Time{}
	case stallTime.IsZero():
		*stallTime = time.Now()
	case time.Since(*stallTime) >= pinStallTimeout:
		ctx, cancel := context.WithTimeout(ctx, spaceConfirmationTimeout)
		defer cancel()
		if err := s.confirmWrites(ctx, s.config.RecordWrites); err != nil {
			s.config.Logger.Debug("overwrites stay unrecorded", "error", err)
		}
	}
}

func (s *Store) listWriteQueries() (queries []object.WriteQuery) {
	isNeededSegment, isFull := s.space.findPinnedDeadSegments(), s.space.getTotals().isFull()
	pinsNeededBlock := func(entry undoEntry) bool {
		return slices.ContainsFunc(entry.blocks, func(block replacedBlock) bool { return isFull || isNeededSegment[block.pointer.location.getSegment()] })
	}
	needsSpace := isFull || len(isNeededSegment) > 0
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	needsAll := s.undo.unconfirmedCost > confirmationThresholdCost || s.undo.isAboveLimit(s.space, 2)
	for id, queue := range s.undo.unconfirmedByObject {
		if needsAll || needsSpace && slices.ContainsFunc(queue.entries, pinsNeededBlock) {
			queries = append(queries, object.WriteQuery{Object: id, LastWrite: queue.entries[len(queue.entries)-1].position})
		}
	}
	return queries
}

// findPinnedDeadSegments returns the set of segments that only unconfirmed entries keep.
func (m *spaceMap) findPinnedDeadSegments() map[segmentID]bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	found := map[segmentID]bool{}
	for segment := range m.changed {
		if m.usageBySegment[segment].liveCount == 0 && m.undoBySegment[segment].isPinned() {
			found[segment] = true
		}
	}
	return found
}

// mustPostponeCleaning reports whether a move of the blocks of segment would take scarce space and free none yet.
func (m *spaceMap) mustPostponeCleaning(segment segmentID) bool {
	m.mutex.Lock()
	mayBeUseless := m.undoBySegment[segment].isPinned() && m.computeTotals().isLow()
	m.mutex.Unlock()
	return mayBeUseless && len(m.findPinnedDeadSegments()) > 0
}
