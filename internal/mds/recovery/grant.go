package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var (
	// ErrMustWait means that the request can succeed after the file or a server has changed.
	ErrMustWait = errors.New("the file is not available yet")
	// ErrNoSpace means that too few data servers have free space.
	ErrNoSpace = errors.New("fewer than 2 data servers have space for the file")
)

// Grant is a read-write layout. Its first mirror is the source.
type Grant struct {
	Epoch   object.Epoch
	Mirrors []Location
	// IsWriteOnly means that the mirrors may differ, so reads need a read layout.
	IsWriteOnly bool

	succession Succession
}

// GrantWrite records intent and returns its layout. The client failed
// repeatedly on the avoided servers, which are replaced where possible.
//
// A layout spans at least two failure domains, and has a complete mirror. Each new layout
// has a higher epoch, so its first write shuts out delayed older ones.
func (f *File) GrantWrite(intent Intent, avoided []object.StoreID) (Grant, error) {
	f.ObserveServers()
	isHolder := f.IsHeldBy(intent.Client)
	f.reopenIntent(intent.Client)
	switch {
	case f.isDataLost():
		return Grant{}, ErrDataLost
	case isHolder && f.holder.state == holderActive:
		return f.DescribeGrant(), nil
	case !f.isNextWriter(intent.Client), f.round.phase == phaseCopying:
		return Grant{}, ErrMustWait
	}
	if err := f.checkDamagedWrites(intent.Client); err != nil {
		return Grant{}, err
	}
	if !f.resolvePendingAppend(intent.Client) {
		return Grant{}, ErrMustWait
	}
	f.requester, f.avoided = intent.Client, avoided
	if len(f.Mirrors) == 0 && !f.PlaceMirrors() {
		return Grant{}, f.explainShortage()
	}
	if err := f.replaceUnusableMirrors(); err != nil {
		return Grant{}, err
	}
	previousEpoch := f.GrantEpoch
	if err := f.prepareGrant(intent); err != nil {
		return Grant{}, err
	}
	f.yieldToWriter()
	f.recordHolder(intent, previousEpoch)
	f.trackGrant(intent)
	f.markChanged()
	return f.DescribeGrant(), nil
}

// prepareGrant allocates the next GrantEpoch, if the mirrors are ready for the writes of intent.
func (f *File) prepareGrant(intent Intent) error {
	switch isHolder := f.IsHeldBy(intent.Client); {
	case f.Evidence != 0:
		return f.prepareDegradedGrant()
	case f.findMirror(func(mirror *Mirror) bool { return mirror.hasTruncate() || mirror.IsSuspect }) != nil:
		return ErrMustWait
	case f.InterruptedWriter != 0 && !f.reservation.willRepeat && f.IsUnverified && !isHolder:
		// The client may have discarded its unfinished writes, so the size must first cover those that landed.
		return ErrMustWait
	case f.MayHaveSavedTail && intent.UsesWriteBack && !isHolder:
		// The size must first cover the previous writer's tail, or this client's could not be removed.
		f.round.notBefore = time.Time{}
		return ErrMustWait
	}
	f.GrantEpoch = f.environment.AllocateEpoch()
	return nil
}

// yieldToWriter ends the round for a new grant. A stall outlasts it, because
// the writer would otherwise be recalled for a repair that can do nothing.
func (f *File) yieldToWriter() {
	stalledVersion := f.round.stalledVersion
	if f.checkMirrorCount() {
		stalledVersion = f.environment.GetRegistryVersion()
	}
	f.LimitExtras(0)
	f.resetRound()
	f.round.notBefore, f.round.stalledVersion = time.Time{}, stalledVersion
	f.hasPauseFailed = false
}

// DescribeGrant returns the layout of the current intent.
func (f *File) DescribeGrant() Grant {
	return Grant{
		Epoch:       f.GrantEpoch,
		Mirrors:     f.locateAll(f.selectMirrors((*Mirror).ReceivesWrites)),
		IsWriteOnly: f.Evidence != 0,
		succession:  f.Succession,
	}
}

// replaceUnusableMirrors starts a repair if the writer cannot use all the mirrors.
func (f *File) replaceUnusableMirrors() error {
	for _, mirror := range f.selectMirrors((*Mirror).ReceivesWrites) {
		server := f.getServer(mirror)
		switch {
		case server.State == ServerConnecting:
			return ErrMustWait
		case server.State != ServerUp:
			if f.Evidence == 0 {
				f.addOutageEvidence(mirror.Store)
			}
		case server.IsFull || slices.Contains(f.avoided, mirror.Store) || server.IsSlow && f.hasFasterTarget(mirror):
			if !f.markLeaving(mirror, f.avoided) && server.IsFull && len(f.avoided) > 0 {
				f.markLeaving(mirror, nil)
			}
		}
	}
	if full := f.findMirror(f.isOnFullServer); full != nil && f.Evidence == 0 {
		if !f.canOmitFullMirrors(f.selectMirrors((*Mirror).ReceivesWrites)) {
			return f.explainShortage()
		}
		f.addEvidence(EvidenceRelocation, full.Store)
	}
	return nil
}

// prepareDegradedGrant lets a writer run between two pauses of a repair. Copy
// targets join the layout as partial mirrors, and the omitted mirrors stop
// covering new writes.
func (f *File) prepareDegradedGrant() error {
	if f.round.phase != phasePauseOver {
		return ErrMustWait
	}
	if !f.canGrantDegraded() {
		return f.explainShortage()
	}
	if !f.trimMirrorsToSource() {
		return ErrMustWait
	}
	f.recycleReplacedMirrors()
	selected, _ := f.selectWriteMirrors()
	serials := make([]object.Epoch, len(selected))
	for index, mirror := range selected {
		serials[index] = mirror.Serial
	}
	if f.countDomains(selected) < MinimumMirrorCount {
		if !f.addMirror(CoverageEmpty, selected) {
			return ErrMustWait
		}
		serials = append(serials, f.Mirrors[len(f.Mirrors)-1].Serial)
	}
	f.GrantEpoch = f.environment.AllocateEpoch()
	for index := range f.Mirrors {
		mirror := &f.Mirrors[index]
		isSelected := slices.Contains(serials, mirror.Serial)
		mirror.HasCurrentBlocks = mirror.HasCurrentBlocks && isSelected
		switch {
		case isSelected && mirror.Coverage == CoverageEmpty:
			mirror.Coverage, mirror.From, mirror.IsSuspect = CoveragePartial, f.GrantEpoch, false
		case !isSelected && mirror.Coverage != CoverageEmpty && mirror.Until == 0:
			mirror.Until = f.GrantEpoch
			f.invalidateReaders()
		}
	}
	if !f.findMirrorBySerial(f.Source).IsComplete() {
		f.designateSource(f.findMirror(isCertainlyComplete))
	}
	f.recordEvent(Event{Kind: EventResume})
	return nil
}

// recycleReplacedMirrors turns replaced mirrors into copy targets that join the
// next layout, if the file needs their servers. Outside the layout they would
// never catch up with a fast writer. That ends their coverage, so it requires complete
// mirrors in two failure domains.
func (f *File) recycleReplacedMirrors() {
	selected, _ := f.selectWriteMirrors()
	var complete, peers []*Mirror
	for _, mirror := range selected {
		if mirror.IsComplete() {
			complete = append(complete, mirror)
		}
		if f.isRetained(mirror) {
			peers = append(peers, mirror)
		}
	}
	if f.countDomains(complete) < MinimumMirrorCount {
		return
	}
	var recycled []*Mirror
	for index := range f.Mirrors {
		mirror := &f.Mirrors[index]
		isNeeded := f.countDomains(peers) < int(f.MirrorCount) && !sharesDomain(f.environment, mirror, peers)
		if !isNeeded || slices.Contains(selected, mirror) || !mirror.isFenced() || !f.isRetained(mirror) || f.isDegraded(mirror) {
			continue
		}
		peers, recycled = append(peers, mirror), append(recycled, mirror)
	}
	f.recycleMirrors(recycled)
}

// recycleMirrors turns mirrors into copy targets that can join a layout. An object
// that was partial before is dropped instead, because its recorded ranges are outdated.
func (s *fileState) recycleMirrors(mirrors []*Mirror) {
	var outdated []object.Epoch
	for _, mirror := range mirrors {
		if mirror.From == 0 {
			mirror.Coverage, mirror.Until, mirror.UnfencedState = CoverageEmpty, 0, UnfencedState{}
			mirror.HasCurrentBlocks = false
			s.invalidateReaders()
			s.markChanged()
		} else {
			outdated = append(outdated, mirror.Serial)
		}
	}
	s.dropMirrors(func(mirror *Mirror) bool { return slices.Contains(outdated, mirror.Serial) })
}
