package namespace

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
)

// HiddenGroups bounds the supplementary groups of a caller whose FUSE mount cannot read them. The kernel of that
// mount has checked the call with the real groups, so the caller gets what any one possible group would grant.
// That gives its host no new right, because AUTH_SYS lets a host state any group.
type HiddenGroups uint8

const (
	// NoHiddenGroups means that no kernel check is assumed.
	NoHiddenGroups HiddenGroups = iota
	// HiddenGroupsExceptRoot excludes group 0, for root squash.
	HiddenGroupsExceptRoot
	// AnyHiddenGroups excludes no group.
	AnyHiddenGroups
)

func (h HiddenGroups) mayInclude(gid uint32) bool {
	return h == AnyHiddenGroups || h == HiddenGroupsExceptRoot && gid != 0
}

func (c Credentials) isPermittedByHiddenGroup(inode *Inode, required Permission) bool {
	if c.HiddenGroups == NoHiddenGroups {
		return false
	}
	isPermittedAsMember := func(gid uint32) bool {
		return c.HiddenGroups.mayInclude(gid) && inode.getACLFile().IsPermitted(acl.Caller{UID: c.UID, GID: gid}, required)
	}
	return isPermittedAsMember(inode.GID) || slices.ContainsFunc(inode.ACLs.GetAccess(inode.Mode), func(entry acl.Entry) bool {
		return entry.Tag == acl.NamedGroup && isPermittedAsMember(entry.ID)
	})
}

// keepsSetGIDByHiddenGroup relies on the kernel, which removes the bit from the new mode unless the caller is
// a member. It does not do that for a new ACL, so that keeps only the bit of a directory, which grants nothing.
func (c Credentials) keepsSetGIDByHiddenGroup(inode *Inode, changes Attributes) bool {
	return c.HiddenGroups.mayInclude(inode.GID) && (changes.Mode != nil || inode.Type == TypeDirectory)
}
