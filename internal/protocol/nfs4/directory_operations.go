package nfs4

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// CreateArgs holds the arguments of CREATE.
type CreateArgs struct {
	Type       FileType
	LinkTarget string       // for TypeSymlink
	Device     DeviceNumber // for device types
	Name       string
	Attributes Attributes
}

// Opcode implements Args.
func (*CreateArgs) Opcode() Opcode { return OpCreate }

// CodeXDR implements xdr.Value.
func (v *CreateArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Type)
	switch v.Type {
	case TypeSymlink:
		codeText(c, &v.LinkTarget)
	case TypeBlockDevice, TypeCharacterDevice:
		v.Device.CodeXDR(c)
	}
	codeText(c, &v.Name)
	v.Attributes.CodeXDR(c)
}

// CreateResult is the result of CREATE.
type CreateResult struct {
	ChangeInfo    ChangeInfo
	AttributesSet Bitmap
}

// CodeXDR implements xdr.Value.
func (v *CreateResult) CodeXDR(c *xdr.Codec) {
	v.ChangeInfo.CodeXDR(c)
	v.AttributesSet.CodeXDR(c)
}

// LinkArgs holds the arguments of LINK.
type LinkArgs struct {
	Name string
}

// Opcode implements Args.
func (*LinkArgs) Opcode() Opcode { return OpLink }

// CodeXDR implements xdr.Value.
func (v *LinkArgs) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Name, MaxTextLength) }

// LinkResult is the result of LINK.
type LinkResult struct {
	ChangeInfo ChangeInfo
}

// CodeXDR implements xdr.Value.
func (v *LinkResult) CodeXDR(c *xdr.Codec) { v.ChangeInfo.CodeXDR(c) }

// RemoveArgs holds the arguments of REMOVE.
type RemoveArgs struct {
	Name string
}

// Opcode implements Args.
func (*RemoveArgs) Opcode() Opcode { return OpRemove }

// CodeXDR implements xdr.Value.
func (v *RemoveArgs) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Name, MaxTextLength) }

// RemoveResult is the result of REMOVE.
type RemoveResult struct {
	ChangeInfo ChangeInfo
}

// CodeXDR implements xdr.Value.
func (v *RemoveResult) CodeXDR(c *xdr.Codec) { v.ChangeInfo.CodeXDR(c) }

// RenameArgs holds the arguments of RENAME.
type RenameArgs struct {
	OldName string
	NewName string
	// IsExclusive selects OpRenameExclusive, which fails with ErrExist if NewName exists.
	IsExclusive bool
}

// Opcode implements Args.
func (v *RenameArgs) Opcode() Opcode {
	if v.IsExclusive {
		return OpRenameExclusive
	}
	return OpRename
}

// CodeXDR implements xdr.Value.
func (v *RenameArgs) CodeXDR(c *xdr.Codec) {
	xdr.String(c, &v.OldName, MaxTextLength)
	xdr.String(c, &v.NewName, MaxTextLength)
}

// RenameResult is the result of RENAME.
type RenameResult struct {
	Source ChangeInfo
	Target ChangeInfo
}

// CodeXDR implements xdr.Value.
func (v *RenameResult) CodeXDR(c *xdr.Codec) {
	v.Source.CodeXDR(c)
	v.Target.CodeXDR(c)
}

// ReadLinkArgs holds the arguments of READLINK.
type ReadLinkArgs struct{}

// Opcode implements Args.
func (*ReadLinkArgs) Opcode() Opcode { return OpReadLink }

// CodeXDR implements xdr.Value.
func (*ReadLinkArgs) CodeXDR(*xdr.Codec) {}

// ReadLinkResult is the result of READLINK.
type ReadLinkResult struct {
	Target string
}

// CodeXDR implements xdr.Value.
func (v *ReadLinkResult) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Target, MaxTextLength) }

// ReadDirArgs holds the arguments of READDIR.
type ReadDirArgs struct {
	Cookie         uint64
	CookieVerifier Verifier
	DirectoryCount uint32 // hint for the size of names and cookies, in bytes
	MaxCount       uint32 // limit of the encoded result, in bytes
	Mask           Bitmap
}

// Opcode implements Args.
func (*ReadDirArgs) Opcode() Opcode { return OpReadDir }

// CodeXDR implements xdr.Value.
func (v *ReadDirArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Cookie)
	v.CookieVerifier.CodeXDR(c)
	xdr.Uint32(c, &v.DirectoryCount)
	xdr.Uint32(c, &v.MaxCount)
	v.Mask.CodeXDR(c)
}

// DirectoryEntry is one entry of a READDIR result.
type DirectoryEntry struct {
	Cookie     uint64
	Name       string
	Attributes Attributes
}

// CodeXDR implements xdr.Value.
func (v *DirectoryEntry) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Cookie)
	xdr.String(c, &v.Name, MaxTextLength)
	v.Attributes.CodeXDR(c)
}

// ReadDirResult is the result of READDIR.
type ReadDirResult struct {
	CookieVerifier Verifier
	Entries        []DirectoryEntry
	EOF            bool
}

// CodeXDR implements xdr.Value.
func (v *ReadDirResult) CodeXDR(c *xdr.Codec) {
	v.CookieVerifier.CodeXDR(c)
	if c.IsDecoding() {
		v.Entries = v.Entries[:0]
	}
	for index := 0; ; index++ {
		follows := index < len(v.Entries)
		if xdr.Bool(c, &follows); !follows {
			break
		}
		if index == maxPageEntryCount {
			c.Fail(fmt.Errorf("%w: more than %d directory entries", xdr.ErrLimitExceeded, index))
			break
		}
		if c.IsDecoding() {
			v.Entries = append(v.Entries, DirectoryEntry{})
		}
		v.Entries[index].CodeXDR(c)
	}
	xdr.Bool(c, &v.EOF)
}

// EmptyDirectoryPageSize is the encoded size of a READDIR result without entries.
const EmptyDirectoryPageSize = 16

// DirectoryPage builds a READDIR result of at most MaxCount bytes, encoding
// each entry once. A server uses it instead of ReadDirResult. It cannot decode.
type DirectoryPage struct {
	MaxCount       uint32
	CookieVerifier Verifier
	EOF            bool

	entries    xdr.Codec
	entryCount int
}

// AddEntry appends entry if it fits, and reports whether it did.
func (p *DirectoryPage) AddEntry(entry *DirectoryEntry) bool {
	start, follows := p.entries.Len(), true
	xdr.Bool(&p.entries, &follows)
	entry.CodeXDR(&p.entries)
	if p.entries.Len()+EmptyDirectoryPageSize > int(p.MaxCount) || p.entryCount == maxPageEntryCount {
		p.entries.Truncate(start)
		return false
	}
	p.entryCount++
	return true
}

// Len returns the number of entries.
func (p *DirectoryPage) Len() int { return p.entryCount }

// CodeXDR implements xdr.Value for an encoder.
func (p *DirectoryPage) CodeXDR(c *xdr.Codec) {
	if err := p.entries.Err(); err != nil {
		c.Fail(err)
	}
	follows := false
	p.CookieVerifier.CodeXDR(c)
	xdr.Raw(c, p.entries.Bytes())
	xdr.Bool(c, &follows)
	xdr.Bool(c, &p.EOF)
}
