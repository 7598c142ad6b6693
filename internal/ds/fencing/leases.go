package fencing

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const maxLeaseCount = 64

// Leases is the immutable list of the leases of one run, oldest first.
//
// Invariant: a read handle returns no data of an object that a client wrote after the end of the handle's
// lease, because that client may have been revoked. Writes need no lease, nor do reads of other objects.
type Leases []object.Lease

// ApplyRenewal returns the list after the arrival of renewal, which may be delayed.
func (l Leases) ApplyRenewal(renewal object.Lease) Leases {
	var latest object.Lease
	if len(l) > 0 {
		latest = l[len(l)-1]
	}
	switch {
	case renewal.Epoch > latest.Epoch && len(l) == maxLeaseCount:
		// The handles of the second lease get the earlier end of the first.
		return slices.Concat(l[:1], l[2:], Leases{renewal})
	case renewal.Epoch > latest.Epoch:
		return slices.Concat(l, Leases{renewal})
	case len(l) > 0 && renewal.Epoch == latest.Epoch && renewal.End > latest.End:
		return slices.Concat(l[:len(l)-1], Leases{renewal})
	}
	return l
}

// CheckRead reports whether the read handle with epoch may read an object whose last client
// write was at writeTime, and if not, whether a renewal can still allow that.
func (l Leases) CheckRead(epoch object.Epoch, writeTime, now int64) (isAllowed, isRenewable bool) {
	for index, lease := range slices.Backward(l) {
		if lease.Epoch <= epoch {
			// A time after now is from an earlier run, whose clock was ahead. An undo may have followed the read.
			mayBeRevoked := lease.End < writeTime && writeTime <= now || object.IsUndoTime(writeTime) && lease.End < now
			return !mayBeRevoked, index == len(l)-1
		}
	}
	return true, false // The metadata server that signed the handle grants no leases.
}
