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
	// Targets are unfinished copies. Each block that a copy has written to one is current.
	Targets []Location
	// MissingError is the result of a read of any other byte: ErrMustWait or ErrDataLost.
	MissingError error
}

// PlanSalvage returns the readable part of a file whose repair has found no source.
func (f *File) PlanSalvage() Salvage {
	salvage := Salvage{Epoch: f.round.epoch, MissingError: ErrMustWait}
	if f.isDataLost() {
		salvage.MissingError = ErrDataLost
		for _, target := range f.selectMirrors((*Mirror).hasSalvageableBlocks) {
			salvage.Targets = append(salvage.Targets, f.Locate(target))
		}
	}
	if parts := f.findReadableComposite(); parts != nil {
		for _, part := range slices.Backward(parts) {
			salvage.Mirrors = append(salvage.Mirrors, f.Locate(part))
		}
		return salvage
	}
	for newer := (*Mirror)(nil); f.round.hasNoSource; {
		newer = f.findMirror(func(mirror *Mirror) bool {
			isAdjacent := mirror.Until == 0
			if newer != nil {
				isAdjacent = mirror.From < newer.From && (mirror.Until == 0 || mirror.Until >= newer.From)
			}
			return isAdjacent && mirror.Coverage == CoveragePartial && mirror.canSupplyData() && (!mirror.mayHideRollback() || f.isDataLost())
		})
		if newer == nil {
			break
		}
		salvage.Mirrors = append(salvage.Mirrors, f.Locate(newer))
	}
	return salvage
}

// recoverSalvagedSize makes the inode cover the Linux writes on the partial mirrors of a file that will get no source.
func (f *File) recoverSalvagedSize() {
	for _, mirror := range f.selectMirrors(f.mayHavePartialTail) {
		f.round.recordedSize = max(f.round.recordedSize, mirror.round.status.Length)
		f.effects.MinimumSize = f.round.recordedSize
		f.invalidateReaders()
	}
}

func (m *Mirror) hasSalvageableBlocks() bool {
	isTarget := m.Coverage == CoverageEmpty || m.Coverage == CoveragePartial
	return isTarget && m.HasCurrentBlocks && m.canSupplyData() && m.round.status.DataBlockCount > 0
}

// explainUnreadable returns the refusal for a reader of a file without a readable mirror.
func (f *File) explainUnreadable() error {
	salvage := f.PlanSalvage()
	if len(salvage.Mirrors)+len(salvage.Targets) > 0 {
		return ErrOnlyRangesSurvive
	}
	return salvage.MissingError
}

// isDataLost reports whether the file has no source and waiting cannot give it one.
func (f *File) isDataLost() bool { return f.round.hasNoSource && !f.hasUnexaminedMirror() }

// hasUnexaminedMirror reports whether a mirror that may hold data is unfenced and may return.
func (f *File) hasUnexaminedMirror() bool {
	return f.findMirror(func(mirror *Mirror) bool {
		return mirror.Coverage != CoverageEmpty && !mirror.isFenced() && !f.getServer(mirror).IsAbandoned
	}) != nil
}
