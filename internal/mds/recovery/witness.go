package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A data server that restarts may have an old disk. Its admission detects that if the
// disk's sequence number is below the recorded one. A write is witnessed if the recorded
// number covers it before it counts as saved, which the receipts in a layout commit ensure.
// An admitted mirror whose saved writes are all witnessed therefore holds them, and needs
// no comparison with another mirror. model/rollback_witness.pml checks these rules.
//
// Linux sends no receipts, so its data servers have each flush recorded before they reply. Only a restore
// of the metadata or an upgrade leaves a run without those records; see Environment.IsRunConfirmed.
// For any other client without receipts, the MDS asks the mirrors for their numbers at each commit.

// mayHideRollback reports whether only another mirror can show that m holds all saved writes.
func (m *Mirror) mayHideRollback() bool {
	return m.IsSuspect && (m.HasUnwitnessedWrites || m.hasUnconfirmedLinuxWrites())
}

func (m *Mirror) hasUnconfirmedLinuxWrites() bool {
	return m.LinuxWriteBoot != 0 && m.LinuxWriteBoot != m.Boot
}

// mayHideLinuxWriteLoss is mayHideRollback for saved writes alone.
func (m *Mirror) mayHideLinuxWriteLoss() bool { return m.IsSuspect && m.hasUnconfirmedLinuxWrites() }

func (t *mirrorTrust) hasDeadMirror(isMatch func(*Mirror) bool) bool {
	return t.findMirror(func(mirror *Mirror) bool { return isMatch(mirror) && t.getServer(mirror).State == ServerDead }) != nil
}

// blockOnConfirmation waits for another complete mirror, or else for the operator.
func (t *mirrorTrust) blockOnConfirmation(mirror *Mirror) Action {
	if awaited := t.findAwaitedMirror(); awaited != nil {
		return blockOnServer(awaited)
	}
	return Action{Blocker: Blocker{Cause: BlockedByUnconfirmedMirrors, Store: mirror.Store}}
}

// planConfirmation withholds a best source that may be an old disk, if another candidate differs. A higher write count does
// not show that source has that one's saved writes, and Linux repeats none. So the operator decides.
func (t *mirrorTrust) planConfirmation(source *Mirror, candidates []*Mirror) (action Action, isNeeded bool) {
	mayLackSavedWrite := false
	for _, rival := range candidates {
		if rival == source || !source.mayHideRollback() || rival.round.status.HasSameContent(source.round.status) {
			continue
		}
		// Damage explains the difference, and is the one loss that a file must survive.
		mayLackSavedWrite = mayLackSavedWrite || rival.round.status.Length > 0 && !rival.isDamaged() && !source.isDamaged()
	}
	if !mayLackSavedWrite || !source.hasUnconfirmedLinuxWrites() {
		return Action{}, false
	}
	return t.blockOnConfirmation(source), true
}

// AcceptUnconfirmedMirrors lets the write count decide between restarted mirrors, or lets them
// replace a dead one. It returns false if no such choice can be due.
func (t *mirrorTrust) AcceptUnconfirmedMirrors() bool {
	isUp := func(mirror *Mirror) bool { return t.getServer(mirror).State == ServerUp }
	reachable := t.selectMirrors(func(mirror *Mirror) bool { return mirror.IsComplete() && isUp(mirror) })
	hasDeadMirror := t.hasDeadMirror((*Mirror).ReceivesWrites)
	if len(reachable) < 2 && !hasDeadMirror || slices.ContainsFunc(reachable, func(mirror *Mirror) bool { return !mirror.mayHideRollback() }) {
		return false
	}
	if hasDeadMirror {
		reachable = t.selectMirrors(isUp)
	}
	unconfirmed := slices.DeleteFunc(reachable, func(mirror *Mirror) bool { return !mirror.hasUnconfirmedLinuxWrites() })
	for _, mirror := range unconfirmed {
		mirror.HasUnwitnessedWrites, mirror.LinuxWriteBoot = true, mirror.Boot
		t.recordEvent(Event{Kind: EventAccept, Store: mirror.Store})
		t.resetRound()
	}
	return len(unconfirmed) > 0
}

// clearUnwitnessedWrites follows a fence that found all saved writes on m. Its sequence number covers them.
func (m *Mirror) clearUnwitnessedWrites() {
	m.HasUnwitnessedWrites = false
	m.LinuxWriteBoot = 0
}

// trackLinuxWrites must precede the update of mirror.Boot, which is the run that the latest layout named.
func (t *mirrorTrust) trackLinuxWrites(mirror *Mirror, server Server) {
	if mirror.LinuxWriteBoot == 0 && t.Intent.SavesWithoutCommit && mirror.ReceivesWrites() {
		mirror.LinuxWriteBoot = mirror.Boot
		t.markChanged()
	}
	if mirror.LinuxWriteBoot != 0 && mirror.LinuxWriteBoot != server.Boot && t.environment.IsRunConfirmed(mirror.Store, mirror.LinuxWriteBoot) {
		mirror.LinuxWriteBoot = server.Boot
		t.markChanged()
	}
}

// PlanReceiptQueries returns the status queries whose replies replace the receipts of a commit.
// A mirror that has restarted gets none, because its present run may lack the committed writes.
func (t *mirrorTrust) PlanReceiptQueries() []Fence {
	return t.makeStatusQueries(t.selectMirrors(func(mirror *Mirror) bool { return mirror.ReceivesWrites() && !mirror.IsSuspect }))
}

// RecordWritesWithoutReceipts precedes a commit without receipts. answered are the queries of PlanReceiptQueries that
// have succeeded since its arrival. It returns false if the commit must be refused, because an undo may have removed its writes.
func (q *grantQueue) RecordWritesWithoutReceipts(answered ...Fence) bool {
	if q.Intent.SavesWithoutCommit {
		return true // trackLinuxWrites accounts for them.
	}
	for _, mirror := range q.selectMirrors((*Mirror).ReceivesWrites) {
		switch state := &mirror.UnfencedState; state.Position {
		case positionUnknown:
		case positionOpen:
			// SavedSequence may precede these writes, and a later number may cover revoked ones.
			state.Position = positionUnknown
			q.markChanged()
		case positionSent:
			q.refuseCommit()
			return false
		}
		if !slices.ContainsFunc(answered, func(query Fence) bool { return query.Object.Serial == mirror.Serial && query.Store == mirror.Store }) {
			q.trust.markUnwitnessed(mirror)
		}
	}
	return true
}

// recordAdoptedWrites follows the choice of a source, whose uncommitted writes thereby become
// part of the file. No receipt covers them. A fence does, unless a restart came before it.
func (t *mirrorTrust) recordAdoptedWrites(source *Mirror) {
	var adopted AdoptedContent
	if status := source.round.status; !source.isDamaged() {
		adopted = AdoptedContent{GrantEpoch: t.GrantEpoch, Length: status.Length, Digest: status.Digest}
	}
	if t.Adopted != adopted {
		t.Adopted = adopted
		t.markChanged()
	}
	for _, mirror := range t.selectMirrors((*Mirror).ReceivesWrites) {
		if mirror.IsSuspect || !mirror.isFenced() {
			t.markUnwitnessed(mirror)
		}
	}
}

// AdoptedContent is the content of a source at its choice. It is the whole file for as long as GrantEpoch is the latest grant.
type AdoptedContent struct {
	GrantEpoch object.Epoch
	Length     uint64
	Digest     object.Digest
}

// confirmAdoptedWrites finds the fenced mirrors that have the content of the latest source. They
// need no comparison with that source, whose server may have lost power just after theirs.
func (t *mirrorTrust) confirmAdoptedWrites(mirrors []*Mirror) {
	if t.Adopted.GrantEpoch == 0 || t.Adopted.GrantEpoch != t.GrantEpoch {
		return
	}
	for _, mirror := range mirrors {
		if mirror.mayHideRollback() && mirror.round.status.HasSameContent(object.Status{Length: t.Adopted.Length, Digest: t.Adopted.Digest}) {
			mirror.clearUnwitnessedWrites()
			t.markChanged()
		}
	}
}

func (t *mirrorTrust) markUnwitnessed(mirror *Mirror) {
	if mirror.HasUnwitnessedWrites {
		return
	}
	mirror.HasUnwitnessedWrites = true
	if mirror.IsSuspect {
		t.invalidateReaders()
	}
	t.markChanged()
}

// selectWitnessedMirrors returns the reachable mirrors that hold all saved data, restarted
// ones included. Those are a last resort: they may lack unsaved writes that a reader has seen.
func (t *mirrorTrust) selectWitnessedMirrors() []*Mirror {
	return t.selectMirrors(func(mirror *Mirror) bool {
		return mirror.IsComplete() && !mirror.mayHideRollback() && !mirror.hasTruncate() && t.getServer(mirror).State == ServerUp
	})
}
