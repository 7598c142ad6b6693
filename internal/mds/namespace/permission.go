package namespace

import (
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/capability"
)

// Credentials identify the caller. UID 0 is the superuser.
type Credentials struct {
	UID, GID uint32
	// Groups holds the supplementary groups.
	Groups []uint32
	// HasUnknownGroups means that the caller may belong to groups that Groups lacks.
	HasUnknownGroups bool
	HiddenGroups     HiddenGroups
	// Capabilities are those of a user namespace, or nil. The checks that use them follow Linux.
	Capabilities *capability.Set
}

// Permission is a set of the permission bits of one user class.
type Permission = acl.Permissions

// The permission bits. PermissionExecute on a directory permits search.
const (
	PermissionExecute = acl.Execute
	PermissionWrite   = acl.Write
	PermissionRead    = acl.Read

	// permissionChangeEntries is needed to add or remove an entry of a directory.
	permissionChangeEntries = PermissionWrite | PermissionExecute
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
	return c.UID == inode.UID && uid == inode.UID && (gid == inode.GID || c.isInGroup(gid) || c.HiddenGroups.mayInclude(gid))
}

func (c Credentials) isInGroup(gid uint32) bool {
	return c.GID == gid || slices.Contains(c.Groups, gid)
}

func (c Credentials) canKeepSetGID(inode *Inode) bool {
	return c.hasCapability(capability.KeepSetID, inode) || c.isInGroup(inode.GID)
}

// GetPermissions returns each permission that c has on inode.
func (c Credentials) GetPermissions(inode *Inode) (granted Permission) {
	for _, permission := range [...]Permission{PermissionRead, PermissionWrite, PermissionExecute} {
		if c.CheckPermission(inode, permission) == nil {
			granted |= permission
		}
	}
	return granted
}

// isPermittedByCapability reports whether c has the required permissions whatever the mode and the ACL of inode grant.
func (c Credentials) isPermittedByCapability(inode *Inode, required Permission) bool {
	var granted Permission
	if c.hasCapability(capability.OverrideMode, inode) {
		granted = PermissionRead | PermissionWrite
		if inode.Mode&modeAnyExecute != 0 {
			granted |= PermissionExecute
		}
	} else if c.hasCapability(capability.ReadAndSearch, inode) {
		granted = PermissionRead
	}
	if granted != 0 && inode.Type == TypeDirectory {
		granted |= PermissionExecute
	}
	return granted&required == required
}

func (c Credentials) getACLCaller() acl.Caller {
	return acl.Caller{UID: c.UID, GID: c.GID, Groups: c.Groups, HasUnknownGroups: c.HasUnknownGroups}
}

func (i *Inode) getACLFile() acl.File {
	return acl.File{Mode: i.Mode, UID: i.UID, GID: i.GID, ACLs: i.ACLs}
}

// CheckPermission returns EACCES unless c has the required permissions on inode at once; see acl.File.IsPermitted.
func (c Credentials) CheckPermission(inode *Inode, required Permission) error {
	if !c.isPermittedByCapability(inode, required) && !inode.getACLFile().IsPermitted(c.getACLCaller(), required) &&
		!c.isPermittedByHiddenGroup(inode, required) {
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
	if err := c.CheckPermission(directory, permissionChangeEntries); err != nil {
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
