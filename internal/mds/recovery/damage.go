package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Invariant: I/O to a damaged block fails exactly if no mirror can supply that block, now or after an outage.

// isDamageKnown reports whether the repair needs no report of damage on mirror. One
// that is running finds the damage by itself, but one that has stalled fences no more.
func (t *mirrorTrust) isDamageKnown(mirror *Mirror) bool {
	return t.Evidence&EvidenceDamage != 0 && (t.round.stalledVersion == 0 || mirror.isDamageReported)
}

// LocateBlockSources returns the mirrors from which a block that is damaged on a reader's mirrors may be read.
func (t *mirrorTrust) LocateBlockSources() []Location {
	t.ObserveServers()
	return slices.Concat(t.locateAll(t.selectWitnessedMirrors()), t.locateReadableExtras())
}

// MayHealDamage reports whether a block that is damaged on all LocateBlockSources can still be recovered.
func (t *mirrorTrust) MayHealDamage() bool {
	sources := t.selectWitnessedMirrors()
	return t.findMirror(func(mirror *Mirror) bool {
		if mirror.Coverage != CoverageFull && mirror.Coverage != CoveragePartial || slices.Contains(sources, mirror) {
			return false
		}
		return t.isExpectedBack(mirror) || t.getServer(mirror).State == ServerUp && (!t.isHealingOver() || t.placer.refusesCopies(mirror))
	}) != nil
}

// isHealingOver reports whether the repair has taken all blocks that the reachable mirrors can supply.
func (t *mirrorTrust) isHealingOver() bool {
	return t.hasDamagedSource() && !t.hasNewBlockSource() || t.round.stalledVersion == t.environment.GetRegistryVersion()
}

// confirmSuspectMirror lets a restarted mirror join layouts again after a finished copy from a damaged source, which it can never equal.
// The copy has replaced every block for which the source could reveal a rollback. A complete mirror must also have failed to supply the other
// blocks, so that it has no old version of them. A mirror with an UnfencedState stays suspect: the other blocks may hold revoked writes.
func (t *mirrorTrust) confirmSuspectMirror(mirror, source *Mirror) {
	sharesDamage := mirror.IsComplete() && mirror.round.hasHealed && mirror.round.status.DamagedBlockCount >= source.round.status.DamagedBlockCount
	isCurrentPartial := mirror.Coverage == CoveragePartial && mirror.ReceivesWrites()
	if (isCurrentPartial || sharesDamage) && mirror.IsSuspect && mirror.round.isExhausted && mirror.canSupplyData() {
		mirror.IsSuspect = false
		mirror.clearUnwitnessedWrites()
		t.markChanged()
	}
}

// confirmReplacedMirror is confirmSuspectMirror for a replaced mirror that a copy has given the content and the damage of source.
// It reports whether mirror has thereby become usable for a composite.
func (t *mirrorTrust) confirmReplacedMirror(mirror, source *Mirror) bool {
	status, expected := mirror.round.status, source.round.status
	isEqual := status.Length == expected.Length && status.Digest == expected.Digest && status.DamagedBlockCount == expected.DamagedBlockCount
	if mirror.Coverage != CoverageFull || mirror.Until == 0 || !mirror.mayHideRollback() || !mirror.round.isExhausted || !mirror.canSupplyData() || !isEqual {
		return false
	}
	mirror.IsSuspect = false
	mirror.clearUnwitnessedWrites()
	t.markChanged()
	return true
}

func (t *mirrorTrust) isExpectedBack(mirror *Mirror) bool {
	state := t.getServer(mirror).State
	return state == ServerDown || state == ServerConnecting
}

// ReportUnreachable gives readers another mirror, if the metadata server itself cannot read
// from the source on store. The server may still answer probes, which use another address.
func (t *mirrorTrust) ReportUnreachable(store object.StoreID) {
	source := t.findMirrorOnStore(store)
	if source == nil || source.Serial != t.Source || t.IsVerified() {
		return
	}
	// The candidates follow the source, so that repeated reports reach every mirror.
	index := slices.IndexFunc(t.Mirrors, func(mirror Mirror) bool { return mirror.Store == store })
	for step := 1; step < len(t.Mirrors); step++ {
		other := &t.Mirrors[(index+step)%len(t.Mirrors)]
		// A repair that has chosen its source keeps that content.
		isEquivalent := !t.round.hasSource() || other.isFenced() && other.round.status.HasSameContent(source.round.status)
		if isEquivalent && isCertainlyComplete(other) && !other.hasTruncate() && t.getServer(other).State == ServerUp {
			t.designateSource(other)
			return
		}
	}
}

// hasNewBlockSource reports whether a mirror that may hold the source's damaged blocks
// has become reachable since the source was chosen, or accepts copies again.
func (t *mirrorTrust) hasNewBlockSource() bool {
	return t.hasDamagedSource() && t.findMirror(func(mirror *Mirror) bool {
		isNew := !mirror.isFenced() || mirror.round.hasRefusedCopies && !t.placer.refusesCopies(mirror)
		return mirror.Coverage != CoverageEmpty && isNew && t.getServer(mirror).State == ServerUp
	}) != nil
}
