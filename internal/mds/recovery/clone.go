package recovery

import (
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A clone gives an empty file, the target, objects that share their blocks with the mirrors of another file:
//
//	source.PlanClone -> target.StageClone -> sync -> source.PlanClone -> fences -> target.CompleteClone
//
// It neither recalls nor fences the source's writer, so the new objects can differ in unsaved writes. CompleteClone
// therefore makes one of them the verified content. The others count only if they are identical, and are otherwise
// repaired like any mirror. Until then they are incomplete extra mirrors, so an interrupted clone leaves an empty file.

// ErrCloneFailed means that too few servers have made identical clones. The target is still empty.
var ErrCloneFailed = errors.New("too few data servers have cloned the file")

// CloneWaiter is the kind of caller that waits for the second copy of a clone.
type CloneWaiter uint8

const (
	// NoCloneWaiter is the zero CloneWaiter.
	NoCloneWaiter CloneWaiter = iota
	// CommandWaiter is an operator's command or a schedule. Its copy precedes those of a rebuild, but yields to live I/O.
	CommandWaiter
	// ClientWaiter is a reader or a writer. Its copy is urgent.
	ClientWaiter
)

// ClonePlan describes the source of a clone. It is valid only until that file next changes.
type ClonePlan struct {
	size uint64
	// sources are the reachable mirrors that hold all saved data, the best first.
	sources []Location
	// verified is the content that each clone must have, or nil if that is unknown.
	verified *object.Status
	epoch    object.Epoch
	// omitsBlockSource means that a mirror outside sources may supply the blocks that are damaged on all of them.
	omitsBlockSource bool
	// linuxGrantEpoch is that of a Linux host's intent, or zero. Its saved appends can follow size until the moment of the clone.
	linuxGrantEpoch object.Epoch
}

// PlanClone returns the plan for a clone of the first size bytes of the file.
func (t *mirrorTrust) PlanClone(size uint64) (ClonePlan, error) {
	t.ObserveServers()
	plan := ClonePlan{size: size, epoch: t.environment.AllocateEpoch()}
	sources := slices.DeleteFunc(t.selectWitnessedMirrors(), (*Mirror).hasUnfencedState)
	switch {
	case len(t.Mirrors) == 0:
		return plan, nil
	case t.isDataLost():
		return plan, ErrDataLost
	case len(sources) == 0 || t.HasUndecidedWrites || t.IsSavedSizeUnknown(),
		t.findMirror(func(mirror *Mirror) bool { return t.getServer(mirror).State == ServerConnecting }) != nil,
		t.findMirror(func(mirror *Mirror) bool { return mirror.hasTruncate() && t.Evidence == 0 }) != nil:
		return plan, ErrMustWait
	}
	if t.Intent.SavesWithoutCommit {
		plan.linuxGrantEpoch = t.GrantEpoch
	}
	if size > 0 {
		plan.sources, plan.omitsBlockSource = t.locateAll(sources), t.MayHealDamage()
		// If the clones differ, the first one is copied over the others, which a full server would refuse.
		if index := slices.IndexFunc(plan.sources, func(source Location) bool { return t.environment.GetServer(source.Store).IsFull }); index > 0 {
			plan.sources[0], plan.sources[index] = plan.sources[index], plan.sources[0]
		}
	}
	if !t.IsUnverified && t.Length <= size {
		plan.verified = &object.Status{Length: t.Length, Digest: t.Digest}
	}
	return plan, nil
}

// LeaveFullServers follows a failed clone. If the servers of all its sources are full, they may lack the space even for that, so
// it moves the mirrors as a write would. It returns the refusal for a writer if no other server can take one.
func (t *mirrorTrust) LeaveFullServers() error {
	t.ObserveServers()
	sources := t.selectWitnessedMirrors()
	if len(sources) == 0 || slices.ContainsFunc(sources, func(mirror *Mirror) bool { return !t.placer.isOnFullServer(mirror) }) {
		return nil
	}
	isMoving := false
	for _, mirror := range sources {
		isMoving = t.markLeaving(mirror, nil) || isMoving
	}
	if !isMoving {
		return t.placer.explainShortage()
	}
	return nil
}

// StageClone records an object on each server of plan, and returns them. The file must be empty and have no intent.
func (f *File) StageClone(plan ClonePlan) (staged []Location, _ error) {
	if f.MayHaveUncommittedWrites() || f.HasUndecidedWrites || f.AwaitsCandidate() {
		return nil, ErrMustWait
	}
	if f.Truncate(0, 0); len(f.Mirrors)+len(f.Extras) > 0 {
		f.DropAllMirrors()
	}
	for _, source := range plan.sources {
		f.Extras = append(f.Extras, f.makeMirror(source.Store, CoverageEmpty))
		staged = append(staged, f.Locate(&f.Extras[len(f.Extras)-1]))
	}
	return staged, nil
}

// ListFences returns the calls that create the staged objects, whose record must be durable.
func (p ClonePlan) ListFences(staged []Location) (fences []Fence) {
	for _, source := range p.sources {
		index := slices.IndexFunc(staged, func(target Location) bool { return target.Store == source.Store && target.Boot == source.Boot })
		if index >= 0 {
			fence := object.Fence{
				Object: staged[index].Object, Epoch: p.epoch, TruncateLength: p.size, IsComplete: true,
				CloneSource: source.Object, LinuxGrantEpoch: p.linuxGrantEpoch,
			}
			fences = append(fences, Fence{Fence: fence, Store: source.Store, Boot: source.Boot})
		}
	}
	return fences
}

// isClone reports whether result describes an object with all saved data of the source.
func (p ClonePlan) isClone(result FenceResult) bool {
	if result.Err != nil || result.Prefix != object.NewWholePrefix(p.epoch) || result.Status.Length < min(p.size, p.sources[0].MinimumLength) {
		return false
	}
	return p.verified == nil || result.Status.DamagedBlockCount > 0 || result.Status.HasSameContent(*p.verified)
}

// CloneOutcome describes the new objects of a clone. Its mirrors are valid only until the target next changes.
type CloneOutcome struct {
	// complete are those of clones that have content.
	clones, complete []*Mirror
	// stores are the servers of clones.
	stores []object.StoreID
	// content is nil if all clones are damaged. Each may then have the only copy of some block.
	content *object.Status
	// omitsBlockSource means that a mirror of the source has no clone. No repair of the target can take damaged blocks from it.
	omitsBlockSource bool
	// MinimumSize exceeds the size of the plan if a Linux host has saved an append since.
	MinimumSize uint64
}

// EvaluateClone returns ErrCloneFailed unless fences have made identical objects in minCopyCount failure domains.
func (f *File) EvaluateClone(plan ClonePlan, fences []Fence, results []FenceResult, minCopyCount int) (outcome CloneOutcome, _ error) {
	for index, fence := range fences {
		// A write, a later clone or a restart of its server drops a staged object.
		clone, status := f.findMirrorBySerial(fence.Object.Serial), results[index].Status
		if clone == nil || !plan.isClone(results[index]) {
			continue
		}
		outcome.stores = append(outcome.stores, clone.Store)
		if outcome.clones = append(outcome.clones, clone); outcome.content == nil && status.DamagedBlockCount == 0 {
			outcome.content = &status
		}
		if outcome.content != nil && status.HasSameContent(*outcome.content) {
			outcome.complete, outcome.MinimumSize = append(outcome.complete, clone), status.Length
		}
	}
	outcome.omitsBlockSource = plan.omitsBlockSource || len(outcome.clones) < len(plan.sources)
	if outcome.content == nil && !outcome.omitsBlockSource {
		outcome.complete = outcome.clones
	}
	if len(f.Mirrors) > 0 || len(plan.sources) > 0 && f.countDomains(outcome.complete) < minCopyCount {
		return CloneOutcome{}, ErrCloneFailed
	}
	return outcome, nil
}

// CompleteClone makes the new objects the file's mirrors. The caller sets the size in the same batch.
func (f *File) CompleteClone(outcome CloneOutcome) {
	if f.invalidateReaders(); len(outcome.clones) == 0 {
		return
	}
	f.Source = outcome.complete[0].Serial
	for _, clone := range outcome.clones {
		if clone.Coverage = CoverageLost; slices.Contains(outcome.complete, clone) {
			clone.Coverage = CoverageFull
		}
		f.Mirrors = append(f.Mirrors, *clone)
	}
	f.Extras = slices.DeleteFunc(f.Extras, func(extra Mirror) bool { return extra.Coverage != CoverageEmpty })
	f.LimitExtras(0)
	f.markChanged()
	if outcome.content == nil {
		f.IsUnverified = true
		f.addEvidence(EvidenceDamage, 0)
		return
	}
	f.Length, f.Digest = outcome.content.Length, outcome.content.Digest
	if len(f.Mirrors) != int(f.MirrorCount) {
		f.addEvidence(EvidenceMirrorCount, 0)
	} else if len(outcome.complete) < len(f.Mirrors) {
		f.addEvidence(EvidenceClone, 0)
	}
	f.ObserveServers() // The scan of a draining server's files may have ended.
}

// DropStagedObjects deletes those of staged that have not become mirrors.
func (f *File) DropStagedObjects(staged []Location) {
	f.dropExtras(func(extra *Mirror) bool {
		return slices.ContainsFunc(staged, func(location Location) bool { return location.Object.Serial == extra.Serial })
	})
}

// CloneAlternative says what another clone of a source could gain over one that lacks its second copy.
type CloneAlternative struct {
	// omitsMirror means that a complete mirror has no clone, and is on a server that has space and is not dead.
	omitsMirror bool
	// isAvailable means that a new clone would have two sources. hasNewSource means that one of them has returned since the plan.
	isAvailable, hasNewSource bool
	// isFinal means that the caller cannot clone again.
	isFinal bool
}

// WithoutRestart returns a for a caller that cannot clone again.
func (a CloneAlternative) WithoutRestart() CloneAlternative {
	return CloneAlternative{omitsMirror: a.omitsMirror, isFinal: true}
}

// FindCloneAlternative is called on the source of the clone with plan and outcome.
func (t *mirrorTrust) FindCloneAlternative(plan ClonePlan, outcome CloneOutcome) (alternative CloneAlternative) {
	current, err := t.PlanClone(plan.size)
	alternative.omitsMirror = t.findMirror(func(mirror *Mirror) bool {
		server := t.getServer(mirror)
		return mirror.IsComplete() && server.State != ServerDead && !server.IsFull && !slices.Contains(outcome.stores, mirror.Store)
	}) != nil
	alternative.isAvailable = err == nil && len(current.sources) >= MinimumMirrorCount
	alternative.hasNewSource = alternative.isAvailable && slices.ContainsFunc(current.sources, func(source Location) bool {
		return !slices.ContainsFunc(plan.sources, func(earlier Location) bool { return earlier.Store == source.Store && earlier.Boot == source.Boot })
	})
	return alternative
}

// CountCopiedBlocks returns the data blocks that the current round has found on the incomplete mirrors.
func (f *File) CountCopiedBlocks() (blockCount uint64) {
	for _, target := range f.selectMirrors(func(mirror *Mirror) bool { return !mirror.IsComplete() }) {
		blockCount += target.round.status.DataBlockCount
	}
	return blockCount
}

// CheckCloneRedundancy returns nil once the file survives the loss of a failure domain, and ErrMustWait while its repair can lead there.
// outcome is that of the file's CompleteClone. ErrCloneFailed asks for a new clone, which may need no copy.
func (f *File) CheckCloneRedundancy(outcome CloneOutcome, alternative CloneAlternative) error {
	f.ObserveServers()
	isStalled := f.round.stalledVersion != 0
	switch {
	case len(f.Mirrors) == 0 || f.countDomains(f.selectMirrors((*Mirror).IsComplete)) >= MinimumMirrorCount && !f.IsUnverified:
		return nil
	case f.hasDamagedSource() && outcome.omitsBlockSource:
		return ErrCloneFailed
	case f.hasDamagedSource():
		return nil // No repair can improve it.
	case len(f.selectWitnessedMirrors()) == 0 && alternative.isFinal:
		return ErrMustWait // The server of the only copy may return.
	case len(f.selectWitnessedMirrors()) == 0:
		return ErrCloneFailed
	case alternative.omitsMirror && (alternative.hasNewSource || alternative.isAvailable && isStalled),
		alternative.isAvailable && f.findMirror((*Mirror).isSuspended) != nil:
		return ErrCloneFailed
	case isStalled && !alternative.omitsMirror: // An outage is never a lack of space.
		return f.explainShortage()
	}
	return ErrMustWait
}
