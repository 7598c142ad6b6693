package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// Permission bits of ACCESS.
const (
	AccessRead = 1 << iota
	AccessLookup
	AccessModify
	AccessExtend
	AccessDelete
	AccessExecute
	AccessXattrRead
	AccessXattrWrite
	AccessXattrList
)

// AccessArgs holds the arguments of ACCESS.
type AccessArgs struct {
	Access uint32
}

// Opcode implements Args.
func (*AccessArgs) Opcode() Opcode { return OpAccess }

// CodeXDR implements xdr.Value.
func (v *AccessArgs) CodeXDR(c *xdr.Codec) { xdr.Uint32(c, &v.Access) }

// AccessResult is the result of ACCESS.
type AccessResult struct {
	Supported uint32
	Access    uint32
}

// CodeXDR implements xdr.Value.
func (v *AccessResult) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Supported)
	xdr.Uint32(c, &v.Access)
}

// GetAttrArgs holds the arguments of GETATTR.
type GetAttrArgs struct {
	Mask Bitmap
}

// Opcode implements Args.
func (*GetAttrArgs) Opcode() Opcode { return OpGetAttr }

// CodeXDR implements xdr.Value.
func (v *GetAttrArgs) CodeXDR(c *xdr.Codec) { v.Mask.CodeXDR(c) }

// GetAttrResult is the result of GETATTR.
type GetAttrResult struct {
	Attributes Attributes
}

// CodeXDR implements xdr.Value.
func (v *GetAttrResult) CodeXDR(c *xdr.Codec) { v.Attributes.CodeXDR(c) }

// SetAttrArgs holds the arguments of SETATTR.
type SetAttrArgs struct {
	StateID    StateID
	Attributes Attributes
}

// Opcode implements Args.
func (*SetAttrArgs) Opcode() Opcode { return OpSetAttr }

// CodeXDR implements xdr.Value.
func (v *SetAttrArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	v.Attributes.CodeXDR(c)
}

// SetAttrResult is the result of SETATTR. It accompanies every status.
type SetAttrResult struct {
	AttributesSet Bitmap
}

// CodeXDR implements xdr.Value.
func (v *SetAttrResult) CodeXDR(c *xdr.Codec) { v.AttributesSet.CodeXDR(c) }

// VerifyArgs holds the arguments of VERIFY.
type VerifyArgs struct {
	Attributes Attributes
}

// Opcode implements Args.
func (*VerifyArgs) Opcode() Opcode { return OpVerify }

// CodeXDR implements xdr.Value.
func (v *VerifyArgs) CodeXDR(c *xdr.Codec) { v.Attributes.CodeXDR(c) }

// NVerifyArgs holds the arguments of NVERIFY.
type NVerifyArgs struct {
	Attributes Attributes
}

// Opcode implements Args.
func (*NVerifyArgs) Opcode() Opcode { return OpNVerify }

// CodeXDR implements xdr.Value.
func (v *NVerifyArgs) CodeXDR(c *xdr.Codec) { v.Attributes.CodeXDR(c) }
