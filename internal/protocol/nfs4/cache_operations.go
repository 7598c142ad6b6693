package nfs4

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// The private operations of mirrorfs, in minor version 2. A standard delegation lasts until it
// is returned, so a dead holder would block changes for a whole lease period. See package coherence.
const (
	OpDelegateDirectory       Opcode = 0x4d460001
	OpRenewCache              Opcode = 0x4d460010
	OpCallbackInvalidateCache Opcode = 0x4d460011
)

// MaxUnwatchedFileCount bounds RenewCacheResult.UnwatchedFiles.
const MaxUnwatchedFileCount = 4096

var (
	privateOperationTypeByOpcode = map[Opcode]operationType{
		OpDelegateDirectory: {"DELEGATE_DIRECTORY", newArgs[DelegateDirectoryArgs]},
		OpRenewCache:        {"RENEW_CACHE", newArgs[RenewCacheArgs]},
		OpRenameExclusive:   {"RENAME_EXCLUSIVE", func() Args { return &RenameArgs{IsExclusive: true} }},
		OpReclaimLayout:     {"RECLAIM_LAYOUT", newArgs[ReclaimLayoutArgs]},
	}
	privateCallbackTypeByOpcode = map[Opcode]operationType{
		OpCallbackInvalidateCache: {"CB_INVALIDATE_CACHE", newArgs[CallbackInvalidateCacheArgs]},
	}
)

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

// DelegateDirectoryArgs is how a mount of the first release asks to cache the entry Name. The
// server refuses, and that mount then works without a cache.
type DelegateDirectoryArgs struct {
	Name string
}

// Opcode implements Args.
func (*DelegateDirectoryArgs) Opcode() Opcode { return OpDelegateDirectory }

// CodeXDR implements xdr.Value.
func (v *DelegateDirectoryArgs) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Name, MaxTextLength) }

// DelegateDirectoryResult is the result of DELEGATE_DIRECTORY. The zero value is a refusal.
type DelegateDirectoryResult struct {
	DurationMilliseconds uint32
}

// CodeXDR implements xdr.Value.
func (v *DelegateDirectoryResult) CodeXDR(c *xdr.Codec) { xdr.Uint32(c, &v.DurationMilliseconds) }
