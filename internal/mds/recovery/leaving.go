package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// keepLeavingMirror cancels one replacement, for which no server is left. A requested
// move instead waits for an offline target, for as long as the file has all its copies.
func (p *mirrorPlacer) keepLeavingMirror(source *Mirror, peers []*Mirror) bool {
	mirror := p.findMirror(func(mirror *Mirror) bool { return mirror.IsLeaving && mirror.isFenced() })
	if mirror == nil {
		return false
	}
	identical := p.selectMirrors(func(other *Mirror) bool {
		return other.isFenced() && other.round.status.HasSameContent(source.round.status)
	})
	if !p.isDegraded(mirror) && p.countDomains(identical) >= int(p.MirrorCount) && p.hasOfflineTarget(peers) {
		return false
	}
	mirror.IsLeaving = false
	p.markChanged()
	return true
}

// hasOfflineTarget reports whether a server that is expected back could hold a mirror beside peers.
func (p *mirrorPlacer) hasOfflineTarget(peers []*Mirror) bool {
	return slices.ContainsFunc(p.environment.ListStores(), func(store object.StoreID) bool {
		server := p.environment.GetServer(store)
		return (server.State == ServerDown || server.State == ServerConnecting) && !server.IsDraining && !server.IsFull &&
			!slices.ContainsFunc(peers, func(peer *Mirror) bool { return server.SharesDomain(p.getServer(peer)) })
	})
}

// hasFasterTarget reports whether a server that is not slow can replace mirror.
func (p *mirrorPlacer) hasFasterTarget(mirror *Mirror) bool {
	store, found := p.chooseServer(slices.DeleteFunc(p.selectPeers(), func(peer *Mirror) bool { return peer == mirror }), nil)
	return found && !p.environment.GetServer(store).IsSlow
}
