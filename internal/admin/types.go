package admin

import (
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Status is the health of a cluster, as its active MDS member sees it.
type Status struct {
	// IsMetadataFull is true while new names are refused, because no majority of the members has space.
	IsMetadataFull bool   `json:"metadata_full"`
	Health         Health `json:"health"`
	// MDSAddress is the host:port at which the active member serves NFS.
	MDSAddress string `json:"mds_address"`
	// LeaderID is the member ID of the active member.
	LeaderID    uint64      `json:"leader_id"`
	Term        uint64      `json:"term"`
	Grace       GraceStatus `json:"grace"`
	ClientCount int         `json:"client_count"`
	// IsUnconfirmed means that the MDS serves no client and admits no data server until more of them have confirmed its metadata.
	IsUnconfirmed bool `json:"unconfirmed"`
	// WaitReason says why no member leads. If it is set, only Members, DataServers and Witnesses are known.
	WaitReason string `json:"wait_reason,omitempty"`
	// LacksLogWitnesses means that all changes wait, because too few witnesses are online.
	LacksLogWitnesses bool `json:"lacks_log_witnesses"`
	// CapacityBytes and FreeBytes cover the data servers that are not dead. A disk that several share counts once.
	CapacityBytes uint64 `json:"capacity_bytes"`
	FreeBytes     uint64 `json:"free_bytes"`

	WriteIntentCount         int    `json:"write_intent_count"`
	PendingVerificationCount int    `json:"pending_verification_count"`
	PendingRepairCount       int    `json:"pending_repair_count"`
	PendingDeletionCount     int    `json:"pending_deletion_count"`
	RepairBytesCopied        uint64 `json:"repair_bytes_copied"`
	// LinkSampleBytes is what this term has sent to measure the links of data servers.
	LinkSampleBytes uint64 `json:"link_sample_bytes"`

	// These counters start at zero in each term.
	ReclaimedIntentCount   uint64 `json:"reclaimed_intent_count"`
	UnreclaimedIntentCount uint64 `json:"unreclaimed_intent_count"`
	AcceptedReportCount    uint64 `json:"accepted_report_count"`
	RejectedReportCount    uint64 `json:"rejected_report_count"`
	CompletedRepairCount   uint64 `json:"completed_repair_count"`
	// ReclaimDurationMS is the time from the start of the term to its latest
	// RECLAIM_COMPLETE from a client in grace, in milliseconds.
	ReclaimDurationMS float64 `json:"reclaim_duration_ms"`

	Repair    RepairProgress  `json:"repair"`
	Rebalance RebalanceStatus `json:"rebalance"`
	Members   []Member        `json:"members"`

	// InterruptedFlushCount is the number of files that wait for the write-back of a Linux
	// host, and LostFlushCount that of the files whose write-back will not come.
	InterruptedFlushCount int `json:"interrupted_flush_count"`
	LostFlushCount        int `json:"lost_flush_count"`
	// InterruptedFlushes lists some files of both kinds, the lost ones first.
	InterruptedFlushes []InterruptedFlush `json:"interrupted_flushes"`
	// RelayedHosts is sorted by name.
	RelayedHosts []RelayedHost `json:"relayed_hosts"`

	// BlockedRepairs lists the most urgent of the pending repairs that cannot proceed.
	BlockedRepairs []BlockedRepair `json:"blocked_repairs"`
	DataServers    []DataServer    `json:"data_servers"`
	Witnesses      []Witness       `json:"witnesses"`
	// WitnessDomainCount is the number of failure domains in which a change needs witnesses.
	WitnessDomainCount int `json:"witness_domain_count"`
}

// RelayedHost is a Linux host that reads and writes through the metadata server, because its
// export rule lacks the option linux-sync, or lacked it when the host mounted.
type RelayedHost struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// NeedsNewMount means that the host mounted while it could get layouts, so its flushes can still be interrupted.
	NeedsNewMount bool `json:"needs_new_mount"`
	// LacksSync means that the host's writes have contradicted its export option linux-sync.
	LacksSync bool `json:"lacks_sync"`
}

// InterruptedFlush is a file for which close may have succeeded on a Linux host that has not saved all its data.
type InterruptedFlush struct {
	File object.FileID `json:"file"`
	Path string        `json:"path"`
	// IsLost means that the host has lost its lease, or that its write-back found no space or stayed blocked.
	IsLost bool `json:"lost"`
}

// IsVerified reports whether the cluster is idle and every mirror of every file is online.
func (s Status) IsVerified() bool {
	return !s.IsUnconfirmed && s.IsIdle() && s.Repair.OfflineMirrorFileCount == 0
}

// IsIdle reports whether grace has ended and no verification or repair is pending.
func (s Status) IsIdle() bool {
	return !s.Grace.IsActive && s.PendingVerificationCount == 0 && s.PendingRepairCount == 0
}

// CountOnlineServers returns the number of data servers that serve I/O.
func (s Status) CountOnlineServers() int {
	count := 0
	for _, server := range s.DataServers {
		if server.IsOnline {
			count++
		}
	}
	return count
}

// RepairProgress describes the Status.PendingRepairCount files that await repair.
type RepairProgress struct {
	// BacklogBytes sums the sizes of those files.
	// Only differing blocks are copied, so less may be transferred.
	BacklogBytes uint64 `json:"backlog_bytes"`
	// BytesPerSecond and FilesPerSecond are the recent rates of copies and of completed repairs.
	BytesPerSecond float64 `json:"bytes_per_second"`
	FilesPerSecond float64 `json:"files_per_second"`
	// RemainingMS estimates the time until the backlog is empty. It is 0 if there
	// is no backlog, no recent progress to estimate from, or a repair that cannot finish.
	RemainingMS int64 `json:"remaining_ms"`
	// AtRiskFileCount is the number of files, queued or not, with at most one
	// reachable, complete and undamaged mirror. A queued file counts until it is repaired.
	AtRiskFileCount int `json:"at_risk_file_count"`
	// OfflineMirrorFileCount is the number of files, queued or not, with a mirror on an offline
	// server. While a server's files are still being counted, both counts are at least 1.
	OfflineMirrorFileCount int `json:"offline_mirror_file_count"`
	// IsLowerBound means that files are still being counted, so the counts, the backlog and the time can be too low.
	IsLowerBound bool `json:"is_lower_bound"`
}

// MemberState is the state of an MDS member, as the leader sees it.
type MemberState string

// The states of a member.
const (
	MemberLeader      MemberState = "leader"
	MemberFollower    MemberState = "follower"
	MemberCatchingUp  MemberState = "catching up"
	MemberUnreachable MemberState = "unreachable"
	// MemberWaiting is the state of a running member while Status.WaitReason is set.
	MemberWaiting MemberState = "waiting"
	// MemberPartitioned is the state of both followers if they have caught up, but one cannot reach the other.
	MemberPartitioned MemberState = "partitioned"
	// MemberVacant is the state of an ID whose member has been removed.
	MemberVacant MemberState = "vacant"
)

func (s MemberState) isCurrent() bool { return s == MemberLeader || s == MemberFollower }

// Member describes one MDS member.
type Member struct {
	ID   uint64 `json:"id"`
	Name string `json:"name"`
	// Version is empty if the leader has not reached the member.
	Version      string      `json:"version"`
	State        MemberState `json:"state"`
	NFSAddress   string      `json:"nfs_address"`
	AdminAddress string      `json:"admin_address"`
	RaftAddress  string      `json:"raft_address"`
	Disk         MemberDisk  `json:"disk"`
}

// GraceStatus describes the grace period after an MDS restart.
type GraceStatus struct {
	// IsActive is true while some client may still reclaim.
	IsActive    bool  `json:"active"`
	RemainingMS int64 `json:"remaining_ms"`
	// ClientCount is the number of clients that were in grace at the start of the term.
	ClientCount int `json:"client_count"`
	// MissingClients names the clients that have not sent RECLAIM_COMPLETE.
	MissingClients []string `json:"missing_clients"`
}

// BlockedRepair is a pending repair and the reason why it cannot proceed.
type BlockedRepair struct {
	File object.FileID `json:"file_id"`
	// Path is empty if the file has no name.
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// ServerState is the administrative state of a data server. It is independent
// of whether the server is online.
type ServerState string

const (
	// ServerActive servers receive new mirrors.
	ServerActive ServerState = "active"
	// ServerMaintenance servers keep their mirrors however long they are offline.
	ServerMaintenance ServerState = "maintenance"
	// ServerDraining servers receive no new mirrors, and their mirrors are moved off.
	ServerDraining ServerState = "draining"
	// ServerDead servers count as lost, so their files are mirrored again elsewhere.
	ServerDead ServerState = "dead"
)

// Validate returns an error that wraps ErrBadRequest if the state is unknown.
func (s ServerState) Validate() error {
	switch s {
	case ServerActive, ServerMaintenance, ServerDraining, ServerDead:
		return nil
	}
	return fmt.Errorf("server state %q, expected %s, %s, %s or %s: %w",
		s, ServerActive, ServerMaintenance, ServerDraining, ServerDead, ErrBadRequest)
}

// DataServer describes one data server.
type DataServer struct {
	Name  string      `json:"name"`
	State ServerState `json:"state"`
	// StateChangeCount is how often the operator has set State.
	StateChangeCount uint64 `json:"state_change_count"`
	// Version is empty if the server has not reported one in this term.
	Version string `json:"version"`
	// IsOnline is true while the server answers probes, and is admitted or waits for the confirmation of the metadata.
	IsOnline       bool           `json:"online"`
	FailureDomain  string         `json:"failure_domain"`
	NFSAddress     string         `json:"nfs_address"`
	ControlAddress string         `json:"control_address"`
	Store          object.StoreID `json:"store_id,string"`
	Boot           object.BootID  `json:"boot_id,string"`
	CapacityBytes  uint64         `json:"capacity_bytes"`
	FreeBytes      uint64         `json:"free_bytes"`
	// LiveBytes counts the blocks that files refer to. A block that clones share counts once.
	LiveBytes   uint64 `json:"live_bytes"`
	ObjectCount uint64 `json:"object_count"`
	// IsSlow is true while the disk syncs far slower than those of the other servers.
	IsSlow bool `json:"slow"`
	// LinkFault has the same effect on new files and reads as IsSlow.
	LinkFault LinkFault `json:"link_fault"`
	// IsFull is true while the server refuses writes for lack of space.
	IsFull bool `json:"full"`
	// IsWitnessed means that the metadata server has recorded all Linux flushes of the server's latest run.
	IsWitnessed bool `json:"witnessed"`
	// IsTimedOut is true if the server is dead only because of its outage and is not draining, so that it would get mirrors again after its return.
	IsTimedOut bool `json:"timed_out"`
	// TimeoutRemainingMS is the time until an offline server counts as dead and the repair of its idle files starts, or 0.
	TimeoutRemainingMS int64 `json:"timeout_remaining_ms"`
	// IsEmpty is true if the server is draining or dead and no file has a mirror on it.
	IsEmpty bool `json:"empty"`
}

// Explanation is the recovery state and history of one regular file.
type Explanation struct {
	File object.FileID `json:"file_id"`
	Size uint64        `json:"size"`
	// State is the file's step in the sequence from a write intent to clean. Instead of
	// clean, it is degraded if a mirror is offline, and unavailable if all are.
	State   string   `json:"state"`
	Mirrors []Mirror `json:"mirrors"`
	// IntentHolder names the client that has the write intent, if there is one.
	IntentHolder string `json:"intent_holder"`
	// Evidence lists the reasons for a pending repair.
	Evidence []string `json:"evidence"`
	// History is ordered from oldest to newest.
	History []HistoryEvent `json:"history"`
}

// Mirror is one copy of a file.
type Mirror struct {
	ServerName string    `json:"server_name"`
	Object     object.ID `json:"object"`
	// Role describes what the mirror is known to hold.
	Role string `json:"role"`
	// IsOffline is true while the mirror's server is not admitted or answers no probe.
	IsOffline bool `json:"offline,omitempty"`
}

// HistoryEvent is one step in the repair history of a file.
type HistoryEvent struct {
	Time   time.Time `json:"time"`
	Kind   string    `json:"kind"`
	Detail string    `json:"detail"`
}

// MirrorSet lets a checker read every mirror of a file over NFSv3. Bytes
// between the end of an object and Size are zeros.
type MirrorSet struct {
	Size                uint64 `json:"size"`
	RequiredMirrorCount uint32 `json:"required_mirror_count"`
	// IsVerified is true if the file has no write intent and no pending
	// verification or repair, so that its mirrors must be identical.
	IsVerified bool `json:"settled"`
	// Mirrors is empty if the file has never had a read-write layout.
	Mirrors []MirrorHandle `json:"mirrors"`
}

// MaxStallDuration is how long the check of a mirror waits for a silent data server.
const MaxStallDuration = 30 * time.Second

// MirrorHandle locates one mirror.
type MirrorHandle struct {
	ServerName string    `json:"server_name"`
	NFSAddress string    `json:"nfs_address"`
	Object     object.ID `json:"object"`
	// FailureDomain is empty if the server shares it with no other.
	FailureDomain string `json:"failure_domain"`
	// Handle is a signed NFSv3 read filehandle. It is empty if the server is offline.
	Handle []byte `json:"handle"`
	// IsStalled means that Handle is empty only because a server that may still be running has been silent for under MaxStallDuration.
	IsStalled bool `json:"stalled,omitempty"`
	// IsExtra marks a read-only mirror of a file with many readers. It does not count as redundancy.
	IsExtra bool `json:"extra,omitempty"`
}
