package recovery

import (
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Evidence is the set of reasons for which a file must be repaired. Only a
// completed repair, or the removal of all the file's objects, clears it.
type Evidence uint32

// The reasons for a repair.
const (
	EvidenceErrorReport Evidence = 1 << iota
	EvidenceStaleReport
	EvidenceMissingReclaim
	EvidenceClientLost
	EvidenceRecallTimeout
	EvidenceServerFailure
	EvidenceDataLoss
	EvidenceDivergence
	EvidenceDamage
	EvidenceRelocation
	EvidenceMirrorCount
	// EvidenceClone is no failure: the file was cloned while a write had reached only some mirrors.
	EvidenceClone
	// EvidenceOutageAfterClose is EvidenceServerFailure for an unverified file whose writer had finished without an error.
	EvidenceOutageAfterClose
)

var evidenceNames = [...]string{
	"error report", "report for a changed mirror set", "missing reclaim", "client lost",
	"recall timeout", "data server failure", "data loss on a mirror", "mirrors differ",
	"damaged data", "relocation", "mirror count", "cloned during a write", "data server failure after close",
}

func (e Evidence) String() string {
	var names []string
	for index, name := range evidenceNames {
		if e&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// addEvidence records a reason and starts the repair sequence from its first step.
func (t *mirrorTrust) addEvidence(reason Evidence, store object.StoreID) {
	if t.isVerifyingLostWrite() {
		reason |= EvidenceMissingReclaim
	}
	if t.Evidence == 0 {
		t.invalidateReaders()
	}
	t.Evidence |= reason
	t.recordEvent(Event{Kind: EventEvidence, Store: store, Value: uint64(reason)})
	t.resetRound()
	t.pauseTime = t.environment.Now()
	if t.evidenceAge == evidenceBeforeGrant {
		t.evidenceAge = evidenceAfterGrant
	}
}

// addOutageEvidence is addEvidence for the failure of store. The file must have no evidence.
func (t *mirrorTrust) addOutageEvidence(store object.StoreID) {
	if t.IsUnverified && !t.HasIntent() && t.InterruptedWriter == 0 {
		t.addEvidence(EvidenceOutageAfterClose, store)
	} else {
		t.addEvidence(EvidenceServerFailure, store)
	}
}

// ReportDamage records that the mirror on store is short, missing or fails its
// checksums. It reports whether that is new evidence, or has withdrawn an extra mirror.
func (t *mirrorTrust) ReportDamage(store object.StoreID) bool {
	if t.dropExtras(func(extra *Mirror) bool { return extra.Store == store }) {
		return true
	}
	damaged := t.findMirrorOnStore(store)
	if damaged == nil || t.isDamageKnown(damaged) {
		return false
	}
	damaged.isDamageReported = true
	t.addEvidence(EvidenceDamage, store)
	// A writer can delay the repair, and until then readers have only the source.
	other := t.findMirror(func(mirror *Mirror) bool {
		return mirror != damaged && isCertainlyComplete(mirror) && !mirror.isDamageReported
	})
	if damaged.Serial == t.Source && other != nil {
		t.designateSource(other)
	}
	return true
}

// Relocate moves the file's mirror off store. It returns false if there is no
// such mirror or no other server to take it.
func (t *mirrorTrust) Relocate(store object.StoreID) bool {
	t.ObserveServers()
	mirror := t.findMirrorOnStore(store)
	return mirror != nil && t.markLeaving(mirror, nil)
}

// RelocateVerified is Relocate with a target outside avoided, which it records at
// once. It returns false if the file is being written, verified or repaired.
func (t *mirrorTrust) RelocateVerified(store object.StoreID, avoided []object.StoreID) bool {
	t.ObserveServers()
	mirror := t.findMirrorOnStore(store)
	if mirror == nil || !t.IsVerified() || t.CountAvailableCopies() < len(t.Mirrors) || !t.markLeaving(mirror, avoided) {
		return false
	}
	t.placer.addTargetOutside(avoided)
	return true
}

// markLeaving starts the replacement of mirror if a server outside avoided can take its place.
func (t *mirrorTrust) markLeaving(mirror *Mirror, avoided []object.StoreID) bool {
	if mirror.IsLeaving {
		return true
	}
	mirror.IsLeaving = true
	if _, found := t.placer.chooseServer(t.placer.selectPeers(), avoided); !found {
		mirror.IsLeaving = false
		return false
	}
	t.addEvidence(EvidenceRelocation, mirror.Store)
	return true
}

// SetMirrorCount changes the number of mirrors that the file must have.
func (t *mirrorTrust) SetMirrorCount(count uint32) {
	if t.MirrorCount == count {
		return
	}
	t.MirrorCount = count
	t.markChanged()
	if len(t.Mirrors) > 0 {
		t.addEvidence(EvidenceMirrorCount, 0)
	}
}

// checkDomains starts a repair if two mirrors are in one failure domain, as after a change of a server's domain.
func (t *mirrorTrust) checkDomains() {
	if t.Evidence != 0 {
		return
	}
	if mirror := t.FindMisplacedMirror(t.environment); mirror != nil {
		t.addEvidence(EvidenceRelocation, mirror.Store)
	}
}

// checkMirrorCount starts a repair if PlaceMirrors has found too few servers, and reports whether it did.
func (t *mirrorTrust) checkMirrorCount() bool {
	isMissing := t.Evidence == 0 && len(t.Mirrors) < int(t.MirrorCount)
	if isMissing {
		t.addEvidence(EvidenceMirrorCount, 0)
	}
	return isMissing
}
