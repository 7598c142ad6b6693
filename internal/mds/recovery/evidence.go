package recovery

import (
	"slices"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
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
)

var evidenceNames = [...]string{
	"error report", "report for a changed mirror set", "missing reclaim", "client lost",
	"recall timeout", "data server failure", "data loss on a mirror", "mirrors differ",
	"damaged data", "relocation", "mirror count",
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
func (f *File) addEvidence(reason Evidence, store object.StoreID) {
	if f.Evidence == 0 {
		f.invalidateReaders()
	}
	f.Evidence |= reason
	f.recordEvent(Event{Kind: EventEvidence, Store: store, Value: uint64(reason)})
	f.resetRound()
	f.pauseAt, f.isPauseOptional = f.environment.Now(), false
}

// ReportWriteErrors records a client's write errors on the given servers and
// reports whether it accepted them. A report is rejected unless its client holds
// the intent and it names only mirrors of that intent (RFC 9737 section 2). A
// rejected report still causes a repair, but never influences the source.
func (f *File) ReportWriteErrors(client clientstate.Key, stores []object.StoreID) bool {
	if len(f.Mirrors) == 0 {
		return false
	}
	isCurrent := f.IsHeldBy(client) && !slices.ContainsFunc(stores, func(store object.StoreID) bool {
		mirror := f.findMirrorOnStore(store)
		return mirror == nil || !mirror.ReceivesWrites()
	})
	if !isCurrent {
		f.addEvidence(EvidenceStaleReport, 0)
		return false
	}
	f.reserveGrantForRepetition(client)
	for _, store := range stores {
		f.findMirrorOnStore(store).HasError = true
		f.addEvidence(EvidenceErrorReport, store)
	}
	return true
}

// ReportDamage records that the mirror on store is short, missing or fails its
// checksums. It reports whether that is new evidence, or has withdrawn an extra mirror.
func (f *File) ReportDamage(store object.StoreID) bool {
	if f.dropExtras(func(extra *Mirror) bool { return extra.Store == store }) {
		return true
	}
	damaged := f.findMirrorOnStore(store)
	if damaged == nil || f.isDamageKnown(damaged) {
		return false
	}
	damaged.isDamageReported = true
	f.addEvidence(EvidenceDamage, store)
	// A writer can delay the repair, and until then readers have only the source.
	other := f.findMirror(func(mirror *Mirror) bool {
		return mirror != damaged && isCertainlyComplete(mirror) && !mirror.isDamageReported
	})
	if damaged.Serial == f.Source && other != nil {
		f.designateSource(other)
	}
	return true
}

// Relocate moves the file's mirror off store. It returns false if there is no
// such mirror or no other server to take it.
func (f *File) Relocate(store object.StoreID) bool {
	f.ObserveServers()
	mirror := f.findMirrorOnStore(store)
	return mirror != nil && f.markLeaving(mirror, nil)
}

// RelocateVerified is Relocate with a target outside avoided, which it records at
// once. It returns false if the file is being written, verified or repaired.
func (f *File) RelocateVerified(store object.StoreID, avoided []object.StoreID) bool {
	f.ObserveServers()
	mirror := f.findMirrorOnStore(store)
	if mirror == nil || !f.IsVerified() || f.CountAvailableCopies() < len(f.Mirrors) || !f.markLeaving(mirror, avoided) {
		return false
	}
	avoidedByWriter := f.avoided
	f.avoided = avoided
	f.addMirror(CoverageEmpty, f.selectPeers())
	f.avoided = avoidedByWriter
	return true
}

// markLeaving starts the replacement of mirror if a server outside avoided can take its place.
func (f *File) markLeaving(mirror *Mirror, avoided []object.StoreID) bool {
	if mirror.IsLeaving {
		return true
	}
	mirror.IsLeaving = true
	if _, found := f.chooseServer(f.selectPeers(), avoided); !found {
		mirror.IsLeaving = false
		return false
	}
	f.addEvidence(EvidenceRelocation, mirror.Store)
	return true
}

// SetMirrorCount changes the number of mirrors that the file must have.
func (f *File) SetMirrorCount(count uint32) {
	if f.MirrorCount == count {
		return
	}
	f.MirrorCount = count
	f.markChanged()
	if len(f.Mirrors) > 0 {
		f.addEvidence(EvidenceMirrorCount, 0)
	}
}

// ObserveServers accounts for every change of the servers that hold the mirrors.
func (f *File) ObserveServers() {
	f.dropFailedExtras()
	for index := range f.Mirrors {
		mirror := &f.Mirrors[index]
		server := f.environment.GetServer(mirror.Store)
		isGranted := f.HasIntent() && mirror.ReceivesWrites()
		// Every decision about a mirror, and every release of an intent, follows this call.
		f.trackLinuxWrites(mirror, server)
		if server.RollbackEpoch > mirror.RollbackEpoch {
			mirror.RollbackEpoch = server.RollbackEpoch
			f.markLost(mirror)
		}
		if server.Boot != mirror.Boot {
			mirror.Boot = server.Boot
			f.resetRound()
			if f.IsUnverified {
				mirror.IsSuspect = true
				// Readers may have cached unsynced bytes that the restart has lost.
				f.effects.IsContentChanged = true
				f.invalidateReaders()
				f.markChanged()
			}
			if isGranted {
				f.addEvidence(EvidenceServerFailure, mirror.Store)
			}
		}
		isUnreachable := server.State == ServerDown || server.State == ServerDead
		if isUnreachable && !mirror.wasUnreachable {
			f.effects.HasServerFailed = true
		}
		mirror.wasUnreachable = isUnreachable
		if isUnreachable && mirror.isFenced() {
			f.resetRound()
		}
		switch {
		case isGranted && isUnreachable && !f.hasSeenOutage:
			f.hasSeenOutage = true
			f.addEvidence(EvidenceServerFailure, mirror.Store)
		case server.State == ServerDead && f.Evidence == 0:
			f.addEvidence(EvidenceServerFailure, mirror.Store)
		case server.IsDraining && f.Evidence == 0:
			f.addEvidence(EvidenceRelocation, mirror.Store)
		case server.IsSlow && isGranted && f.hasFasterTarget(mirror):
			f.markLeaving(mirror, nil)
		}
	}
	f.checkDomains()
}

// markLost records that mirror can no longer be trusted to hold saved data.
func (f *File) markLost(mirror *Mirror) {
	if mirror.Coverage == CoverageCandidate {
		f.releaseCandidate(mirror)
	}
	if mirror.Coverage != CoverageEmpty {
		mirror.Coverage = CoverageLost
	}
	mirror.HasCurrentBlocks = false
	f.invalidateReaders()
	f.addEvidence(EvidenceDataLoss, mirror.Store)
}
