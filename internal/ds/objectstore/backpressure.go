package objectstore

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// spaceConfirmationTimeout limits how long a silent metadata server delays the reclamation of other space.
const spaceConfirmationTimeout = 2 * time.Second

// backpressure holds writes to a full store until reclamation has made room,
// or has found nothing to reclaim.
type backpressure struct {
	// requests starts a round of reclamation at once.
	requests chan struct{}
	// progress is closed and replaced after each step of reclamation.
	progress atomic.Pointer[chan struct{}]
	// isExhausted is true if the last round found the store full and could
	// free nothing, or if reclamation has ended.
	isExhausted atomic.Bool
	// examinedLiveBytes is spaceTotals.liveBytes at the start of the last finished round, or zero if reclamation has ended.
	examinedLiveBytes atomic.Uint64
	// lacksConfirmation replaces isExhausted if pinned blocks hold the space of a frame, or the metadata server could not be asked about them.
	lacksConfirmation atomic.Bool
	// pinStallTime is when reclamation began to wait only for other mirrors, or zero. Only reclamation uses it.
	pinStallTime time.Time
}

func newBackpressure() *backpressure {
	b := &backpressure{requests: make(chan struct{}, 1)}
	b.progress.Store(new(make(chan struct{})))
	return b
}

func (b *backpressure) wakeWriters(isExhausted bool) {
	b.isExhausted.Store(isExhausted)
	close(*b.progress.Swap(new(make(chan struct{}))))
}

// finishRound stores isExhausted first, so that isExhaustedAt never combines the previous result with examinedLiveBytes.
func (b *backpressure) finishRound(isExhausted bool, examinedLiveBytes uint64) {
	b.isExhausted.Store(isExhausted)
	b.examinedLiveBytes.Store(examinedLiveBytes)
	b.wakeWriters(isExhausted)
}

// isExhaustedAt reports whether isExhausted still holds. It does not once more blocks have died than a
// full store leaves uncleaned, however long the round takes that frees them.
func (b *backpressure) isExhaustedAt(totals spaceTotals) bool {
	releasedBytes := subtractSaturating(b.examinedLiveBytes.Load(), totals.liveBytes)
	return releasedBytes < max(maxFrameBytes, uint64(fullIdleDeadFraction*float64(totals.liveBytes))) && b.isExhausted.Load()
}

// waitForSpace returns nil, ErrNoSpace or ErrUnconfirmed. The caller holds no object lock, because the cleaner needs them.
func (s *Store) waitForSpace() error {
	for {
		progress := *s.backpressure.progress.Load()
		totals := s.space.getTotals()
		if !totals.isFull() {
			return nil
		}
		if s.backpressure.isExhaustedAt(totals) {
			return fmt.Errorf("%d of %d bytes used, %d free on disk: %w", totals.usedBytes, totals.capacityBytes, totals.diskFreeBytes, ErrNoSpace)
		}
		if s.backpressure.lacksConfirmation.Load() {
			return ErrUnconfirmed
		}
		select {
		case s.backpressure.requests <- struct{}{}:
		default:
		}
		<-progress
	}
}

func (s *Store) isDelayingWrites() bool {
	totals := s.space.getTotals()
	return totals.isFull() && !s.backpressure.isExhaustedAt(totals)
}

// reclaimForWriters is reclaimSpace, and tells waiting writes the result. Only a
// round that starts and ends with a full store, and frees nothing, refuses them.
func (s *Store) reclaimForWriters(ctx context.Context, cleaner *cleaner) (hasMoreWork bool, err error) {
	before, pinnedBytesBefore := s.space.getTotals(), s.space.countPinnedBytes()
	if before.isFull() {
		// The cleaner only sees the segments that are written.
		if err := s.Sync(); err != nil {
			return false, err
		}
	}
	if hasMoreWork, err = s.reclaimSpace(ctx, cleaner); err != nil {
		return false, err
	}
	var confirmationError error
	if s.space.getTotals().isFull() {
		confirmationCtx, cancel := context.WithTimeout(ctx, spaceConfirmationTimeout)
		defer cancel()
		confirmationError = s.confirmWrites(confirmationCtx, s.config.ConfirmWrites)
		// The cleaner may have skipped segments that are no longer pinned.
		hasMoreWork = hasMoreWork || s.space.countPinnedBytes() != pinnedBytesBefore
		if err := s.writeCheckpointIf(s.hasFreeableSpace); err != nil {
			return false, err
		}
	}
	if totals := s.space.getTotals(); totals.isFull() && totals.freedSegmentCount == before.freedSegmentCount && !hasMoreWork && confirmationError == nil {
		s.planHolesAroundPins(ctx)
		if err := s.writeCheckpointIf(s.hasFreeableSpace); err != nil {
			return false, err
		}
	}
	after := s.space.getTotals()
	hasProgress := hasMoreWork || after.freedSegmentCount != before.freedSegmentCount
	isStalled := before.isFull() && after.isFull() && !hasProgress
	lacksConfirmation := confirmationError != nil || pinnedBytesBefore >= maxFrameBytes
	s.backpressure.lacksConfirmation.Store(isStalled && lacksConfirmation)
	s.backpressure.finishRound(isStalled && !lacksConfirmation, before.liveBytes)
	s.releaseStalledPins(ctx, isStalled && lacksConfirmation && confirmationError == nil)
	return hasMoreWork, nil
}
