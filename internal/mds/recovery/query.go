package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// MayHaveUncommittedWrites reports whether a Linux host may have saved writes that the size and the change
// attribute do not cover. That outlasts its intent until the size is recovered, because Linux can lose a layout commit.
func (t *mirrorTrust) MayHaveUncommittedWrites() bool {
	return t.Intent.SavesWithoutCommit ||
		t.MayHaveSavedTail && t.findMirror(func(mirror *Mirror) bool { return mirror.LinuxWriteBoot != 0 }) != nil
}

// PlanStatusQueries returns a call that reports the durable status of each reachable mirror with all saved
// data. A call is a fence at the epoch of the latest grant, so it refuses none of its holder's writes.
func (t *mirrorTrust) PlanStatusQueries() []Fence {
	return t.makeStatusQueries(t.selectWitnessedMirrors())
}

// PlanWriteConfirmation reports whether no fence will undo the writes of query. Otherwise it returns
// the status queries for the other mirrors of their grant, or none if their writer is revoked.
func (t *mirrorTrust) PlanWriteConfirmation(query object.WriteQuery) (isConfirmed bool, statusQueries []Fence) {
	mirror := t.findMirrorBySerial(query.Object.Serial)
	switch {
	case mirror != nil && mirror.hasUnfencedState():
		return false, nil
	case mirror == nil || !t.HasIntent() || query.LastWrite.Epoch < t.GrantEpoch:
		return true, nil
	}
	return false, t.makeStatusQueries(t.selectMirrors(func(other *Mirror) bool { return other != mirror && other.ReceivesWrites() }))
}

func (t *mirrorTrust) makeStatusQueries(mirrors []*Mirror) (queries []Fence) {
	for _, location := range t.locateAll(mirrors) {
		queries = append(queries, Fence{
			Fence: object.Fence{Object: location.Object, Epoch: t.GrantEpoch, Purpose: object.FenceToVerify, TruncateLength: object.NoTruncate},
			Store: location.Store, Boot: location.Boot,
		})
	}
	return queries
}

// IsSavedSizeUnknown reports whether a Linux host may have saved data beyond the recorded size, and the
// mirrors that could tell may still return. A reader with the recorded size would later miss that data.
// So may any client since a restored backup.
func (t *mirrorTrust) IsSavedSizeUnknown() bool {
	if t.AwaitsCandidate() {
		t.ObserveServers()
		return t.findMirror(func(mirror *Mirror) bool {
			return mirror.Coverage == CoverageCandidate && !t.getServer(mirror).IsAbandoned
		}) != nil
	}
	if !t.MayHaveUncommittedWrites() && !t.HasUndecidedWrites {
		return false
	}
	t.ObserveServers()
	// A status query tells the size, but after the release of a revoked intent only the choice of a source does.
	if (t.HasIntent() || !t.HasUndecidedWrites) && len(t.selectWitnessedMirrors()) > 0 {
		return false
	}
	return t.findMirror(func(mirror *Mirror) bool {
		return mirror.IsComplete() && t.maySupplyLinuxWrites(mirror) || t.mayHavePartialTail(mirror)
	}) != nil
}

func (t *mirrorTrust) maySupplyLinuxWrites(mirror *Mirror) bool {
	return mirror.LinuxWriteBoot != 0 && !mirror.isQuarantined() && !t.getServer(mirror).IsAbandoned
}

// mayHavePartialTail reports whether mirror is partial, and may supply data that Linux has saved beyond the recorded size.
func (t *mirrorTrust) mayHavePartialTail(mirror *Mirror) bool {
	mayBeLonger := !mirror.isFenced() || mirror.round.status.Length > t.round.recordedSize
	return t.MayHaveSavedTail && mirror.Coverage == CoveragePartial && mirror.ReceivesWrites() && mayBeLonger && t.maySupplyLinuxWrites(mirror)
}

// IsUnrepairable follows a Plan that cause has blocked. It reports whether only the operator or a dead server can end that.
func (t *mirrorTrust) IsUnrepairable(cause BlockerCause) bool {
	needsOperator := cause == BlockedByNoSource || cause == BlockedByDamage || cause == BlockedByRevokedWrites || cause == BlockedByUnconfirmedMirrors
	return needsOperator && t.findMirror(func(mirror *Mirror) bool {
		state := t.getServer(mirror).State
		return mirror.Coverage != CoverageEmpty && state != ServerDead && (state != ServerUp || !mirror.isFenced())
	}) == nil
}
