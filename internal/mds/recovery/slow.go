package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// listRepairFences returns the fences that a repair still needs.
//
// A fence waits for a sync, and the file's writer waits for the fence. A mirror that leaves a slow
// disk is therefore treated like an unreachable one, for as long as the file can do without it.
// The other fences can reveal that it cannot, and the next call then includes the slow mirror.
// A revocation always includes it, because the lease of a reachable server does not end.
func (p *repairPlanner) listRepairFences() []Fence {
	isLeavingSlowDisk := func(mirror *Mirror) bool { return mirror.IsLeaving && p.getServer(mirror).IsSlow }
	if p.HasIntent() || p.findMirror(isLeavingSlowDisk) == nil || !p.canRepairOnFastDisks() {
		return p.listMissingFences(object.FenceToRepair)
	}
	return p.listFences(object.FenceToRepair, p.selectMirrors(func(mirror *Mirror) bool { return !isLeavingSlowDisk(mirror) }))
}

// canRepairOnFastDisks reports whether the servers that are not slow have both a
// source that no other mirror could improve, and room for all mirrors.
func (p *repairPlanner) canRepairOnFastDisks() bool {
	fast := p.selectMirrors(func(mirror *Mirror) bool {
		server := p.getServer(mirror)
		return p.placer.isRetained(mirror) && server.isWritable() && !server.IsSlow
	})
	hasSource := slices.ContainsFunc(fast, func(mirror *Mirror) bool {
		return isCertainlyComplete(mirror) && !mirror.HasError && !mirror.hasUnfencedState() && !mirror.isDamaged()
	})
	if !hasSource || p.countDomains(fast) >= int(p.MirrorCount) {
		return hasSource
	}
	store, found := p.placer.chooseServer(p.placer.selectPeers(), nil)
	return found && !p.environment.GetServer(store).IsSlow
}
