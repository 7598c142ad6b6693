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
	// A recall can make a direct write of Linux 6.1 return 0, so a Linux host keeps its layout.
	canRecall := p.grants.holder.state == holderActive && !p.Intent.SavesWithoutCommit
	return canRecall && source != nil && source.isDamageReported && p.environment.Now().Sub(p.grants.holder.grantTime) >= delay
}

func (p *repairPlanner) explainMissingTarget() Blocker {
	if suspended := p.findMirror((*Mirror).isSuspended); suspended != nil {
		return blockOnFailedCopy(suspended)
	}
	return Blocker{Cause: BlockedByNoTarget}
}
