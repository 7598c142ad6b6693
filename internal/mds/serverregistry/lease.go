package serverregistry

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// leaseDuration is the time from a confirmation of the term to the end of the leases that rest on it.
// The leases of all earlier terms therefore end within leaseDuration of the start of this one.
const leaseDuration = 4 * probeInterval

// runTermConfirmations maintains termConfirmationTime until the term ends.
func (r *Registry) runTermConfirmations() {
	result := make(chan error, 1)
	for isRunning := true; isRunning; isRunning = contexttime.Sleep(r.ctx, probeInterval) {
		startTime := time.Now()
		r.config.Leader.RunAfterConfirmed(func(err error) { result <- err })
		select {
		case err := <-result:
			if err == nil {
				r.termConfirmationTime.Store(&startTime)
			}
		case <-r.ctx.Done():
		}
	}
}

// makeLease returns the renewal of the lease with epoch, and an upper bound of its end by this process's clock.
func (s *server) makeLease(epoch object.Epoch) (object.Lease, time.Time) {
	end := s.registry.confirmation.startTime
	if confirmationTime := s.registry.termConfirmationTime.Load(); confirmationTime != nil {
		end = confirmationTime.Add(leaseDuration)
	}
	return object.Lease{Epoch: epoch, End: s.clockSample.Load().EstimateServerTime(end)}, end
}

// GetLeaseEnd implements recovery.Environment.
func (r *Registry) GetLeaseEnd(store object.StoreID) time.Time {
	end := r.confirmation.startTime.Add(leaseDuration)
	if s := r.findServer(store); s != nil {
		if renewedEnd := s.leaseEnd.Load(); renewedEnd != nil && renewedEnd.After(end) {
			return *renewedEnd
		}
	}
	return end
}
