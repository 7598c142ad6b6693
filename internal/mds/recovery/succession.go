package recovery

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Succession is the durable history from which a client learns whether another
// grant or a truncate came between two of its own grants.
//
// The zero Succession is safe for a record from before it was stored: no client is
// LastWriter, so the next grant counts the latest one as another client's.
type Succession struct {
	// LastWriter had the latest grant.
	LastWriter clientstate.Key
	// OtherWriterEpoch is the epoch of the latest grant to any other client.
	OtherWriterEpoch object.Epoch
	// TruncateEpoch is above the epoch of every grant that a truncate has followed.
	TruncateEpoch object.Epoch
}

// getSeriesStart returns an epoch that only the latest series of consecutive grants exceeds.
func (s Succession) getSeriesStart() object.Epoch { return max(s.OtherWriterEpoch, s.TruncateEpoch) }

// GetEpochs returns what the client needs to know about the grant's predecessors.
func (g Grant) GetEpochs() object.GrantEpochs {
	return object.GrantEpochs{Grant: g.Epoch, OtherWriter: g.succession.OtherWriterEpoch, Truncate: g.succession.TruncateEpoch}
}

// recordWriter records that a grant to client follows the one with previousEpoch.
//
// A client whose lease expired returns with a new key. Its own earlier grant then counts
// as another client's, but has the very epoch that it remembers, so it loses nothing.
func (q *grantQueue) recordWriter(client clientstate.Key, previousEpoch object.Epoch) {
	if q.Succession.LastWriter != client {
		q.Succession.LastWriter = client
		q.Succession.OtherWriterEpoch = previousEpoch
	}
}

// IsLatestFinishedGrant reports whether client's grant with epoch has ended without
// a reservation of the next one, and no grant or truncate has followed it.
func (r *Record) IsLatestFinishedGrant(client clientstate.Key, epoch object.Epoch) bool {
	isLatest := r.Succession.LastWriter == client && epoch == r.GrantEpoch && epoch > r.Succession.TruncateEpoch
	return isLatest && !r.HasIntent() && r.InterruptedWriter == 0
}

// recordTruncate stores nothing for a file without a grant since its last truncate.
func (q *grantQueue) recordTruncate() {
	if q.GrantEpoch > q.Succession.TruncateEpoch {
		q.Succession.TruncateEpoch = q.environment.AllocateEpoch()
		q.markChanged()
	}
}
