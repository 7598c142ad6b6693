package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// StaysReadableWithout reports whether all saved data can certainly be read if the stopped servers
// are down. The record may be a stored one, which predates a restart or a rollback of its servers.
func (r *Record) StaysReadableWithout(stopped []object.StoreID, environment Environment) bool {
	if len(r.Mirrors) == 0 {
		return true
	}
	// The record does not say which mirror is damaged, so each may have the only copy of a block.
	if r.Evidence&EvidenceDamage != 0 {
		return false
	}
	return slices.ContainsFunc(r.Mirrors, func(mirror Mirror) bool {
		server := environment.GetServer(mirror.Store)
		mayBeOld := server.RollbackEpoch > mirror.RollbackEpoch || r.IsUnverified && server.Boot != mirror.Boot
		return server.State == ServerUp && !slices.Contains(stopped, mirror.Store) &&
			isCertainlyComplete(&mirror) && !mirror.hasUnfencedState() && !mayBeOld
	})
}
