package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// Each object stores an object.CurrentPrefix. A repair never depends on it, because the Record says
// more. It decides what is left when the last complete mirror, or the Record itself, is lost.

// getCurrentLength returns the length of the part of a fenced, incomplete mirror that has all saved data.
// That is its prefix, if the mirror has been in every grant since and has lost no write or truncate.
func (t *mirrorTrust) getCurrentLength(mirror *Mirror) uint64 {
	prefix := mirror.round.prefix
	if prefix.Epoch <= mirror.RollbackEpoch || !mirror.canSupplyData() {
		return 0
	}
	// A fence states that a mirror is complete before its reply can disprove that.
	if prefix.IsWhole() && (mirror.Coverage == CoverageLost || mirror.Coverage == CoverageCandidate) {
		return 0
	}
	wasInEveryGrant := mirror.ReceivesWrites() && (prefix.Epoch > mirror.From || mirror.HasCurrentBlocks)
	if prefix.Epoch > t.GrantEpoch || wasInEveryGrant && !mirror.mayHideRollback() {
		return prefix.Length
	}
	return 0
}

// choosePrefixForCopy returns a prefix that stays true wherever a copy from source to target stops.
func (t *mirrorTrust) choosePrefixForCopy(source, target *Mirror) object.CurrentPrefix {
	switch {
	case target.IsComplete():
		return target.round.prefix // The copy changes only damaged blocks and unsaved bytes.
	case source.ReceivesWrites():
		// The target of an unfinished copy mixes two versions, so its prefix of an earlier epoch must go.
		return object.CurrentPrefix{Epoch: t.round.epoch, Length: t.getCurrentLength(target)}
	}
	return object.CurrentPrefix{Epoch: t.round.epoch}
}

// HasBecomeIncomplete reports whether an object's header shows an unfinished repair
// that a backup with grantEpoch cannot know to have ended.
func HasBecomeIncomplete(status object.Status, prefix object.CurrentPrefix, grantEpoch object.Epoch) bool {
	return prefix.IsKnown() && !prefix.IsWhole() && max(prefix.Epoch, status.WriteEpoch) > grantEpoch
}
