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
}

// defersRecall belongs to a recall, because its first true result starts maxRecallDeferral.
func (s *fileState) defersRecall() bool {
	deferral := &s.writes.recallDeferral
	if !deferral.isRequested || s.layouts.write == nil || s.layouts.isReleasing {
		return false
	}
	if deferral.deadline.IsZero() {
		deferral.deadline = time.Now().Add(maxRecallDeferral)
	}
	return time.Now().Before(deferral.deadline)
}
