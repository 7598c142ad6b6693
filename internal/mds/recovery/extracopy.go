package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// extraBudgetFactor lengthens the copies to extra mirrors. Each starts with round
// trips to a busy source, and a writer rarely waits for one.
const extraBudgetFactor = 2

// AddExtra records one more extra mirror, which Plan then copies. It returns false
// unless the file is verified, has data and no waiter, and a server can take it.
func (p *repairPlanner) AddExtra() bool {
	p.trust.ObserveServers()
	if !p.canCopyExtras() || p.Length == 0 || len(p.Extras) == MaxExtraCount {
		return false
	}
	placement := Placement{Length: p.Length, RequiredBytes: p.Length}
	for _, mirror := range p.ListObjects() {
		placement.Excluded = append(placement.Excluded, mirror.Store)
	}
	store, found := p.environment.ChooseServer(placement)
	if !found || !canHoldExtra(p.environment.GetServer(store)) {
		return false
	}
	p.Extras = append(p.Extras, p.makeMirror(store, CoverageEmpty))
	return true
}

func (p *repairPlanner) canCopyExtras() bool { return p.IsVerified() && len(p.grants.waiters) == 0 }

// planExtras fences and copies the extra mirrors of a verified file, one at a
// time. A source that fails the comparison with the record leaves evidence.
func (p *repairPlanner) planExtras() Action {
	isUp := func(mirror *Mirror) bool { return p.getServer(mirror).State == ServerUp }
	source := p.findMirror(isUp)
	target := p.findExtra(func(extra *Mirror) bool { return !extra.IsComplete() && isUp(extra) })
	if !p.canCopyExtras() || source == nil || target == nil {
		return Action{}
	}
	if fences := p.listFences(object.FenceToRepair, []*Mirror{source, target}); len(fences) > 0 {
		return Action{Kind: ActionFence, Fences: fences}
	}
	if source.isDamaged() {
		p.trust.ReportDamage(source.Store)
		return Action{}
	}
	if target.round.status.HasSameContent(source.round.status) {
		p.trust.publish(target)
		return p.planExtras()
	}
	action := p.planCopy(object.CopyDifferences, source, target)
	action.Copy.Budget *= extraBudgetFactor
	action.Copy.IsExtra = true
	return action
}
