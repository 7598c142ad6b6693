package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// evidenceAge relates the file's evidence to its latest grant.
type evidenceAge uint8

const (
	// evidenceAfterGrant means that the layout may not account for the evidence, if there is any.
	// Its writer may depend on a failed server, so the repair recalls it at once.
	evidenceAfterGrant evidenceAge = iota
	// evidenceBeforeGrant means that the layout was formed with all the evidence known.
	// Its writer is safe, so the next pause of the repair may be postponed.
	evidenceBeforeGrant
	// evidenceOfOutage is evidenceAfterGrant, and includes an outage of one of the layout's servers.
	// That is recorded only once for a grant, because each addEvidence resets the round.
	evidenceOfOutage
)

// mirrorTrust decides which mirrors hold all saved data, and so which may be read or become a source.
// It turns reports and changes of the servers into Evidence.
//
// Invariants:
//   - Any sign of a loss lowers the trust in a mirror at once. Only a fence's status, a witness or the
//     operator raises it: a reachable server proves nothing, because it may have an old disk.
//   - ObserveServers precedes each decision. An idle file is not in memory when a
//     server restarts, so it finds that out from Mirror.Boot and Mirror.RollbackEpoch.
//   - Only markVerified clears Evidence, so no restart or grant can end an unfinished repair.
type mirrorTrust struct {
	*fileState
	placer *mirrorPlacer

	evidenceAge evidenceAge
	// pauseTime is when the evidence next causes a recall of the writer.
	pauseTime time.Time
	// fencedWrites becomes UnfencedState.FencedWrites at the release of a revoked intent.
	fencedWrites *[]object.WriteRecord
}

// ObserveServers accounts for every change of the servers that hold the mirrors.
func (t *mirrorTrust) ObserveServers() {
	t.dropFailedExtras()
	for index := range t.Mirrors {
		mirror := &t.Mirrors[index]
		server := t.environment.GetServer(mirror.Store)
		isGranted := t.HasIntent() && mirror.ReceivesWrites()
		// Every decision about a mirror, and every release of an intent, follows this call.
		t.trackLinuxWrites(mirror, server)
		if server.RollbackEpoch > mirror.RollbackEpoch {
			mirror.RollbackEpoch = server.RollbackEpoch
			t.markLost(mirror)
		}
		if server.Boot != mirror.Boot {
			mirror.Boot = server.Boot
			t.resetRound()
			if t.IsUnverified {
				mirror.IsSuspect = true
				// Readers may have cached unsynced bytes that the restart has lost.
				t.effects.IsContentChanged = true
				t.invalidateReaders()
				t.markChanged()
			}
			if isGranted {
				t.addEvidence(EvidenceServerFailure, mirror.Store)
			}
		}
		isUnreachable := server.State == ServerDown || server.State == ServerDead
		if isUnreachable && !mirror.wasUnreachable {
			t.effects.HasServerFailed = true
		}
		mirror.wasUnreachable = isUnreachable
		if isUnreachable && mirror.isFenced() {
			t.resetRound()
		}
		switch {
		case isGranted && isUnreachable && t.evidenceAge != evidenceOfOutage:
			t.evidenceAge = evidenceOfOutage
			t.addEvidence(EvidenceServerFailure, mirror.Store)
		case server.State == ServerDead && t.Evidence == 0:
			t.addOutageEvidence(mirror.Store)
		case server.IsDraining && t.Evidence == 0:
			t.addEvidence(EvidenceRelocation, mirror.Store)
		case server.IsSlow && isGranted && t.placer.hasFasterTarget(mirror):
			t.markLeaving(mirror, nil)
		}
	}
	t.checkDomains()
}

// trackGrant records that the mirrors may differ from now on, through the writes of intent.
func (t *mirrorTrust) trackGrant(intent Intent) {
	t.advanceRepetition(repetitionRequested, repetitionDue)
	t.IsUnverified, t.isContentDecided = true, false
	t.MayHaveSavedTail = t.MayHaveSavedTail || !intent.UsesWriteBack
	t.pauseTime = t.environment.Now().Add(t.timing.WriteInterval)
	t.evidenceAge = evidenceAfterGrant
	if t.Evidence != 0 {
		t.evidenceAge = evidenceBeforeGrant
	}
}

// markLost records that mirror can no longer be trusted to hold saved data.
func (t *mirrorTrust) markLost(mirror *Mirror) {
	if mirror.Coverage == CoverageCandidate {
		t.releaseCandidate(mirror)
	}
	if mirror.Coverage != CoverageEmpty {
		mirror.Coverage = CoverageLost
	}
	mirror.HasCurrentBlocks = false
	t.invalidateReaders()
	t.addEvidence(EvidenceDataLoss, mirror.Store)
}

// checkAgainstRecord compares a fenced mirror with the verified length and digest.
func (t *mirrorTrust) checkAgainstRecord(mirror *Mirror) {
	status := mirror.round.status
	isKnownContent := !t.IsUnverified && status.DamagedBlockCount == 0
	switch {
	case isKnownContent && status.HasSameContent(object.Status{Length: t.Length, Digest: t.Digest}):
		t.publish(mirror)
	case mirror.Coverage == CoverageFull && (isKnownContent || status.Length < t.Length),
		// A shorter candidate was truncated after the backup, but an empty one was deleted.
		mirror.Coverage == CoverageCandidate && status.Length == 0:
		t.markLost(mirror)
	}
}

// publish records that a fenced mirror holds all saved data.
func (t *mirrorTrust) publish(mirror *Mirror) {
	if isCertainlyComplete(mirror) && !mirror.HasError && !mirror.HasUnwitnessedWrites && mirror.LinuxWriteBoot == 0 {
		return
	}
	mirror.Coverage = CoverageFull
	mirror.Until = 0
	mirror.IsSuspect = false
	mirror.clearUnwitnessedWrites()
	mirror.HasError = false
	mirror.UnfencedState = UnfencedState{}
	t.markChanged()
}

// designateSource makes mirror the one that readers use.
func (t *mirrorTrust) designateSource(mirror *Mirror) {
	if t.Source == mirror.Serial {
		return
	}
	t.Source = mirror.Serial
	t.effects.IsContentChanged = t.effects.IsContentChanged || t.IsUnverified
	t.invalidateReaders()
	t.markChanged()
}

// findAwaitedMirror returns a complete mirror whose server is expected back, or nil.
func (t *mirrorTrust) findAwaitedMirror() *Mirror {
	return t.findMirror(func(mirror *Mirror) bool { return mirror.IsComplete() && t.getServer(mirror).State == ServerDown })
}

// CountAvailableCopies returns the number of failure domains with a complete mirror on a reachable
// server, without the mirrors in which the current round has found damage or revoked writes.
func (t *mirrorTrust) CountAvailableCopies() int {
	return t.countDomains(t.selectMirrors(func(mirror *Mirror) bool {
		return mirror.IsComplete() && t.getServer(mirror).State == ServerUp && !mirror.isDamaged() && !mirror.isQuarantined()
	}))
}

// CountFencedCopies is CountAvailableCopies for the mirrors that the current round has
// fenced. The others may have damage or revoked writes that only an earlier round found.
func (t *mirrorTrust) CountFencedCopies() int {
	return t.countDomains(t.selectMirrors(func(mirror *Mirror) bool {
		return mirror.IsComplete() && t.getServer(mirror).State == ServerUp && !mirror.isDamaged() && !mirror.isDamageReported && mirror.canSupplyData()
	}))
}
