package fsclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

const (
	// drainTimeout is how long writes in flight may continue after a recall or a failure.
	drainTimeout = 100 * time.Millisecond
	// maxDrainDoublings limits how often drainTimeout doubles after recalls that let no write
	// finish. Without the doubling, the writers of a slow disk would cancel each other forever.
	maxDrainDoublings = 4
	// firstUseTimeout is how long a recall waits for a new layout to be put to use.
	firstUseTimeout = 50 * time.Millisecond
)

// layout is one whole-file grant. Its mirrors do not change once it is resolved.
type layout struct {
	// ctx is canceled to end all I/O under the layout. Writes in flight need fileState.cancelWrites.
	ctx    context.Context
	cancel context.CancelFunc

	// stateID is the stateid of this grant. Writes under it are committed with no other.
	stateID                nfs4.StateID
	isWritable, isReadable bool
	epochs                 object.GrantEpochs
	// fileSize is the size of the file at the grant.
	fileSize uint64
	// sizeLimit is the length of the layout; see sizelimit.go.
	sizeLimit uint64
	// devices and mirrors are parallel, most efficient first.
	devices []nfs4.DeviceID
	mirrors []mirrorio.Mirror

	// committedCount is the WritePosition.Count of the latest write that was saved under the layout.
	committedCount atomic.Uint64
	// confirmedVersion is the latest version that passed confirmRead, or nil.
	confirmedVersion atomic.Pointer[mirrorio.MirrorVersion]

	// isResolved means that every mirror has its address.
	isResolved bool
	// isSizeKnown means that the size was fetched after the grant, or equaled fileSize.
	isSizeKnown bool
	// isVersionKnown means that the version was fetched with the grant, so each later one results from this client's writes.
	isVersionKnown bool
	// writeThroughEnd is zero without nfs4.FlexFilesWriteThrough, and otherwise the time from which the server is asked again.
	writeThroughEnd time.Time
	// hasDrainTimer means that the cancellation of ctx is scheduled.
	hasDrainTimer bool
	isEnded       bool
}

func decodeLayout(result *nfs4.LayoutGetResult) (*layout, error) {
	if len(result.Layouts) != 1 || result.Layouts[0].Offset != 0 {
		return nil, fmt.Errorf("layout with %d segments is not one segment at offset 0: %w", len(result.Layouts), syscall.EPROTO)
	}
	wire := &result.Layouts[0]
	mirrors := wire.FlexFiles.Mirrors
	isUnsupported := func(m nfs4.Mirror) bool { return len(m.DataServers) != 1 || len(m.DataServers[0].FileHandles) == 0 }
	if len(mirrors) == 0 || slices.ContainsFunc(mirrors, isUnsupported) {
		return nil, fmt.Errorf("layout with %d mirrors does not have one data server for each: %w", len(mirrors), syscall.EPROTO)
	}
	slices.SortStableFunc(mirrors, func(a, b nfs4.Mirror) int {
		return cmp.Compare(b.DataServers[0].Efficiency, a.DataServers[0].Efficiency)
	})
	first := &mirrors[0].DataServers[0]
	epoch, fileSize, err := filehandle.DecodeGrant(first.FileHandles[0])
	if err != nil {
		return nil, fmt.Errorf("layout: %w: %w", err, syscall.EPROTO)
	}
	decoded := &layout{
		epochs:     nfs4.DecodeGrantEpochs(epoch, first.StateID),
		stateID:    result.StateID,
		fileSize:   fileSize,
		sizeLimit:  wire.Length,
		isWritable: wire.IOMode == nfs4.IOModeReadWrite,
		isReadable: wire.IOMode == nfs4.IOModeRead || wire.FlexFiles.Flags&nfs4.FlexFilesNoReadIO == 0,
		devices:    make([]nfs4.DeviceID, len(mirrors)),
		mirrors:    make([]mirrorio.Mirror, len(mirrors)),
	}
	if wire.FlexFiles.Flags&nfs4.FlexFilesWriteThrough != 0 {
		decoded.writeThroughEnd = time.Now().Add(writeThroughDuration)
	}
	for index, mirror := range mirrors {
		decoded.devices[index] = mirror.DataServers[0].DeviceID
		decoded.mirrors[index].Handle = mirror.DataServers[0].FileHandles[0]
	}
	// Closing the client closes the connections, so ctx needs no parent.
	decoded.ctx, decoded.cancel = context.WithCancel(usage.WithAccount(context.Background(), usage.ParseGroup(first.Group)))
	return decoded, nil
}

// layoutState holds a file's layouts.
//
// Invariants: the log has a grant exactly while write is set. While isReleasing, no
// layout is accepted, and no I/O starts but the writes that a recall drains.
type layoutState struct {
	read, write *layout
	// stateID is the newest layout stateid of the current server instance, if hasStateID.
	stateID    nfs4.StateID
	hasStateID bool
	// isReleasing lasts from beginRelease until the writes have drained, the
	// written ones are committed, errors are reported and the layout is returned.
	isReleasing bool
	// hasUnsavedStatement means that a reclaim has stated unsaved writes, and that no write layout has been reclaimed or granted since.
	hasUnsavedStatement bool
	// Until unavailableUntil, reads go through the metadata server, which has refused a layout.
	unavailableUntil time.Time
	fetches          [2]layoutFetch
	// outage is nil since the latest write that reached every mirror directly.
	outage *mirrorOutage
}

// getUsable returns a layout that permits new I/O of the given mode, or nil.
func (l *layoutState) getUsable(mode nfs4.IOMode) *layout {
	if held := l.getHeld(mode); held != nil && held.isResolved && !l.isReleasing {
		return held
	}
	return nil
}

func (l *layoutState) getHeld(mode nfs4.IOMode) *layout {
	if mode == nfs4.IOModeReadWrite || (l.write != nil && l.write.isReadable) {
		return l.write
	}
	return l.read
}

// adoptStateID records a stateid from the server, unless it has a newer one.
func (l *layoutState) adoptStateID(stateID nfs4.StateID) {
	if l.hasStateID && l.stateID.Other == stateID.Other && int32(stateID.Sequence-l.stateID.Sequence) < 0 {
		return
	}
	if l.write != nil && l.hasStateID && l.write.stateID == l.stateID && l.stateID.Other == stateID.Other {
		l.write.stateID = stateID
	}
	l.stateID, l.hasStateID = stateID, true
}

// acceptLayout installs a granted layout if the file can use it. Ignoring a grant
// is safe: the server takes it back at the last close, or with a recall.
func (s *fileState) acceptLayout(args *nfs4.LayoutGetArgs, result *nfs4.LayoutGetResult, isSizeKnown bool) error {
	l := &s.layouts
	if l.isReleasing {
		return nil
	}
	if l.hasStateID && l.stateID.Other != result.StateID.Other {
		// The server has revoked the layouts that we hold.
		s.dropReadLayout()
		if l.write != nil {
			s.beginRelease(drainTimeout)
		}
	}
	l.adoptStateID(result.StateID)
	granted, err := decodeLayout(result)
	switch {
	case err != nil || l.isReleasing:
		return err
	case granted.isWritable && s.writes.log.HasEndedGrant(granted.epochs.Grant):
		s.beginRelease(drainTimeout)
		return nil
	case granted.isWritable && l.write == nil && (isSizeKnown || s.writes.log.GetRecordCount() == 0):
		s.beginGrant(granted.epochs)
		// An older read layout may list a mirror that this one does not write.
		s.dropReadLayout()
		l.write, l.hasUnsavedStatement = granted, false
		granted.isSizeKnown = isSizeKnown || granted.fileSize == s.version.size
		granted.isVersionKnown = isSizeKnown
		s.applySizeLimit(granted, args.Length)
		if result.IsCommitOnly() {
			s.beginRelease(drainTimeout) // That commits the written records, and starts no write.
		}
	case granted.isWritable && l.write != nil && granted.epochs.Grant == l.write.epochs.Grant:
		s.applySizeLimit(granted, args.Length)
		return nil
	case !granted.isWritable && l.getHeld(nfs4.IOModeRead) == nil:
		l.read = granted
	default:
		return nil
	}
	s.resolveLayout(granted)
	return nil
}

// resolveLayout makes a layout usable if the addresses of its devices are cached.
func (s *fileState) resolveLayout(granted *layout) {
	if granted.isResolved || granted.isEnded {
		return
	}
	for index, device := range granted.devices {
		if granted.mirrors[index].Address = s.client.devices.find(device); granted.mirrors[index].Address == "" {
			return
		}
	}
	granted.isResolved = true
	s.traceLayout(s.client.trace.LayoutGranted, granted)
}

func (s *fileState) traceLayout(callback func(LayoutEvent), traced *layout) {
	if callback == nil || !traced.isResolved {
		return
	}
	event := LayoutEvent{FileID: s.id, IsWritable: traced.isWritable}
	for _, mirror := range traced.mirrors {
		event.MirrorAddresses = append(event.MirrorAddresses, mirror.Address)
	}
	callback(event)
}

// endLayout cancels the reads under a layout. No write may be in flight under it.
func (s *fileState) endLayout(ended *layout) {
	if ended != nil && !ended.isEnded {
		ended.isEnded = true
		ended.cancel()
		s.traceLayout(s.client.trace.LayoutReleased, ended)
	}
}

// dropReadLayout forgets the read layout, and any that is in transit.
func (s *fileState) dropReadLayout() {
	s.endLayout(s.layouts.read)
	s.layouts.read = nil
	s.layouts.getFetch(nfs4.IOModeRead).generation++
}

// beginRelease stops new I/O. Writes in flight are canceled after timeout.
func (s *fileState) beginRelease(timeout time.Duration) {
	s.writes.log.Stop()
	s.releaseAfterDrain(timeout)
}

// releaseAfterDrain is beginRelease for a log that has been stopped or is draining.
func (s *fileState) releaseAfterDrain(timeout time.Duration) {
	l := &s.layouts
	l.isReleasing = true
	s.dropReadLayout()
	if l.write != nil && !s.writes.log.IsDrained() && !l.write.hasDrainTimer {
		l.write.hasDrainTimer = true
		held := l.write
		time.AfterFunc(timeout, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.cancelWrites(held)
		})
	}
}

// advanceRelease ends a release once nothing is left to tell the server.
func (s *fileState) advanceRelease() {
	l := &s.layouts
	if !l.isReleasing && !s.update.isActive && s.isLastUserClosing() {
		s.beginRelease(drainTimeout)
	}
	if !l.isReleasing || !s.writes.log.IsDrained() {
		return
	}
	s.endLayout(l.write)
	if !s.update.isActive && !l.hasStateID && len(s.reports) == 0 && s.writes.log.GetCommittable().Count == 0 {
		s.dropLayouts()
	}
}

// dropLayouts forgets all layouts. The unsaved writes need a new one.
func (s *fileState) dropLayouts() {
	l := &s.layouts
	s.dropReadLayout()
	if l.write != nil {
		s.endLayout(l.write)
		s.writes.log.EndGrant()
	}
	l.write, l.hasStateID, l.isReleasing = nil, false, false
	l.getFetch(nfs4.IOModeReadWrite).generation++
	s.client.files.recordRelease(s.handle)
}

// isAboutToWrite reports whether a read-write layout is in transit, or has not yet
// reached the writers that asked for it.
func (s *fileState) isAboutToWrite() bool {
	fetch := s.layouts.getFetch(nfs4.IOModeReadWrite)
	return !s.layouts.isReleasing && (fetch.isInTransit || (s.writes.canAccept() && fetch.waiterCount > 0))
}

// recallLayout answers CB_LAYOUTRECALL. It never waits for a data server.
func (c *Client) recallLayout(handle Handle, stateID nfs4.StateID) nfs4.Status {
	// The recall may have overtaken the reply that grants the layout. Recording a
	// release makes the client discard that reply.
	c.files.recordRelease(handle)
	s := c.files.find(handle)
	if s == nil {
		return nfs4.ErrNoMatchingLayout
	}
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	// Contending writers make progress only if each grant writes something.
	ctx, cancel := context.WithTimeout(c.lifetime, firstUseTimeout)
	defer cancel()
	if s.waitUntil(ctx, func() bool { return !s.isAboutToWrite() && !s.defersRecall() }) != nil && s.layouts.getUsable(nfs4.IOModeReadWrite) == nil && len(s.reports) == 0 {
		s.dropReadLayout()
		return nfs4.ErrDelay
	}
	if s.defersRecall() {
		return nfs4.ErrDelay
	}
	// Unsaved writes need a return even of an unused grant, because that reserves the next one.
	if s.layouts.write == nil && !s.layouts.isReleasing && len(s.reports) == 0 && s.writes.log.GetRecordCount() == 0 {
		s.dropLayouts()
		return nfs4.ErrNoMatchingLayout
	}
	s.layouts.adoptStateID(stateID)
	if s.layouts.getUsable(nfs4.IOModeReadWrite) == nil {
		s.beginRelease(drainTimeout)
	} else {
		s.releaseAfterDrain(drainTimeout << min(s.writes.log.Drain(), maxDrainDoublings))
	}
	return nfs4.OK
}
