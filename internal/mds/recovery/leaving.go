package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// keepLeavingMirror cancels one replacement, for which no server is left. A requested
// move instead waits for an offline target, for as long as the file has all its copies.
func (f *File) keepLeavingMirror(source *Mirror, peers []*Mirror) bool {
	mirror := f.findMirror(func(mirror *Mirror) bool { return mirror.IsLeaving && mirror.isFenced() })
	if mirror == nil {
		return false
	}
	identical := f.selectMirrors(func(other *Mirror) bool {
		return other.isFenced() && other.round.status.HasSameContent(source.round.status)
	})
	if !f.isDegraded(mirror) && f.countDomains(identical) >= int(f.MirrorCount) && f.hasOfflineTarget(peers) {
		return false
	}
	mirror.IsLeaving = false
	f.markChanged()
	return true
}

// hasOfflineTarget reports whether a server that is expected back could hold a mirror beside peers.
func (f *File) hasOfflineTarget(peers []*Mirror) bool {
	return slices.ContainsFunc(f.environment.ListStores(), func(store object.StoreID) bool {
		server := f.environment.GetServer(store)
		return (server.State == ServerDown || server.State == ServerConnecting) && !server.IsDraining && !server.IsFull &&
			!slices.ContainsFunc(peers, func(peer *Mirror) bool { return server.SharesDomain(f.getServer(peer)) })
	})
}

// hasFasterTarget reports whether a server that is not slow can replace mirror.
func (f *File) hasFasterTarget(mirror *Mirror) bool {
	store, found := f.chooseServer(slices.DeleteFunc(f.selectPeers(), func(peer *Mirror) bool { return peer == mirror }), nil)
	return found && !f.environment.GetServer(store).IsSlow
}
