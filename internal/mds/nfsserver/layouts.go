package nfsserver

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// layoutStateIDKind is the first byte of the opaque field of a layout stateid.
const layoutStateIDKind = 'L'

// Layouts manages the layouts and the data of regular files.
//
// Before a call the Server has checked the file type, the layout type and the
// open mode or permission, and has replaced the current-stateid placeholder.
// Afterwards it waits for durability. Errors are nfs4.Status or syscall.Errno
// values. Byte slices in arguments are valid only during the call.
type Layouts interface {
	openstate.DataObserver

	// GetLayout may block for seconds. It is not called before the client's
	// RECLAIM_COMPLETE. A stateid that is not a layout stateid has been checked.
	GetLayout(ctx context.Context, client clientstate.Key, file object.FileID, args *nfs4.LayoutGetArgs) (*nfs4.LayoutGetResult, error)
	// CommitLayout calls clearSetIDBits before it records the commit. It does not if the intent has ended.
	CommitLayout(client clientstate.Key, file object.FileID, args *nfs4.LayoutCommitArgs, clearSetIDBits func() error) (*nfs4.LayoutCommitResult, error)
	// AnnounceAppend and CommitSuperseded treat the intent and clearSetIDBits as CommitLayout does.
	AnnounceAppend(client clientstate.Key, file object.FileID, args *nfs4.AnnounceAppendArgs, clearSetIDBits func() error) error
	CommitSuperseded(client clientstate.Key, file object.FileID, args *nfs4.CommitSupersededArgs, clearSetIDBits func() error) error
	// CanCommitWithoutWait never blocks. It reports whether CommitLayout needs no disk, client or data server.
	CanCommitWithoutWait(client clientstate.Key, file object.FileID, arguments nfs4.Args) bool
	// ReturnLayout applies the stateid rules of RFC 9737. file is 0 unless the
	// return type is nfs4.ReturnFile.
	ReturnLayout(client clientstate.Key, file object.FileID, args *nfs4.LayoutReturnArgs) (*nfs4.LayoutReturnResult, error)
	ReportLayoutError(client clientstate.Key, file object.FileID, args *nfs4.LayoutErrorArgs) error
	// RecordLostReports receives the errors, other than those of READ, from a
	// compound that was rejected with NFS4ERR_BADSESSION.
	RecordLostReports(file object.FileID, stateID nfs4.StateID, deviceErrors []nfs4.DeviceError)
	// CanDivertLostFlush reports whether a Linux host's flush on a lost session should get NFS4ERR_LAYOUTUNAVAILABLE instead.
	CanDivertLostFlush(client clientstate.Key, file object.FileID) bool
	// RecordReplayedCreate records that client has received an open of file on a lost session, on which its first flush will follow.
	RecordReplayedCreate(client clientstate.Key, file object.FileID)
	// RecordRefusedFlush receives the LAYOUTGET of a Linux host's flush from such a compound.
	RecordRefusedFlush(client clientstate.Key, file object.FileID)
	// RecordRefusedDevice receives a Linux host's GETDEVICEINFO from such a compound.
	RecordRefusedDevice(client clientstate.Key, device nfs4.DeviceID)
	// RecallInheritedLayouts precedes that rejection after a restart. It calls recall for each layout of
	// an earlier term that names a server which does not answer, and reports whether there was one.
	// needsRetry means that a recall awaits a request on another connection than that of request.
	RecallInheritedLayouts(client clientstate.Key, request nfs4.SequenceArgs, recall func(context.Context, nfs4.FileHandle, nfs4.StateID) error) (hasRecalled, needsRetry bool)
	GetDeviceInfo(args *nfs4.GetDeviceInfoArgs) (*nfs4.GetDeviceInfoResult, error)
	TestStateID(client clientstate.Key, stateID nfs4.StateID) error
	FreeStateID(client clientstate.Key, stateID nfs4.StateID) error

	// HoldsLayout reports whether client has a layout of file, or its write intent from before a restart.
	HoldsLayout(client clientstate.Key, file object.FileID) bool
	// ReclaimOpen reports that a CLAIM_PREVIOUS open with write access succeeded.
	ReclaimOpen(client clientstate.Key, file object.FileID)
	// RecordReconnect reports that a Linux host with file open for writing has restored a lost connection, or has reclaimed that open.
	RecordReconnect(client clientstate.Key, file object.FileID)
	// RecordStateRecovery reports that a Linux host with file open for writing is about to recover another open.
	RecordStateRecovery(client clientstate.Key, file object.FileID)
	// ReclaimLayout reports whether a layout stays valid. That requires ReclaimOpen, and precedes CompleteReclaim.
	ReclaimLayout(client clientstate.Key, file object.FileID, args *nfs4.ReclaimLayoutArgs) bool
	// RecordRefusedClose records a CLOSE that client has sent on a lost session.
	RecordRefusedClose(client clientstate.Key, file object.FileID)
	// RecordUnsavedWrites follows the reclaim of an open whose client has unsaved writes to file.
	RecordUnsavedWrites(client clientstate.Key, file object.FileID)
	// ReturnUndeliveredGrant precedes CompleteReclaim for a file whose OPEN and LAYOUTGET were not answered.
	ReturnUndeliveredGrant(client clientstate.Key, file object.FileID)
	// CompleteReclaim reports a RECLAIM_COMPLETE, after the client has left grace.
	CompleteReclaim(client clientstate.Key)
	// ReleaseClient is the last call for a client. See session.StateKeeper.
	ReleaseClient(client clientstate.Key)

	// SetAttributes changes the size or sets an explicit modification time. It
	// sets Size itself, after change has run. hook adds to the batch of the change.
	SetAttributes(ctx context.Context, client clientstate.Key, file object.FileID, size *uint64, hook namespace.BatchHook, change func(*namespace.Inode) error) (namespace.Inode, error)
	// ExtendFile is SetAttributes with the larger of minimumSize and the file's size.
	ExtendFile(ctx context.Context, client clientstate.Key, file object.FileID, minimumSize uint64, hook namespace.BatchHook, change func(*namespace.Inode) error) error
	// CopyFile gives the empty file target the content of source, or else changes nothing. It sets the size after change has run.
	CopyFile(ctx context.Context, client clientstate.Key, source, target object.FileID, hook namespace.BatchHook, change func(target *namespace.Inode, size uint64) error) error
	// AwaitCapture follows a change that can restrict the access to file. It waits until no snapshot with the earlier access can take later writes.
	AwaitCapture(file namespace.TypedID)
	// SeekContent finds the next data or hole. It may report a hole as data, but never data as a hole.
	SeekContent(ctx context.Context, file object.FileID, offset uint64, seeksHole bool) (*nfs4.SeekResult, error)
	// RefreshAttributes makes the size and the change attribute cover the writes
	// that a Linux host has flushed without a LAYOUTCOMMIT. The size for client must be at least minimumSize.
	RefreshAttributes(ctx context.Context, client clientstate.Key, file object.FileID) (minimumSize uint64, err error)
	// FinalizeSize ends the writes of other clients that could later extend the size that a Linux host gets at its OPEN for writing.
	FinalizeSize(ctx context.Context, client clientstate.Key, file object.FileID) error
	// RecallWriteBack makes another Go or FUSE client save its writes and return its layout. It waits for a limited time, and revokes nothing.
	RecallWriteBack(ctx context.Context, client clientstate.Key, file object.FileID)
	// QuerySyncedSize returns the size that RefreshAttributes would give, or 0 if no mirror can tell. It waits for no flush.
	QuerySyncedSize(ctx context.Context, file object.FileID) uint64
	// HasOfflineMirror reports whether a write layout of file would start a repair.
	HasOfflineMirror(file object.FileID) bool
	// HasWrittenUpTo reports whether a recent write of a Linux host is known to end at size.
	HasWrittenUpTo(client clientstate.Key, file object.FileID, size uint64) bool
	// HasUnfinishedWrites reports whether RefreshAttributes can change file without a new open for writing by a Linux host.
	HasUnfinishedWrites(file object.FileID) bool
	// RecordLockAttempt reports that a nonblocking LOCK was granted or denied. Linux flushes the file before each one.
	RecordLockAttempt(client clientstate.Key, file object.FileID)
	// CheckAttributeAccess returns NFS4ERR_DELAY if client must not learn the
	// size and change attribute yet.
	CheckAttributeAccess(client clientstate.Key, file object.FileID) error
	Read(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, buffer []byte) (data []byte, eof bool, err error)
	// Write stores data durably on all mirrors and updates the size and the
	// modification time.
	Write(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte) error
	// WriteUnstable is Write for one of the concurrent WRITEs of a Linux host's flush, which ends with CommitWrites.
	WriteUnstable(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte) error
	CommitWrites(client clientstate.Key, file object.FileID) error
	// TrackBacklog precedes WriteUnstable, and finish follows it. highestSlotID is from the SEQUENCE of that WRITE.
	TrackBacklog(client clientstate.Key, highestSlotID uint32) (finish func())
	// LimitSize returns size, which was read before the call, without the temporary holes of another host's such flush.
	LimitSize(client clientstate.Key, file object.FileID, size uint64) uint64
	// RelayWrite stores data durably on all mirrors of the client's read-write layout
	// with stateID. The size and the modification time wait for its layout commit.
	RelayWrite(ctx context.Context, client clientstate.Key, file object.FileID, stateID nfs4.StateID, offset uint64, data []byte) error
	GetSpace() (totalBytes, freeBytes uint64)
}
