package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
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
	if isHolder && f.Intent.IsClosed {
		f.Intent.IsClosed = false
		f.markChanged()
	}
	switch {
	case f.isDataLost():
		return Grant{}, ErrDataLost
	case isHolder && f.holder == holderActive:
		return f.DescribeGrant(), nil
	case isHolder && (f.holder != holderReclaimed || f.Evidence != 0):
		return Grant{}, ErrMustWait
	case !isHolder && (f.HasIntent() || !f.hasNextGrant(intent.Client)), f.isCopying:
		return Grant{}, ErrMustWait
	}
	if err := f.checkDamagedWrites(intent.Client); err != nil {
		return Grant{}, err
	}
	if !f.resolvePendingAppend(intent.Client) {
		return Grant{}, ErrMustWait
	}
	f.avoided = avoided
	if len(f.Mirrors) == 0 && !f.PlaceMirrors() {
		return Grant{}, f.explainShortage()
	}
	if err := f.replaceUnusableMirrors(); err != nil {
		return Grant{}, err
	}
	previousEpoch := f.GrantEpoch
	switch {
	case f.Evidence != 0:
		if err := f.prepareDegradedGrant(); err != nil {
			return Grant{}, err
		}
	case f.findMirror(func(mirror *Mirror) bool { return mirror.hasTruncate() || mirror.IsSuspect }) != nil:
		return Grant{}, ErrMustWait
	case f.InterruptedWriter != 0 && !f.reservation.willRepeat && f.IsUnverified && !isHolder:
		// The client may have discarded its unfinished writes, so the size must first cover those that landed.
		return Grant{}, ErrMustWait
	case f.MayHaveSavedTail && intent.UsesWriteBack && !isHolder:
		// The size must first cover the previous writer's tail, or this client's could not be removed.
		f.notBefore = time.Time{}
		return Grant{}, ErrMustWait
	default:
		f.GrantEpoch = f.environment.AllocateEpoch()
	}

	now := f.environment.Now()
	stalledVersion := f.stalledVersion
	if f.checkMirrorCount() {
		stalledVersion = f.environment.GetRegistryVersion()
	}
	f.LimitExtras(0)
	f.resetRound()
	if !isHolder {
		f.Intent = intent
		f.sizeLimit = 0
	}
	f.committedWrite = object.WritePosition{}
	if !isHolder && f.InterruptedWriter != intent.Client {
		f.earliestWriteTime = now.UnixNano()
		f.committedWrite.Epoch = f.GrantEpoch
	}
	f.MayHaveSavedTail = f.MayHaveSavedTail || !intent.UsesWriteBack
	f.recordWriter(intent.Client, previousEpoch)
	if !intent.UsesWriteBack && intent.Client != ServerWriter {
		f.AbsentWriter = AbsentWriter{}
	}
	f.IsUnverified, f.extendedHold = true, 0
	f.consumeReservation(intent)
	f.holder, f.holderTime, f.hasSeenOutage, f.hasHolderClosed = holderActive, now, false, false
	f.pauseAt, f.notBefore, f.stalledVersion = now.Add(f.timing.WriteInterval), time.Time{}, stalledVersion
	f.isPauseOptional, f.hasPauseFailed = f.Evidence != 0, false
	f.hasRefusedWriter = false
	f.markChanged()
	return f.DescribeGrant(), nil
}

// CanRelayWrite reports whether DescribeGrant still equals the layout that client has. After new evidence,
// it could omit a lost mirror, or give a restarted one writes that hide its rollback.
func (f *File) CanRelayWrite(client clientstate.Key) bool {
	hasNewEvidence := f.Evidence != 0 && !f.isPauseOptional
	return f.IsHeldBy(client) && (f.holder == holderActive || f.holder == holderRecalled) && !hasNewEvidence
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

// PlaceMirrors chooses the servers of a file that has no mirrors. It changes
// nothing unless it finds at least MinimumMirrorCount of them.
func (f *File) PlaceMirrors() bool {
	earlierEffects := f.effects
	for range f.MirrorCount {
		f.addMirror(CoverageFull, f.selectPeers())
	}
	if len(f.Mirrors) < MinimumMirrorCount {
		f.Mirrors, f.effects = nil, earlierEffects
		return false
	}
	f.Source = f.Mirrors[0].Serial
	return true
}

// isDegraded reports whether a writer would fail or be slow on mirror.
func (f *File) isDegraded(mirror *Mirror) bool {
	server := f.getServer(mirror)
	return server.IsFull || server.IsSlow || slices.Contains(f.avoided, mirror.Store)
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
				f.addEvidence(EvidenceServerFailure, mirror.Store)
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

// selectWriteMirrors returns the mirrors of a layout for a file under repair,
// and whether they include one that is certainly complete.
func (f *File) selectWriteMirrors() (selected []*Mirror, hasComplete bool) {
	for _, includesDegraded := range []bool{false, true} {
		selected = f.selectMirrors(func(mirror *Mirror) bool {
			return mirror.canJoinLayout() && mirror.isFenced() && f.getServer(mirror).isWritable() &&
				(includesDegraded || !f.isDegraded(mirror))
		})
		hasComplete = slices.ContainsFunc(selected, isCertainlyComplete)
		if hasComplete && f.countDomains(selected) >= MinimumMirrorCount {
			break
		}
	}
	return selected, hasComplete
}

func isCertainlyComplete(mirror *Mirror) bool { return mirror.IsComplete() && !mirror.IsSuspect }

// canGrantDegraded reports whether a layout can be formed before the repair completes.
func (f *File) canGrantDegraded() bool {
	selected, hasComplete := f.selectWriteMirrors()
	if !hasComplete || f.countDomains(selected) >= MinimumMirrorCount {
		return hasComplete
	}
	_, found := f.chooseServer(selected, nil)
	return found
}

// prepareDegradedGrant lets a writer run between two pauses of a repair. Copy
// targets join the layout as partial mirrors, and the omitted mirrors stop
// covering new writes.
func (f *File) prepareDegradedGrant() error {
	if !f.round.isPauseOver {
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
// mirrors in two failure domains. An object that was partial before is dropped instead,
// because its recorded ranges are outdated.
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
	var outdated []object.Epoch
	for index := range f.Mirrors {
		mirror := &f.Mirrors[index]
		isNeeded := f.countDomains(peers) < int(f.MirrorCount) && !sharesDomain(f.environment, mirror, peers)
		if !isNeeded || slices.Contains(selected, mirror) || !mirror.isFenced() || !f.isRetained(mirror) || f.isDegraded(mirror) {
			continue
		}
		peers = append(peers, mirror)
		if mirror.From == 0 {
			mirror.Coverage, mirror.Until, mirror.UnfencedState = CoverageEmpty, 0, UnfencedState{}
			mirror.HasCurrentBlocks = false
			f.invalidateReaders()
		} else {
			outdated = append(outdated, mirror.Serial)
		}
	}
	f.dropMirrors(func(mirror *Mirror) bool { return slices.Contains(outdated, mirror.Serial) })
}

// GrantRead returns the mirrors that a reader may use; the file must have
// mirrors. While they may differ, that is the source alone, so that a reader
// does not cache bytes that a repair then overwrites.
func (f *File) GrantRead() ([]Location, error) {
	f.ObserveServers()
	f.checkMirrorCount()
	locations, err := f.locateReadableMirrors()
	if extras := f.locateReadableExtras(); len(extras) > 0 {
		return append(locations, extras...), nil
	}
	return locations, err
}

func (f *File) locateReadableMirrors() ([]Location, error) {
	readable := f.selectMirrors(func(mirror *Mirror) bool {
		return isCertainlyComplete(mirror) && !mirror.hasTruncate() && f.getServer(mirror).State == ServerUp
	})
	if len(readable) == 0 {
		readable = f.selectWitnessedMirrors()
	}
	if fast := slices.DeleteFunc(slices.Clone(readable), func(mirror *Mirror) bool { return f.getServer(mirror).IsSlow }); len(fast) > 0 {
		readable = fast
	}
	if len(readable) == 0 {
		return nil, f.explainUnreadable()
	}
	if f.IsVerified() {
		return f.locateAll(readable), nil
	}
	source := f.findMirrorBySerial(f.Source)
	if !slices.Contains(readable, source) {
		if f.round.hasSource || f.getServer(source).State == ServerConnecting {
			return f.locateSourceIfReadable(source)
		}
		source = readable[0]
		f.designateSource(source)
	}
	return []Location{f.Locate(source)}, nil
}

// locateSourceIfReadable serves a reader when the source must not change.
func (f *File) locateSourceIfReadable(source *Mirror) ([]Location, error) {
	if f.getServer(source).State != ServerUp {
		return nil, ErrMustWait
	}
	return []Location{f.Locate(source)}, nil
}

// designateSource makes mirror the one that readers use.
func (f *File) designateSource(mirror *Mirror) {
	if f.Source == mirror.Serial {
		return
	}
	f.Source = mirror.Serial
	f.effects.IsContentChanged = f.effects.IsContentChanged || f.IsUnverified
	f.invalidateReaders()
	f.markChanged()
}
