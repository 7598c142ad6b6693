package ds

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// renewalTimeout is how long after the last probe a read waits for the next one, so that load costs it no layout.
	renewalTimeout      = 2 * time.Second
	renewalPollInterval = 10 * time.Millisecond
)

// leaseTable holds the leases of one run. It is safe for concurrent use, and its zero value is empty.
type leaseTable struct {
	renewalMutex sync.Mutex
	leases       atomic.Value
}

func (t *leaseTable) getLeases() fencing.Leases {
	leases, _ := t.leases.Load().(fencing.Leases)
	return leases
}

func (t *leaseTable) applyRenewal(renewal object.Lease) {
	t.renewalMutex.Lock()
	defer t.renewalMutex.Unlock()
	t.leases.Store(t.getLeases().ApplyRenewal(renewal))
}

// checkLease returns nil if handle may return the data of an object that was last written at writeTime.
func (s *server) checkLease(ctx context.Context, handle filehandle.Handle, writeTime int64) error {
	if handle.Access != filehandle.AccessRead {
		return nil
	}
	if object.IsUndoTime(writeTime) {
		// Only a handle from before the fence can have read an undone write.
		if info, err := s.store.GetInfo(handle.Object); err != nil || handle.Epoch > info.MinimumEpoch {
			return err
		}
	}
	for {
		isAllowed, isRenewable := s.leases.getLeases().CheckRead(handle.Epoch, writeTime, s.store.ReadClock().UnixNano())
		if isAllowed {
			return nil
		}
		if !isRenewable || time.Since(*s.lastProbeTime.Load()) > renewalTimeout || !contexttime.Sleep(ctx, renewalPollInterval) {
			return fmt.Errorf("object %v was written after the lease of epoch %d: %w", handle.Object, handle.Epoch, fencing.ErrStale)
		}
	}
}
