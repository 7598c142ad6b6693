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
func (f *File) listRepairFences() []Fence {
	isLeavingSlowDisk := func(mirror *Mirror) bool { return mirror.IsLeaving && f.getServer(mirror).IsSlow }
	if f.HasIntent() || f.findMirror(isLeavingSlowDisk) == nil || !f.canRepairOnFastDisks() {
		return f.listMissingFences(object.FenceToRepair)
	}
	return f.listFences(object.FenceToRepair, f.selectMirrors(func(mirror *Mirror) bool { return !isLeavingSlowDisk(mirror) }))
}

// canRepairOnFastDisks reports whether the servers that are not slow have both a
// source that no other mirror could improve, and room for all mirrors.
func (f *File) canRepairOnFastDisks() bool {
	fast := f.selectMirrors(func(mirror *Mirror) bool {
		server := f.getServer(mirror)
		return f.isRetained(mirror) && server.isWritable() && !server.IsSlow
	})
	hasSource := slices.ContainsFunc(fast, func(mirror *Mirror) bool {
		return isCertainlyComplete(mirror) && !mirror.HasError && !mirror.hasUnfencedState() && !mirror.isDamaged()
	})
	if !hasSource || f.countDomains(fast) >= int(f.MirrorCount) {
		return hasSource
	}
	store, found := f.chooseServer(f.selectPeers(), nil)
	return found && !f.environment.GetServer(store).IsSlow
}
