package recovery

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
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
	f.recordChangesSinceBackup(best.round.status)
	f.Mirrors = slices.DeleteFunc(f.Mirrors, func(mirror Mirror) bool {
		if mirror.Coverage != CoverageFull {
			f.effects.Released = append(f.effects.Released, mirror)
		}
		return mirror.Coverage != CoverageFull
	})
	f.markChanged()
}

// AwaitsCandidate reports whether the file still has the size of a restored backup, because no candidate has been adopted.
func (f *File) AwaitsCandidate() bool {
	return f.findMirror(func(mirror *Mirror) bool { return mirror.Coverage == CoverageCandidate }) != nil
}

// MayHaveBecomePartial reports whether a mirror of a backup with grantEpoch can have been a partial
// mirror since, given its object's status. An object becomes partial at most once, and only with a new grant.
func (m *Mirror) MayHaveBecomePartial(status object.Status, grantEpoch object.Epoch) bool {
	return m.From == 0 && status.WriteEpoch > grantEpoch
}

// checkCandidate rejects a fenced candidate that has been partial since the backup, because its repair may be unfinished.
func (f *File) checkCandidate(mirror *Mirror, hasWrittenRanges bool) {
	if mirror.Coverage == CoverageCandidate && hasWrittenRanges && mirror.MayHaveBecomePartial(mirror.round.status, f.GrantEpoch) {
		f.markLost(mirror)
	}
}

// recordChangesSinceBackup makes the size and the mtime describe the adopted content.
func (f *File) recordChangesSinceBackup(status object.Status) {
	if status.Length == f.Length && status.Digest == f.Digest {
		return
	}
	if status.Length < f.Length {
		f.Length, f.effects.TruncatedSize, f.round.recordedSize = status.Length, status.Length, status.Length
	}
	f.effects.LastWrite = LastWrite{Position: status.GetLastWrite()}
	f.effects.IsContentChanged, f.effects.HasUnknownWriter = true, true
	f.invalidateReaders()
}

// releaseCandidate makes the object of an untrusted candidate an orphan, which can
// be extracted. A new, empty mirror takes its place, so that the file reads as lost.
func (f *File) releaseCandidate(mirror *Mirror) {
	f.effects.Released = append(f.effects.Released, *mirror)
	replacement := f.makeMirror(mirror.Store, CoverageLost)
	if f.Source == mirror.Serial {
		f.Source = replacement.Serial
	}
	*mirror = replacement
}

// DestroyMirrors is DropAllMirrors for a file that has lost its last reference.
func (f *File) DestroyMirrors() {
	if f.OutlivesDeletion {
		f.effects.Released, f.Mirrors = append(f.effects.Released, f.Mirrors...), nil
	}
	f.DropAllMirrors()
}

// RecordUndeletion follows the restore of the file from the trash.
func (f *File) RecordUndeletion() {
	if f.OutlivesDeletion {
		f.OutlivesDeletion = false
		f.markChanged()
	}
}
