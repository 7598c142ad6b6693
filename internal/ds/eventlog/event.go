// Package eventlog records the fences and copies that a data server (DS)
// executes, as JSON lines. Operators and checkers use it to confirm the repair
// order independently of the metadata server.
package eventlog

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// Kind is the type of an Event.
type Kind string

const (
	// KindRepairFence is a durable fence that precedes a repair.
	KindRepairFence Kind = "repair_fence"
	// KindCopyStart precedes the first block of a copy.
	KindCopyStart Kind = "copy_start"
	// KindCopyEnd follows the last block of a copy. It is missing if the DS
	// crashed, and on the source if the target did.
	KindCopyEnd Kind = "copy_end"
	// KindWriteRefused is the first client write that a fence refused.
	KindWriteRefused Kind = "write_refused"
)

// Role is the part that a DS has in a copy.
type Role string

// The roles in a copy.
const (
	RoleSource Role = "source"
	RoleTarget Role = "target"
)

// Event is one line of the log.
type Event struct {
	// Version and TimeNanoseconds (Unix wall time) are set by Writer.Append.
	Version         int           `json:"version"`
	TimeNanoseconds int64         `json:"time_ns"`
	Kind            Kind          `json:"kind"`
	Boot            object.BootID `json:"boot"`
	// Object is the object on this DS.
	Object object.ID `json:"object"`
	// Epoch is the epoch of the fence, of the copy or of the refused write.
	Epoch object.Epoch `json:"epoch"`

	// MinimumEpoch, WriteEpoch, WriteCount and Length are the state of Object at the time of the event.
	MinimumEpoch object.Epoch `json:"minimum_epoch"`
	WriteEpoch   object.Epoch `json:"write_epoch"`
	WriteCount   uint64       `json:"write_count"`
	Length       uint64       `json:"length"`
	// IsDeleted means that Object is deleted, which resets WriteEpoch and WriteCount to 0.
	IsDeleted bool `json:"is_deleted,omitempty"`

	// The remaining fields describe copies. Peer is the control address of the
	// other DS, and PeerObject the object there.
	Role       Role      `json:"role,omitempty"`
	Peer       string    `json:"peer,omitempty"`
	PeerObject object.ID `json:"peer_object,omitzero"`
	// Mode is "differences", "written_ranges" or "damaged_blocks".
	Mode string `json:"mode,omitempty"`
	// Bytes is the number of data bytes that the copy transferred.
	Bytes      uint64 `json:"bytes,omitempty"`
	IsFinished bool   `json:"is_finished,omitempty"`
	Error      string `json:"error,omitempty"`
}
