package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// slowDiskPauseDivisor shortens the pause in which a writer leaves a slow disk.
// That writer has already waited for the detection, which takes about 1.7 s.
const slowDiskPauseDivisor = 8

// maxOverlayDoublingCount limits the budget of a CopyWrittenRanges to about a minute.
const maxOverlayDoublingCount = 7

// planRepair takes a file with evidence through fence, release, source choice,
// copy and comparison. An unreachable target is kept, so its progress survives a restart.
func (f *File) planRepair() Action {
	if f.isSuspensionOver() {
		f.resumeTargets()
	}
	// A server that refused the healing may have space again.
	hasServerChanged := f.stalledVersion != 0 && f.stalledVersion != f.environment.GetRegistryVersion()
	if f.hasNewBlockSource() || f.hasDamagedSource() && hasServerChanged {
		f.resetRound()
	}
	if f.mustRemovePendingAppend() {
		f.truncatePendingAppend()
	}
	if fences := f.listRepairFences(); len(fences) > 0 {
		return Action{Kind: ActionFence, Fences: fences}
	}
	if action, isNeeded := f.planLeaseExpiry(); isNeeded {
		return action
	}
	if f.HasIntent() && !f.releaseRevokedIntent() {
		return Action{Blocker: Blocker{Cause: BlockedByNoSource}}
	}
	f.dropTargetsOnFullServers()
	if !f.round.hasSource {
		if f.promoteExtraUnless(func(mirror *Mirror) bool { return mirror.canSupplyData() && !mirror.isDamaged() }) {
			return f.planRepair()
		}
		f.adoptCandidate()
		if action := f.establishSource(); !f.round.hasSource {
			if action.Kind == ActionCopy && f.removeTailBeforeCopy(action.Copy) {
				return f.planRepair()
			}
			return action
		}
		if f.mustRemovePendingAppend() {
			return f.planRepair()
		}
	}

	source := f.findMirrorBySerial(f.Source)
	var identical, targets []*Mirror
	for _, mirror := range f.selectMirrors((*Mirror).isFenced) {
		isIdentical := mirror == source || mirror.round.status.HasSameContent(source.round.status)
		if isIdentical {
			f.publish(mirror)
			mirror.isDamageReported = mirror.isDamaged()
		}
		f.confirmPartialMirror(mirror)
		switch {
		case !f.isRetained(mirror):
		case isIdentical || mirror.round.isExhausted:
			identical = append(identical, mirror)
		case f.getServer(mirror).isWritable() && !mirror.isSuspended():
			targets = append(targets, mirror)
		}
	}
	identical = f.selectOnePerDomain(identical)
	targets = slices.DeleteFunc(targets, func(target *Mirror) bool { return sharesDomain(f.environment, target, identical) })
	peers := slices.Concat(identical, targets)
	switch count := int(f.MirrorCount); {
	case len(identical) >= count && source.isDamaged():
		return f.stall(Blocker{Cause: BlockedByDamage})
	case len(identical) >= count && f.hasWaitingWriter() && f.canOmitFullMirrors(identical[:count]):
		// The writer can continue without the full mirror only during a repair.
		return f.stall(Blocker{Cause: BlockedByNoTarget})
	case len(identical) >= count:
		f.completeRepair(identical[:count])
		return Action{}
	case f.countDomains(peers) < count && (f.addTarget(peers) || f.keepLeavingMirror(source, peers)):
		return f.planRepair()
	case len(targets) == 0:
		placement := f.makePlacement(peers, nil)
		action := f.stall(f.explainMissingTarget())
		if action.Blocker.Cause == BlockedByNoTarget {
			f.missingTarget = &placement
		}
		return action
	}
	// A target outside the layout never catches up with a steady writer, and it can join only
	// once two mirrors are complete. A partial mirror is therefore finished even if it must leave.
	if f.CountAvailableCopies() < MinimumMirrorCount && !slices.ContainsFunc(targets, (*Mirror).canJoinLayout) {
		targets = append(targets, f.selectMirrors(func(mirror *Mirror) bool {
			return mirror.Coverage == CoveragePartial && mirror.canJoinLayout() && mirror.isFenced() &&
				!mirror.round.isExhausted && !mirror.isSuspended() && f.getServer(mirror).isWritable()
		})...)
	}
	return f.planTargetCopy(source, targets)
}

// hasNewBlockSource reports whether a mirror that may hold the source's damaged blocks
// has become reachable since the source was chosen, or accepts copies again.
func (f *File) hasNewBlockSource() bool {
	return f.hasDamagedSource() && f.findMirror(func(mirror *Mirror) bool {
		isNew := !mirror.isFenced() || mirror.round.hasRefusedCopies && !f.refusesCopies(mirror)
		return mirror.Coverage != CoverageEmpty && isNew && f.getServer(mirror).State == ServerUp
	}) != nil
}

// addTarget adds a copy target outside the failure domains of peers, unless too many have failed.
func (f *File) addTarget(peers []*Mirror) bool {
	return len(f.selectMirrors((*Mirror).isSuspended)) < maxSuspendedCount && f.addMirror(CoverageEmpty, peers)
}

func (f *File) explainMissingTarget() Blocker {
	if suspended := f.findMirror((*Mirror).isSuspended); suspended != nil {
		return blockOnFailedCopy(suspended)
	}
	return Blocker{Cause: BlockedByNoTarget}
}

// stall ends the pause of a repair that can do no more until a server changes.
func (f *File) stall(blocker Blocker) Action {
	// No copy will complete the append, and a lock would wait for its removal, which needs this round.
	if f.round.hasSource && f.HasAbandonedAppend() {
		f.truncatePendingAppend()
		return f.planRepair()
	}
	f.round.isPauseOver = true
	f.stalledVersion, f.missingTarget = f.environment.GetRegistryVersion(), nil
	return Action{Blocker: blocker}
}

// isStalled reports whether the cause of the latest stall persists. The registry version does not cover free space.
func (f *File) isStalled() bool {
	if f.stalledVersion != f.environment.GetRegistryVersion() || f.isSuspensionOver() || f.isDamageRetryDue() {
		return false
	}
	if f.missingTarget == nil || f.missingTarget.RequiredBytes == 0 {
		return true
	}
	_, hasTarget := f.environment.ChooseServer(*f.missingTarget)
	return !hasTarget
}

// planTargetCopy copies to the target that should be closest to the source. A
// waiting writer resumes once every target has had its share of the pause.
func (f *File) planTargetCopy(source *Mirror, targets []*Mirror) Action {
	f.stalledVersion = 0
	f.prepareCopyOfPendingAppend()
	isFormerMirror := func(mirror *Mirror) bool {
		return mirror.Coverage == CoverageFull || mirror.Coverage == CoverageLost
	}
	target := targets[max(0, slices.IndexFunc(targets, isFormerMirror))]
	if f.hasPauseFailed && !f.hasWaitingWriter() && f.environment.Now().Before(f.copyRetryTime) {
		return Action{Kind: ActionWait, Until: f.copyRetryTime}
	}
	if !f.hasWaitingWriter() || !f.canGrantDegraded() || slices.ContainsFunc(targets, f.lacksRoomForWriter) {
		return f.planCopy(object.CopyDifferences, f.chooseCopySource(source, target), target)
	}
	if f.hasPauseFailed {
		f.round.isPauseOver = true
		return Action{}
	}
	if target.round.copyCount > 0 {
		target = slices.MinFunc(targets, func(a, b *Mirror) int { return cmp.Compare(a.round.copyCount, b.round.copyCount) })
	}
	isBudgetSpent := !f.round.copyStart.IsZero() && f.environment.Now().Sub(f.round.copyStart) >= f.timing.PauseBudget
	if target.round.copyCount > 0 || isBudgetSpent {
		// Only a target that joins the layout keeps its progress, so each pause copies to one.
		joining := slices.DeleteFunc(slices.Clone(targets), func(mirror *Mirror) bool { return !mirror.canJoinLayout() })
		if len(joining) == 0 || slices.ContainsFunc(joining, func(mirror *Mirror) bool { return mirror.round.copyCount > 0 }) {
			f.round.isPauseOver = true
			return Action{}
		}
		target = joining[0]
	}
	action := f.planCopy(object.CopyDifferences, f.chooseCopySource(source, target), target)
	action.Copy.Budget /= time.Duration(len(targets))
	if f.findMirror(func(mirror *Mirror) bool {
		return mirror.ReceivesWrites() && !mirror.isFenced() && f.getServer(mirror).IsSlow
	}) != nil {
		action.Copy.Budget /= slowDiskPauseDivisor
	}
	action.Copy.IsPause = true
	return action
}

// FindDuePause reports whether the next Plan would recall a writer only to continue
// an unfinished copy, and returns the server that the copy reads from. The recall
// that follows new evidence is no such pause: its writer may depend on a failed server.
func (f *File) FindDuePause() (source object.StoreID, isDue bool) {
	mirror := f.findMirrorBySerial(f.Source)
	if !f.isPauseOptional || !f.HasIntent() || f.holder != holderActive || mirror == nil || f.environment.Now().Before(f.pauseAt) {
		return 0, false
	}
	return mirror.Store, true
}

// PostponePause moves the pause that FindDuePause has reported to delay from now.
func (f *File) PostponePause(delay time.Duration) { f.pauseAt = f.environment.Now().Add(delay) }

func (f *File) planCopy(mode object.CopyMode, source, target *Mirror) Action {
	budget := f.timing.PauseBudget
	if mode == object.CopyWrittenRanges {
		// Each overlay first examines the ranges of the earlier ones again, and no writer can resume between two.
		budget <<= min(target.round.copyCount, maxOverlayDoublingCount)
	}
	return Action{Kind: ActionCopy, Copy: Copy{
		Mode: mode, Epoch: f.round.epoch, Source: f.Locate(source), Target: f.Locate(target), Length: source.round.status.Length,
		Budget: budget, IsUrgent: f.hasWaitingWriter() || mode != object.CopyDifferences,
	}}
}

// ApplyCopy records the result of a copy that StartCopy allowed. After an error
// the copy may still be running, so a new round fences it before any grant.
func (f *File) ApplyCopy(started Copy, reply object.CopyResult, err error) {
	f.isCopying = false
	if started.Mode == object.CopyDifferences {
		f.checkCopyOfPendingAppend(reply, err)
	}
	f.ObserveServers()
	source, target := f.findMirrorBySerial(started.Source.Object.Serial), f.findMirrorBySerial(started.Target.Object.Serial)
	if source == nil || target == nil {
		f.resetRound()
		return
	}
	if err == nil {
		f.recordEvent(Event{Kind: EventCopy, Store: target.Store, Value: reply.BytesCopied})
	}
	if started.Epoch != f.round.epoch {
		return
	}
	isDifferent := started.Mode == object.CopyDifferences && !source.isDamaged() && !reply.Target.HasSameContent(reply.Source)
	if err != nil || reply.Source != source.round.status || reply.IsFinished && isDifferent {
		f.recordCopyFailure(started, target, err)
		return
	}
	target.failures, f.hasPauseFailed = copyFailures{}, false
	target.round.status = reply.Target
	target.round.copyCount++
	switch {
	case !reply.IsFinished:
	case started.Mode == object.CopyDifferences:
		target.round.isExhausted = source.isDamaged()
	case target.Until == 0:
		source.round.hasHealed = true
	default:
		target.Until, target.IsSuspect = source.Until, target.IsSuspect && source.Until != 0
		f.markChanged()
	}
}

// completeRepair keeps the given identical mirrors and drops all others.
func (f *File) completeRepair(kept []*Mirror) {
	status := kept[0].round.status
	keptValues := make([]Mirror, len(kept))
	for index, mirror := range kept {
		keptValues[index] = *mirror
	}
	f.dropMirrors(func(mirror *Mirror) bool { return !slices.Contains(keptValues, *mirror) })
	if f.findMirrorBySerial(f.Source) == nil {
		f.Source = f.Mirrors[0].Serial
	}
	for index := range f.Mirrors {
		f.Mirrors[index].failures = copyFailures{}
	}
	f.suspensionEnd, f.missingTarget, f.hasOverlayMetDamage = time.Time{}, nil, false
	f.recordEvent(Event{Kind: EventVerified, Value: status.Length})
	f.effects.IsRepairComplete = true
	// Readers may have cached unsaved bytes from a mirror that was overwritten or dropped.
	f.effects.IsContentChanged = f.effects.IsContentChanged || f.IsUnverified
	f.markVerified(status)
}
