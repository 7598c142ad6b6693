package layoutstate

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// FileState is what the layout operations of all clients share about one file. It is
// zero whenever the file is loaded, because an idle file leaves the memory with it.
type FileState struct {
	// Barrier holds the interrupted flushes of Linux hosts.
	Barrier flushbarrier.Barrier
	// ChangeCount is the number of queued requests to write or truncate.
	ChangeCount int
	// ContentionTime is the time of the latest conflict with a Linux writer, or zero.
	ContentionTime time.Time

	ReadState
	ServerWriteState
	QuotaState
}

// ReadState concerns a file's read layouts.
type ReadState struct {
	// InvalidationCount counts the changes that made read layouts stale.
	InvalidationCount uint32
	// ReadRotation selects the first mirror of a read layout.
	ReadRotation uint32
}

// ServerWriteState concerns the writes through the metadata server.
type ServerWriteState struct {
	HiddenTail            flushbarrier.HiddenTail
	IsTailExpiryScheduled bool
	// TailWaiterCount is the number of requests that need a HiddenTail without holes.
	TailWaiterCount int
	RecentHoles     map[clientstate.Key]*coverage.RecentHoles
	// IsHolePollScheduled means that a task observes the hosts of the pending RecentHoles.
	IsHolePollScheduled bool
	PendingWrites       []PendingWrite
	// WriteQueue holds the pending writes that wait only for the grant, in the order of their arrival.
	WriteQueue []*PendingWrite
}

// PendingWrite is the range of a write through the metadata server that has no result yet.
type PendingWrite struct{ Offset, EndOffset uint64 }

// QuotaState concerns the size limits of a file's writers.
type QuotaState struct {
	// ReservationCount counts the size limits that mirrors have received.
	ReservationCount uint32
	// RevokedReservations holds the size limits that revoked writers may still use.
	RevokedReservations map[clientstate.Key]RevokedReservation
	// RefusedSize is the end of a recent direct write that exceeded the quota, or zero.
	RefusedSize uint64
}

// RevokedReservation is the size limit of the revoked grant with Epoch.
type RevokedReservation struct {
	Epoch     object.Epoch
	SizeLimit uint64
	// SuccessorLimit is the part of SizeLimit that was granted while the quota was overcommitted, or zero.
	SuccessorLimit uint64
}
