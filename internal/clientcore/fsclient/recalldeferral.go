package fsclient

import "time"

// maxRecallDeferral leaves most of the default recall timeout to the writes in flight.
const maxRecallDeferral = time.Second

// recallDeferral keeps the write grant between the parts of one append. The zero value defers nothing.
type recallDeferral struct {
	isRequested bool
	// deadline is zero until a recall arrives.
	deadline time.Time
}

// SetRecallDeferral is for an adapter that receives one append in parts. While isDeferred, another
// client that needs the file's write grant waits for up to 1 s, so that its writes follow the last part.
func (f *File) SetRecallDeferral(isDeferred bool) {
	f.state.mutex.Lock()
	defer f.state.advanceAndUnlock()
	f.state.writes.recallDeferral = recallDeferral{isRequested: isDeferred}
	if !isDeferred {
		f.state.writes.log.ReleaseTail()
	}
}

// deferRecallsForUpdate keeps the write grant between the read and the write of UpdateRange. The mutex must not be held.
func (s *fileState) deferRecallsForUpdate() (end func()) {
	adjustCount := func(delta int) {
		s.mutex.Lock()
		defer s.advanceAndUnlock()
		s.writes.updateDeferral.count += delta
	}
	adjustCount(1)
	return func() { adjustCount(-1) }
}

// updateDeferral has one deadline for each grant, so that a series of updates cannot starve a recall.
type updateDeferral struct {
	count    int
	grant    *layout
	deadline time.Time
}

// defersRecall belongs to a recall, because its first true result starts maxRecallDeferral.
func (s *fileState) defersRecall() bool {
	if s.layouts.write == nil || s.layouts.isReleasing {
		return false
	}
	isBeforeDeadline := func(deadline *time.Time) bool {
		if deadline.IsZero() {
			*deadline = time.Now().Add(maxRecallDeferral)
		}
		return time.Now().Before(*deadline)
	}
	appends, updates := &s.writes.recallDeferral, &s.writes.updateDeferral
	if updates.grant != s.layouts.write {
		updates.grant, updates.deadline = s.layouts.write, time.Time{}
	}
	return appends.isRequested && isBeforeDeadline(&appends.deadline) || updates.count > 0 && isBeforeDeadline(&updates.deadline)
}
