// Package control defines the calls that the metadata server (MDS) makes to a
// data server (DS), and their client. Calls are ONC RPC over mutual TLS.
package control

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Header starts every call that reads or changes objects. The DS refuses the
// call unless Boot is its current run and Term is the term that last admitted
// it, so a deposed MDS can neither fence, copy nor delete.
type Header struct {
	Term uint64
	Boot object.BootID
}

// HistoryPosition is a committed position in the metadata log. Nonce is drawn
// at random at the start of Term, which tells apart two histories that reuse a term.
type HistoryPosition struct {
	Term  uint64 `json:"term"`
	Nonce uint64 `json:"nonce"`
	Index uint64 `json:"index"`
}

// Precedes reports whether p is before other in one log.
func (p HistoryPosition) Precedes(other HistoryPosition) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Identity describes a DS. It is the reply to Identify and the body of an announcement.
type Identity struct {
	Name           string `json:"name"`
	FailureDomain  string `json:"failure_domain"`
	NFSAddress     string `json:"nfs_address"`
	ControlAddress string `json:"control_address"`
	// ClusterID is zero until the first admission.
	ClusterID uint64         `json:"cluster_id"`
	Store     object.StoreID `json:"store"`
	Boot      object.BootID  `json:"boot"`
	// BootSequence is the store's durable sequence number when this run started.
	// A value below one that the MDS has seen reveals a rollback.
	BootSequence uint64 `json:"boot_sequence"`
	// Sequence is the current durable sequence number. It reveals a run that has resumed
	// from a snapshot of its memory. It is math.MaxUint64 if the DS does not report it.
	Sequence uint64 `json:"-"`
	// History is the latest position that the DS has persisted or this run has received.
	History HistoryPosition `json:"history"`
	// IsProbed means that an MDS has probed the DS within the last second.
	IsProbed bool `json:"probed"`
	// Runs ends with this run. It is empty if the DS does not report it.
	Runs RunList `json:"-"`
}

// AdmitRequest lets a DS serve. The DS persists ClusterID and History before it
// replies. It refuses another cluster's ID, a term below the persisted one, and
// the persisted term with another nonce. It replies once the copies and fences
// of the previous admission have stopped.
type AdmitRequest struct {
	Boot      object.BootID
	ClusterID uint64
	History   HistoryPosition
}

// ProbeRequest checks a DS's health. The reply never waits for the disk.
type ProbeRequest struct {
	Header Header
	// History is persisted in the background.
	History HistoryPosition
	// Watermark expires older read handles.
	Watermark object.Epoch
	// Lease starts or renews a lease, unless it is zero.
	Lease object.Lease
	// TombstoneWatermark also expires older handles of absent objects, so that the DS may drop tombstones
	// below it. It is at most Watermark, which the previous release uses for both purposes.
	TombstoneWatermark object.Epoch
	// MemberAddresses has the operator addresses of the members, once the operator has changed them.
	MemberAddresses []string
}

// ProbeReply is the health of a DS. Counters start at zero in each run.
type ProbeReply struct {
	// Sequence is the store's durable sequence number.
	Sequence      uint64
	CapacityBytes uint64
	FreeBytes     uint64
	UsedBytes     uint64
	// LiveBytes is the part of UsedBytes that objects refer to.
	LiveBytes   uint64
	ObjectCount uint64
	// IsFull is true while the DS refuses writes for lack of space.
	IsFull bool
	// SyncLatency is how long the disk takes for one write and its sync, without the
	// wait behind other requests. It grows while a sync is late.
	SyncLatency  time.Duration
	BytesRead    uint64
	BytesWritten uint64
	BytesCopied  uint64
	// CopyRate is the current limit of throttled copies, in bytes per second.
	CopyRate uint64
	// Latency counts the client requests, and Uptime is the age of the counters.
	Latency latency.Counts
	Uptime  time.Duration
	// Damaged lists some of the objects that have blocks with a wrong checksum.
	Damaged []object.ID
	// DamageCount grows after each addition to the result of ListDamaged. It is zero while that has been empty in this run.
	DamageCount uint64
	// History is the latest position that the DS has persisted.
	History HistoryPosition
	// IgnoresCloneSource means that the DS runs a release without object.Fence.CloneSource.
	IgnoresCloneSource bool
}

// SlowSyncLatency is the ProbeReply.SyncLatency above which a disk can be slow.
// At 20 IOPS, one write and its sync take 100 ms or more.
const SlowSyncLatency = 75 * time.Millisecond

// FenceRequest is a batch of at most MaxFenceCount fences.
type FenceRequest struct {
	Header Header
	Fences []object.Fence
}

// MaxFenceCount limits FenceRequest.Fences.
const MaxFenceCount = 4096

// FenceReply is sent once the fences, and all writes admitted before them, are durable.
type FenceReply struct {
	// Sequence is a durable sequence number that covers Statuses.
	Sequence uint64
	// Statuses has one entry for each fence, in order.
	Statuses []object.Status
	// Histories is parallel to Statuses.
	Histories []ObjectHistory
}

// ObjectHistory is what an object records about its repairs and truncates. It is zero if the DS does not report it.
type ObjectHistory struct {
	Prefix object.CurrentPrefix
	// TruncateEpoch is that of the latest fence with a truncate, or zero.
	TruncateEpoch object.Epoch
	// Origin is the same for an object and all its clones. It is zero for any other object.
	Origin object.FileID
	// Writes answers object.Fence.ListsWrites. It can lack any of them.
	Writes []object.WriteRecord
}

// CopyRequest is sent to the target's DS, which reads from the source's DS.
// Both objects must have exactly Epoch as their minimum epoch, at the start and
// for every block. An interrupted copy resumes when it is repeated.
type CopyRequest struct {
	Header        Header
	Mode          object.CopyMode
	Epoch         object.Epoch
	Target        object.ID
	Source        object.ID
	SourceAddress string
	SourceBoot    object.BootID
	// Budget limits the duration of the copy. Every call makes some progress,
	// and exceeds Budget if that is necessary.
	Budget   time.Duration
	Priority object.CopyPriority
	// Prefix replaces that of the target before the copy changes it.
	Prefix object.CurrentPrefix
	// IsSourceCurrent means that a finished copy leaves the target complete, so its prefix becomes
	// whole. If Prefix.Epoch equals Epoch, a CopyDifferences also extends the prefix as it proceeds.
	IsSourceCurrent bool
	// Origin is that of the source. A new target shares equal blocks with the other objects that have it.
	Origin object.FileID
}

// CopyOverheadBytes is the amount of data whose transfer costs about as much as
// the fences, calls and syncs of one copy. Copy rates include it.
const CopyOverheadBytes = 256 << 10

// ListRequest asks for up to Limit objects with IDs above After, in ID order.
type ListRequest struct {
	Header Header
	After  object.ID
	Limit  uint32
}

// ListReply holds no tombstones. It is empty after the last object.
type ListReply struct {
	Objects []object.ID
}

// MaxListCount limits ListReply.Objects, whatever ListRequest.Limit is.
const MaxListCount = 65536
