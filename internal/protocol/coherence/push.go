package coherence

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// An invalidation cannot serve a kernel that uses the size of an open file without asking, as sendfile does.
// The server therefore pushes each new version to the other clients that have the file open, before it confirms the change.

const (
	// PushTimeout is the time after which a callback with pushes has failed.
	PushTimeout = 2 * time.Second
	// PushLeaseDuration is how long after its last renewal a client whose callbacks fail still delays the changes of
	// its open files. By then it must have revoked its kernel's sizes and pages. A new leader relies on the same value.
	PushLeaseDuration = 5 * time.Second
	// MaxPushLeaseExtension bounds the time that a client can add to PushLeaseDuration for a long revocation.
	MaxPushLeaseExtension = 64 * time.Second
	// MaxPushCount keeps a callback within a backchannel's request size of 4 KiB, and fits a PendingSet.
	MaxPushCount = 48
)

// PushKind tells a client what to do with a FileVersion.
type PushKind uint32

const (
	// PushChange delivers a new version. It is pending if the client goes on applying it after its answer.
	PushChange PushKind = iota
	// PushConfirmation is pending while the client is still applying a version up to Change. It does not wait behind the client's
	// own truncate, whose announcement can be waiting for the writer.
	PushConfirmation
	// PushResizeConfirmation is that of a truncate. It does not wait behind the client's own truncate, which would wait for it in turn.
	PushResizeConfirmation
	// PushGrantConfirmation is that of a Linux host with a layout. It does not wait behind any change of the client, which needs that layout.
	PushGrantConfirmation
	// PushAnnouncement precedes the truncate with TruncateID. It is pending until the client holds its own changes back.
	PushAnnouncement
	// PushReminder tells a writer that the reply to its change will precede the end of the pushes. It must send AWAIT_PUSHES.
	PushReminder
	// PushStrictConfirmation is a PushConfirmation that also waits behind the client's own truncate. Older clients take it for a PushConfirmation.
	PushStrictConfirmation
	// PushLockQuery is pending if the client can apply an announcement while its own saves wait for their pushes. It has no Change,
	// so it is never pending on an older client, which takes it for a PushConfirmation.
	PushLockQuery
)

// PendingSet has a bit for each version of a callback, which is set if that version is pending.
type PendingSet uint64

// CodeXDR implements xdr.Value.
func (v *PendingSet) CodeXDR(c *xdr.Codec) { xdr.Uint64(c, v) }

// FileVersion describes the content of a file after a durable change.
type FileVersion struct {
	File object.FileID
	Kind PushKind
	// TruncateID grows with each announced truncate. In a PushChange, it ends the announcements up to that ID.
	TruncateID uint64
	// The bytes that have changed are from StartOffset up to, but not including, EndOffset.
	StartOffset, EndOffset uint64
	// Change is 0 if the following fields are unknown, so that the client must fetch them.
	Change, Size uint64
	// ModifyTime and ChangeTime are in Unix nanoseconds.
	ModifyTime, ChangeTime int64
}

// CodeXDR implements xdr.Value.
func (v *FileVersion) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.File)
	xdr.Uint32(c, &v.Kind)
	xdr.Uint64(c, &v.TruncateID)
	xdr.Uint64(c, &v.StartOffset)
	xdr.Uint64(c, &v.EndOffset)
	xdr.Uint64(c, &v.Change)
	xdr.Uint64(c, &v.Size)
	xdr.Int64(c, &v.ModifyTime)
	xdr.Int64(c, &v.ChangeTime)
}

// WithholdAttributes makes the version unknown.
func (v *FileVersion) WithholdAttributes() { v.Change, v.Size, v.ModifyTime, v.ChangeTime = 0, 0, 0, 0 }
