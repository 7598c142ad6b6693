package recovery

import "slices"

// An extra mirror is a read-only copy of a file that many clients read. Its
// Coverage is CoverageEmpty until it has the recorded Length and Digest, and
// CoverageFull from then on.
//
// Invariants: Record.Extras is empty while Record.IsUnverified, so no extra mirror
// outlives the content that it copies. A server holds at most one object among
// Mirrors and Extras. An extra mirror never counts as redundancy, and its failure
// is no evidence. It becomes a regular mirror when none of those can serve as the source.

// MaxExtraCount limits the extra mirrors of one file.
const MaxExtraCount = 18

// ListObjects returns the mirrors and then the extra mirrors.
func (r *Record) ListObjects() []Mirror { return slices.Concat(r.Mirrors, r.Extras) }

// CountCompleteExtras returns the number of extra mirrors that have been copied.
func (r *Record) CountCompleteExtras() (count int) {
	for index := range r.Extras {
		if r.Extras[index].IsComplete() {
			count++
		}
	}
	return count
}

func canHoldExtra(server Server) bool {
	return (server.State == ServerUp || server.State == ServerConnecting) && !server.IsFull && !server.IsSlow && !server.IsDraining
}

// dropFailedExtras replaces every check and repair of an extra mirror.
func (t *mirrorTrust) dropFailedExtras() {
	// The next write or failure would otherwise drop the only copy that may be left.
	t.promoteExtraUnless(func(mirror *Mirror) bool {
		state := t.getServer(mirror).State
		return state == ServerUp || state == ServerConnecting
	})
	t.dropExtras(func(extra *Mirror) bool {
		server := t.getServer(extra)
		// Those of a file without mirrors belong to a clone, which needs no space.
		return !canHoldExtra(server) && len(t.Mirrors) > 0 || server.Boot != extra.Boot
	})
}

// promoteExtraUnless makes a complete extra mirror a regular one, unless
// isUsable accepts a complete regular mirror. It reports whether it did.
func (t *mirrorTrust) promoteExtraUnless(isUsable func(*Mirror) bool) bool {
	index := slices.IndexFunc(t.Extras, func(extra Mirror) bool { return extra.IsComplete() && t.getServer(&extra).State == ServerUp })
	if index < 0 || t.findMirror(func(mirror *Mirror) bool { return mirror.IsComplete() && isUsable(mirror) }) != nil {
		return false
	}
	promoted := t.Extras[index]
	t.Extras = slices.Delete(t.Extras, index, index+1)
	t.Mirrors = append(t.Mirrors, promoted)
	t.addEvidence(EvidenceMirrorCount, promoted.Store)
	t.markChanged()
	return true
}

// locateReadableExtras is valid during a repair too, which changes no verified content.
func (t *mirrorTrust) locateReadableExtras() (locations []Location) {
	for index := range t.Extras {
		if extra := &t.Extras[index]; extra.IsComplete() && t.getServer(extra).State == ServerUp {
			locations = append(locations, t.Locate(extra))
		}
	}
	return locations
}

func (t *mirrorTrust) hasIncompleteExtra() bool { return t.CountCompleteExtras() < len(t.Extras) }
