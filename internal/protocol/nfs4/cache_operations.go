package nfs4

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MaxUnwatchedFileCount bounds RenewCacheResult.UnwatchedFiles.
const MaxUnwatchedFileCount = 4096

// RenewCacheArgs renews the lease of the client's cache. If Applied belongs to the client's
// stream, the server also watches what the later operations of the compound read:
//
//   - LOOKUP: the entry, and the permissions of its directory.
//   - ACCESS: the permissions of the directory.
//   - GETATTR of the change attribute: the attributes.
//   - READDIR: the permissions of the directory, and with the change attribute each entry and its
//     attributes. The entries are valid only if the directory has not changed during the compound.
type RenewCacheArgs struct {
	Applied coherence.Position
}

// Opcode implements Args.
func (*RenewCacheArgs) Opcode() Opcode { return OpRenewCache }

// CodeXDR implements xdr.Value.
func (v *RenewCacheArgs) CodeXDR(c *xdr.Codec) { v.Applied.CodeXDR(c) }

// RenewCacheResult is the result of RENEW_CACHE. The zero value is a refusal.
type RenewCacheResult struct {
	Invalidations coherence.Invalidations
	// UnwatchedFiles lists the files whose attributes in earlier results must not be cached.
	UnwatchedFiles []object.FileID
}

// CodeXDR implements xdr.Value.
func (v *RenewCacheResult) CodeXDR(c *xdr.Codec) {
	v.Invalidations.CodeXDR(c)
	xdr.SliceFunc(c, &v.UnwatchedFiles, MaxUnwatchedFileCount, xdr.Uint64[object.FileID])
}

// CallbackInvalidateCacheArgs delivers invalidations. Its result is the coherence.Position that the
// client has applied.
type CallbackInvalidateCacheArgs struct {
	coherence.Invalidations
}

// Opcode implements Args.
func (*CallbackInvalidateCacheArgs) Opcode() Opcode { return OpCallbackInvalidateCache }

// CallbackPushVersionsArgs delivers new versions of files that the client has opened with ShareAccessPush.
// Its result is a coherence.PendingSet.
type CallbackPushVersionsArgs struct {
	Versions []coherence.FileVersion
}

// Opcode implements Args.
func (*CallbackPushVersionsArgs) Opcode() Opcode { return OpCallbackPushVersions }

// CodeXDR implements xdr.Value.
func (v *CallbackPushVersionsArgs) CodeXDR(c *xdr.Codec) {
	xdr.Slice(c, &v.Versions, coherence.MaxPushCount)
}

// AwaitPushesArgs gets NFS4ERR_DELAY until the other clients have applied the versions of the current file up to Change.
type AwaitPushesArgs struct {
	Change uint64
	// RepeatsPush then pushes the whole file as a commit does, because a restart has discarded the pushes that were not delivered.
	RepeatsPush bool
	// IsResize makes that push one of a truncate, and ignores Change. It follows only a reply with SequenceRestartReclaimNeeded.
	IsResize bool
}

// Opcode implements Args.
func (*AwaitPushesArgs) Opcode() Opcode { return OpAwaitPushes }

// CodeXDR implements xdr.Value.
func (v *AwaitPushesArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Change)
	const noPush, commitPush, resizePush = 0, 1, 2
	var repeatedPush uint32 = noPush
	if v.IsResize {
		repeatedPush = resizePush
	} else if v.RepeatsPush {
		repeatedPush = commitPush
	}
	if xdr.Uint32(c, &repeatedPush); repeatedPush > resizePush {
		c.FailInvalid("repeated push", repeatedPush)
	} else if c.IsDecoding() {
		v.RepeatsPush, v.IsResize = repeatedPush != noPush, repeatedPush == resizePush
	}
}

// ExtendPushLeaseArgs adds Extension to coherence.PushLeaseDuration for the client, until its next such call. It survives a restart.
type ExtendPushLeaseArgs struct {
	Extension time.Duration
}

// Opcode implements Args.
func (*ExtendPushLeaseArgs) Opcode() Opcode { return OpExtendPushLease }

// CodeXDR implements xdr.Value.
func (v *ExtendPushLeaseArgs) CodeXDR(c *xdr.Codec) { xdr.Int64(c, &v.Extension) }
