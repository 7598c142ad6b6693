package nfs4

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// IsWriteReport reports whether the holder of a write grant uses the operation to have the server record its writes.
func (o Opcode) IsWriteReport() bool {
	return o == OpLayoutCommit || o == OpAnnounceAppend || o == OpCommitSuperseded
}

// AnnounceAppendArgs precedes the first write of an append that needs several. The server
// removes the bytes of the range unless the append is completed. The result is only a status.
type AnnounceAppendArgs struct {
	// StateID is that of the read-write layout.
	StateID        StateID
	Offset, Length uint64
}

// Opcode implements Args.
func (*AnnounceAppendArgs) Opcode() Opcode { return OpAnnounceAppend }

// CodeXDR implements xdr.Value.
func (v *AnnounceAppendArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
}

// CommitSupersededArgs commits writes that preceded another client's change. The size and the mtime
// covered them before that change, and must not follow them now. The result is only a status:
// NFS4ERR_IO if the server may have removed the writes.
type CommitSupersededArgs struct {
	// StateID is that of the current read-write layout.
	StateID StateID
	// Epoch is that of the earlier grant under which the writes were sent.
	Epoch object.Epoch
	// Body is an encoded CommitBody.
	Body []byte
}

// Opcode implements Args.
func (*CommitSupersededArgs) Opcode() Opcode { return OpCommitSuperseded }

// CodeXDR implements xdr.Value.
func (v *CommitSupersededArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	xdr.Uint64(c, &v.Epoch)
	xdr.Opaque(c, &v.Body, MaxTextLength)
}
