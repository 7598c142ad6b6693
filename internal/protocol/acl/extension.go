package acl

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"unique"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Extension holds what the ACLs of a file add to its mode. The zero value adds nothing. It is
// immutable and comparable, and equal values share their memory.
//
// The Owner, Mask and Other entries of an access ACL are the permission bits of the mode, so they
// are stored only there. A chmod therefore changes the ACL without changing the Extension.
type Extension struct {
	// packed has one uvarint for each stored entry of the access ACL, and then for each entry of the default ACL.
	packed unique.Handle[string]
}

// A packed entry has the permissions in its lowest bits, then the tag and the kind. The rest is its
// ID minus that of the preceding entry, if that has the same tag and kind.
const (
	packedTagShift  = 3
	packedTagMask   = 7
	packedKindShift = 6
	packedIDShift   = 7
	// maxPackedBytes bounds two ACLs, whose packed entries have at most 39 bits.
	maxPackedBytes = 2 * MaxEntryCount * 6
)

// kind distinguishes the two ACLs of a file.
type kind uint8

const (
	accessKind kind = iota
	defaultKind
)

// NewExtension returns the Extension of a file with the given ACLs, which may be empty.
func NewExtension(access, defaults ACL) Extension {
	var packed []byte
	if access.findEntry(Mask) != nil {
		packed = appendPacked(packed, accessKind, access[1:len(access)-2]) // Owner is first; Mask and Other are last.
	}
	if packed = appendPacked(packed, defaultKind, defaults); len(packed) == 0 {
		return Extension{}
	}
	return Extension{unique.Make(string(packed))}
}

func appendPacked(packed []byte, entryKind kind, entries []Entry) []byte {
	for index, entry := range entries {
		if index > 0 && entries[index-1].Tag == entry.Tag {
			entry.ID -= entries[index-1].ID
		}
		packed = binary.AppendUvarint(packed,
			uint64(entry.ID)<<packedIDShift|uint64(entryKind)<<packedKindShift|uint64(entry.Tag)<<packedTagShift|uint64(entry.Permissions))
	}
	return packed
}

// IsZero reports whether the file has neither an access ACL nor a default ACL.
func (e Extension) IsZero() bool { return e == Extension{} }

func (e Extension) getPacked() string {
	if e.IsZero() {
		return ""
	}
	return e.packed.Value()
}

// iterateEntries yields the stored entries of one ACL without an allocation.
func (e Extension) iterateEntries(selectedKind kind) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		var previous Entry
		for rest := e.getPacked(); rest != ""; {
			value, length := binary.Uvarint([]byte(rest[:min(len(rest), binary.MaxVarintLen64)]))
			if length <= 0 {
				return // CodeXDR refuses such a value.
			}
			if rest = rest[length:]; kind(value>>packedKindShift&1) != selectedKind {
				continue
			}
			entry := Entry{Tag(value >> packedTagShift & packedTagMask), uint32(value >> packedIDShift), Permissions(value) & AllPermissions}
			if entry.Tag == previous.Tag {
				entry.ID += previous.ID
			}
			if previous = entry; !yield(entry) {
				return
			}
		}
	}
}

// GetAccess returns the access ACL of a file with mode. It is empty if the mode alone decides.
func (e Extension) GetAccess(mode uint32) ACL {
	stored := slices.Collect(e.iterateEntries(accessKind))
	if len(stored) == 0 {
		return nil
	}
	access := FromMode(mode)
	access[1].Tag = Mask
	return slices.Insert(access, 1, stored...)
}

// GetAccessOrMode is GetAccess, but returns FromMode(mode) instead of an empty ACL.
func (e Extension) GetAccessOrMode(mode uint32) ACL {
	if access := e.GetAccess(mode); access != nil {
		return access
	}
	return FromMode(mode)
}

// GetDefault returns the default ACL, which is empty if the file has none.
func (e Extension) GetDefault() ACL { return slices.Collect(e.iterateEntries(defaultKind)) }

// ReplaceAccess returns the Extension and the mode of a file after it has received the ACL access. An empty ACL leaves the mode.
func (e Extension) ReplaceAccess(access ACL, mode uint32) (Extension, uint32) {
	if len(access) > 0 {
		mode = mode&^permissionBits | access.getMode()
	}
	return NewExtension(access, e.GetDefault()), mode
}

// ReplaceDefault returns the Extension of a directory after it has received the default ACL defaults.
func (e Extension) ReplaceDefault(defaults ACL) Extension {
	return NewExtension(e.GetAccess(0), defaults)
}

// DeriveChild returns the Extension and the mode of a file that is created with mode and umask in a
// directory with e. A default ACL replaces the umask.
func (e Extension) DeriveChild(mode, umask uint32, isDirectory bool) (Extension, uint32) {
	defaults := e.GetDefault()
	if len(defaults) == 0 {
		return Extension{}, mode &^ umask
	}
	mode &^= permissionBits &^ defaults.getMode()
	if isDirectory {
		return NewExtension(defaults, defaults), mode
	}
	return NewExtension(defaults, nil), mode
}

// CodeXDR implements xdr.Value.
func (e *Extension) CodeXDR(c *xdr.Codec) {
	packed := e.getPacked()
	if xdr.String(c, &packed, maxPackedBytes); !c.IsDecoding() {
		return
	}
	if *e = (Extension{}); packed == "" {
		return
	}
	decoded := Extension{unique.Make(packed)}
	// Normalize returns an empty ACL for an invalid one, so only a valid value survives the round trip.
	access, _ := decoded.GetAccess(0).Normalize()
	defaults, _ := decoded.GetDefault().Normalize()
	if *e = NewExtension(access, defaults); *e != decoded {
		c.Fail(fmt.Errorf("packed ACLs %x are invalid", packed))
	}
}
