package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// mirrorPlacer chooses the servers of new mirrors, and explains why there is none.
//
// Invariant: a server has at most one of Record.Mirrors, so a store ID in a report names one mirror.
type mirrorPlacer struct {
	*fileState

	// avoided lists the servers that the latest writer cannot reach.
	avoided []object.StoreID
	// requester is that writer.
	requester clientstate.Key
	// dataBytes is the space that the latest source needed, or zero after a truncate.
	dataBytes uint64
	// sharedBytesByStore is the latest answer to a SharingQuery, or nil after a truncate or a repair.
	sharedBytesByStore map[object.StoreID]uint64
}

// PlaceMirrors chooses the servers of a file that has no mirrors. It changes
// nothing unless it finds at least MinimumMirrorCount of them.
func (p *mirrorPlacer) PlaceMirrors() bool {
	earlierEffects := p.effects
	for range p.MirrorCount {
		p.addMirror(CoverageFull, p.selectPeers())
	}
	if len(p.Mirrors) < MinimumMirrorCount {
		p.Mirrors, p.effects = nil, earlierEffects
		return false
	}
	p.Source = p.Mirrors[0].Serial
	return true
}

// isRetained reports whether mirror can still belong to the file after the repair.
func (p *mirrorPlacer) isRetained(mirror *Mirror) bool {
	server := p.getServer(mirror)
	return server.State == ServerUp && !server.IsDraining && !mirror.IsLeaving
}

// isDegraded reports whether a writer would fail or be slow on mirror.
func (p *mirrorPlacer) isDegraded(mirror *Mirror) bool {
	server := p.getServer(mirror)
	return server.IsFull || server.IsSlow || slices.Contains(p.avoided, mirror.Store)
}

// selectPeers returns the retained mirrors that are current.
func (p *mirrorPlacer) selectPeers() []*Mirror {
	return p.selectMirrors(func(mirror *Mirror) bool { return p.isRetained(mirror) && mirror.Until == 0 })
}

// selectWriteMirrors returns the mirrors of a layout for a file under repair,
// and whether they include one that is certainly complete.
func (p *mirrorPlacer) selectWriteMirrors() (selected []*Mirror, hasComplete bool) {
	for _, includesDegraded := range []bool{false, true} {
		selected = p.selectMirrors(func(mirror *Mirror) bool {
			return mirror.canJoinLayout() && mirror.isFenced() && p.getServer(mirror).isWritable() &&
				(includesDegraded || !p.isDegraded(mirror))
		})
		hasComplete = slices.ContainsFunc(selected, isCertainlyComplete)
		if hasComplete && p.countDomains(selected) >= MinimumMirrorCount {
			break
		}
	}
	return selected, hasComplete
}

// canGrantDegraded reports whether a layout can be formed before the repair completes.
func (p *mirrorPlacer) canGrantDegraded() bool {
	selected, hasComplete := p.selectWriteMirrors()
	if !hasComplete || p.countDomains(selected) >= MinimumMirrorCount {
		return hasComplete
	}
	_, found := p.chooseServer(selected, nil)
	return found
}

// refusesCopies reports whether another copy to mirror is expected to fail.
func (p *mirrorPlacer) refusesCopies(mirror *Mirror) bool {
	return mirror.isSuspended() || mirror.failures.count > 0 && p.isOnFullServer(mirror)
}

// chooseServer picks a server for one more mirror, outside avoided and the failure domains of peers.
func (p *mirrorPlacer) chooseServer(peers []*Mirror, avoided []object.StoreID) (object.StoreID, bool) {
	return p.environment.ChooseServer(p.makePlacement(peers, avoided))
}

func (p *mirrorPlacer) makePlacement(peers []*Mirror, avoided []object.StoreID) Placement {
	isLeavingFullServer := p.findMirror(func(mirror *Mirror) bool { return mirror.IsLeaving && p.isOnFullServer(mirror) }) != nil
	placement := Placement{
		File: p.ID, Excluded: slices.Clone(avoided), Length: max(p.Length, p.round.recordedSize), RequiredBytes: p.getRequiredBytes(isLeavingFullServer),
		SharedBytesByStore: p.sharedBytesByStore,
	}
	if source := p.findMirrorBySerial(p.Source); source != nil && source.isFenced() {
		placement.Length, placement.Origin = source.round.status.Length, source.round.origin
	}
	for index := range p.Mirrors {
		placement.Excluded = append(placement.Excluded, p.Mirrors[index].Store)
	}
	for _, peer := range peers {
		placement.Peers = append(placement.Peers, peer.Store)
	}
	return placement
}

// addMirror adds an object that does not exist yet, if a server outside the failure domains of peers can take it.
func (p *mirrorPlacer) addMirror(coverage Coverage, peers []*Mirror) bool {
	reserveServer := func(avoided []object.StoreID) (object.StoreID, bool) {
		placement := p.makePlacement(peers, avoided)
		if coverage == CoverageEmpty {
			placement.ReservedBytes = addStoreOverhead(p.dataBytes)
		}
		return p.environment.ChooseServer(placement)
	}
	store, found := reserveServer(p.avoided)
	if !found && len(p.avoided) > 0 {
		store, found = reserveServer(nil)
	}
	if !found {
		return false
	}
	p.dropExtras(func(extra *Mirror) bool { return extra.Store == store })
	mirror := p.makeMirror(store, coverage)
	mirror.HasCurrentBlocks = coverage == CoverageEmpty
	p.Mirrors = append(p.Mirrors, mirror)
	return true
}

// addTargetOutside adds a copy target, outside avoided if possible.
func (p *mirrorPlacer) addTargetOutside(avoided []object.StoreID) {
	avoidedByWriter := p.avoided
	p.avoided = avoided
	p.addMirror(CoverageEmpty, p.selectPeers())
	p.avoided = avoidedByWriter
}
