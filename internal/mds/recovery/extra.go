package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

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

// extraBudgetFactor lengthens the copies to extra mirrors. Each starts with round
// trips to a busy source, and a writer rarely waits for one.
const extraBudgetFactor = 2

// AddExtra records one more extra mirror, which Plan then copies. It returns false
// unless the file is verified, has data and no waiter, and a server can take it.
func (f *File) AddExtra() bool {
	f.ObserveServers()
	if !f.canCopyExtras() || f.Length == 0 || len(f.Extras) == MaxExtraCount {
		return false
	}
	placement := Placement{Length: f.Length, RequiredBytes: f.Length}
	for _, mirror := range f.ListObjects() {
		placement.Excluded = append(placement.Excluded, mirror.Store)
	}
	store, found := f.environment.ChooseServer(placement)
	if !found || !canHoldExtra(f.environment.GetServer(store)) {
		return false
	}
	f.Extras = append(f.Extras, f.makeMirror(store, CoverageEmpty))
	return true
}

// LimitExtras withdraws the newest extra mirrors until at most count remain.
func (f *File) LimitExtras(count int) {
	if len(f.Extras) > count {
		firstSerial := f.Extras[count].Serial
		f.dropExtras(func(extra *Mirror) bool { return extra.Serial >= firstSerial })
	}
}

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

// dropExtras reports whether it dropped any. Later writes omit a dropped mirror,
// so the layouts that may list it are stale.
func (f *File) dropExtras(isDropped func(*Mirror) bool) bool {
	earlierCount := len(f.Extras)
	f.Extras = slices.DeleteFunc(f.Extras, func(extra Mirror) bool {
		if !isDropped(&extra) {
			return false
		}
		f.effects.Dropped = append(f.effects.Dropped, extra)
		if extra.IsComplete() {
			f.invalidateReaders()
		}
		f.markChanged()
		return true
	})
	return len(f.Extras) < earlierCount
}

func canHoldExtra(server Server) bool {
	return (server.State == ServerUp || server.State == ServerConnecting) && !server.IsFull && !server.IsSlow && !server.IsDraining
}

// dropFailedExtras replaces every check and repair of an extra mirror.
func (f *File) dropFailedExtras() {
	// The next write or failure would otherwise drop the only copy that may be left.
	f.promoteExtraUnless(func(mirror *Mirror) bool {
		state := f.getServer(mirror).State
		return state == ServerUp || state == ServerConnecting
	})
	f.dropExtras(func(extra *Mirror) bool {
		server := f.getServer(extra)
		return !canHoldExtra(server) || server.Boot != extra.Boot
	})
}

// promoteExtraUnless makes a complete extra mirror a regular one, unless
// isUsable accepts a complete regular mirror. It reports whether it did.
func (f *File) promoteExtraUnless(isUsable func(*Mirror) bool) bool {
	index := slices.IndexFunc(f.Extras, func(extra Mirror) bool { return extra.IsComplete() && f.getServer(&extra).State == ServerUp })
	if index < 0 || f.findMirror(func(mirror *Mirror) bool { return mirror.IsComplete() && isUsable(mirror) }) != nil {
		return false
	}
	promoted := f.Extras[index]
	f.Extras = slices.Delete(f.Extras, index, index+1)
	f.Mirrors = append(f.Mirrors, promoted)
	f.addEvidence(EvidenceMirrorCount, promoted.Store)
	f.markChanged()
	return true
}

func (f *File) findExtra(isMatch func(*Mirror) bool) *Mirror {
	for index := range f.Extras {
		if isMatch(&f.Extras[index]) {
			return &f.Extras[index]
		}
	}
	return nil
}

// locateReadableExtras is valid during a repair too, which changes no verified content.
func (f *File) locateReadableExtras() (locations []Location) {
	for index := range f.Extras {
		if extra := &f.Extras[index]; extra.IsComplete() && f.getServer(extra).State == ServerUp {
			locations = append(locations, f.Locate(extra))
		}
	}
	return locations
}

func (f *File) canCopyExtras() bool { return f.IsVerified() && len(f.waiters) == 0 }

func (f *File) hasIncompleteExtra() bool { return f.CountCompleteExtras() < len(f.Extras) }

// planExtras fences and copies the extra mirrors of a verified file, one at a
// time. A source that fails the comparison with the record leaves evidence.
func (f *File) planExtras() Action {
	isUp := func(mirror *Mirror) bool { return f.getServer(mirror).State == ServerUp }
	source := f.findMirror(isUp)
	target := f.findExtra(func(extra *Mirror) bool { return !extra.IsComplete() && isUp(extra) })
	if !f.canCopyExtras() || source == nil || target == nil {
		return Action{}
	}
	if fences := f.listFences(object.FenceToRepair, []*Mirror{source, target}); len(fences) > 0 {
		return Action{Kind: ActionFence, Fences: fences}
	}
	if source.isDamaged() {
		f.ReportDamage(source.Store)
		return Action{}
	}
	if target.round.status.HasSameContent(source.round.status) {
		f.publish(target)
		return f.planExtras()
	}
	action := f.planCopy(object.CopyDifferences, source, target)
	action.Copy.Budget *= extraBudgetFactor
	action.Copy.IsExtra = true
	return action
}
