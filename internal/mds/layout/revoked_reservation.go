package layout

import (
	"cmp"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// A cut-off Go client does not know of its revocation, and accepts writes up to its size limit until its lease ends.
// The file's reservation therefore lasts as long as that layout. This only postpones a release, so it exceeds no limit.
// The latest such reservation of a file is stored. After a restart it lasts for its client's grace period.

// nextGrantTimeout is how long a revoked reservation outlasts its layout, so that its client can get the next one.
const nextGrantTimeout = 5 * time.Second

// retainReservation follows the revocation of client, and precedes releaseEndedReservation.
// grantedSize is the size limit of the revoked grant, or NoSizeLimit. The rest of the file's reservation is an earlier writer's.
func (m *Manager) retainReservation(entry *filestate.Entry, client clientstate.Key, grantedSize uint64) {
	absent := &entry.File.AbsentWriter
	if client != absent.Client || entry.Layouts[client] == nil {
		return
	}
	if reservedSize, successorLimit := m.Namespace.GetReservedSize(entry.File.ID); reservedSize != namespace.NoSizeLimit {
		sizeLimit := min(reservedSize, cmp.Or(grantedSize, reservedSize))
		addRevokedReservation(entry, client, layoutstate.RevokedReservation{Epoch: absent.GrantEpoch, SizeLimit: sizeLimit, SuccessorLimit: min(sizeLimit, successorLimit)})
		// The effects of the revocation have been submitted already.
		m.StartTask(entry, func() {
			if revoked, isFound := entry.RevokedReservations[client]; isFound && !entry.File.IsHeldBy(client) {
				entry.File.SetRevokedSizeLimit(recovery.RevokedSizeLimit{Client: client, Epoch: revoked.Epoch, SizeLimit: revoked.SizeLimit})
			}
		})
	}
}

// getInheritedSizeLimit returns that of the stored reservation while its client is in grace, and otherwise zero.
func (m *Manager) getInheritedSizeLimit(entry *filestate.Entry) uint64 {
	stored := entry.File.RevokedSizeLimit
	if entry.IsDeleted() || stored.Epoch <= entry.File.Succession.TruncateEpoch || !m.Sessions.IsInGrace(stored.Client) {
		return 0
	}
	return stored.SizeLimit
}

// reclaimRevokedReservation keeps the stored reservation of a client that has unsaved writes until it can get its next grant.
func (m *Manager) reclaimRevokedReservation(entry *filestate.Entry, client clientstate.Key) {
	if stored := entry.File.RevokedSizeLimit; stored.Client == client && m.getInheritedSizeLimit(entry) != 0 {
		m.restoreReservation(entry) // restoreRemainingReservations may reach the file only after that client's grace.
		addRevokedReservation(entry, client, layoutstate.RevokedReservation{Epoch: stored.Epoch, SizeLimit: stored.SizeLimit})
		m.expireRevokedReservation(entry, client)
	}
}

func addRevokedReservation(entry *filestate.Entry, client clientstate.Key, revoked layoutstate.RevokedReservation) {
	if entry.RevokedReservations == nil {
		entry.RevokedReservations = map[clientstate.Key]layoutstate.RevokedReservation{}
	}
	entry.RevokedReservations[client] = revoked
}

// getGrantedSize returns the size limit that client may still be using, or zero. The rest of the file's reservation is another writer's.
func getGrantedSize(entry *filestate.Entry, client clientstate.Key) uint64 {
	sizeLimit := entry.RevokedReservations[client].SizeLimit
	if isUnfinishedWriter(entry.File, client) {
		sizeLimit = max(sizeLimit, entry.File.GetSizeLimit())
	}
	return sizeLimit
}

// expireRevokedReservation follows the removal of the layout of client.
func (m *Manager) expireRevokedReservation(entry *filestate.Entry, client clientstate.Key) {
	if revoked, isFound := entry.RevokedReservations[client]; isFound {
		m.ScheduleTask(entry, nextGrantTimeout, func() {
			if entry.RevokedReservations[client] == revoked {
				delete(entry.RevokedReservations, client)
				entry.File.ClearRevokedSizeLimit(client)
			}
		})
	}
}

// pruneRevokedReservations removes those that no client can use, and returns the highest remaining limits or NoSizeLimit.
func (m *Manager) pruneRevokedReservations(entry *filestate.Entry) (sizeLimit, successorLimit uint64) {
	for client, revoked := range entry.RevokedReservations {
		if entry.IsDeleted() || entry.File.IsHeldBy(client) || revoked.Epoch <= entry.File.Succession.TruncateEpoch || !m.Sessions.HasClient(client) {
			delete(entry.RevokedReservations, client)
		} else {
			sizeLimit, successorLimit = max(sizeLimit, revoked.SizeLimit), max(successorLimit, revoked.SuccessorLimit)
		}
	}
	return max(sizeLimit, m.getInheritedSizeLimit(entry)), successorLimit
}
