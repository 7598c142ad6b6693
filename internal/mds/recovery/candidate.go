package recovery

import (
	"cmp"
	"slices"
)

// adoptCandidate makes the best fenced CoverageCandidate mirror complete, with
// those that are identical to it. The others may hold newer data than it does,
// so they are released as orphans: no copy overwrites them and nothing deletes them.
func (f *File) adoptCandidate() {
	fenced := f.selectMirrors(func(mirror *Mirror) bool { return mirror.Coverage == CoverageCandidate && mirror.isFenced() })
	if len(fenced) == 0 {
		return
	}
	best := slices.MaxFunc(fenced, func(a, b *Mirror) int {
		return cmp.Or(cmp.Compare(b.round.status.DamagedBlockCount, a.round.status.DamagedBlockCount), compareWrites(a, b))
	})
	for _, mirror := range fenced {
		if mirror == best || mirror.round.status.HasSameContent(best.round.status) {
			mirror.Coverage = CoverageFull
		}
	}
	f.Source = best.Serial
	f.MayHaveSavedTail = true // The size is that of the backup.
	f.Mirrors = slices.DeleteFunc(f.Mirrors, func(mirror Mirror) bool {
		if mirror.Coverage != CoverageFull {
			f.effects.Released = append(f.effects.Released, mirror)
		}
		return mirror.Coverage != CoverageFull
	})
	f.markChanged()
}
