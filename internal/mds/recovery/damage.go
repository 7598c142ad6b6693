package recovery

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Invariant: I/O to a damaged block fails exactly if no mirror can supply that block, now or after an outage.

// maxDamagedWriteCount allows one failure for damage that the following repair heals.
const maxDamagedWriteCount = 2

const (
	minDamageRetryDelay = 30 * time.Second
	// damageRetryBytesPerSecond extends that delay for a large file, because the writer waits while a round reads the damaged mirror.
	damageRetryBytesPerSecond = 1 << 20
)

// damagedWrites counts the consecutive grants under which client could not write to a damaged block of the source.
type damagedWrites struct {
	client     clientstate.Key
	grantEpoch object.Epoch
	count      int
}

// isDamageKnown reports whether the repair needs no report of damage on mirror. One
// that is running finds the damage by itself, but one that has stalled fences no more.
func (f *File) isDamageKnown(mirror *Mirror) bool {
	return f.Evidence&EvidenceDamage != 0 && (f.stalledVersion == 0 || mirror.isDamageReported)
}

// isDamageRetryDue reports whether a stalled repair must find out if the writer has replaced
// the source's damaged blocks. The periodic scan of the repair queue calls Plan for that.
func (f *File) isDamageRetryDue() bool {
	source := f.findMirrorBySerial(f.Source)
	delay := minDamageRetryDelay + time.Duration(f.dataBytes/damageRetryBytesPerSecond)*time.Second
	// A recall can make a direct write of Linux 6.1 return 0, so a Linux host keeps its layout.
	canRecall := f.holder == holderActive && !f.Intent.SavesWithoutCommit
	return canRecall && source != nil && source.isDamageReported && f.environment.Now().Sub(f.holderTime) >= delay
}

// LocateBlockSources returns the mirrors from which a block that is damaged on a reader's mirrors may be read.
func (f *File) LocateBlockSources() []Location {
	f.ObserveServers()
	return slices.Concat(f.locateAll(f.selectWitnessedMirrors()), f.locateReadableExtras())
}

// MayHealDamage reports whether a block that is damaged on all LocateBlockSources can still be recovered.
func (f *File) MayHealDamage() bool {
	sources := f.selectWitnessedMirrors()
	return f.findMirror(func(mirror *Mirror) bool {
		if mirror.Coverage != CoverageFull && mirror.Coverage != CoveragePartial || slices.Contains(sources, mirror) {
			return false
		}
		return f.isExpectedBack(mirror) || f.getServer(mirror).State == ServerUp && (!f.isHealingOver() || f.refusesCopies(mirror))
	}) != nil
}

// isHealingOver reports whether the repair has taken all blocks that the reachable mirrors can supply.
func (f *File) isHealingOver() bool {
	return f.hasDamagedSource() && !f.hasNewBlockSource() || f.stalledVersion == f.environment.GetRegistryVersion()
}

func (f *File) hasDamagedSource() bool {
	return f.round.hasSource && f.findMirrorBySerial(f.Source).isDamaged()
}

// confirmPartialMirror lets a restarted partial mirror join layouts again after a finished copy from a damaged
// source, which it can never equal. The copy has replaced every block for which the source could reveal a
// rollback. A mirror with an UnfencedState stays suspect: the other blocks may hold revoked writes.
func (f *File) confirmPartialMirror(mirror *Mirror) {
	isCurrentPartial := mirror.Coverage == CoveragePartial && mirror.ReceivesWrites()
	if isCurrentPartial && mirror.IsSuspect && mirror.round.isExhausted && mirror.canSupplyData() {
		mirror.IsSuspect = false
		mirror.clearUnwitnessedWrites()
		f.markChanged()
	}
}

func (f *File) isExpectedBack(mirror *Mirror) bool {
	state := f.getServer(mirror).State
	return state == ServerDown || state == ServerConnecting
}

// ReportDamagedWrite precedes ReportWriteErrors, if store has refused a write of client with an I/O error.
// A data server does so for a write that would keep a part of a damaged block.
func (f *File) ReportDamagedWrite(client clientstate.Key, store object.StoreID) {
	mirror, writes := f.findMirrorOnStore(store), &f.damagedWrites
	if mirror == nil || mirror.Serial != f.Source || !f.IsHeldBy(client) || writes.grantEpoch == f.GrantEpoch {
		return
	}
	if writes.client != client {
		*writes = damagedWrites{client: client}
	}
	writes.grantEpoch = f.GrantEpoch
	writes.count++
}

// checkDamagedWrites refuses the next grant of a client whose write would fail again.
func (f *File) checkDamagedWrites(client clientstate.Key) error {
	writes := f.damagedWrites
	if writes.client != client || writes.count < maxDamagedWriteCount || writes.grantEpoch != f.GrantEpoch || !f.hasDamagedSource() {
		return nil
	}
	if f.MayHealDamage() {
		return ErrMustWait
	}
	f.damagedWrites = damagedWrites{}
	return ErrDataLost
}

// ReportUnreachable gives readers another mirror, if the metadata server itself cannot read
// from the source on store. The server may still answer probes, which use another address.
func (f *File) ReportUnreachable(store object.StoreID) {
	source := f.findMirrorOnStore(store)
	if source == nil || source.Serial != f.Source || f.IsVerified() {
		return
	}
	// The candidates follow the source, so that repeated reports reach every mirror.
	index := slices.IndexFunc(f.Mirrors, func(mirror Mirror) bool { return mirror.Store == store })
	for step := 1; step < len(f.Mirrors); step++ {
		other := &f.Mirrors[(index+step)%len(f.Mirrors)]
		// A repair that has chosen its source keeps that content.
		isEquivalent := !f.round.hasSource || other.isFenced() && other.round.status.HasSameContent(source.round.status)
		if isEquivalent && isCertainlyComplete(other) && !other.hasTruncate() && f.getServer(other).State == ServerUp {
			f.designateSource(other)
			return
		}
	}
}
