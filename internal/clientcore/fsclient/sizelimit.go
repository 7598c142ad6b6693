package fsclient

import (
	"context"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// In a quota, a write layout ends at a size whose bytes the server has reserved. No write
// beyond it is accepted or sent. A LAYOUTGET states the size that the client needs, and
// gets a shorter layout only if the quota does not allow that size.

// sizeRequest is a write that waits for a layout that reaches size.
type sizeRequest struct {
	size                  uint64
	isAnswered, isRefused bool
}

// awaitSizeLimit returns once a layout has reached size, or with EDQUOT. It requires state.mutex, and releases it meanwhile.
func (f *File) awaitSizeLimit(ctx context.Context, size uint64) (err error) {
	s := f.state
	fetch := s.layouts.getFetch(nfs4.IOModeReadWrite)
	oldRefusal := fetch.refusal
	request := &sizeRequest{size: size}
	fetch.sizeRequests = append(fetch.sizeRequests, request)
	fetch.waiterCount++
	defer func() {
		fetch.waiterCount--
		fetch.sizeRequests = slices.DeleteFunc(fetch.sizeRequests, func(other *sizeRequest) bool { return other == request })
	}()
	s.advance()
	if waitErr := s.waitUntil(ctx, func() bool {
		err = f.checkLayoutAccess(nfs4.IOModeReadWrite, oldRefusal)
		return err != nil || request.isAnswered
	}); waitErr != nil {
		return waitErr
	}
	if request.isRefused {
		return syscall.EDQUOT
	}
	return err
}

// chooseLayoutLength returns the length for the next LAYOUTGET for writing. A new grant asks only
// for what the unsaved writes need, because the refusal of a larger size would say nothing about them.
func (s *fileState) chooseLayoutLength() uint64 {
	requests := s.layouts.getFetch(nfs4.IOModeReadWrite).sizeRequests
	if end := s.writes.log.GetEnd(); len(requests) == 0 || s.layouts.write == nil && end > 0 {
		return max(end, 1)
	}
	return requests[0].size
}

// applySizeLimit takes granted, which describes layouts.write, from the reply to a request for desiredSize.
func (s *fileState) applySizeLimit(granted *layout, desiredSize uint64) {
	held := s.layouts.write
	held.sizeLimit = max(held.sizeLimit, granted.sizeLimit)
	isRefused := func(size uint64) bool { return held.sizeLimit < desiredSize && desiredSize <= size }
	fetch := s.layouts.getFetch(nfs4.IOModeReadWrite)
	fetch.sizeRequests = slices.DeleteFunc(fetch.sizeRequests, func(request *sizeRequest) bool {
		request.isRefused = isRefused(request.size)
		request.isAnswered = request.isRefused || request.size <= held.sizeLimit
		return request.isAnswered
	})
	switch end := s.writes.log.GetEnd(); {
	case isRefused(end):
		s.discardUnsaved(syscall.EDQUOT)
	case end > held.sizeLimit:
		// Appends have moved behind those of another client. The next request states their new end.
		s.beginRelease(drainTimeout)
	}
}
