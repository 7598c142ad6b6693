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
func (p *repairPlanner) planRepair() Action {
	if p.isSuspensionOver() {
		p.resumeTargets()
	}
	// A server that refused the healing may have space again.
	hasServerChanged := p.round.stalledVersion != 0 && p.round.stalledVersion != p.environment.GetRegistryVersion()
	if p.trust.hasNewBlockSource() || p.hasDamagedSource() && hasServerChanged {
		p.resetRound()
	}
	if p.mustRemovePendingAppend() {
		p.tail.truncatePendingAppend()
	}
	if fences := p.listRepairFences(); len(fences) > 0 {
		return Action{Kind: ActionFence, Fences: fences}
	}
	if action, isNeeded := p.trust.planLeaseExpiry(); isNeeded {
		return action
	}
	if p.HasIntent() && !p.grants.releaseRevokedIntent() {
		return Action{Blocker: Blocker{Cause: BlockedByNoSource}}
	}
	p.placer.dropTargetsOnFullServers()
	if !p.round.hasSource() {
		if p.trust.promoteExtraUnless(func(mirror *Mirror) bool { return mirror.canSupplyData() && !mirror.isDamaged() }) {
			return p.planRepair()
		}
		p.trust.adoptCandidate()
		if action := p.establishSource(); !p.round.hasSource() {
			if action.Kind == ActionCopy && p.tail.removeTailBeforeCopy(action.Copy) {
				return p.planRepair()
			}
			return action
		}
		if p.mustRemovePendingAppend() {
			return p.planRepair()
		}
	}

	// No copy from a damaged source completes a lost mirror, so it can join a layout only as a partial one.
	lost := p.selectMirrors(func(mirror *Mirror) bool { return mirror.Coverage == CoverageLost && mirror.round.isExhausted })
	if len(lost) > 0 && p.grants.hasWaitingWriter() && !p.placer.canGrantDegraded() {
		p.recycleMirrors(lost)
	}

	source := p.findMirrorBySerial(p.Source)
	var identical, targets []*Mirror
	for _, mirror := range p.selectMirrors((*Mirror).isFenced) {
		isIdentical := mirror == source || mirror.round.status.HasSameContent(source.round.status)
		if isIdentical {
			p.trust.publish(mirror)
			mirror.isDamageReported = mirror.isDamaged()
		}
		p.trust.confirmSuspectMirror(mirror, source)
		if p.trust.confirmReplacedMirror(mirror, source) {
			p.resetRound()
			return p.planRepair()
		}
		switch {
		case !p.placer.isRetained(mirror):
		case isIdentical || mirror.round.isExhausted:
			identical = append(identical, mirror)
		case p.getServer(mirror).isWritable() && !mirror.isSuspended():
			targets = append(targets, mirror)
		}
	}
	p.trust.recordDecidedContent(source)
	identical = p.selectOnePerDomain(identical)
	targets = slices.DeleteFunc(targets, func(target *Mirror) bool { return sharesDomain(p.environment, target, identical) })
	peers := slices.Concat(identical, targets)
	switch count := int(p.MirrorCount); {
	case len(identical) >= count && source.isDamaged():
		// identical may count a replaced mirror, which no layout can list. Writers need the current one.
		if suspects := p.selectMirrors(p.canConfirmByCopy); len(suspects) > 0 {
			return p.planTargetCopy(source, suspects)
		}
		return p.stall(Blocker{Cause: BlockedByDamage})
	case len(identical) >= count && p.grants.hasWaitingWriter() && p.placer.canOmitFullMirrors(identical[:count]):
		// The writer can continue without the full mirror only during a repair.
		return p.stall(Blocker{Cause: BlockedByNoTarget})
	case len(identical) >= count:
		p.completeRepair(identical[:count])
		return Action{}
	case p.countDomains(peers) < count && (p.addTarget(peers) || p.placer.keepLeavingMirror(source, peers)):
		return p.planRepair()
	case len(targets) == 0:
		placement := p.placer.makePlacement(peers, nil)
		action := p.stall(p.explainMissingTarget())
		if action.Blocker.Cause == BlockedByNoTarget {
			p.missingTarget = &placement
		}
		return action
	}
	// A target outside the layout never catches up with a steady writer, and it can join only
	// once two mirrors are complete. A partial mirror is therefore finished even if it must leave.
	if p.trust.CountAvailableCopies() < MinimumMirrorCount && !slices.ContainsFunc(targets, (*Mirror).canJoinLayout) {
		targets = append(targets, p.selectMirrors(func(mirror *Mirror) bool {
			return p.isUnfinishedPartialMirror(mirror) && mirror.canJoinLayout()
		})...)
	}
	return p.planTargetCopy(source, targets)
}

// isUnfinishedPartialMirror reports whether mirror is partial, was in the latest layout, and can take another copy.
func (p *repairPlanner) isUnfinishedPartialMirror(mirror *Mirror) bool {
	canTakeCopy := mirror.isFenced() && !mirror.round.isExhausted && !mirror.isSuspended() && p.getServer(mirror).isWritable()
	return mirror.Coverage == CoveragePartial && mirror.ReceivesWrites() && canTakeCopy
}

// canConfirmByCopy reports whether a finished copy would let confirmSuspectMirror accept mirror.
func (p *repairPlanner) canConfirmByCopy(mirror *Mirror) bool {
	return p.isUnfinishedPartialMirror(mirror) && mirror.IsSuspect && mirror.canSupplyData()
}

// addTarget adds a copy target outside the failure domains of peers, unless too many have failed.
func (p *repairPlanner) addTarget(peers []*Mirror) bool {
	return len(p.selectMirrors((*Mirror).isSuspended)) < maxSuspendedCount && p.placer.addMirror(CoverageEmpty, peers)
}

// planTargetCopy copies to the target that should be closest to the source. A
// waiting writer resumes once every target has had its share of the pause.
func (p *repairPlanner) planTargetCopy(source *Mirror, targets []*Mirror) Action {
	p.round.stalledVersion = 0
	p.tail.prepareCopyOfPendingAppend()
	isFormerMirror := func(mirror *Mirror) bool {
		return mirror.Coverage == CoverageFull || mirror.Coverage == CoverageLost
	}
	target := targets[max(0, slices.IndexFunc(targets, isFormerMirror))]
	if p.hasPauseFailed && !p.grants.hasWaitingWriter() && p.environment.Now().Before(p.copyRetryTime) {
		return Action{Kind: ActionWait, Until: p.copyRetryTime}
	}
	if !p.grants.hasWaitingWriter() || !p.placer.canGrantDegraded() || slices.ContainsFunc(targets, p.placer.lacksRoomForWriter) {
		return p.planCopy(object.CopyDifferences, p.chooseCopySource(source, target), target)
	}
	if p.hasPauseFailed {
		p.round.endPause()
		return Action{}
	}
	if target.round.copyCount > 0 {
		target = slices.MinFunc(targets, func(a, b *Mirror) int { return cmp.Compare(a.round.copyCount, b.round.copyCount) })
	}
	isBudgetSpent := !p.round.copyStart.IsZero() && p.environment.Now().Sub(p.round.copyStart) >= p.timing.PauseBudget
	if target.round.copyCount > 0 || isBudgetSpent {
		// Only a target that joins the layout keeps its progress, so each pause copies to one.
		joining := slices.DeleteFunc(slices.Clone(targets), func(mirror *Mirror) bool { return !mirror.canJoinLayout() })
		if len(joining) == 0 || slices.ContainsFunc(joining, func(mirror *Mirror) bool { return mirror.round.copyCount > 0 }) {
			p.round.endPause()
			return Action{}
		}
		target = joining[0]
	}
	action := p.planCopy(object.CopyDifferences, p.chooseCopySource(source, target), target)
	action.Copy.Budget /= time.Duration(len(targets))
	if p.findMirror(func(mirror *Mirror) bool {
		return mirror.ReceivesWrites() && !mirror.isFenced() && p.getServer(mirror).IsSlow
	}) != nil {
		action.Copy.Budget /= slowDiskPauseDivisor
	}
	action.Copy.IsPause = true
	return action
}

// FindDuePause reports whether the next Plan would recall a writer only to continue
// an unfinished copy, and returns the server that the copy reads from. The recall
// that follows new evidence is no such pause: its writer may depend on a failed server.
func (p *repairPlanner) FindDuePause() (source object.StoreID, isDue bool) {
	mirror := p.findMirrorBySerial(p.Source)
	if p.trust.evidenceAge != evidenceBeforeGrant || !p.HasIntent() || p.grants.holder.state != holderActive || mirror == nil || p.environment.Now().Before(p.trust.pauseTime) {
		return 0, false
	}
	return mirror.Store, true
}

// PostponePause moves the pause that FindDuePause has reported to delay from now.
func (p *repairPlanner) PostponePause(delay time.Duration) {
	p.trust.pauseTime = p.environment.Now().Add(delay)
}

func (p *repairPlanner) planCopy(mode object.CopyMode, source, target *Mirror) Action {
	budget := p.timing.PauseBudget
	if mode == object.CopyWrittenRanges {
		// Each overlay first examines the ranges of the earlier ones again, and no writer can resume between two.
		budget <<= min(target.round.copyCount, maxOverlayDoublingCount)
	}
	return Action{Kind: ActionCopy, Copy: Copy{
		Mode: mode, Epoch: p.round.epoch, Source: p.Locate(source), Target: p.Locate(target), Length: source.round.status.Length,
		Budget: budget, IsUrgent: p.grants.hasWaitingWriter() || p.CloneWaiter == ClientWaiter || mode != object.CopyDifferences,
		Prefix: p.trust.choosePrefixForCopy(source, target), IsSourceCurrent: source.ReceivesWrites(), Origin: source.round.origin,
	}}
}

// ApplyCopy records the result of a copy that StartCopy allowed. After an error
// the copy may still be running, so a new round fences it before any grant.
func (p *repairPlanner) ApplyCopy(started Copy, reply object.CopyResult, err error) {
	p.round.endCopy()
	if started.Mode == object.CopyDifferences {
		p.tail.checkCopyOfPendingAppend(reply, err)
	}
	p.trust.ObserveServers()
	source, target := p.findMirrorBySerial(started.Source.Object.Serial), p.findMirrorBySerial(started.Target.Object.Serial)
	if source == nil || target == nil {
		p.resetRound()
		return
	}
	if err == nil {
		p.recordEvent(Event{Kind: EventCopy, Store: target.Store, Value: reply.BytesCopied})
	}
	if started.Epoch != p.round.epoch {
		return
	}
	isDifferent := started.Mode == object.CopyDifferences && !source.isDamaged() && !reply.Target.HasSameContent(reply.Source)
	if err != nil || reply.Source != source.round.status || reply.IsFinished && isDifferent {
		p.recordCopyFailure(started, target, err)
		return
	}
	target.failures, p.hasPauseFailed = copyFailures{}, false
	target.round.status, target.round.prefix = reply.Target, reply.TargetPrefix
	target.round.copyCount++
	switch {
	case !reply.IsFinished:
	case started.Mode == object.CopyDifferences:
		target.round.isExhausted = source.isDamaged()
	case target.Until == 0:
		source.round.hasHealed = true
	default:
		target.Until, target.IsSuspect = source.Until, target.IsSuspect && source.Until != 0
		p.markChanged()
	}
}

// completeRepair keeps the given identical mirrors and drops all others.
func (p *repairPlanner) completeRepair(kept []*Mirror) {
	status := kept[0].round.status
	keptValues := make([]Mirror, len(kept))
	for index, mirror := range kept {
		keptValues[index] = *mirror
	}
	p.dropMirrors(func(mirror *Mirror) bool { return !slices.Contains(keptValues, *mirror) })
	if p.findMirrorBySerial(p.Source) == nil {
		p.Source = p.Mirrors[0].Serial
	}
	for index := range p.Mirrors {
		p.Mirrors[index].failures = copyFailures{}
	}
	p.suspensionEnd, p.missingTarget, p.hasOverlayMetDamage = time.Time{}, nil, false
	p.placer.sharedBytesByStore = nil
	p.recordEvent(Event{Kind: EventVerified, Value: status.Length})
	p.effects.IsRepairComplete = p.Evidence != EvidenceClone
	// Readers may have cached unsaved bytes from a mirror that was overwritten or dropped.
	p.effects.IsContentChanged = p.effects.IsContentChanged || p.IsUnverified
	p.markVerified(status)
}

// mustRemovePendingAppend reports whether a repair must remove the pending append before its next
// step: a copy may have torn it, or its writer is about to repeat it. The range can hold
// several writes, so a removal after that writer's next grant could take one that it counts as final.
func (p *repairPlanner) mustRemovePendingAppend() bool {
	mayBeTorn := p.PendingAppend.MayBeCopied && !p.tail.areCopiesWhole
	return mayBeTorn || p.hasPendingAppend() && p.round.hasSource() && p.grants.reservation.willRepeat
}
