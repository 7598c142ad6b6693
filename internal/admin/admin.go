// Package admin is the operator API of the metadata server (MDS): its JSON
// types, its HTTP handler and its client. Both sides authenticate with the
// cluster key's mutual TLS, which the caller configures.
package admin

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Backend executes operator calls. An error that wraps ErrNotFound,
// ErrBadRequest or ErrUnavailable reaches the caller with that cause. No call
// waits for a copy. A call may be repeated after an ErrUnavailable or an election, but not after its caller has returned.
type Backend interface {
	Audit
	Exports
	Hosts
	Members
	Operations
	Snapshots
	Space
	StopChecks
	Trash
	ServerStates
	History
	// ExecuteIndirectCall serves a Linux host's call that a data server has refused.
	ExecuteIndirectCall(ctx context.Context, call object.IndirectCall) (object.IndirectResult, error)
	// ConfirmWrites returns the answer to each of a data server's queries.
	ConfirmWrites(ctx context.Context, queries []object.WriteQuery) ([]object.WritePosition, error)
	// ListVerifications returns the first files above after whose verification is pending, in ascending order.
	ListVerifications(ctx context.Context, after object.FileID) ([]object.FileID, error)
	// GetActivity returns the traffic counters and the head of the repair queue.
	GetActivity(ctx context.Context) (Activity, error)
	// GetUsage measures the load by client and by user, which takes up to a second, and lists locks.
	GetUsage(ctx context.Context) (Usage, error)
	// SetQuota sets the limit of the directory tree at path. A nil limit removes the quota.
	SetQuota(ctx context.Context, path string, limit *QuotaUpdate) error
	// ListQuotas returns all quotas, ordered by path.
	ListQuotas(ctx context.Context) ([]Quota, error)
	// ExplainFile returns the mirrors, intent and repair history of a regular file.
	ExplainFile(ctx context.Context, path string) (Explanation, error)
	// GetMirrors returns read handles for every mirror of a regular file.
	GetMirrors(ctx context.Context, file object.FileID) (MirrorSet, error)
	// MoveMirror schedules the move of a file's mirror off the named data server.
	MoveMirror(ctx context.Context, path, serverName string) error
	// SetMirrorCount sets the mirror count of a file, or the count that new
	// children of a directory inherit.
	SetMirrorCount(ctx context.Context, path string, count uint32) error
	// AcceptUnsavedWrites lets the repair of a file use a mirror that has unsaved writes of a revoked client.
	AcceptUnsavedWrites(ctx context.Context, path string) error
	// EvictClient releases all state of the named NFS client, as a lease expiry does.
	EvictClient(ctx context.Context, clientName string) error
	// ReportMemberDisk records the free space of a member.
	ReportMemberDisk(ctx context.Context, report MemberDiskReport) error
}

// ServerStates is the part of Backend that can end a wait for witnesses.
type ServerStates interface {
	// Announce tells the MDS that a data server waits for admission.
	Announce(ctx context.Context, identity control.Identity) error
	// GetStatus returns the health of the cluster.
	GetStatus(ctx context.Context) (Status, error)
	// SetServerState sets the state of the named data server.
	SetServerState(ctx context.Context, serverName string, state ServerState) error
}

// LeaderlessBackend executes the calls that need no leader.
type LeaderlessBackend interface {
	ServerStates
	// GetWaitReason says why all other calls fail.
	GetWaitReason() string
}

// Every call is a POST to one of these URL paths.
const (
	announcePath       = "/v1/announce"
	getStatusPath      = "/v1/get-status"
	explainFilePath    = "/v1/explain-file"
	getMirrorsPath     = "/v1/get-mirrors"
	moveMirrorPath     = "/v1/move-mirror"
	setMirrorCountPath = "/v1/set-mirror-count"
	setServerStatePath = "/v1/set-server-state"
	acceptUnsavedPath  = "/v1/accept-unsaved"
	evictClientPath    = "/v1/evict-client"
)

const (
	// maxRequestBytes holds an indirect WRITE of 1 MiB in base64.
	maxRequestBytes = 2 << 20
	maxReplyBytes   = 64 << 20
)

// request holds the parameters of every call but Announce. Path and ClientName
// are byte strings, because a JSON string cannot hold invalid UTF-8.
type request struct {
	Path        []byte        `json:"path,omitempty"`
	File        object.FileID `json:"file_id,omitempty"`
	ServerName  string        `json:"server_name,omitempty"`
	ServerState ServerState   `json:"server_state,omitempty"`
	MirrorCount uint32        `json:"mirror_count,omitempty"`
	ClientName  []byte        `json:"client_name,omitempty"`
}

// emptyReply is the reply of a call that returns only an error.
type emptyReply struct{}

// errorReply is the body of every reply whose HTTP status is not 200.
type errorReply struct {
	Message string `json:"error"`
}
