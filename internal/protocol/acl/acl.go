// Package acl defines POSIX access control lists: their evaluation, their inheritance, and their
// encodings as text, as Linux xattrs, as NFSv4 ACLs and in inode records. It follows acl(5) and Linux.
// See journal/posix-acls.md.
package acl

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"syscall"
)

// MaxEntryCount is the largest length of an ACL. It is what fits the 4 KiB page in which FUSE passes one.
const MaxEntryCount = 511

// undefinedID is the ID that Linux reserves for "no user or group".
const undefinedID = math.MaxUint32

// Permissions is a set of the permission bits of one user class.
type Permissions uint8

// The permission bits. Execute on a directory permits search.
const (
	Execute Permissions = 1 << iota
	Write
	Read

	AllPermissions = Read | Write | Execute
)

// The positions of the user classes in a mode.
const (
	ownerShift     = 6
	groupShift     = 3
	permissionBits = 0o777
)

func extractPermissions(mode uint32, shift int) Permissions {
	return Permissions(mode>>shift) & AllPermissions
}

// Tag says to whom an entry applies.
type Tag uint8

// The tags, in the order of evaluation.
const (
	Owner Tag = iota
	NamedUser
	OwningGroup
	NamedGroup
	// Mask limits the entries with NamedUser, OwningGroup and NamedGroup.
	Mask
	Other
)

// IsNamed reports whether an entry with tag t has an ID.
func (t Tag) IsNamed() bool { return t == NamedUser || t == NamedGroup }

// Entry gives permissions to one user, group or user class.
type Entry struct {
	Tag Tag
	// ID is the user of NamedUser or the group of NamedGroup, and otherwise 0.
	ID          uint32
	Permissions Permissions
}

func compareEntries(first, second Entry) int {
	return cmp.Or(cmp.Compare(first.Tag, second.Tag), cmp.Compare(first.ID, second.ID))
}

// ACL is an access ACL or a default ACL. An empty one stands for its absence.
//
// Any other valid ACL has an Owner, an OwningGroup and an Other entry, a Mask if it has a named
// entry, and no two entries with equal Tag and ID. A normalized ACL is also sorted by these two.
// This package returns only normalized ACLs, and its functions other than Normalize require them.
type ACL []Entry

// FromMode returns the ACL that is equivalent to mode.
func FromMode(mode uint32) ACL {
	return ACL{
		{Tag: Owner, Permissions: extractPermissions(mode, ownerShift)},
		{Tag: OwningGroup, Permissions: extractPermissions(mode, groupShift)},
		{Tag: Other, Permissions: extractPermissions(mode, 0)},
	}
}

// Normalize returns a sorted copy of a. Its error wraps E2BIG above MaxEntryCount, and EINVAL if a is invalid.
func (a ACL) Normalize() (ACL, error) {
	if len(a) == 0 {
		return nil, nil
	}
	if len(a) > MaxEntryCount {
		return nil, newLengthError(len(a), MaxEntryCount)
	}
	sorted := ACL(slices.SortedFunc(slices.Values(a), compareEntries))
	for index, entry := range sorted {
		switch {
		case entry.Tag > Other || entry.Permissions > AllPermissions:
			return nil, newInvalidError("has an entry with tag %d and permissions %#o", entry.Tag, uint8(entry.Permissions))
		case entry.ID == undefinedID || entry.ID != 0 && !entry.Tag.IsNamed():
			return nil, newInvalidError("entry %s cannot have the ID %d", entry, entry.ID)
		case index > 0 && compareEntries(sorted[index-1], entry) == 0:
			return nil, newInvalidError("has both %s and %s", sorted[index-1], entry)
		}
	}
	for _, tag := range []Tag{Owner, OwningGroup, Mask, Other} {
		if sorted.findEntry(tag) == nil && (tag != Mask || sorted.hasNamedEntry()) {
			return nil, newInvalidError("lacks the entry %q", tagNames[tag]+"::")
		}
	}
	return sorted, nil
}

func newLengthError(entryCount, limit int) error {
	return fmt.Errorf("ACL has %d entries, and the limit is %d: %w", entryCount, limit, syscall.E2BIG)
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("ACL %s: %w", fmt.Sprintf(format, arguments...), syscall.EINVAL)
}

func (a ACL) hasNamedEntry() bool {
	return slices.ContainsFunc(a, func(entry Entry) bool { return entry.Tag.IsNamed() })
}

// findEntry returns the first entry with tag, or nil.
func (a ACL) findEntry(tag Tag) *Entry {
	if index := slices.IndexFunc(a, func(entry Entry) bool { return entry.Tag == tag }); index >= 0 {
		return &a[index]
	}
	return nil
}

// getMode returns the permission bits of a file with the non-empty access ACL a.
func (a ACL) getMode() uint32 {
	groupClass := cmp.Or(a.findEntry(Mask), a.findEntry(OwningGroup))
	return uint32(a.findEntry(Owner).Permissions)<<ownerShift | uint32(groupClass.Permissions)<<groupShift | uint32(a.findEntry(Other).Permissions)
}

// GetDeniedModeBits returns the bits that a mode must lack to grant nobody more than the access ACL a does.
// Without the ACL, a named user belongs to the group or to the others, and a member of a named group to the others.
func (a ACL) GetDeniedModeBits() (deniedBits uint32) {
	mask := a.findEntry(Mask)
	if mask == nil {
		return 0
	}
	for _, entry := range a {
		switch denied := uint32(AllPermissions &^ (entry.Permissions & mask.Permissions)); entry.Tag {
		case NamedUser:
			deniedBits |= denied<<groupShift | denied
		case OwningGroup:
			deniedBits |= denied << groupShift
		case NamedGroup:
			deniedBits |= denied
		}
	}
	return deniedBits
}
