package simulation

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const storeLeaseDuration = 800 * time.Millisecond

// getReadEpoch orders read handles and leases by their time.
func (w *world) getReadEpoch() object.Epoch { return object.Epoch(w.now) }

// GetLeaseEnd implements recovery.Environment.
func (m *metadataServer) GetLeaseEnd(id object.StoreID) time.Time {
	return m.Now().Add(max(m.startTime, m.servers[id-1].renewalTime) + storeLeaseDuration - m.now)
}

// renewLease stands for a periodic probe, if one could reach s now.
func (s *store) renewLease() {
	if s.mds == nil || s.isPartitionedFromMDS || s.admittedTerm != s.term || s.mds.servers[s.id-1].state != recovery.ServerUp {
		return
	}
	view := &s.mds.servers[s.id-1]
	view.renewalTime = s.now
	s.leases = s.leases.ApplyRenewal(object.Lease{Epoch: view.leaseEpoch, End: s.readClock() + storeLeaseDuration.Nanoseconds()})
}

func (s *store) checkLease(stored *storedObject, readEpoch object.Epoch) error {
	s.renewLease()
	if isAllowed, _ := s.leases.CheckRead(readEpoch, stored.writeTime, s.readClock()); !isAllowed {
		s.count("reads refused after a lease")
		return fencing.ErrStale
	}
	return nil
}
