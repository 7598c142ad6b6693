package recovery

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// adoptCandidate makes the best fenced CoverageCandidate mirror complete, with
// those that are identical to it. The others may hold newer data than it does,
// so they are released as orphans: no copy overwrites them and nothing deletes them.
func (t *mirrorTrust) adoptCandidate() {
	fenced := t.selectMirrors(func(mirror *Mirror) bool { return mirror.Coverage == CoverageCandidate && mirror.isFenced() })
	if len(fenced) == 0 {
		return
	}
	hasPrefixes := !slices.ContainsFunc(fenced, func(mirror *Mirror) bool { return !mirror.round.prefix.IsKnown() })
	best := slices.MaxFunc(fenced, func(a, b *Mirror) int {
		order := cmp.Compare(b.round.status.DamagedBlockCount, a.round.status.DamagedBlockCount)
		if hasPrefixes {
			order = cmp.Or(order, cmp.Compare(a.round.prefix.Epoch, b.round.prefix.Epoch))
		}
		return cmp.Or(order, compareWrites(a, b))
	})
	for _, mirror := range fenced {
		if mirror == best || mirror.round.status.HasSameContent(best.round.status) {
			mirror.Coverage = CoverageFull
		}
	}
	t.Source = best.Serial
	t.MayHaveSavedTail = true // The size is that of the backup.
	t.recordChangesSinceBackup(best.round.status)
	t.Mirrors = slices.DeleteFunc(t.Mirrors, func(mirror Mirror) bool {
		if mirror.Coverage != CoverageFull {
			t.effects.Released = append(t.effects.Released, mirror)
		}
		return mirror.Coverage != CoverageFull
	})
	t.markChanged()
}

// AwaitsCandidate reports whether the file still has the size of a restored backup, because no candidate has been adopted.
func (t *mirrorTrust) AwaitsCandidate() bool {
	return t.findMirror(func(mirror *Mirror) bool { return mirror.Coverage == CoverageCandidate }) != nil
}

// MayHaveBecomePartial reports whether a mirror of a backup with grantEpoch can have been a partial
// mirror since, given its object's status. An object becomes partial at most once, and only with a new grant.
func (m *Mirror) MayHaveBecomePartial(status object.Status, grantEpoch object.Epoch) bool {
	return m.From == 0 && status.WriteEpoch > grantEpoch
}

// checkCandidate rejects a fenced candidate whose repair since the backup is unfinished.
// Without a prefix, that may be true of any that has been partial.
func (t *mirrorTrust) checkCandidate(mirror *Mirror, hasWrittenRanges bool) {
	status := mirror.round.status
	wasPartial := hasWrittenRanges && mirror.MayHaveBecomePartial(status, t.GrantEpoch)
	if mirror.Coverage == CoverageCandidate && (wasPartial || HasBecomeIncomplete(status, mirror.round.prefix, t.GrantEpoch)) {
		t.markLost(mirror)
	}
}

// recordChangesSinceBackup makes the size and the mtime describe the adopted content.
func (t *mirrorTrust) recordChangesSinceBackup(status object.Status) {
	if status.Length == t.Length && status.Digest == t.Digest {
		return
	}
	if status.Length < t.Length {
		t.Length, t.effects.TruncatedSize, t.round.recordedSize = status.Length, status.Length, status.Length
	}
	t.effects.LastWrite = LastWrite{Position: status.GetLastWrite()}
	t.effects.IsContentChanged, t.effects.HasUnknownWriter = true, true
	t.invalidateReaders()
}

// releaseCandidate makes the object of an untrusted candidate an orphan, which can
// be extracted. A new, empty mirror takes its place, so that the file reads as lost.
func (t *mirrorTrust) releaseCandidate(mirror *Mirror) {
	t.effects.Released = append(t.effects.Released, *mirror)
	replacement := t.makeMirror(mirror.Store, CoverageLost)
	if t.Source == mirror.Serial {
		t.Source = replacement.Serial
	}
	*mirror = replacement
}

// RecordUndeletion follows the restore of the file from the trash.
func (t *mirrorTrust) RecordUndeletion() {
	if t.OutlivesDeletion {
		t.OutlivesDeletion = false
		t.markChanged()
	}
}
