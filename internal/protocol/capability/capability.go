// Package capability describes the rights that a process has in a Linux user namespace. They apply
// only to files whose IDs are mapped in that namespace; see user_namespaces(7).
package capability

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Mask is a set of capabilities.
type Mask uint32

// The capabilities that concern files, with the bit numbers of Linux.
const (
	ChangeOwner   Mask = 1 << iota // CAP_CHOWN
	OverrideMode                   // CAP_DAC_OVERRIDE
	ReadAndSearch                  // CAP_DAC_READ_SEARCH
	ActAsOwner                     // CAP_FOWNER
	KeepSetID                      // CAP_FSETID

	All = ChangeOwner | OverrideMode | ReadAndSearch | ActAsOwner | KeepSetID
)

const (
	// maxRangeCount is the limit of Linux for the lines of an ID map.
	maxRangeCount = 340
	// MaxEncodedLength bounds an encoded Set, in bytes.
	MaxEncodedLength = 4 + 2*(4+8*maxRangeCount)
)

// IDRange is Count user or group IDs from First on.
type IDRange struct{ First, Count uint32 }

// CodeXDR implements xdr.Value.
func (r *IDRange) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &r.First)
	xdr.Uint32(c, &r.Count)
}

// Set holds the capabilities of a process, and the IDs of the store that its namespace maps. A nil Set has none.
type Set struct {
	Mask          Mask
	Users, Groups []IDRange
	// ExcludesRoot treats user 0 and group 0 as not mapped. The server sets it for root squash; it is not encoded.
	ExcludesRoot bool
}

// CodeXDR implements xdr.Value.
func (s *Set) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &s.Mask)
	xdr.Slice(c, &s.Users, maxRangeCount)
	xdr.Slice(c, &s.Groups, maxRangeCount)
}

func (s *Set) isMapped(ranges []IDRange, id uint32) bool {
	return (id != 0 || !s.ExcludesRoot) && slices.ContainsFunc(ranges, func(r IDRange) bool { return id >= r.First && id-r.First < r.Count })
}

// CoversUser reports whether s has the capability required, and maps uid.
func (s *Set) CoversUser(required Mask, uid uint32) bool {
	return s != nil && s.Mask&required == required && s.isMapped(s.Users, uid)
}

// CoversFile reports whether s has the capability required, and maps both uid and gid.
func (s *Set) CoversFile(required Mask, uid, gid uint32) bool {
	return s.CoversUser(required, uid) && s.isMapped(s.Groups, gid)
}

// Equal reports whether both sets are nil or have the same encoding.
func (s *Set) Equal(other *Set) bool {
	if s == nil || other == nil {
		return s == other
	}
	return s.Mask == other.Mask && slices.Equal(s.Users, other.Users) && slices.Equal(s.Groups, other.Groups)
}
