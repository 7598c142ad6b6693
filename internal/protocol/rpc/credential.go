package rpc

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/capability"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// AuthFlavor identifies an authentication scheme (RFC 5531 section 8.2).
type AuthFlavor uint32

// Authentication flavors. Connections accept AuthNone and AuthSys.
const (
	AuthNone AuthFlavor = 0
	AuthSys  AuthFlavor = 1
	AuthGSS  AuthFlavor = 6
)

// Limits of RFC 5531.
const (
	MaxMachineNameLength = 255
	MaxGroupCount        = 16
	maxAuthBodyLength    = 400
)

// authSysLong is a private flavor: AUTH_SYS with up to MaxLongGroupCount groups. It exists only on
// the wire, for an AuthSys Credential with more than MaxGroupCount groups.
const (
	authSysLong           AuthFlavor = 0x4d460001
	MaxLongGroupCount                = 1024
	maxLongAuthBodyLength            = maxAuthBodyLength + 4*MaxLongGroupCount
)

// authSysCapable is a private flavor: authSysLong, followed by Credential.Capabilities.
const authSysCapable AuthFlavor = 0x4d460002

// authSysFlagged is a private flavor: Credential.Flags, followed by authSysLong or authSysCapable.
const authSysFlagged AuthFlavor = 0x4d460003

// CallerFlags states how a metadata server must treat a caller, where AUTH_SYS cannot.
type CallerFlags uint32

const (
	// KeepsAccessTime means that the caller's opens and reads change no atime.
	KeepsAccessTime CallerFlags = 1 << iota
	// HasHiddenGroups means that a mount cannot read the caller's supplementary
	// groups, but its kernel has checked the permissions of the call with them.
	HasHiddenGroups

	allCallerFlags = KeepsAccessTime | HasHiddenGroups
)

// getLimits returns the limits of a credential that has flavor f on the wire.
func (f AuthFlavor) getLimits() (maxBodyLength, maxGroupCount int) {
	switch f {
	case authSysLong:
		return maxLongAuthBodyLength, MaxLongGroupCount
	case authSysCapable, authSysFlagged:
		return maxLongAuthBodyLength + capability.MaxEncodedLength, MaxLongGroupCount
	}
	return maxAuthBodyLength, MaxGroupCount
}

// Credential identifies the caller of one call. The zero value is AUTH_NONE,
// which ignores every field after Flavor.
type Credential struct {
	Flavor      AuthFlavor
	Stamp       uint32
	MachineName string
	UID         uint32
	GID         uint32
	Groups      []uint32
	// Capabilities is nil unless the caller has some in a user namespace.
	Capabilities *capability.Set
	Flags        CallerFlags
}

// CodeAuthSys codes the fields after Flavor as authsys_parms.
func (v *Credential) CodeAuthSys(c *xdr.Codec) { v.codeParameters(c, MaxGroupCount) }

func (v *Credential) codeParameters(c *xdr.Codec, maxGroupCount int) {
	xdr.Uint32(c, &v.Stamp)
	xdr.String(c, &v.MachineName, MaxMachineNameLength)
	xdr.Uint32(c, &v.UID)
	xdr.Uint32(c, &v.GID)
	xdr.Uint32Slice(c, &v.Groups, maxGroupCount)
}
