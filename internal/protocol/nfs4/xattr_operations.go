package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// SetXattrMode states whether SETXATTR requires the attribute to exist.
type SetXattrMode uint32

// Modes of SETXATTR.
const (
	SetXattrEither SetXattrMode = iota
	SetXattrCreate
	SetXattrReplace
)

// GetXattrArgs holds the arguments of GETXATTR.
type GetXattrArgs struct {
	Name string
}

// Opcode implements Args.
func (*GetXattrArgs) Opcode() Opcode { return OpGetXattr }

// CodeXDR implements xdr.Value.
func (v *GetXattrArgs) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Name, MaxTextLength) }

// GetXattrResult is the result of GETXATTR.
type GetXattrResult struct {
	Value []byte
}

// CodeXDR implements xdr.Value.
func (v *GetXattrResult) CodeXDR(c *xdr.Codec) { xdr.Opaque(c, &v.Value, MaxDataLength) }

// SetXattrArgs holds the arguments of SETXATTR.
type SetXattrArgs struct {
	Mode  SetXattrMode
	Name  string
	Value []byte
}

// Opcode implements Args.
func (*SetXattrArgs) Opcode() Opcode { return OpSetXattr }

// CodeXDR implements xdr.Value.
func (v *SetXattrArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Mode)
	xdr.String(c, &v.Name, MaxTextLength)
	xdr.Opaque(c, &v.Value, MaxDataLength)
}

// SetXattrResult is the result of SETXATTR.
type SetXattrResult struct {
	ChangeInfo ChangeInfo
}

// CodeXDR implements xdr.Value.
func (v *SetXattrResult) CodeXDR(c *xdr.Codec) { v.ChangeInfo.CodeXDR(c) }

// ListXattrsArgs holds the arguments of LISTXATTRS.
type ListXattrsArgs struct {
	Cookie   uint64
	MaxCount uint32 // limit of the encoded result, in bytes
}

// Opcode implements Args.
func (*ListXattrsArgs) Opcode() Opcode { return OpListXattrs }

// CodeXDR implements xdr.Value.
func (v *ListXattrsArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Cookie)
	xdr.Uint32(c, &v.MaxCount)
}

// ListXattrsResult is the result of LISTXATTRS.
type ListXattrsResult struct {
	Cookie uint64
	Names  []string
	EOF    bool
}

// CodeXDR implements xdr.Value.
func (v *ListXattrsResult) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Cookie)
	xdr.SliceFunc(c, &v.Names, maxPageEntryCount, codeText)
	xdr.Bool(c, &v.EOF)
}

// RemoveXattrArgs holds the arguments of REMOVEXATTR.
type RemoveXattrArgs struct {
	Name string
}

// Opcode implements Args.
func (*RemoveXattrArgs) Opcode() Opcode { return OpRemoveXattr }

// CodeXDR implements xdr.Value.
func (v *RemoveXattrArgs) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Name, MaxTextLength) }

// RemoveXattrResult is the result of REMOVEXATTR.
type RemoveXattrResult struct {
	ChangeInfo ChangeInfo
}

// CodeXDR implements xdr.Value.
func (v *RemoveXattrResult) CodeXDR(c *xdr.Codec) { v.ChangeInfo.CodeXDR(c) }
