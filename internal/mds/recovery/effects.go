package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"

// Effects is what the caller must do after a group of calls. It submits the
// record, the mirror changes and the inode changes as one atomic batch.
type Effects struct {
	IsRecordChanged bool
	Added           []Mirror
	// Dropped mirrors must be deleted from their servers.
	Dropped []Mirror
	// Released mirrors leave the file, but their objects stay as orphans.
	Released []Mirror
	// RemovedBytes is the size by which a truncate has shortened the file.
	RemovedBytes uint64
	// MinimumSize is the size that the inode must at least have.
	MinimumSize uint64
	// HasUnknownWriter means that the content has changed since a restored backup, so it loses its set-ID bits, and is not that of its snapshots.
	HasUnknownWriter bool
	// TruncatedSize, unless it is zero, is the size to which the file was shortened after a restored backup.
	TruncatedSize uint64
	// HasBecomeVerified means that the mirrors were found identical, with DataBytes outside holes.
	HasBecomeVerified bool
	DataBytes         uint64
	// LastWrite is set when an intent is revoked, because the layout commit of that write may be lost.
	LastWrite LastWrite
	// InterruptedWrite is set by each fence of a file with an InterruptedWriter, which may die before its next commit.
	InterruptedWrite LastWrite
	// IsContentChanged requires a new change attribute.
	IsContentChanged bool
	// AreReadersStale means that existing read layouts must be recalled, and that
	// their holders may learn no newer attributes until they return them.
	AreReadersStale bool
	// HasServerFailed means that existing read layouts must be recalled, because
	// Linux waits for an unresponsive server forever.
	HasServerFailed bool
	// RecalledWriter must be sent a recall.
	RecalledWriter clientstate.Key
	// RevokedWriter has been fenced and has lost its intent.
	RevokedWriter clientstate.Key
	// RevokedSizeLimit is the argument of SetSizeLimit for the grant of RevokedWriter, if that client may repeat its writes.
	RevokedSizeLimit uint64
	IsRepairComplete bool
}
