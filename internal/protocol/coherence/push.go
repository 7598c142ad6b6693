package coherence

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// An invalidation cannot serve a kernel that uses the size of an open file without asking, as sendfile does.
// The server therefore pushes each new version to the other clients that have the file open, before it confirms the change.

const (
	// PushTimeout is the time for which a change waits for one callback with pushes.
	PushTimeout = 2 * time.Second
	// MaxPushCount keeps a callback within a backchannel's request size of 4 KiB.
	MaxPushCount = 64
)

// FileVersion describes the content of a file after a durable change.
type FileVersion struct {
	File object.FileID
	// AnnouncesTruncate precedes a truncate, so that a client can keep its own writes apart from it. A version follows.
	AnnouncesTruncate bool
	// Change is 0 if the other fields are unknown, so that the client must fetch them.
	Change, Size uint64
	// ModifyTime and ChangeTime are in Unix nanoseconds.
	ModifyTime, ChangeTime int64
}

// CodeXDR implements xdr.Value.
func (v *FileVersion) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.File)
	xdr.Bool(c, &v.AnnouncesTruncate)
	xdr.Uint64(c, &v.Change)
	xdr.Uint64(c, &v.Size)
	xdr.Int64(c, &v.ModifyTime)
	xdr.Int64(c, &v.ChangeTime)
}
