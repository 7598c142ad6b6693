package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MinimumMirrorCount is the fewest mirrors that a read-write layout lists.
const MinimumMirrorCount = 2

// Record is the durable state of a file's mirrors.
type Record struct {
	// MirrorCount is the number of mirrors that the file must have.
	MirrorCount uint32
	// Mirrors has at most one entry for each server. A replaced mirror stays
	// until the repair completes.
	Mirrors []Mirror
	// Extras are the read-only mirrors of a file with many readers; see extra.go.
	Extras []Mirror
	// Source is the Serial of the mirror that is read while the mirrors may differ.
	Source object.Epoch
	Intent Intent
	// InterruptedWriter lost the latest layout before it had finished, and has the next write grant.
	InterruptedWriter clientstate.Key
	// GrantEpoch is the epoch of the latest read-write layout.
	GrantEpoch    object.Epoch
	Succession    Succession
	AbsentWriter  AbsentWriter
	PendingAppend PendingAppend
	// sizeLimit outlasts the intent, because the size can yet come to cover its writes; see GetSizeLimit.
	sizeLimit uint64
	// RemovedTails lists the grants, oldest first, whose uncommitted writes were removed although every
	// mirror may have acknowledged them. Under a consecutive grant, their writer sees that from the size
	// and repeats them. After another client's change it cannot, so its commit of them is refused.
	RemovedTails []EpochRange
	// MayHaveSavedTail is true from a grant without Intent.UsesWriteBack until the size is next
	// recovered. Meanwhile a tail is removed only if some mirror certainly never had it.
	MayHaveSavedTail bool
	// IsUnverified is true from a grant or a truncate until the mirrors are found identical.
	IsUnverified bool
	Evidence     Evidence
	// HasUndecidedWrites is true from the revocation of a writer until the choice of a source, or the
	// loss of every mirror. Meanwhile its writes can still change the content and size that readers see.
	HasUndecidedWrites bool
	// Adopted is zero unless the current repair has chosen a source.
	Adopted AdoptedContent
	// UncomparedSources has the latest one of each server, oldest first.
	UncomparedSources []UncomparedSource
	// OutlivesDeletion means that the destruction of the file leaves its mirrors as orphans. It
	// is set while the file is in the trash of a restored backup.
	OutlivesDeletion bool
	// Length is a lower bound of the length of every complete mirror. Unless
	// IsUnverified, Length and Digest describe their content exactly.
	Length  uint64
	Digest  object.Digest
	History []Event
}

// Effects is what the caller must do after a group of calls. It submits the
// record, the mirror changes and the inode changes as one atomic batch.
type Effects struct {
	IsRecordChanged bool
	Added           []Mirror
	// Dropped mirrors must be deleted from their servers.
	Dropped []Mirror
	// Released mirrors leave the file, but their objects stay as orphans.
	Released []Mirror
	// RemovedBytes is the size by which a truncate has shortened the file.
	RemovedBytes uint64
	// MinimumSize is the size that the inode must at least have.
	MinimumSize uint64
	// HasUnknownWriter means that the content has changed since a restored backup, so it loses its set-ID bits.
	HasUnknownWriter bool
	// TruncatedSize, unless it is zero, is the size to which the file was shortened after a restored backup.
	TruncatedSize uint64
	// HasBecomeVerified means that the mirrors were found identical, with DataBytes outside holes.
	HasBecomeVerified bool
	DataBytes         uint64
	// LastWrite is set when an intent is revoked, because the layout commit of that write may be lost.
	LastWrite LastWrite
	// InterruptedWrite is set by each fence of a file with an InterruptedWriter, which may die before its next commit.
	InterruptedWrite LastWrite
	// IsContentChanged requires a new change attribute.
	IsContentChanged bool
	// AreReadersStale means that existing read layouts must be recalled, and that
	// their holders may learn no newer attributes until they return them.
	AreReadersStale bool
	// HasServerFailed means that existing read layouts must be recalled, because
	// Linux waits for an unresponsive server forever.
	HasServerFailed bool
	// RecalledWriter must be sent a recall.
	RecalledWriter clientstate.Key
	// RevokedWriter has been fenced and has lost its intent.
	RevokedWriter clientstate.Key
	// RevokedSizeLimit is the argument of SetSizeLimit for the grant of RevokedWriter, if that client may repeat its writes.
	RevokedSizeLimit uint64
	IsRepairComplete bool
}

// File is the state machine of one file. Everything outside Record is lost in a
// restart, and its zero value is the safe assumption after one.
type File struct {
	ID object.FileID
	Record

	environment Environment
	timing      *Timing
	effects     Effects
	// version counts changes of Record; the changes up to durableVersion are durable.
	version, durableVersion uint64

	holder holderState
	// hasReclaimedLayout makes holderReclaiming end in holderActive.
	hasReclaimedLayout bool
	// hasHolderClosed means that the latest grant was revoked by its holder's close.
	hasHolderClosed bool
	// holderTime is the time of the grant, or the deadline of the recall.
	holderTime time.Time
	// answeredRecallEpoch is the epoch of the latest grant whose holder has answered a recall.
	answeredRecallEpoch object.Epoch
	// activityExtension is what extendByActivity has added since the latest grant.
	activityExtension time.Duration
	// If hadDeadline, a client had a deadline after the latest Plan, at which
	// Timing.GetPausedDuration returned pausedDuration.
	hadDeadline    bool
	pausedDuration time.Duration
	// extendedHold is how long after the grant no waiter causes a recall, beyond Timing.MinimumHold.
	extendedHold time.Duration
	// hasSeenOutage means that evidence covers an outage during the current intent.
	hasSeenOutage bool
	waiters       []clientstate.Key
	reservation   reservation
	// committedWrite is the holder's last committed write. It is zero if the holder may have uncommitted writes of an earlier grant.
	committedWrite      object.WritePosition
	earlierAbsentWriter earlierAbsentWriter
	// earliestWriteTime precedes the writes that the holder has yet to commit. It is in Unix nanoseconds.
	earliestWriteTime int64
	// avoided lists the servers that the latest writer cannot reach.
	avoided []object.StoreID
	// dataBytes is the space that the latest source needed, or zero after a truncate.
	dataBytes uint64

	round round
	// isCopying is true from StartCopy to ApplyCopy.
	isCopying bool
	// areCopiesWhole means that no copy of the pending append has left a part of it on its target.
	areCopiesWhole bool
	// pauseAt is when the repair next recalls the writer.
	pauseAt time.Time
	// isPauseOptional means that the writer got its layout after the latest evidence.
	isPauseOptional bool
	// notBefore postpones the next verification, or the retry of a failed call.
	notBefore time.Time
	// stalledVersion is the registry version at which the repair ran out of work, or zero.
	stalledVersion uint64
	// missingTarget is the placement for which the stalled repair found no server, or nil.
	missingTarget *Placement
	// hasPauseFailed means that the latest copy since the latest grant has failed.
	hasPauseFailed bool
	// hasRefusedWriter means that a writer has waited since the latest grant or failed copy. It is no waiter between its requests.
	hasRefusedWriter bool
	// copyRetryTime is the end of the time after a failed copy in which that writer can ask again before the next one starts.
	copyRetryTime time.Time
	// hasOverlayMetDamage means that a damaged block has failed a CopyWrittenRanges.
	hasOverlayMetDamage bool
	damagedWrites       damagedWrites
	// suspensionEnd is zero unless a target is suspended; see copyfailure.go.
	suspensionEnd time.Time
}

// round is one attempt to fence, compare and copy. All its fences share an epoch.
type round struct {
	epoch object.Epoch
	// recordedSize is the inode's size at the latest fence or commit.
	recordedSize uint64
	// copyStart is the time of the first copy.
	copyStart time.Time
	hasSource bool
	// hasNoSource means that the latest Plan waits for a mirror with all saved data.
	hasNoSource bool
	// hasFailedOverlay means that the composite cannot be written over its first mirror.
	hasFailedOverlay bool
	// isPauseOver means that a waiting writer may be granted a layout.
	isPauseOver bool
}

// NewFile returns the state machine of a file with the given stored record,
// which is the zero Record if the file has none.
func NewFile(id object.FileID, record Record, environment Environment, timing *Timing) *File {
	return &File{ID: id, Record: record, environment: environment, timing: timing, version: 1}
}

// TakeEffects returns and clears the effects of the calls since the last TakeEffects.
func (f *File) TakeEffects() Effects {
	effects := f.effects
	f.effects = Effects{}
	return effects
}

// NeedsWork reports whether a verification or a repair is due, now or after a recall.
func (f *File) NeedsWork() bool {
	return f.Evidence != 0 || f.IsUnverified && (!f.HasIntent() || f.holder == holderRevoked)
}

// NeedsPlan reports whether Plan may have anything to do.
func (f *File) NeedsPlan() bool {
	return f.NeedsWork() || f.holder == holderRecalled || f.HasIntent() && f.hasConflictingWaiter() || f.isReservationUnclaimed() ||
		f.hasIncompleteExtra()
}

// IsVerified reports whether the mirrors are known to be identical and nobody writes to them.
func (f *File) IsVerified() bool { return f.Evidence == 0 && !f.IsUnverified }

// CountAvailableCopies returns the number of failure domains with a complete mirror on a reachable
// server, without the mirrors in which the current round has found damage or revoked writes.
func (f *File) CountAvailableCopies() int {
	return f.countDomains(f.selectMirrors(func(mirror *Mirror) bool {
		return mirror.IsComplete() && f.getServer(mirror).State == ServerUp && !mirror.isDamaged() && !mirror.isQuarantined()
	}))
}

// Truncate records size as the truncate length of every mirror. The file must have no intent.
// The caller commits the new size in the same batch.
//
// A size below previousSize needs a fence even if it removes only a hole, because
// a reader's old size could cover a later, uncommitted append; see fencing.TruncateTable.
func (f *File) Truncate(previousSize, size uint64) {
	f.recordTruncate()
	f.ObserveServers()
	// Read layouts carry the size, so they are stale even if no mirror changes.
	f.invalidateReaders()
	f.dataBytes = 0
	f.effects.RemovedBytes += previousSize - min(previousSize, size)
	switch {
	case len(f.Mirrors) == 0 || f.IsVerified() && size >= max(f.Length, previousSize):
	case size == 0:
		f.DropAllMirrors()
	default:
		// Another mirror may have a tail that the source lacks.
		f.truncateMirrors(min(size, f.getSourceLength()))
	}
}

// truncateMirrors makes the next fence of each mirror shorten it to size.
func (f *File) truncateMirrors(size uint64) {
	for index := range f.Mirrors {
		f.Mirrors[index].TruncateLength = min(f.Mirrors[index].TruncateLength, size)
	}
	f.LimitExtras(0)
	f.Length = min(f.Length, size)
	f.IsUnverified = true
	f.notBefore = time.Time{}
	f.resetRound()
	f.markChanged()
}

// DropAllMirrors discards the file's data. Deleting an object also fences it.
func (f *File) DropAllMirrors() {
	if f.HasIntent() {
		f.effects.RevokedWriter = f.Intent.Client
	}
	f.dropMirrors(func(*Mirror) bool { return true })
	f.LimitExtras(0)
	f.Record = Record{MirrorCount: f.MirrorCount, Succession: f.Succession, RemovedTails: f.RemovedTails}
	f.holder = holderUnreclaimed
	f.resetRound()
	f.markChanged()
}

func (f *File) markChanged() {
	f.version++
	f.effects.IsRecordChanged = true
}

func (f *File) invalidateReaders() { f.effects.AreReadersStale = true }

// resetRound discards what fences and copies have learned. Results of calls that
// are still in flight are ignored, because their epoch no longer matches.
func (f *File) resetRound() {
	f.round = round{}
	f.stalledVersion = 0
	for index := range f.Mirrors {
		f.Mirrors[index].round = mirrorRound{}
	}
	for index := range f.Extras {
		f.Extras[index].round = mirrorRound{}
	}
}

func (f *File) getServer(mirror *Mirror) Server { return f.environment.GetServer(mirror.Store) }

func (f *File) findMirror(isMatch func(*Mirror) bool) *Mirror {
	for index := range f.Mirrors {
		if isMatch(&f.Mirrors[index]) {
			return &f.Mirrors[index]
		}
	}
	return nil
}

func (f *File) findMirrorOnStore(store object.StoreID) *Mirror {
	return f.findMirror(func(mirror *Mirror) bool { return mirror.Store == store })
}

// findMirrorBySerial also finds an extra mirror.
func (f *File) findMirrorBySerial(serial object.Epoch) *Mirror {
	isMatch := func(mirror *Mirror) bool { return mirror.Serial == serial }
	return cmp.Or(f.findMirror(isMatch), f.findExtra(isMatch))
}

// selectMirrors returns pointers that are valid until a mirror is added or dropped.
func (f *File) selectMirrors(isMatch func(*Mirror) bool) []*Mirror {
	var selected []*Mirror
	for index := range f.Mirrors {
		if isMatch(&f.Mirrors[index]) {
			selected = append(selected, &f.Mirrors[index])
		}
	}
	return selected
}

// isRetained reports whether mirror can still belong to the file after the repair.
func (f *File) isRetained(mirror *Mirror) bool {
	server := f.getServer(mirror)
	return server.State == ServerUp && !server.IsDraining && !mirror.IsLeaving
}

// selectPeers returns the retained mirrors that are current.
func (f *File) selectPeers() []*Mirror {
	return f.selectMirrors(func(mirror *Mirror) bool { return f.isRetained(mirror) && mirror.Until == 0 })
}

// chooseServer picks a server for one more mirror, outside avoided and the failure domains of peers.
func (f *File) chooseServer(peers []*Mirror, avoided []object.StoreID) (object.StoreID, bool) {
	return f.environment.ChooseServer(f.makePlacement(peers, avoided))
}

func (f *File) makePlacement(peers []*Mirror, avoided []object.StoreID) Placement {
	isLeavingFullServer := f.findMirror(func(mirror *Mirror) bool { return mirror.IsLeaving && f.isOnFullServer(mirror) }) != nil
	placement := Placement{
		File: f.ID, Excluded: slices.Clone(avoided), Length: max(f.Length, f.round.recordedSize), RequiredBytes: f.getRequiredBytes(isLeavingFullServer),
	}
	if source := f.findMirrorBySerial(f.Source); source != nil && source.isFenced() {
		placement.Length = source.round.status.Length
	}
	for index := range f.Mirrors {
		placement.Excluded = append(placement.Excluded, f.Mirrors[index].Store)
	}
	for _, peer := range peers {
		placement.Peers = append(placement.Peers, peer.Store)
	}
	return placement
}

// addMirror adds an object that does not exist yet, if a server outside the failure domains of peers can take it.
func (f *File) addMirror(coverage Coverage, peers []*Mirror) bool {
	reserveServer := func(avoided []object.StoreID) (object.StoreID, bool) {
		placement := f.makePlacement(peers, avoided)
		if coverage == CoverageEmpty {
			placement.ReservedBytes = addStoreOverhead(f.dataBytes)
		}
		return f.environment.ChooseServer(placement)
	}
	store, found := reserveServer(f.avoided)
	if !found && len(f.avoided) > 0 {
		store, found = reserveServer(nil)
	}
	if !found {
		return false
	}
	f.dropExtras(func(extra *Mirror) bool { return extra.Store == store })
	mirror := f.makeMirror(store, coverage)
	mirror.HasCurrentBlocks = coverage == CoverageEmpty
	f.Mirrors = append(f.Mirrors, mirror)
	return true
}

// makeMirror returns a new mirror, which the caller adds to the record.
func (f *File) makeMirror(store object.StoreID, coverage Coverage) Mirror {
	server := f.environment.GetServer(store)
	mirror := Mirror{
		Store: store, Serial: f.environment.AllocateEpoch(), Coverage: coverage,
		TruncateLength: object.NoTruncate, Boot: server.Boot, RollbackEpoch: server.RollbackEpoch,
	}
	f.effects.Added = append(f.effects.Added, mirror)
	f.markChanged()
	return mirror
}

func (f *File) dropMirrors(isDropped func(*Mirror) bool) {
	f.Mirrors = slices.DeleteFunc(f.Mirrors, func(mirror Mirror) bool {
		if !isDropped(&mirror) {
			return false
		}
		f.effects.Dropped = append(f.effects.Dropped, mirror)
		f.invalidateReaders()
		f.markChanged()
		return true
	})
}

// Locate returns the location of mirror in the run of its server that the file last observed.
func (f *File) Locate(mirror *Mirror) Location {
	location := Location{
		Store: mirror.Store, Boot: mirror.Boot, Object: object.ID{File: f.ID, Serial: mirror.Serial},
		IsPartial: mirror.Coverage == CoveragePartial,
	}
	if mirror.Coverage == CoverageFull {
		location.MinimumLength = f.Length
	}
	return location
}

// locateAll returns the locations of mirrors, the source first.
func (f *File) locateAll(mirrors []*Mirror) []Location {
	locations := make([]Location, len(mirrors))
	for index, mirror := range mirrors {
		locations[index] = f.Locate(mirror)
		if mirror.Serial == f.Source {
			locations[0], locations[index] = locations[index], locations[0]
		}
	}
	return locations
}

// GetVersion returns a number that grows with every change of the Record.
func (f *File) GetVersion() uint64 { return f.version }
