package fsclient

import (
	"cmp"
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// layoutRetryInterval is how long reads go through the metadata server after it refused a layout.
const layoutRetryInterval = 3 * time.Second

// layoutFetch tracks the requests for layouts of one mode. At most one is in progress.
type layoutFetch struct {
	// isActive includes the delay before a retry, and isInTransit does not.
	isActive, isInTransit bool
	waiterCount           int
	// generation increases whenever a reply in transit may be out of date.
	generation uint64
	// failureCount counts failed requests and layouts since the last successful I/O.
	failureCount int
	// refusal is replaced by every permanent error, so that waiters can detect a new one.
	refusal *error
	// sizeRequests holds the unanswered ones, oldest first.
	sizeRequests []*sizeRequest
}

func (l *layoutState) getFetch(mode nfs4.IOMode) *layoutFetch {
	return &l.fetches[mode-nfs4.IOModeRead]
}

// isUnavailable reports whether I/O of the given mode goes through the metadata server.
func (l *layoutState) isUnavailable(mode nfs4.IOMode) bool {
	return mode == nfs4.IOModeRead && l.getHeld(mode) == nil && time.Now().Before(l.unavailableUntil)
}

func newLayoutGetArgs(mode nfs4.IOMode, stateID nfs4.StateID) nfs4.LayoutGetArgs {
	length := nfs4.LengthToEOF
	if mode == nfs4.IOModeReadWrite {
		length = 1 // More would be reserved in the file's quota.
	}
	return nfs4.LayoutGetArgs{
		LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: mode, StateID: stateID,
		Length: length, MaxCount: maxLayoutReplySize,
		// A minimum length tells the server that the client detects the removal of an uncommitted tail.
		MinimumLength: 1,
	}
}

func getShareAccess(mode nfs4.IOMode) nfs4.ShareAccess {
	if mode == nfs4.IOModeRead {
		return nfs4.ShareAccessRead
	}
	return nfs4.ShareAccessWrite
}

// findReadyLayout returns the layout under which a read can be sent or a write
// accepted, or nil. Only an append also waits for the addresses of the mirrors: it takes
// its offset now, and keeps it through a loss of the metadata server only if it can be sent.
func (s *fileState) findReadyLayout(mode nfs4.IOMode) *layout {
	switch {
	case mode == nfs4.IOModeRead:
		return s.layouts.getUsable(mode)
	case !s.writes.canAccept():
		return nil
	case s.writes.isAppending:
		return s.layouts.getUsable(mode)
	default:
		return s.layouts.write
	}
}

// awaitLayout waits for findReadyLayout, and returns nil if a read must go through the
// metadata server. It requires state.mutex, and may release it.
func (f *File) awaitLayout(ctx context.Context, mode nfs4.IOMode) (current *layout, err error) {
	s := f.state
	fetch := s.layouts.getFetch(mode)
	oldRefusal := fetch.refusal
	isDone := func() bool {
		current = s.findReadyLayout(mode)
		err = f.checkLayoutAccess(mode, oldRefusal)
		return current != nil || err != nil || s.layouts.isUnavailable(mode)
	}
	if isDone() {
		return current, err
	}
	fetch.waiterCount++
	defer func() { fetch.waiterCount-- }()
	s.advance()
	if waitErr := s.waitUntil(ctx, isDone); waitErr != nil {
		return nil, waitErr
	}
	return current, err
}

// checkLayoutAccess returns the error that ends a wait for a layout, which began at oldRefusal.
func (f *File) checkLayoutAccess(mode nfs4.IOMode, oldRefusal *error) error {
	err := f.checkAccess(getShareAccess(mode))
	if refusal := f.state.layouts.getFetch(mode).refusal; err == nil && refusal != oldRefusal {
		return *refusal
	}
	return err
}

func (s *fileState) startLayoutFetches() {
	for _, mode := range [...]nfs4.IOMode{nfs4.IOModeRead, nfs4.IOModeReadWrite} {
		if fetch := s.layouts.getFetch(mode); !fetch.isActive && s.needsLayout(mode) {
			fetch.isActive = true
			go s.fetchLayout(mode, fetch.failureCount)
		}
	}
}

func (s *fileState) needsLayout(mode nfs4.IOMode) bool {
	l := &s.layouts
	isWrite := mode == nfs4.IOModeReadWrite
	hasDemand := l.getFetch(mode).waiterCount > 0
	if isWrite {
		hasDemand = hasDemand && s.writes.attributeChangeCount == 0 || s.writes.log.GetRecordCount() > 0
	}
	isSufficient := l.getUsable(mode) != nil && len(l.getFetch(mode).sizeRequests) == 0
	if !hasDemand || l.isReleasing || isSufficient || l.isUnavailable(mode) {
		return false
	}
	// The server must know of a failed mirror before it chooses the next layout.
	return len(s.reports) == 0 && s.findOpen(getShareAccess(mode)) != nil
}

// fetchLayout makes one attempt to get a usable layout. It runs without the mutex.
func (s *fileState) fetchLayout(mode nfs4.IOMode, failureCount int) {
	ctx := s.client.lifetime
	// The first failure is retried at once, because a new layout usually cures it.
	if failureCount > 1 && nfs4client.WaitBeforeRetry(ctx, failureCount-2) != nil {
		return
	}
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	l, fetch := &s.layouts, s.layouts.getFetch(mode)
	fetch.isInTransit = true
	defer func() { fetch.isActive, fetch.isInTransit = false, false }()
	if s.needsLayout(mode) && (l.getHeld(mode) == nil || len(fetch.sizeRequests) > 0) {
		s.requestLayout(mode)
	}
	held := l.getHeld(mode)
	if held == nil || held.isResolved {
		return
	}
	s.mutex.Unlock()
	err := s.client.fetchDevices(ctx, held.devices)
	s.mutex.Lock()
	if s.resolveLayout(held); err != nil && !held.isEnded {
		s.client.logger.Info("returning a layout with an unknown device", "file", s.id, "error", err)
		fetch.failureCount++
		s.beginRelease(drainTimeout)
	}
}

// requestLayout sends one LAYOUTGET. It releases the mutex meanwhile.
func (s *fileState) requestLayout(mode nfs4.IOMode) {
	l, fetch := &s.layouts, s.layouts.getFetch(mode)
	file := s.findOpen(getShareAccess(mode))
	var (
		args       nfs4.LayoutGetArgs
		result     nfs4.LayoutGetResult
		version    nfs4.GetAttrResult
		isGranted  bool
		generation uint64
		decodeErr  error
	)
	s.mutex.Unlock()
	err := s.client.session.Send(s.client.lifetime, nfs4client.Request{
		Credential: file.credential,
		Build: func(compound *nfs4client.Compound) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			args, generation = newLayoutGetArgs(mode, file.stateID), fetch.generation
			if l.hasStateID {
				args.StateID = l.stateID
			}
			if mode == nfs4.IOModeReadWrite {
				args.Length = s.chooseLayoutLength()
				args.IsForCommit = s.writes.log.NeedsOnlyCommit()
				args.SetOverwrittenRange(s.writes.log.GetOverwrittenRange())
			}
			compound.Add(&s.putFH, nil)
			compound.Add(&args, &result)
			if mode == nfs4.IOModeReadWrite {
				compound.Add(getVersionArgs, &version)
			}
		},
		Apply: func(compound *nfs4client.Compound) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if isGranted = compound.HasSucceeded(args.Opcode()); !isGranted || generation != fetch.generation {
				return
			}
			hasVersion := compound.HasSucceeded(nfs4.OpGetAttr)
			if hasVersion {
				s.applyVersion(decodeVersion(&version.Attributes))
			}
			decodeErr = s.acceptLayout(&args, &result, hasVersion)
		},
	})
	s.mutex.Lock()
	if nfs4client.IsAbandoned(err) || (isGranted && decodeErr == nil) {
		return
	}
	fetch.failureCount++
	switch status := nfs4.ToStatus(err); {
	case status == nfs4.ErrLayoutUnavailable && mode == nfs4.IOModeRead:
		l.unavailableUntil, fetch.failureCount = time.Now().Add(layoutRetryInterval), 0
	case nfs4client.IsTemporary(err), status == nfs4.ErrLayoutTryLater, status == nfs4.ErrRecallConflict, status == nfs4.ErrLayoutUnavailable:
	case isStateIDError(err) && args.StateID != file.stateID:
		if l.hasStateID && l.stateID == args.StateID {
			s.beginRelease(drainTimeout)
		}
	case file.wasCloseSent || file.isStateLost:
		// The open ended meanwhile. Any remaining demand comes from another one.
	default:
		refusal := cmp.Or(translateError(err), decodeErr)
		fetch.refusal = &refusal
		if mode == nfs4.IOModeReadWrite {
			s.discardUnsaved(refusal)
		}
	}
}
