package recovery

import (
	"slices"
	"time"
)

// evidenceWithoutFailedWrite has the reasons for a repair that do not suggest a write which reached only some mirrors.
const evidenceWithoutFailedWrite = EvidenceDamage | EvidenceRelocation | EvidenceMirrorCount | EvidenceClone | EvidenceOutageAfterClose | EvidenceDataLoss

// MayChangeInRepair reports whether the mirrors may differ in unsaved writes, so that the
// bytes that a reader gets can change with the choice of the source until the repair ends.
func (t *mirrorTrust) MayChangeInRepair() bool {
	t.ObserveServers()
	isRepairFinal := t.isDataLost() || t.hasDamagedSource() && !t.hasUnexaminedMirror()
	return (t.mayHaveFailedWrite() || t.AwaitsCandidate()) && !isRepairFinal
}

func (t *mirrorTrust) mayHaveFailedWrite() bool {
	return t.IsUnverified && t.Evidence&^evidenceWithoutFailedWrite != 0 && !t.isContentDecided
}

// recordDecidedContent sets Record.isContentDecided if every mirror that can become a later source is identical to source.
func (t *mirrorTrust) recordDecidedContent(source *Mirror) {
	mirrors := t.selectMirrors((*Mirror).ReceivesWrites)
	mayDiffer := func(mirror *Mirror) bool {
		return !mirror.isFenced() || mirror.isDamaged() || !mirror.round.status.HasSameContent(source.round.status)
	}
	if t.mayHaveFailedWrite() && !t.hasPendingAppend() && t.countDomains(mirrors) >= MinimumMirrorCount && !slices.ContainsFunc(mirrors, mayDiffer) {
		t.isContentDecided = true
		t.markChanged()
	}
}

// AwaitsVerification reports whether only a comparison of reachable mirrors is missing before IsVerified is true.
func (t *mirrorTrust) AwaitsVerification() bool {
	return t.IsUnverified && t.Evidence == 0 && !t.HasIntent() && t.findMirror(func(mirror *Mirror) bool { return t.getServer(mirror).State != ServerUp }) == nil
}

// ExpediteVerification ends the delay before the verification of a file for which AwaitsVerification is true.
func (t *mirrorTrust) ExpediteVerification() {
	if t.AwaitsVerification() {
		t.round.notBefore = time.Time{}
	}
}
