package nfs4

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// PutFHArgs holds the arguments of PUTFH.
type PutFHArgs struct {
	FileHandle FileHandle
}

// Opcode implements Args.
func (*PutFHArgs) Opcode() Opcode { return OpPutFH }

// CodeXDR implements xdr.Value.
func (v *PutFHArgs) CodeXDR(c *xdr.Codec) { v.FileHandle.CodeXDR(c) }

// PutRootFHArgs holds the arguments of PUTROOTFH.
type PutRootFHArgs struct{}

// Opcode implements Args.
func (*PutRootFHArgs) Opcode() Opcode { return OpPutRootFH }

// CodeXDR implements xdr.Value.
func (*PutRootFHArgs) CodeXDR(*xdr.Codec) {}

// PutPubFHArgs holds the arguments of PUTPUBFH.
type PutPubFHArgs struct{}

// Opcode implements Args.
func (*PutPubFHArgs) Opcode() Opcode { return OpPutPubFH }

// CodeXDR implements xdr.Value.
func (*PutPubFHArgs) CodeXDR(*xdr.Codec) {}

// GetFHArgs holds the arguments of GETFH.
type GetFHArgs struct{}

// Opcode implements Args.
func (*GetFHArgs) Opcode() Opcode { return OpGetFH }

// CodeXDR implements xdr.Value.
func (*GetFHArgs) CodeXDR(*xdr.Codec) {}

// GetFHResult is the result of GETFH.
type GetFHResult struct {
	FileHandle FileHandle
}

// CodeXDR implements xdr.Value.
func (v *GetFHResult) CodeXDR(c *xdr.Codec) { v.FileHandle.CodeXDR(c) }

// SaveFHArgs holds the arguments of SAVEFH.
type SaveFHArgs struct{}

// Opcode implements Args.
func (*SaveFHArgs) Opcode() Opcode { return OpSaveFH }

// CodeXDR implements xdr.Value.
func (*SaveFHArgs) CodeXDR(*xdr.Codec) {}

// RestoreFHArgs holds the arguments of RESTOREFH.
type RestoreFHArgs struct{}

// Opcode implements Args.
func (*RestoreFHArgs) Opcode() Opcode { return OpRestoreFH }

// CodeXDR implements xdr.Value.
func (*RestoreFHArgs) CodeXDR(*xdr.Codec) {}

// LookupArgs holds the arguments of LOOKUP.
type LookupArgs struct {
	Name string
}

// Opcode implements Args.
func (*LookupArgs) Opcode() Opcode { return OpLookup }

// CodeXDR implements xdr.Value.
func (v *LookupArgs) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Name, MaxTextLength) }

// LookupParentArgs holds the arguments of LOOKUPP.
type LookupParentArgs struct{}

// Opcode implements Args.
func (*LookupParentArgs) Opcode() Opcode { return OpLookupParent }

// CodeXDR implements xdr.Value.
func (*LookupParentArgs) CodeXDR(*xdr.Codec) {}

// SecInfoArgs holds the arguments of SECINFO.
type SecInfoArgs struct {
	Name string
}

// Opcode implements Args.
func (*SecInfoArgs) Opcode() Opcode { return OpSecInfo }

// CodeXDR implements xdr.Value.
func (v *SecInfoArgs) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Name, MaxTextLength) }

// SecInfoNoNameArgs holds the arguments of SECINFO_NO_NAME. Its result is a
// SecInfoResult.
type SecInfoNoNameArgs struct {
	Parent bool // query the parent instead of the current filehandle
}

// Opcode implements Args.
func (*SecInfoNoNameArgs) Opcode() Opcode { return OpSecInfoNoName }

// CodeXDR implements xdr.Value.
func (v *SecInfoNoNameArgs) CodeXDR(c *xdr.Codec) { xdr.Bool(c, &v.Parent) }

// SecInfoResult is the result of SECINFO. Decoding discards the parameters of
// RPCSEC_GSS.
type SecInfoResult struct {
	Flavors []rpc.AuthFlavor
}

// CodeXDR implements xdr.Value.
func (v *SecInfoResult) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, &v.Flavors, maxListLength, codeSecurityFlavor)
}

func codeSecurityFlavor(c *xdr.Codec, flavor *rpc.AuthFlavor) {
	if xdr.Uint32(c, flavor); *flavor == rpc.AuthGSS {
		var mechanism []byte
		var protectionQuality, service uint32
		xdr.Opaque(c, &mechanism, MaxOpaqueLength)
		xdr.Uint32(c, &protectionQuality)
		xdr.Uint32(c, &service)
	}
}
