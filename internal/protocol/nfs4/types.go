// Package nfs4 defines the messages of NFSv4.1 (RFC 8881) and NFSv4.2 (RFC
// 7862), with flexible file layouts (RFC 8435) and extended attributes (RFC
// 8276). It performs no I/O.
//
// Operation Xxx has the type XxxArgs and, unless its result is only a status,
// XxxResult. Result types exclude the status. A client builds a Compound; a
// server uses a RequestDecoder and a ReplyEncoder.
//
// Decoded []byte and FileHandle fields alias the input and must be cloned to
// outlive it. Strings are copies.
package nfs4

import (
	"math"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// RPC program, version and procedure numbers.
const (
	Program           = 100003
	Version           = 4
	CallbackProgram   = 0x40000000 // the default; CREATE_SESSION states the actual number
	CallbackVersion   = 1
	ProcedureNull     = 0
	ProcedureCompound = 1
)

// Limits of the codec. MaxTextLength exceeds any valid name, so that a server
// can answer ErrNameTooLong instead of ErrBadXDR.
const (
	MaxFileHandleLength = 128
	MaxOpaqueLength     = 1024
	MaxTextLength       = 64 << 10
	MaxDataLength       = 16 << 20
	maxListLength       = 1024
	maxPageEntryCount   = 1 << 16
)

// LengthToEOF is the length of a range that extends to the end of the file.
const LengthToEOF uint64 = math.MaxUint64

// ClientID identifies a client to one server instance.
type ClientID uint64

// FileHandle identifies a file. A decoded FileHandle aliases the input.
type FileHandle []byte

// CodeXDR implements xdr.Value.
func (v *FileHandle) CodeXDR(c *xdr.Codec) { xdr.Opaque(c, v, MaxFileHandleLength) }

// Verifier is an opaque value that is compared for equality.
type Verifier [8]byte

// CodeXDR implements xdr.Value.
func (v *Verifier) CodeXDR(c *xdr.Codec) { xdr.FixedOpaque(c, v[:]) }

// SessionID identifies a session.
type SessionID [16]byte

// CodeXDR implements xdr.Value.
func (v *SessionID) CodeXDR(c *xdr.Codec) { xdr.FixedOpaque(c, v[:]) }

// DeviceID identifies a data server in layouts.
type DeviceID [16]byte

// CodeXDR implements xdr.Value.
func (v *DeviceID) CodeXDR(c *xdr.Codec) { xdr.FixedOpaque(c, v[:]) }

// StateID identifies open, lock or layout state. The zero value is the
// anonymous stateid.
type StateID struct {
	Sequence uint32
	Other    [12]byte
}

// CodeXDR implements xdr.Value.
func (v *StateID) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Sequence)
	xdr.FixedOpaque(c, v.Other[:])
}

// Special stateids (RFC 8881 section 8.2.3).
var (
	AnonymousStateID  = StateID{}
	CurrentStateID    = StateID{Sequence: 1}
	InvalidStateID    = StateID{Sequence: math.MaxUint32}
	ReadBypassStateID = StateID{Sequence: math.MaxUint32, Other: [12]byte{
		0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff,
	}}
)

// StateOwner is an open owner or a lock owner.
type StateOwner struct {
	ClientID ClientID
	Owner    string
}

// CodeXDR implements xdr.Value.
func (v *StateOwner) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.ClientID)
	xdr.String(c, &v.Owner, MaxOpaqueLength)
}

// Time is a time since the Unix epoch, or a duration.
type Time struct {
	Seconds     int64
	Nanoseconds uint32
}

// CodeXDR implements xdr.Value.
func (v *Time) CodeXDR(c *xdr.Codec) {
	xdr.Int64(c, &v.Seconds)
	xdr.Uint32(c, &v.Nanoseconds)
}

// NewTime converts nanoseconds since the Unix epoch.
func NewTime(unixNanoseconds int64) Time {
	converted := time.Unix(0, unixNanoseconds)
	return Time{Seconds: converted.Unix(), Nanoseconds: uint32(converted.Nanosecond())}
}

// UnixNano returns nanoseconds since the Unix epoch, clamped to the range of int64.
func (v Time) UnixNano() int64 {
	return time.Unix(min(max(v.Seconds, -1<<40), 1<<40), int64(v.Nanoseconds)).Sub(time.Unix(0, 0)).Nanoseconds()
}

// ChangeInfo holds the change attribute of an object before and after an
// operation.
type ChangeInfo struct {
	Atomic bool
	Before uint64
	After  uint64
}

// CodeXDR implements xdr.Value.
func (v *ChangeInfo) CodeXDR(c *xdr.Codec) {
	xdr.Bool(c, &v.Atomic)
	xdr.Uint64(c, &v.Before)
	xdr.Uint64(c, &v.After)
}

// FSID identifies a file system.
type FSID struct {
	Major uint64
	Minor uint64
}

// CodeXDR implements xdr.Value.
func (v *FSID) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Major)
	xdr.Uint64(c, &v.Minor)
}

// DeviceNumber identifies a block or character device.
type DeviceNumber struct {
	Major uint32
	Minor uint32
}

// CodeXDR implements xdr.Value.
func (v *DeviceNumber) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Major)
	xdr.Uint32(c, &v.Minor)
}

// FileType is the type of a file system object.
type FileType uint32

// File types.
const (
	TypeRegular FileType = iota + 1
	TypeDirectory
	TypeBlockDevice
	TypeCharacterDevice
	TypeSymlink
	TypeSocket
	TypeFIFO
)

func codeText(c *xdr.Codec, text *string) { xdr.String(c, text, MaxTextLength) }

func codeOpaqueString(c *xdr.Codec, text *string) { xdr.String(c, text, MaxOpaqueLength) }

// codeUnusedSequence codes a seqid4, which minor versions 1 and 2 ignore.
func codeUnusedSequence(c *xdr.Codec) {
	var sequence uint32
	xdr.Uint32(c, &sequence)
}
