// Package nfs3 defines the NFSv3 (RFC 1813) messages that a data server handles.
// It performs no I/O. Decoded []byte and FileHandle fields alias the input.
package nfs3

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// RPC program and version numbers.
const (
	Program = 100003
	Version = 3
)

// Procedure numbers.
const (
	ProcedureNull    = 0
	ProcedureGetAttr = 1
	ProcedureRead    = 6
	ProcedureWrite   = 7
	ProcedureCommit  = 21
)

// Limits of the codec.
const (
	MaxFileHandleLength = 64
	MaxDataLength       = 16 << 20
)

// TypeRegular is the value of Attributes.Type for a regular file.
const TypeRegular = 1

// Stability states how much of a write is durable when its reply is sent.
type Stability uint32

// Values of Stability.
const (
	Unstable Stability = iota
	DataSync
	FileSync
)

// CodeXDR implements xdr.Value.
func (v *Stability) CodeXDR(c *xdr.Codec) {
	if xdr.Uint32(c, v); *v > FileSync {
		c.FailInvalid("stability", uint32(*v))
	}
}

// FileHandle identifies a file. A decoded FileHandle aliases the input.
type FileHandle []byte

// CodeXDR implements xdr.Value.
func (v *FileHandle) CodeXDR(c *xdr.Codec) { xdr.Opaque(c, v, MaxFileHandleLength) }

// Verifier changes whenever a server may have lost unstable writes.
type Verifier [8]byte

// CodeXDR implements xdr.Value.
func (v *Verifier) CodeXDR(c *xdr.Codec) { xdr.FixedOpaque(c, v[:]) }

// Time is a time since the Unix epoch, or a duration.
type Time struct {
	Seconds     uint32
	Nanoseconds uint32
}

// CodeXDR implements xdr.Value.
func (v *Time) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Seconds)
	xdr.Uint32(c, &v.Nanoseconds)
}

// Attributes is an fattr3.
type Attributes struct {
	Type        uint32
	Mode        uint32
	LinkCount   uint32
	UID         uint32
	GID         uint32
	Size        uint64
	SpaceUsed   uint64
	DeviceMajor uint32
	DeviceMinor uint32
	FSID        uint64
	FileID      uint64
	AccessTime  Time
	ModifyTime  Time
	ChangeTime  Time
}

// CodeXDR implements xdr.Value.
func (v *Attributes) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Type)
	xdr.Uint32(c, &v.Mode)
	xdr.Uint32(c, &v.LinkCount)
	xdr.Uint32(c, &v.UID)
	xdr.Uint32(c, &v.GID)
	xdr.Uint64(c, &v.Size)
	xdr.Uint64(c, &v.SpaceUsed)
	xdr.Uint32(c, &v.DeviceMajor)
	xdr.Uint32(c, &v.DeviceMinor)
	xdr.Uint64(c, &v.FSID)
	xdr.Uint64(c, &v.FileID)
	v.AccessTime.CodeXDR(c)
	v.ModifyTime.CodeXDR(c)
	v.ChangeTime.CodeXDR(c)
}

// PreviousAttributes is a wcc_attr.
type PreviousAttributes struct {
	Size       uint64
	ModifyTime Time
	ChangeTime Time
}

// CodeXDR implements xdr.Value.
func (v *PreviousAttributes) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Size)
	v.ModifyTime.CodeXDR(c)
	v.ChangeTime.CodeXDR(c)
}

// CacheConsistency is a wcc_data: optional attributes before and after an
// operation.
type CacheConsistency struct {
	Before *PreviousAttributes
	After  *Attributes
}

// CodeXDR implements xdr.Value.
func (v *CacheConsistency) CodeXDR(c *xdr.Codec) {
	xdr.Optional(c, &v.Before)
	xdr.Optional(c, &v.After)
}
