package recovery

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MinimumMirrorCount is the fewest mirrors that a read-write layout lists.
const MinimumMirrorCount = 2

// Record is the durable state of a file's mirrors.
type Record struct {
	// MirrorCount is the number of mirrors that the file must have.
	MirrorCount uint32
	// Mirrors has at most one entry for each server. A replaced mirror stays
	// until the repair completes.
	Mirrors []Mirror
	// Extras are the read-only mirrors of a file with many readers; see extra.go.
	Extras []Mirror
	// Source is the Serial of the mirror that is read while the mirrors may differ.
	Source object.Epoch
	Intent Intent
	// InterruptedWriter lost the latest layout before it had finished, and has the next write grant.
	InterruptedWriter clientstate.Key
	// isWriterExpectedBack means that InterruptedWriter has said that it still has its unfinished writes, and has not released that grant.
	isWriterExpectedBack bool
	// GrantEpoch is the epoch of the latest read-write layout.
	GrantEpoch          object.Epoch
	Succession          Succession
	AbsentWriter        AbsentWriter
	earlierAbsentWriter earlierAbsentWriter
	RevokedSizeLimit    RevokedSizeLimit
	PendingAppend       PendingAppend
	// sizeLimit outlasts the intent, because the size can yet come to cover its writes; see GetSizeLimit.
	sizeLimit uint64
	// RemovedTails lists the grants, oldest first, whose uncommitted writes were removed although every
	// mirror may have acknowledged them. Under a consecutive grant, their writer sees that from the size
	// and repeats them. After another client's change it cannot, so its commit of them is refused.
	RemovedTails []EpochRange
	Repetition   repetitionState
	// MayHaveSavedTail is true from a grant without Intent.UsesWriteBack until the size is next
	// recovered. Meanwhile a tail is removed only if some mirror certainly never had it.
	MayHaveSavedTail bool
	// IsUnverified is true from a grant or a truncate until the mirrors are found identical.
	IsUnverified bool
	Evidence     Evidence
	// HasUndecidedWrites is true from the revocation of a writer until the choice of a source, a verification, or the
	// loss of every mirror. Meanwhile its writes can still change the content and size that readers see.
	HasUndecidedWrites bool
	// isContentDecided means that an unfinished repair has found all mirrors of the latest layout identical. It lasts until the next grant.
	isContentDecided bool
	// Adopted is zero unless the current repair has chosen a source.
	Adopted AdoptedContent
	// UncomparedSources has the latest one of each server, oldest first.
	UncomparedSources []UncomparedSource
	// OutlivesDeletion means that the destruction of the file leaves its mirrors as orphans. It
	// is set while the file is in the trash of a restored backup.
	OutlivesDeletion bool
	// Length is a lower bound of the length of every complete mirror. Unless
	// IsUnverified, Length and Digest describe their content exactly.
	Length  uint64
	Digest  object.Digest
	History []Event
}

// RevokedSizeLimit is the size limit of the revoked grant with Epoch, whose bytes are still reserved for Client. It is zero if there is none.
type RevokedSizeLimit struct {
	Client    clientstate.Key
	Epoch     object.Epoch
	SizeLimit uint64
}

// HasIntent reports whether any client may be writing to the mirrors.
func (r *Record) HasIntent() bool { return r.Intent.Client != 0 }

// IsHeldBy reports whether client holds the file's intent.
func (r *Record) IsHeldBy(client clientstate.Key) bool {
	return r.HasIntent() && r.Intent.Client == client
}

// isVerifyingLostWrite reports whether a restart has interrupted ServerWriter, and nothing shows yet that the file needs a repair.
func (r *Record) isVerifyingLostWrite() bool { return r.HasUndecidedWrites && r.Evidence == 0 }

// GetSizeLimit returns the argument of SetSizeLimit for as long as the file may grow, and then zero.
func (r *Record) GetSizeLimit() uint64 {
	if !r.mayGrow() {
		return 0
	}
	return r.sizeLimit
}

// mayGrow reports whether a commit, or the recovery of an uncommitted size, can still raise the size.
// An interrupted writer repeats writes that it has accepted, even after a repair has verified the file without them.
func (r *Record) mayGrow() bool {
	return r.HasIntent() || r.HasUndecidedWrites || r.InterruptedWriter != 0 || r.IsUnverified && r.hasPendingAppend()
}
