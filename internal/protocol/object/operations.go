package object

import "fmt"

// FencePurpose tells the DS's event log why an object is fenced.
type FencePurpose uint32

const (
	// FenceToVerify precedes a comparison after a clean close, or applies a truncate.
	FenceToVerify FencePurpose = iota
	// FenceToRepair precedes a repair of a file that has failure evidence.
	FenceToRepair
	// FenceToDelete also deletes the object's data and leaves a tombstone.
	FenceToDelete
)

// NoTruncate is the Fence.TruncateLength that leaves an object's length unchanged.
const NoTruncate = ^uint64(0)

// Fence raises the minimum epoch of one object, which may be absent, to Epoch.
type Fence struct {
	Object  ID
	Epoch   Epoch
	Purpose FencePurpose
	// TruncateLength shortens a longer object to this length, atomically with the fence.
	// It applies only if Epoch exceeds the object's minimum epoch, so a
	// replayed fence never truncates newer data.
	TruncateLength uint64
	// IsComplete states that the object holds all saved data once it is truncated. Under the
	// same condition as the truncate, its CurrentPrefix becomes whole at Epoch.
	IsComplete bool
	// Undo is nil unless a revoked writer could reach the object. It precedes any truncate.
	Undo *Undo
	// CloneSource, unless it is zero, is an object on the same DS. The absent Object first gets its content, and shares its
	// blocks. A DS that cannot do so, or is of an earlier release, reports a prefix that is not whole at Epoch.
	CloneSource ID
	// ListsWrites asks for the latest client writes of the object, which the fence makes it forget.
	ListsWrites bool
	// LinuxGrantEpoch, unless it is zero, raises the TruncateLength of a clone to the length that a Linux host has synced on CloneSource under
	// that grant. Its flushes need no commit, so the MDS may not know of the latest, while the clone has the overwrites that followed it.
	LinuxGrantEpoch Epoch
}

// Undo removes the writes of a revoked writer from an object.
type Undo struct {
	// Baseline is the content with which the file continued. The DS undoes
	// the latest client writes if that gives exactly this length and digest.
	Baseline Status
	// RevokeTime is by the clock of the DS, in Unix nanoseconds.
	RevokeTime int64
	// If no such undo exists and IsNeededFor is true, the DS undoes the writes that follow SavedSequence
	// in its log and have an epoch above OtherWriterEpoch, unless SavedSequence is zero.
	SavedSequence    uint64
	OtherWriterEpoch Epoch
	// FencedWrites are the latest writes that another mirror had at its fence. Readers may have seen them, so that undo keeps them.
	FencedWrites []WriteRecord
}

// IsNeededFor reports whether an object with status may have a write that the baseline lacks.
// The count misses one if the object also lacks a write of the baseline. The time covers that case.
func (u *Undo) IsNeededFor(status Status) bool {
	hasMoreWrites := status.GetLastWrite().Compare(u.Baseline.GetLastWrite()) > 0
	// A write with a lower epoch than the baseline's is from before the revoked grant.
	hasLaterWrite := status.WriteEpoch == u.Baseline.WriteEpoch && status.WriteTime > u.RevokeTime
	return status.WriteTime != BaselineWriteTime && !status.HasSameContent(u.Baseline) && (hasMoreWrites || hasLaterWrite)
}

// These values of Status.WriteTime mean that an object has no write from after the
// revocation that an Undo was for. They last until the next client write.
const (
	// BaselineWriteTime means that the object has the content of the baseline, or that it had no write to undo.
	BaselineWriteTime = -1
	// UndoneWriteTime means that it has lost its writes after SavedSequence, some of which the baseline may have.
	UndoneWriteTime = -2
)

// IsUndoTime reports whether writeTime is BaselineWriteTime or UndoneWriteTime.
func IsUndoTime(writeTime int64) bool {
	return writeTime == BaselineWriteTime || writeTime == UndoneWriteTime
}

// CopyMode selects the bytes that a copy transfers.
type CopyMode uint32

const (
	// CopyDifferences makes the target identical to the source. It compares
	// range digests, transfers only differing blocks, keeps holes, and sets the
	// length last. Blocks that are damaged on the source stay as they are.
	CopyDifferences CopyMode = iota
	// CopyWrittenRanges writes over the target the byte ranges that clients
	// wrote to the source while it was a partial mirror. It fails with
	// control.ErrDamaged if one of them is damaged on the source.
	CopyWrittenRanges
	// CopyDamagedBlocks replaces only the target's damaged blocks, except those
	// that are damaged on the source too or lie beyond its length.
	CopyDamagedBlocks
)

// CopyPriority selects how the data servers throttle a copy.
type CopyPriority uint32

const (
	// CopyInBackground is throttled on the source and on the target.
	CopyInBackground CopyPriority = iota
	// CopyForReaders is throttled only on the target. It relieves a source whose
	// latency is high because many clients read the copied object.
	CopyForReaders
	// CopyInPause has a waiting writer, who resumes whether or not the copy finishes.
	// It precedes other throttled copies, and ends early if its throttle admits no more.
	CopyInPause
	// CopyUnthrottled has a client that waits until the copy has finished.
	CopyUnthrottled
)

// IsUrgent reports whether a client waits for the copy.
func (p CopyPriority) IsUrgent() bool { return p >= CopyInPause }

// CopyResult describes a copy once the copied bytes are durable and the copy has stopped.
type CopyResult struct {
	// IsFinished is false if the budget ran out.
	IsFinished  bool
	BytesCopied uint64
	// Sequence is a durable sequence number of the target's store that covers Target.
	Sequence uint64
	// Source and Target are the statuses after the copy.
	Source Status
	Target Status
	// TargetPrefix is the CurrentPrefix of the target after the copy.
	TargetPrefix CurrentPrefix
}

// String returns the name that the event log uses for the mode.
func (m CopyMode) String() string {
	switch m {
	case CopyDifferences:
		return "differences"
	case CopyWrittenRanges:
		return "written_ranges"
	case CopyDamagedBlocks:
		return "damaged_blocks"
	}
	return fmt.Sprintf("mode %d", uint32(m))
}
