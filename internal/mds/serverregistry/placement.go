package serverregistry

import (
	"math/rand/v2"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxDrawCount limits the random draws of one choice before it examines every server.
const maxDrawCount = 16

// ChooseServer implements recovery.Environment. Of two random eligible servers
// it takes the one with fewer recent placements for its free space. Random
// pairs spread a failed server's files, and so its rebuild, over all servers.
func (r *Registry) ChooseServer(placement recovery.Placement) (object.StoreID, bool) {
	if placement.RequiredBytes > 0 {
		r.reservations.mutex.Lock()
		defer r.reservations.mutex.Unlock()
	}
	hasRoom := func(view *View) bool {
		if placement.RequiredBytes == 0 {
			return true
		}
		reservedBytes := r.reservations.getBytesOfOthers(placement.File, view.Store)
		return view.Health.FreeBytes >= placement.SubtractSharedBytes(placement.RequiredBytes, view.Store)+reservedBytes
	}
	isEligible := func(view *View) bool { return r.canTakeMirror(view, placement) && hasRoom(view) }
	isPreferred := func(view *View) bool {
		return isEligible(view) && !view.IsSlow && view.Policy != PolicyMaintenance && view.Health.FreeBytes > placement.Length
	}
	servers := r.servers.Load().list
	var candidates []*server
	for drawCount := 0; drawCount < maxDrawCount && len(candidates) < 2 && len(servers) > 0 && placement.Origin == 0; drawCount++ {
		if drawn := servers[rand.IntN(len(servers))]; isPreferred(drawn.view.Load()) {
			candidates = append(candidates, drawn)
		}
	}
	for _, isAccepted := range []func(*View) bool{isPreferred, isEligible} {
		if len(candidates) == 0 {
			candidates = slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return !isAccepted(s.view.Load()) })
		}
	}
	if len(candidates) == 0 {
		// The repairs that hold those reservations may need less, or bring blocks that this file shares.
		if placement.RequiredBytes > 0 && slices.ContainsFunc(servers, func(s *server) bool {
			view := s.view.Load()
			return r.canTakeMirror(view, placement) && r.reservations.getBytesOfOthers(placement.File, view.Store) > 0
		}) {
			r.reservations.isReleaseAwaited = true
		}
		return 0, false
	}
	chosen := candidates[0]
	for _, candidate := range candidates[1:] {
		if candidate.getPlacementCost(placement.Origin) < chosen.getPlacementCost(placement.Origin) {
			chosen = candidate
		}
	}
	chosen.recentPlacementCount.Add(placementWeight)
	store := chosen.view.Load().Store
	if placement.RequiredBytes > 0 && placement.ReservedBytes > 0 {
		r.reservations.addReservation(placement.File, spaceReservation{store, placement.SubtractSharedBytes(placement.ReservedBytes, store)})
	}
	return store, true
}

// canTakeMirror ignores the space that the mirror needs.
func (r *Registry) canTakeMirror(view *View, placement recovery.Placement) bool {
	return view.State == recovery.ServerUp && !view.IsFull && !view.IsDraining && !slices.Contains(placement.Excluded, view.Store) &&
		!slices.ContainsFunc(placement.Peers, func(peer object.StoreID) bool { return view.SharesDomain(r.GetView(peer).Server) })
}

// placementWeight scales recentPlacementCount, so that its integer decay is gradual.
const placementWeight = 64

// getPlacementCost uses rendezvous hashing for a file with an origin.
func (s *server) getPlacementCost(origin object.FileID) float64 {
	if origin != 0 {
		return float64(rand.NewPCG(uint64(origin), uint64(s.view.Load().Store)).Uint64())
	}
	return float64(s.recentPlacementCount.Load()+placementWeight) / float64(s.view.Load().Health.FreeBytes+1)
}
