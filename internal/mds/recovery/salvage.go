package recovery

import (
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var (
	// ErrDataLost means that every mirror that held the data is destroyed or declared dead.
	ErrDataLost = errors.New("no remaining mirror holds the data")
	// ErrOnlyRangesSurvive means that no layout can describe the readable data; see PlanSalvage.
	ErrOnlyRangesSurvive = errors.New("only partial mirrors are reachable")
)

// Salvage describes how to read a file that has no source. It changes no mirror,
// so the repair still completes if a missing server returns.
type Salvage struct {
	// Epoch is that of the fences on Mirrors.
	Epoch object.Epoch
	// Mirrors are partial, the newest first. Together they have received every write
	// since the oldest joined, so the first to which a byte was written has its latest value.
	// The last may instead be a replaced mirror, which has all other bytes.
	Mirrors []Location
	Targets []SalvageTarget
	// MissingError is the result of a read of any other byte: ErrMustWait or ErrDataLost.
	MissingError error
}

// SalvageTarget is the target of an unfinished copy.
type SalvageTarget struct {
	Location
	// All bytes before CurrentLength are current, holes included.
	CurrentLength uint64
	// HasCurrentBlocks means that each later block that a copy has written is current too.
	HasCurrentBlocks bool
}

// PlanSalvage returns the readable part of a file whose repair has found no source.
func (t *mirrorTrust) PlanSalvage() Salvage {
	salvage := Salvage{Epoch: t.round.epoch, MissingError: ErrMustWait}
	if t.isDataLost() {
		salvage.MissingError = ErrDataLost
		salvage.Targets = t.listSalvageTargets()
	}
	if parts := t.findReadableComposite(); parts != nil {
		for _, part := range slices.Backward(parts) {
			salvage.Mirrors = append(salvage.Mirrors, t.Locate(part))
		}
		return salvage
	}
	for newer := (*Mirror)(nil); t.round.source == sourceMissing; {
		newer = t.findMirror(func(mirror *Mirror) bool {
			isAdjacent := mirror.Until == 0
			if newer != nil {
				isAdjacent = mirror.From < newer.From && (mirror.Until == 0 || mirror.Until >= newer.From)
			}
			return isAdjacent && mirror.Coverage == CoveragePartial && mirror.canSupplyData() && (!mirror.mayHideRollback() || t.isDataLost())
		})
		if newer == nil {
			break
		}
		salvage.Mirrors = append(salvage.Mirrors, t.Locate(newer))
	}
	return salvage
}

// recoverSalvagedSize makes the inode cover the Linux writes on the partial mirrors of a file that will get no source.
func (t *mirrorTrust) recoverSalvagedSize() {
	for _, mirror := range t.selectMirrors(t.mayHavePartialTail) {
		t.round.recordedSize = max(t.round.recordedSize, mirror.round.status.Length)
		t.effects.MinimumSize = t.round.recordedSize
		t.invalidateReaders()
	}
}

func (t *mirrorTrust) listSalvageTargets() (targets []SalvageTarget) {
	for _, mirror := range t.selectMirrors((*Mirror).canSupplyData) {
		isNewObject := mirror.HasCurrentBlocks && (mirror.Coverage == CoverageEmpty || mirror.Coverage == CoveragePartial)
		target := SalvageTarget{
			Location: t.Locate(mirror), CurrentLength: t.getCurrentLength(mirror),
			HasCurrentBlocks: isNewObject && mirror.round.status.DataBlockCount > 0,
		}
		if target.CurrentLength > 0 || target.HasCurrentBlocks {
			targets = append(targets, target)
		}
	}
	return targets
}

// explainUnreadable returns the refusal for a reader of a file without a readable mirror.
func (t *mirrorTrust) explainUnreadable() error {
	salvage := t.PlanSalvage()
	if len(salvage.Mirrors)+len(salvage.Targets) > 0 {
		return ErrOnlyRangesSurvive
	}
	return salvage.MissingError
}

// isDataLost reports whether the file has no source and waiting cannot give it one.
func (t *mirrorTrust) isDataLost() bool {
	return t.round.source == sourceMissing && !t.hasUnexaminedMirror()
}

// hasUnexaminedMirror reports whether a mirror that may hold data is unfenced and may return.
func (t *mirrorTrust) hasUnexaminedMirror() bool {
	return t.findMirror(func(mirror *Mirror) bool {
		return mirror.Coverage != CoverageEmpty && !mirror.isFenced() && !t.getServer(mirror).IsAbandoned
	}) != nil
}
