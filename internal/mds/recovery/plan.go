package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// Plan advances the file as far as it can without I/O and returns the next
// step. The caller performs one action of a file at a time.
func (f *File) Plan() Action {
	if f.hadDeadline {
		f.extendDeadlinesByPause()
	}
	action := f.planMirrors()
	if f.isReservationUnclaimed() {
		action = f.planReservationTimeout(action)
	}
	f.hadDeadline = f.holder == holderRecalled || !f.reservation.deadline.IsZero()
	if f.hadDeadline {
		f.pausedDuration = f.timing.GetPausedDuration()
	}
	return action
}

// extendDeadlinesByPause keeps a pause of the server from counting against a client, whose
// return or request may be waiting in a socket buffer.
func (f *File) extendDeadlinesByPause() {
	pause := max(0, f.timing.GetPausedDuration()-f.pausedDuration)
	if f.holder == holderRecalled {
		f.holderTime = f.holderTime.Add(pause)
	}
	if !f.reservation.deadline.IsZero() {
		f.reservation.deadline = f.reservation.deadline.Add(pause)
	}
}

func (f *File) planMirrors() Action {
	f.ObserveServers()
	if f.HasIntent() && f.holder != holderRevoked {
		if action := f.planRecall(); f.holder != holderRevoked {
			return action
		}
	}
	if f.IsVerified() {
		f.RemoveTornAppend()
	}
	if f.IsVerified() {
		if action := f.planExtras(); f.IsVerified() {
			return f.postponeCall(action)
		}
	}
	f.round.isPauseOver = false
	if mirror := f.findMirror(func(mirror *Mirror) bool { return f.getServer(mirror).State == ServerConnecting }); mirror != nil {
		return blockOnServer(mirror)
	}
	var action Action
	if f.Evidence == 0 {
		action = f.planVerification()
	}
	if f.Evidence != 0 {
		action = f.explainQuarantine(f.planRepair())
		f.round.hasNoSource = action.Blocker.Cause == BlockedByNoSource
		if f.isDataLost() {
			f.recoverSalvagedSize()
		}
		if f.HasUndecidedWrites && f.isDataLost() {
			f.HasUndecidedWrites = false
			f.markChanged()
		}
	}
	if f.IsVerified() {
		return f.planMirrors() // A repair may have interrupted the copy to an extra mirror.
	}
	return f.postponeCall(action)
}

// postponeCall returns the step that must precede a fence or a copy, or else action.
func (f *File) postponeCall(action Action) Action {
	if action.Kind != ActionFence && action.Kind != ActionCopy {
		return action
	}
	if f.environment.Now().Before(f.notBefore) {
		return Action{Kind: ActionWait, Until: f.notBefore}
	}
	if f.durableVersion < f.version {
		return Action{Kind: ActionSync, Version: f.version}
	}
	return action
}

// ApplySync records that the record of an ActionSync is durable.
func (f *File) ApplySync(action Action) { f.durableVersion = max(f.durableVersion, action.Version) }

// planVerification fences and compares the mirrors of a file without evidence.
// A difference, or an outage that holds up a truncate, a revocation or the size of unfinished writes, is evidence.
func (f *File) planVerification() Action {
	if mirror := f.findMirror(func(mirror *Mirror) bool { return f.getServer(mirror).State != ServerUp }); mirror != nil {
		if f.HasIntent() || f.InterruptedWriter != 0 || f.findMirror((*Mirror).hasTruncate) != nil {
			f.addEvidence(EvidenceServerFailure, mirror.Store)
		}
		return blockOnServer(mirror)
	}
	if fences := f.listMissingFences(object.FenceToVerify); len(fences) > 0 {
		return Action{Kind: ActionFence, Fences: fences}
	}
	if f.HasIntent() {
		f.releaseRevokedIntent()
	}
	status := f.Mirrors[0].round.status
	if mirror := f.findMirror(func(mirror *Mirror) bool { return !mirror.round.status.HasSameContent(status) }); mirror != nil {
		f.addEvidence(EvidenceDivergence, mirror.Store)
		return Action{}
	}
	f.markVerified(status)
	return Action{}
}

// markVerified records that all mirrors durably hold the content that status describes.
func (f *File) markVerified(status object.Status) {
	for index := range f.Mirrors {
		f.Mirrors[index].IsSuspect = false
		f.Mirrors[index].clearUnwitnessedWrites()
	}
	if f.Length != status.Length || f.Digest != status.Digest {
		f.LimitExtras(0)
	}
	f.Length, f.Digest = status.Length, status.Digest
	f.IsUnverified, f.Evidence = false, 0
	f.Adopted = AdoptedContent{}
	f.recoverSize(status.Length)
	f.resetRound()
	f.markChanged()
	f.effects.HasBecomeVerified = true
	f.effects.DataBytes = status.DataBlockCount * object.BlockSize
}

// recoverSize makes the inode cover writes whose layout commit was lost.
func (f *File) recoverSize(length uint64) {
	if length = f.excludeTornAppend(length); length > f.round.recordedSize {
		f.effects.MinimumSize = length
	}
	f.MayHaveSavedTail = false
}

// listMissingFences returns a fence for each reachable mirror that this round has not fenced.
func (f *File) listMissingFences(purpose object.FencePurpose) []Fence {
	return f.listFences(purpose, f.selectMirrors(func(*Mirror) bool { return true }))
}

// listFences is listMissingFences for the given mirrors.
func (f *File) listFences(purpose object.FencePurpose, mirrors []*Mirror) []Fence {
	var fences []Fence
	for _, mirror := range mirrors {
		if mirror.isFenced() || f.getServer(mirror).State != ServerUp {
			continue
		}
		if f.round.epoch == 0 {
			f.round.epoch = f.environment.AllocateEpoch()
		}
		fences = append(fences, Fence{
			Fence: object.Fence{
				Object: f.Locate(mirror).Object, Epoch: f.round.epoch, Purpose: purpose,
				TruncateLength: mirror.TruncateLength, Baseline: mirror.UnfencedState.getBaseline(),
			},
			Store: mirror.Store, Boot: mirror.Boot, QueriesWrittenRanges: mirror.Coverage == CoverageCandidate,
		})
	}
	return fences
}

// ApplyFences records the results of an ActionFence, one for each fence.
// recordedSize is the inode's size. Results that a grant, a truncate or new
// evidence has overtaken are discarded.
func (f *File) ApplyFences(action Action, results []FenceResult, recordedSize uint64) {
	f.ObserveServers()
	for index, fence := range action.Fences {
		mirror := f.findMirrorBySerial(fence.Object.Serial)
		if fence.Epoch != f.round.epoch || mirror == nil {
			continue
		}
		if results[index].Err != nil {
			f.notBefore = f.environment.Now().Add(f.timing.RetryDelay)
			continue
		}
		f.round.recordedSize = recordedSize
		mirror.round = mirrorRound{fenceEpoch: fence.Epoch, status: results[index].Status}
		if mirror.hasTruncate() {
			mirror.TruncateLength = object.NoTruncate
			f.markChanged()
		}
		if f.Evidence != 0 {
			f.recordEvent(Event{Kind: EventFence, Store: mirror.Store, Value: uint64(fence.Epoch)})
		}
		f.checkUnfencedState(mirror)
		f.checkAgainstRecord(mirror)
		f.checkCandidate(mirror, results[index].HasWrittenRanges)
	}
	if f.InterruptedWriter != 0 && !f.HasIntent() && !f.MayHaveSavedTail {
		f.effects.InterruptedWrite = f.findLastWrite()
	}
}

// checkAgainstRecord compares a fenced mirror with the verified length and digest.
func (f *File) checkAgainstRecord(mirror *Mirror) {
	status := mirror.round.status
	isKnownContent := !f.IsUnverified && status.DamagedBlockCount == 0
	switch {
	case isKnownContent && status.HasSameContent(object.Status{Length: f.Length, Digest: f.Digest}):
		f.publish(mirror)
	case mirror.Coverage == CoverageFull && (isKnownContent || status.Length < f.Length),
		// A shorter candidate was truncated after the backup, but an empty one was deleted.
		mirror.Coverage == CoverageCandidate && status.Length == 0:
		f.markLost(mirror)
	}
}

// publish records that a fenced mirror holds all saved data.
func (f *File) publish(mirror *Mirror) {
	if isCertainlyComplete(mirror) && !mirror.HasError && !mirror.HasUnwitnessedWrites && mirror.LinuxWriteBoot == 0 {
		return
	}
	mirror.Coverage = CoverageFull
	mirror.Until = 0
	mirror.IsSuspect = false
	mirror.clearUnwitnessedWrites()
	mirror.HasError = false
	mirror.UnfencedState = UnfencedState{}
	f.markChanged()
}
