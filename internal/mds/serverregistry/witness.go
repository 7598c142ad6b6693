package serverregistry

import (
	"context"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
)

const (
	// justFailedDuration is how long a server that is down has the condition quorum.JustFailed.
	justFailedDuration = time.Second
	// selectionTimeout limits AwaitWitnessSelection, which checks at selectionPollInterval.
	selectionTimeout      = 2 * time.Second
	selectionPollInterval = 2 * time.Millisecond
)

// witnessSurvey is the state of all servers as the quorums see it.
type witnessSurvey struct {
	config   quorum.Config
	selected quorum.Set
	// stateByID has recovery.ServerUp or recovery.ServerConnecting for each server that is not down.
	stateByID  map[uint64]recovery.ServerState
	lossByID   map[uint64]quorum.Loss
	candidates []quorum.Candidate
	// followsRestore means that the metadata was restored, and has had no witnesses since.
	followsRestore bool
}

func (s *witnessSurvey) isUp(id uint64) bool {
	state, found := s.stateByID[id]
	return found && state == recovery.ServerUp
}

func (s *witnessSurvey) mayBeUp(id uint64) bool {
	_, found := s.stateByID[id]
	return found
}

// GetWitnesses returns the current witnesses.
func (r *Registry) GetWitnesses() quorum.Set { return r.config.Leader.GetWitnessConfig().Current }

// GetOnlineWitnesses returns the servers that are up, whether they are selected or not.
func (r *Registry) GetOnlineWitnesses() quorum.Subset { return r.surveyWitnesses().isUp }

func (r *Registry) surveyWitnesses() *witnessSurvey {
	s := &witnessSurvey{config: r.config.Leader.GetWitnessConfig(), stateByID: map[uint64]recovery.ServerState{}, lossByID: map[uint64]quorum.Loss{}}
	isEstablished := r.isEstablished()
	for _, view := range append(r.ListViews(), r.ListDedicatedWitnesses()...) {
		if view.Boot != 0 || view.isDedicatedWitness && isEstablished {
			s.addServer(view)
		}
	}
	s.followsRestore = r.history.restoreTerm != 0 && s.config.Current.IsProvisional()
	current, absentMemberID := s.config.Current, r.config.Leader.GetAbsentMemberID()
	if s.selected = quorum.SelectWitnesses(current, s.candidates, absentMemberID); !current.CanRetire(quorum.Set{}, s.mayBeUp, s.lossByID) {
		s.selected = quorum.KeepWitnesses(current, absentMemberID)
	}
	return s
}

func (s *witnessSurvey) addServer(view *View) {
	id, isDown := uint64(view.Store), view.State == recovery.ServerDown || view.State == recovery.ServerDead
	candidate := quorum.Candidate{Witness: view.DescribeWitness(), Condition: view.getCondition(), IsInMaintenance: view.Policy == PolicyMaintenance}
	// A dead server may answer probes although it stores nothing.
	if isDown || view.Policy == PolicyDead {
		s.lossByID[id] = getLoss(view.Policy, view.IsReplaced)
	}
	if view.State == recovery.ServerUp || !isDown && !view.IsReplaced {
		s.stateByID[id] = view.State
	}
	switch {
	case view.Policy == PolicyDead || view.IsReplaced:
	case isDown && s.config.Current.IsProvisional() && view.mustConfirm:
		// Without the entry that retires a set, this server cannot learn that changes continue without its domain.
		candidate.IsInMaintenance = false
		s.candidates = append(s.candidates, candidate)
	case !isDown || !view.IsEvacuated():
		s.candidates = append(s.candidates, candidate)
	}
}

// getLoss treats a removed server like a dead one, because its disk may still exist.
func getLoss(policy Policy, isReplaced bool) quorum.Loss {
	switch {
	case policy == PolicyDead, isReplaced && policy == PolicyDraining:
		return quorum.DeclaredDead
	case isReplaced:
		return quorum.Erased
	}
	return quorum.NotLost
}

// DescribeWitness returns the server as a member of a quorum.Set.
func (v *View) DescribeWitness() quorum.Witness {
	return quorum.Witness{ID: uint64(v.Store), Name: v.Name, Address: v.ControlAddress, FailureDomain: v.FailureDomain, IsDedicated: v.isDedicatedWitness}
}

func (v *View) getCondition() quorum.Condition {
	switch {
	case !v.DownTime.IsZero() && time.Since(v.DownTime) > justFailedDuration:
		return quorum.Down
	case v.State != recovery.ServerUp && v.State != recovery.ServerConnecting:
		return quorum.JustFailed
	case v.Policy == PolicyDraining:
		return quorum.Draining
	case v.Policy == PolicyMaintenance:
		return quorum.Leaving
	case v.IsSlow || v.IsFull:
		return quorum.Impaired
	}
	return quorum.Healthy
}

// isChangeDue requires that the servers which are up can complete the change. An incomplete one would make a start need both sets.
func (s *witnessSurvey) isChangeDue() bool {
	if s.selected.Equal(s.config.Current) {
		return s.config.Next != nil
	}
	if s.followsRestore && !s.selected.IsWriteQuorum(s.isUp) {
		return false // Such a set takes no change, and could not be replaced when another witness announces itself.
	}
	hasUntriedServer := slices.ContainsFunc(s.selected.Witnesses, func(member quorum.Witness) bool { return s.mayBeUp(member.ID) && !s.isUp(member.ID) })
	return !hasUntriedServer && s.config.Current.CanRetire(s.selected, s.isUp, s.lossByID) && s.selected.IsCommitQuorum(s.isUp)
}

// runAfterChanges calls run after each change of a server, and periodically, until the term ends.
func (r *Registry) runAfterChanges(run func()) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for r.ctx.Err() == nil {
		changed := r.Changed()
		run()
		select {
		case <-changed:
		case <-ticker.C:
		case <-r.ctx.Done():
		}
	}
}

// publishWitnessStates tells the leader what the probes know. It never waits for a witness, as replaceWitnesses can.
func (r *Registry) publishWitnessStates() {
	survey := r.surveyWitnesses()
	for _, candidate := range survey.candidates {
		if survey.isUp(candidate.ID) {
			r.config.Leader.SetWitnessAddress(candidate.ID, candidate.Address)
		}
	}
	set := survey.config.Current
	if set.IsProvisional() {
		set = survey.selected
	}
	isOutage := !set.IsWriteQuorum(survey.mayBeUp)
	r.isWitnessOutage.Store(isOutage)
	r.config.Leader.SetWitnessOutage(isOutage)
}

func (r *Registry) replaceWitnesses() {
	if err := r.synchronizeWitnessRecord(); err != nil && r.ctx.Err() == nil {
		r.witnessWarningLimit.Do(func() { r.config.Logger.Warn("cannot read the record of the dedicated witnesses", "error", err) })
	}
	survey := r.surveyWitnesses()
	if !r.IsConfirmed() || !survey.isChangeDue() {
		return
	}
	err := r.config.Leader.SetWitnesses(r.ctx, survey.selected, survey.lossByID)
	if err != nil {
		r.witnessWarningLimit.Do(func() { r.config.Logger.Warn("cannot replace the witnesses", "error", err) })
		return
	}
	var names []string
	for _, member := range survey.selected.Witnesses {
		names = append(names, member.Name)
	}
	r.config.Logger.Info("the witnesses have changed", "witnesses", names)
	r.notifyChange()
}

// AwaitWitnessSelection briefly waits until the witnesses reflect the states of the servers. Whoever
// has then seen a new server online, or has set one to maintenance, can stop a server.
func (r *Registry) AwaitWitnessSelection(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, selectionTimeout)
	defer cancel()
	for r.IsConfirmed() && r.surveyWitnesses().isChangeDue() {
		if !contexttime.Sleep(ctx, selectionPollInterval) {
			return
		}
	}
}
