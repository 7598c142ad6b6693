package namespace

import (
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/capability"
)

// Credentials identify the caller. UID 0 is the superuser.
type Credentials struct {
	UID, GID uint32
	// Groups holds the supplementary groups.
	Groups []uint32
	// HasUnknownGroups means that the caller may belong to groups that Groups lacks.
	HasUnknownGroups bool
	// Capabilities are those of a user namespace, or nil. The checks that use them follow Linux.
	Capabilities *capability.Set
}

// Permission is a set of the permission bits of one user class.
type Permission uint32

// The permission bits. PermissionExecute on a directory permits search.
const (
	PermissionExecute Permission = 1 << iota
	PermissionWrite
	PermissionRead
)

func (c Credentials) isSuperuser() bool { return c.UID == 0 }

func (c Credentials) hasCapability(required capability.Mask, inode *Inode) bool {
	return c.isSuperuser() || c.Capabilities.CoversFile(required, inode.UID, inode.GID)
}

// canActAsOwner is the one check for which Linux does not require a mapped group.
func (c Credentials) canActAsOwner(inode *Inode) bool {
	return c.isSuperuser() || c.UID == inode.UID || c.Capabilities.CoversUser(capability.ActAsOwner, inode.UID)
}

// canChangeOwner reports whether c may give inode the owner uid and the group gid.
func (c Credentials) canChangeOwner(inode *Inode, uid, gid uint32) bool {
	if c.isSuperuser() || c.hasCapability(capability.ChangeOwner, inode) && c.Capabilities.CoversFile(capability.ChangeOwner, uid, gid) {
		return true
	}
	return c.UID == inode.UID && uid == inode.UID && (gid == inode.GID || c.isInGroup(gid))
}

func (c Credentials) isInGroup(gid uint32) bool {
	return c.GID == gid || slices.Contains(c.Groups, gid)
}

func (c Credentials) canKeepSetGID(inode *Inode) bool {
	return c.hasCapability(capability.KeepSetID, inode) || c.isInGroup(inode.GID)
}

// GetPermissions returns all permissions that c has on inode.
func (c Credentials) GetPermissions(inode *Inode) Permission {
	overridesMode := c.hasCapability(capability.OverrideMode, inode)
	switch {
	case overridesMode && inode.Type != TypeDirectory && inode.Mode&modeAnyExecute == 0:
		return PermissionRead | PermissionWrite
	case overridesMode:
		return PermissionRead | PermissionWrite | PermissionExecute
	case !c.hasCapability(capability.ReadAndSearch, inode):
		return c.getModePermissions(inode)
	case inode.Type == TypeDirectory:
		return c.getModePermissions(inode) | PermissionRead | PermissionExecute
	default:
		return c.getModePermissions(inode) | PermissionRead
	}
}

// getModePermissions returns the bits of inode.Mode for the user class of c.
func (c Credentials) getModePermissions(inode *Inode) Permission {
	const all = PermissionRead | PermissionWrite | PermissionExecute
	switch {
	case c.UID == inode.UID:
		return Permission(inode.Mode>>6) & all
	case c.isInGroup(inode.GID):
		return Permission(inode.Mode>>3) & all
	case c.HasUnknownGroups:
		// A mode such as 0604 denies the group what it grants to others.
		return Permission(inode.Mode>>3) & Permission(inode.Mode) & all
	default:
		return Permission(inode.Mode) & all
	}
}

// CheckPermission returns EACCES unless c has all of the required permissions on inode.
func (c Credentials) CheckPermission(inode *Inode, required Permission) error {
	if c.GetPermissions(inode)&required != required {
		return syscall.EACCES
	}
	return nil
}

// checkDirectory is CheckPermission for an inode that must be a directory. It returns ELOOP for a
// symbolic link and ENOTDIR for the other types.
func (c Credentials) checkDirectory(inode *Inode, required Permission) error {
	switch inode.Type {
	case TypeDirectory:
		return c.CheckPermission(inode, required)
	case TypeSymlink:
		return syscall.ELOOP
	default:
		return syscall.ENOTDIR
	}
}

// checkUnlink checks that c may remove an entry of file from directory.
func (c Credentials) checkUnlink(directory, file *Inode) error {
	if err := c.CheckPermission(directory, PermissionWrite); err != nil {
		return err
	}
	if directory.Mode&ModeSticky != 0 && c.UID != directory.UID && c.UID != file.UID && !c.hasCapability(capability.ActAsOwner, file) {
		return syscall.EPERM
	}
	return nil
}

// getSetIDBits returns the bits of inode.Mode that a write or an owner change by c clears. As on
// Linux, a member of the group keeps a setgid bit that has no group execute bit.
func (c Credentials) getSetIDBits(inode *Inode) uint32 {
	if inode.Type == TypeDirectory {
		return 0
	}
	if inode.Mode&modeGroupExecute == 0 && c.canKeepSetGID(inode) {
		return inode.Mode & ModeSetUID
	}
	return inode.Mode & (ModeSetUID | ModeSetGID)
}

// getBitsClearedByWrite returns the bits of inode.Mode that a write or truncation by c clears.
func (c Credentials) getBitsClearedByWrite(inode *Inode) uint32 {
	if c.isSuperuser() || inode.Type != TypeRegular {
		return 0
	}
	return c.getSetIDBits(inode)
}
