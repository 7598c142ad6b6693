package recovery

import "time"

// evidenceWithoutFailedWrite has the reasons for a repair that do not suggest a write which reached only some mirrors.
const evidenceWithoutFailedWrite = EvidenceDamage | EvidenceRelocation | EvidenceMirrorCount | EvidenceClone | EvidenceOutageAfterClose | EvidenceDataLoss

// MayChangeInRepair reports whether the mirrors may differ in unsaved writes, so that the
// bytes that a reader gets can change with the choice of the source until the repair ends.
func (t *mirrorTrust) MayChangeInRepair() bool {
	t.ObserveServers()
	isRepairFinal := t.isDataLost() || t.hasDamagedSource() && !t.hasUnexaminedMirror()
	return (t.IsUnverified && t.Evidence&^evidenceWithoutFailedWrite != 0 || t.AwaitsCandidate()) && !isRepairFinal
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
