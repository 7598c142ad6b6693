package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// MayHaveUncommittedWrites reports whether a Linux host may have saved writes that the size and the change
// attribute do not cover. That outlasts its intent until the size is recovered, because Linux can lose a layout commit.
func (f *File) MayHaveUncommittedWrites() bool {
	return f.Intent.SavesWithoutCommit ||
		f.MayHaveSavedTail && f.findMirror(func(mirror *Mirror) bool { return mirror.LinuxWriteBoot != 0 }) != nil
}

// PlanStatusQueries returns a call that reports the durable status of each reachable mirror with all saved
// data. A call is a fence at the epoch of the latest grant, so it refuses none of its holder's writes.
func (f *File) PlanStatusQueries() []Fence { return f.makeStatusQueries(f.selectWitnessedMirrors()) }

// PlanWriteConfirmation reports whether no fence will undo the writes of query. Otherwise it returns
// the status queries for the other mirrors of their grant, or none if their writer is revoked.
func (f *File) PlanWriteConfirmation(query object.WriteQuery) (isConfirmed bool, statusQueries []Fence) {
	mirror := f.findMirrorBySerial(query.Object.Serial)
	switch {
	case mirror != nil && mirror.hasUnfencedState():
		return false, nil
	case mirror == nil || !f.HasIntent() || query.LastWrite.Epoch < f.GrantEpoch:
		return true, nil
	}
	return false, f.makeStatusQueries(f.selectMirrors(func(other *Mirror) bool { return other != mirror && other.ReceivesWrites() }))
}

func (f *File) makeStatusQueries(mirrors []*Mirror) (queries []Fence) {
	for _, location := range f.locateAll(mirrors) {
		queries = append(queries, Fence{
			Fence: object.Fence{Object: location.Object, Epoch: f.GrantEpoch, Purpose: object.FenceToVerify, TruncateLength: object.NoTruncate},
			Store: location.Store, Boot: location.Boot,
		})
	}
	return queries
}

// IsSavedSizeUnknown reports whether a Linux host may have saved data beyond the recorded size, and the
// mirrors that could tell may still return. A reader with the recorded size would later miss that data.
// So may any client since a restored backup.
func (f *File) IsSavedSizeUnknown() bool {
	if f.AwaitsCandidate() {
		f.ObserveServers()
		return f.findMirror(func(mirror *Mirror) bool {
			return mirror.Coverage == CoverageCandidate && !f.getServer(mirror).IsAbandoned
		}) != nil
	}
	if !f.MayHaveUncommittedWrites() && !f.HasUndecidedWrites {
		return false
	}
	f.ObserveServers()
	// A status query tells the size, but after the release of a revoked intent only the choice of a source does.
	if (f.HasIntent() || !f.HasUndecidedWrites) && len(f.selectWitnessedMirrors()) > 0 {
		return false
	}
	return f.findMirror(func(mirror *Mirror) bool {
		return mirror.IsComplete() && f.maySupplyLinuxWrites(mirror) || f.mayHavePartialTail(mirror)
	}) != nil
}

func (f *File) maySupplyLinuxWrites(mirror *Mirror) bool {
	return mirror.LinuxWriteBoot != 0 && !mirror.isQuarantined() && !f.getServer(mirror).IsAbandoned
}

// mayHavePartialTail reports whether mirror is partial, and may supply data that Linux has saved beyond the recorded size.
func (f *File) mayHavePartialTail(mirror *Mirror) bool {
	mayBeLonger := !mirror.isFenced() || mirror.round.status.Length > f.round.recordedSize
	return f.MayHaveSavedTail && mirror.Coverage == CoveragePartial && mirror.ReceivesWrites() && mayBeLonger && f.maySupplyLinuxWrites(mirror)
}

// IsUnrepairable follows a Plan that cause has blocked. It reports whether only the operator or a dead server can end that.
func (f *File) IsUnrepairable(cause BlockerCause) bool {
	needsOperator := cause == BlockedByNoSource || cause == BlockedByDamage || cause == BlockedByRevokedWrites || cause == BlockedByUnconfirmedMirrors
	return needsOperator && f.findMirror(func(mirror *Mirror) bool {
		state := f.getServer(mirror).State
		return mirror.Coverage != CoverageEmpty && state != ServerDead && (state != ServerUp || !mirror.isFenced())
	}) == nil
}
