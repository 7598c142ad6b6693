package acl

import "slices"

// File holds the attributes that decide the access to a file.
type File struct {
	Mode, UID, GID uint32
	ACLs           Extension
}

// Caller is an identity without privileges.
type Caller struct {
	UID, GID uint32
	// Groups holds the supplementary groups.
	Groups []uint32
	// HasUnknownGroups means that the caller may belong to groups that Groups lacks. It then gets
	// only what it would get with any such groups: an entry can deny a group what others have.
	HasUnknownGroups bool
}

func (c Caller) isInGroup(gid uint32) bool { return c.GID == gid || slices.Contains(c.Groups, gid) }

func (c Caller) mayBeInGroup(gid uint32) bool { return c.HasUnknownGroups || c.isInGroup(gid) }

// IsPermitted reports whether caller has the required permissions at once. That is stricter than having
// each of them, because one group entry must grant them all.
func (f File) IsPermitted(caller Caller, required Permissions) bool {
	isSufficient := func(granted Permissions) bool { return granted&required == required }
	if caller.UID == f.UID {
		return isSufficient(extractPermissions(f.Mode, ownerShift))
	}
	mask := extractPermissions(f.Mode, groupShift)
	// Linux ignores an ACL whose mask is empty (acl_permission_check). The kernel of a FUSE mount does that too.
	if f.ACLs.IsZero() || mask == 0 {
		return isSufficient(f.getModePermissions(caller))
	}
	hasAccessACL, isDeniedByGroup := false, false
	// The owning group can also have a named entry, and either of the two suffices.
	isGrantedToOwningGroup := false
	for entry := range f.ACLs.iterateEntries(accessKind) {
		hasAccessACL = true
		isGranted := isSufficient(entry.Permissions & mask)
		if entry.Tag == NamedUser {
			if entry.ID == caller.UID {
				return isGranted
			}
			continue
		}
		if entry.Tag == OwningGroup {
			entry.ID = f.GID
		}
		if isGranted && caller.isInGroup(entry.ID) {
			return true
		}
		if entry.ID == f.GID {
			isGrantedToOwningGroup = isGrantedToOwningGroup || isGranted
		} else if !isGranted && caller.mayBeInGroup(entry.ID) {
			isDeniedByGroup = true
		}
	}
	if !hasAccessACL {
		return isSufficient(f.getModePermissions(caller))
	}
	isDeniedByGroup = isDeniedByGroup || !isGrantedToOwningGroup && caller.mayBeInGroup(f.GID)
	return !isDeniedByGroup && isSufficient(extractPermissions(f.Mode, 0))
}

// getModePermissions returns the bits of the mode for a caller other than the owner.
func (f File) getModePermissions(caller Caller) Permissions {
	group, other := extractPermissions(f.Mode, groupShift), extractPermissions(f.Mode, 0)
	switch {
	case caller.isInGroup(f.GID):
		return group
	case caller.HasUnknownGroups:
		return group & other
	default:
		return other
	}
}
