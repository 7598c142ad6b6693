package layout

import (
	"cmp"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// A cut-off Go client does not know of its revocation, and accepts writes up to its size limit until its lease ends.
// The file's reservation therefore lasts as long as that layout. This only postpones a release, so it exceeds no limit.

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
		if entry.RevokedReservations == nil {
			entry.RevokedReservations = map[clientstate.Key]layoutstate.RevokedReservation{}
		}
		entry.RevokedReservations[client] = layoutstate.RevokedReservation{Epoch: absent.GrantEpoch, SizeLimit: sizeLimit, SuccessorLimit: min(sizeLimit, successorLimit)}
	}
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
	return sizeLimit, successorLimit
}
