package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// repairPlanner takes a file through the rounds of a verification or a repair; see repairRound.
// Its own fields are what one round must remember of the earlier ones, so that it does not repeat their failure.
//
// Invariant: a round fences every reachable mirror, then releases a revoked intent, then chooses the
// source, and only then copies from it. A source chosen before the fences could lack a write that
// the old writer still saves. StartCopy checks that order again.
type repairPlanner struct {
	*fileState
	placer *mirrorPlacer
	trust  *mirrorTrust
	tail   *tailTracker
	grants *grantQueue

	// missingTarget is the placement for which the stalled repair found no server, or nil.
	missingTarget *Placement
	// hasPauseFailed means that the latest copy since the latest grant has failed.
	hasPauseFailed bool
	// copyRetryTime is the end of the time after a failed copy in which a refused writer can ask again before the next one starts.
	copyRetryTime time.Time
	// hasOverlayMetDamage means that a damaged block has failed a CopyWrittenRanges.
	hasOverlayMetDamage bool
	// suspensionEnd is zero unless a target is suspended; see copyfailure.go.
	suspensionEnd time.Time
	// CloneWaiter is who waits for the second copy of the file, if that is a new clone.
	CloneWaiter CloneWaiter
}

// Plan advances the file as far as it can without I/O and returns the next
// step. The caller performs one action of a file at a time.
func (p *repairPlanner) Plan() Action {
	p.grants.extendDeadlinesByPause()
	action := p.planMirrors()
	if p.grants.isReservationUnclaimed() {
		action = p.planReservationTimeout(action)
	}
	p.grants.recordPausedDuration()
	return action
}

func (p *repairPlanner) planMirrors() Action {
	p.trust.ObserveServers()
	if p.HasIntent() && !p.grants.holder.isRevoked() {
		if action := p.planWhileHeld(); !p.grants.holder.isRevoked() {
			return action
		}
	}
	if p.IsVerified() {
		p.tail.RemoveTornAppend()
	}
	if p.IsVerified() {
		if action := p.planExtras(); p.IsVerified() {
			return p.postponeCall(action)
		}
	}
	p.round.resumePause()
	if mirror := p.findMirror(func(mirror *Mirror) bool { return p.getServer(mirror).State == ServerConnecting }); mirror != nil {
		return blockOnServer(mirror)
	}
	var action Action
	if p.Evidence == 0 {
		action = p.planVerification()
	}
	if p.Evidence != 0 {
		action = p.trust.explainQuarantine(p.planRepair())
		if action.Blocker.Cause == BlockedByRevokedWrites && p.trust.acceptUndoneMirrors() {
			return p.planMirrors()
		}
		p.round.recordBlocker(action.Blocker.Cause)
		if p.trust.isDataLost() {
			p.trust.recoverSalvagedSize()
		}
		if p.HasUndecidedWrites && p.trust.isDataLost() {
			p.HasUndecidedWrites = false
			p.markChanged()
		}
	}
	if p.IsVerified() {
		return p.planMirrors() // A repair may have interrupted the copy to an extra mirror.
	}
	return p.postponeCall(action)
}

// planWhileHeld returns the next step for a file whose holder is not revoked.
func (p *repairPlanner) planWhileHeld() Action {
	hasRepairWork := p.Evidence != 0 && !p.isStalled()
	if hasRepairWork || p.grants.needsRecall() {
		return p.grants.planRecall(hasRepairWork)
	}
	if suspended := p.findMirror((*Mirror).isSuspended); suspended != nil && p.Evidence != 0 {
		return Action{Kind: ActionWait, Until: p.suspensionEnd, Blocker: blockOnFailedCopy(suspended)}
	}
	// A file that was placed on too few servers is stalled without any round, which would report that.
	if p.Evidence == EvidenceMirrorCount && len(p.Mirrors) < int(p.MirrorCount) {
		return Action{Blocker: Blocker{Cause: BlockedByNoTarget}}
	}
	return Action{}
}

// postponeCall returns the step that must precede a fence or a copy, or else action.
func (p *repairPlanner) postponeCall(action Action) Action {
	if action.Kind != ActionFence && action.Kind != ActionCopy {
		return action
	}
	if p.environment.Now().Before(p.round.notBefore) {
		return Action{Kind: ActionWait, Until: p.round.notBefore}
	}
	if p.durableVersion < p.version {
		return Action{Kind: ActionSync, Version: p.version}
	}
	return action
}

// ApplySync records that the record of an ActionSync is durable.
func (p *repairPlanner) ApplySync(action Action) {
	p.durableVersion = max(p.durableVersion, action.Version)
}

// planVerification fences and compares the mirrors of a file without evidence.
// A difference, or an outage that holds up a truncate, a revocation or the size of unfinished writes, is evidence.
func (p *repairPlanner) planVerification() Action {
	if mirror := p.findMirror(func(mirror *Mirror) bool { return p.getServer(mirror).State != ServerUp }); mirror != nil {
		if p.HasIntent() || p.InterruptedWriter != 0 || p.findMirror((*Mirror).hasTruncate) != nil {
			p.trust.addOutageEvidence(mirror.Store)
		}
		return blockOnServer(mirror)
	}
	if fences := p.listMissingFences(object.FenceToVerify); len(fences) > 0 {
		return Action{Kind: ActionFence, Fences: fences}
	}
	if p.HasIntent() {
		p.grants.releaseRevokedIntent()
	}
	status := p.Mirrors[0].round.status
	if mirror := p.findMirror(func(mirror *Mirror) bool { return !mirror.round.status.HasSameContent(status) }); mirror != nil {
		p.trust.addEvidence(EvidenceDivergence, mirror.Store)
		return Action{}
	}
	p.markVerified(status)
	return Action{}
}

// markVerified records that all mirrors durably hold the content that status describes.
func (p *repairPlanner) markVerified(status object.Status) {
	for index := range p.Mirrors {
		p.Mirrors[index].IsSuspect = false
		p.Mirrors[index].clearUnwitnessedWrites()
	}
	if p.Length != status.Length || p.Digest != status.Digest {
		p.LimitExtras(0)
	}
	p.Length, p.Digest = status.Length, status.Digest
	p.IsUnverified, p.Evidence, p.HasUndecidedWrites = false, 0, false
	p.Adopted, p.isContentDecided = AdoptedContent{}, false
	p.tail.recoverSize(status.Length)
	p.resetRound()
	p.markChanged()
	p.effects.HasBecomeVerified = true
	p.effects.DataBytes = status.DataBlockCount * object.BlockSize
}

// listMissingFences returns a fence for each reachable mirror that this round has not fenced.
func (p *repairPlanner) listMissingFences(purpose object.FencePurpose) []Fence {
	return p.listFences(purpose, p.selectMirrors(func(*Mirror) bool { return true }))
}

// listFences is listMissingFences for the given mirrors.
func (p *repairPlanner) listFences(purpose object.FencePurpose, mirrors []*Mirror) []Fence {
	var fences []Fence
	for _, mirror := range mirrors {
		if mirror.isFenced() || p.getServer(mirror).State != ServerUp {
			continue
		}
		if p.round.epoch == 0 {
			p.round.epoch = p.environment.AllocateEpoch()
		}
		fences = append(fences, Fence{
			Fence: object.Fence{
				Object: p.Locate(mirror).Object, Epoch: p.round.epoch, Purpose: purpose, IsComplete: isCertainlyComplete(mirror),
				TruncateLength: mirror.TruncateLength, Undo: p.trust.planUndo(mirror), ListsWrites: p.HasIntent() && mirror.ReceivesWrites(),
			},
			Store: mirror.Store, Boot: mirror.Boot, QueriesWrittenRanges: mirror.Coverage == CoverageCandidate,
		})
	}
	return fences
}

// ApplyFences records the results of an ActionFence, one for each fence.
// recordedSize is the inode's size. Results that a grant, a truncate or new
// evidence has overtaken are discarded.
func (p *repairPlanner) ApplyFences(action Action, results []FenceResult, recordedSize uint64) {
	p.trust.ObserveServers()
	for index, fence := range action.Fences {
		// A later round cannot list these writes again.
		if writes := results[index].Writes; len(writes) > 0 && p.HasIntent() {
			p.trust.fencedWrites = &writes
		}
		mirror := p.findMirrorBySerial(fence.Object.Serial)
		if fence.Epoch != p.round.epoch || mirror == nil {
			continue
		}
		if results[index].Err != nil {
			p.round.notBefore = p.environment.Now().Add(p.timing.RetryDelay)
			continue
		}
		p.round.recordedSize = recordedSize
		mirror.round = mirrorRound{fenceEpoch: fence.Epoch, status: results[index].Status, prefix: results[index].Prefix, origin: results[index].Origin}
		if mirror.hasTruncate() {
			mirror.TruncateLength = object.NoTruncate
			p.markChanged()
		}
		if p.Evidence != 0 {
			p.recordEvent(Event{Kind: EventFence, Store: mirror.Store, Value: uint64(fence.Epoch)})
		}
		p.trust.checkUnfencedState(mirror)
		p.trust.checkAgainstRecord(mirror)
		p.trust.checkCandidate(mirror, results[index].HasWrittenRanges)
	}
	if p.InterruptedWriter != 0 && !p.HasIntent() && !p.MayHaveSavedTail {
		p.effects.InterruptedWrite = p.grants.findLastWrite()
	}
}

// planReservationTimeout ends an unclaimed reservation after getReservationTimeout.
// action is the plan apart from that.
//
// A due verification comes first, because it recovers the size of the unfinished writes
// for the next writer. A repair does so before any grant, and may take long.
func (p *repairPlanner) planReservationTimeout(action Action) Action {
	now := p.environment.Now()
	deadline := p.grants.updateReservationDeadline(now)
	isIdle := action.Kind == ActionNone
	switch isExpired := !now.Before(deadline); {
	case isExpired && (isIdle || p.Evidence != 0):
		p.grants.expireReservation()
		return p.planMirrors() // A fence or a copy must wait until the changed record is durable.
	case isIdle:
		return Action{Kind: ActionWait, Until: deadline, Blocker: action.Blocker}
	}
	return action
}
