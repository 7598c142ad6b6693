package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ActionKind is the I/O that Plan asks for.
type ActionKind uint8

const (
	// ActionNone means that nothing can be done until the file or a server changes.
	ActionNone ActionKind = iota
	// ActionWait asks for another Plan at Action.Until, or at an earlier change.
	ActionWait
	// ActionSync asks to wait until the record is durable, then for ApplySync.
	ActionSync
	// ActionFence asks to send Action.Fences, then for ApplyFences.
	ActionFence
	// ActionCopy asks for StartCopy, then to send Action.Copy, then for ApplyCopy.
	ActionCopy
)

// Action is the next step of a verification or a repair.
type Action struct {
	Kind    ActionKind
	Until   time.Time
	Version uint64
	Fences  []Fence
	Copy    Copy
	// Blocker says why a due repair or verification makes no progress.
	Blocker Blocker
}

// Fence is a fence for one run of one server.
type Fence struct {
	object.Fence
	Store object.StoreID
	Boot  object.BootID
	// QueriesWrittenRanges asks for FenceResult.HasWrittenRanges, unless the object has a known prefix.
	QueriesWrittenRanges bool
}

// FenceResult is the outcome of a Fence.
type FenceResult struct {
	Status object.Status
	Prefix object.CurrentPrefix
	// Origin and Writes are those of control.ObjectHistory.
	Origin object.FileID
	Writes []object.WriteRecord
	// HasWrittenRanges means that a client has written to the object while it was a partial mirror.
	HasWrittenRanges bool
	Err              error
}

// Copy is a copy between two fenced mirrors.
type Copy struct {
	Mode           object.CopyMode
	Epoch          object.Epoch
	Source, Target Location
	// Length is the length of the source.
	Length uint64
	Budget time.Duration
	// IsUrgent means that a client waits for the copy.
	IsUrgent bool
	// IsPause means that this client is a writer who resumes after the copy, finished or not.
	IsPause bool
	// IsExtra means that the target is an extra mirror.
	IsExtra bool
	// Prefix, IsSourceCurrent and Origin are those of control.CopyRequest.
	Prefix          object.CurrentPrefix
	IsSourceCurrent bool
	Origin          object.FileID
}

// GetPriority returns how the data servers must throttle the copy.
func (c Copy) GetPriority() object.CopyPriority {
	switch {
	case c.IsPause:
		return object.CopyInPause
	case c.IsUrgent:
		return object.CopyUnthrottled
	case c.IsExtra:
		return object.CopyForReaders
	default:
		return object.CopyInBackground
	}
}

// BlockerCause is the reason for which a repair or a verification waits.
type BlockerCause uint8

const (
	// NotBlocked is the zero BlockerCause.
	NotBlocked BlockerCause = iota
	// BlockedByGrace waits for Blocker.Client to complete its reclaim or miss its grace period.
	BlockedByGrace
	// BlockedByRecall waits for Blocker.Client to return its layout.
	BlockedByRecall
	// BlockedByServer waits for Blocker.Store to become reachable.
	BlockedByServer
	// BlockedByNoSource means that no reachable mirror holds all saved data.
	BlockedByNoSource
	// BlockedByNoTarget means that no data server can take another mirror.
	BlockedByNoTarget
	// BlockedByDamage means that some blocks are damaged on every complete mirror.
	BlockedByDamage
	// BlockedByRevokedWrites means that the repair needs the mirror on Blocker.Store,
	// which has writes of a revoked writer. It waits for AcceptRevokedWrites.
	BlockedByRevokedWrites
	// BlockedByFailedCopy means that the copies to Blocker.Store keep failing, and no other server can take its mirror.
	BlockedByFailedCopy
	// BlockedByUnconfirmedMirrors means that the restarted mirror on Blocker.Store may be an old disk, and the others
	// differ from it or are dead. It supplies the data after AcceptRevokedWrites.
	BlockedByUnconfirmedMirrors
)

// Blocker names what a repair or a verification waits for.
type Blocker struct {
	Cause  BlockerCause
	Client clientstate.Key
	Store  object.StoreID
}

func blockOnServer(mirror *Mirror) Action {
	return Action{Blocker: Blocker{Cause: BlockedByServer, Store: mirror.Store}}
}
