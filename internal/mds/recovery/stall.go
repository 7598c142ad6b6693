package recovery

import "time"

const (
	minDamageRetryDelay = 30 * time.Second
	// damageRetryBytesPerSecond extends that delay for a large file, because the writer waits while a round reads the damaged mirror.
	damageRetryBytesPerSecond = 1 << 20
)

// stall ends the pause of a repair that can do no more until a server changes.
func (p *repairPlanner) stall(blocker Blocker) Action {
	// No copy will complete the append, and a lock would wait for its removal, which needs this round.
	if p.round.hasSource() && p.tail.HasAbandonedAppend() {
		p.tail.truncatePendingAppend()
		return p.planRepair()
	}
	p.round.endPause()
	p.round.stalledVersion, p.missingTarget = p.environment.GetRegistryVersion(), nil
	return Action{Blocker: blocker}
}

// HasStalledRound reports whether the repair has run out of work, and has found none since.
func (p *repairPlanner) HasStalledRound() bool { return p.round.stalledVersion != 0 }

// IsInPause reports whether a repair has taken the layout of a writer, and will let that writer resume. isPlanRunning
// means that the caller is performing the actions of Plan. That ends with the pause, which precedes the waiting writer's grant.
func (p *repairPlanner) IsInPause(isPlanRunning bool) bool {
	isActive := isPlanRunning && p.IsUnverified || p.grants.hasWaitingWriter() && !p.HasStalledRound()
	return isActive && p.Evidence != 0 && p.trust.CountAvailableCopies() > 0
}

// isStalled reports whether the cause of the latest stall persists. The registry version does not cover free space.
func (p *repairPlanner) isStalled() bool {
	if p.round.stalledVersion != p.environment.GetRegistryVersion() || p.isSuspensionOver() || p.isDamageRetryDue() {
		return false
	}
	if p.missingTarget == nil || p.missingTarget.RequiredBytes == 0 {
		return true
	}
	_, hasTarget := p.environment.ChooseServer(*p.missingTarget)
	return !hasTarget
}

// isDamageRetryDue reports whether a stalled repair must find out if the writer has replaced
// the source's damaged blocks. The periodic scan of the repair queue calls Plan for that.
func (p *repairPlanner) isDamageRetryDue() bool {
	source := p.findMirrorBySerial(p.Source)
	delay := minDamageRetryDelay + time.Duration(p.placer.dataBytes/damageRetryBytesPerSecond)*time.Second
	// A recall can make a direct write of Linux 6.1 return 0, so a Linux host keeps its layout while the damage lasts.
	isDue := p.round.isDamageOverwritten || !p.Intent.SavesWithoutCommit && p.environment.Now().Sub(p.grants.holder.grantTime) >= delay
	return isDue && p.grants.holder.state == holderActive && source != nil && source.isDamageReported
}

// FindDamageQuery returns the status query that tells, without a recall, whether a Linux host has replaced the damaged blocks of the source.
func (p *repairPlanner) FindDamageQuery() (queries []Fence) {
	source, now := p.findMirrorBySerial(p.Source), p.environment.Now()
	isBlocked := p.Intent.SavesWithoutCommit && p.round.stalledVersion != 0 && source != nil && source.isDamageReported
	if !isBlocked || p.round.isDamageOverwritten || now.Sub(p.round.damageQueryTime) < minDamageRetryDelay {
		return nil
	}
	p.round.damageQueryTime = now
	return p.trust.makeStatusQueries([]*Mirror{source})
}

// ApplyDamageQuery records the result of a query of FindDamageQuery.
func (p *repairPlanner) ApplyDamageQuery(query Fence, result FenceResult) {
	isCurrent := query.Epoch == p.GrantEpoch && query.Object.Serial == p.Source && p.Intent.SavesWithoutCommit
	p.round.isDamageOverwritten = isCurrent && result.Err == nil && result.Status.DamagedBlockCount == 0
}

func (p *repairPlanner) explainMissingTarget() Blocker {
	if suspended := p.findMirror((*Mirror).isSuspended); suspended != nil {
		return blockOnFailedCopy(suspended)
	}
	return Blocker{Cause: BlockedByNoTarget}
}
