package nfsserver

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// nobodyID is the user and group ID of a squashed root and of a caller without AUTH_SYS.
const nobodyID = 65534

// writeAccessBits are the bits of ACCESS that a read-only export never grants.
const writeAccessBits = nfs4.AccessModify | nfs4.AccessExtend | nfs4.AccessDelete | nfs4.AccessXattrWrite

// setCaller derives the identity of the compound from credential and the export rule.
func (c *compound) setCaller(credential *rpc.Credential) {
	c.credentials = namespace.Credentials{UID: nobodyID, GID: nobodyID}
	if credential.Flavor == rpc.AuthSys {
		c.credentials = namespace.Credentials{UID: credential.UID, GID: credential.GID, Groups: credential.Groups, Capabilities: credential.Capabilities}
	}
	c.principal = c.credentials.UID
	if len(c.credentials.Groups) == rpc.MaxGroupCount {
		c.completeGroups()
	}
	if credential.Flags&rpc.HasHiddenGroups != 0 {
		c.credentials.HiddenGroups = namespace.AnyHiddenGroups
	}
	if !c.peer.access.TrustsRoot {
		c.credentials.HiddenGroups = min(c.credentials.HiddenGroups, namespace.HiddenGroupsExceptRoot)
		c.credentials.UID, c.credentials.GID = squashID(c.credentials.UID), squashID(c.credentials.GID)
		c.credentials.Groups = slices.DeleteFunc(c.credentials.Groups, func(group uint32) bool { return group == 0 })
		if c.credentials.Capabilities != nil {
			c.credentials.Capabilities.ExcludesRoot = true
		}
	}
}

// completeGroups replaces a list of groups that AUTH_SYS may have truncated by that of the user
// database. A database that lacks one of the stated groups disagrees with the client, and may also
// lack some of the omitted ones.
func (c *compound) completeGroups() {
	stated := c.credentials.Groups
	resolved, err := c.groups.GetGroups(c.credentials.UID)
	if err != nil || slices.ContainsFunc(stated, func(group uint32) bool { return !slices.Contains(resolved, group) }) {
		c.credentials.HasUnknownGroups = true
	} else {
		c.credentials.Groups = slices.Clone(resolved)
	}
}

// mayUseRootRights reports whether root squash could reduce the rights of the caller.
func (c *compound) mayUseRootRights() bool {
	caller := &c.credentials
	return c.peer.access.TrustsRoot && (caller.UID == 0 || caller.GID == 0 || slices.Contains(caller.Groups, 0) ||
		caller.Capabilities != nil || caller.HiddenGroups == namespace.AnyHiddenGroups)
}

func squashID(id uint32) uint32 {
	if id == 0 {
		return nobodyID
	}
	return id
}

// checkReclaimPermission keeps a reclaim, which ignores the caller's permissions,
// from bypassing root squash: some identity other than root's must have the access, or have had it at the open.
func (c *compound) checkReclaimPermission(inode *namespace.Inode, access openstate.Share) error {
	if access &^= getUnprivilegedAccess(inode); c.peer.access.TrustsRoot || access == 0 ||
		access&^c.opens.GetRecordedAccess(c.client, inode.ID)&^c.opens.GetAccess(c.client, inode.ID) == 0 {
		return nil
	}
	return nfs4.ErrAccess
}

// getUnprivilegedAccess returns the access to inode that some identity other than root's has or can get.
func getUnprivilegedAccess(inode *namespace.Inode) (access openstate.Share) {
	if inode.UID != 0 {
		return openstate.ShareBoth
	}
	callers := listUnprivilegedCallers(inode)
	for _, mode := range []openstate.Share{openstate.ShareRead, openstate.ShareWrite} {
		for _, caller := range callers {
			if checkDataPermission(caller, inode, mode, true) == nil {
				access |= mode
			}
		}
	}
	return access
}

// isReadOnly reports whether the export is read-only, or the current file is in a snapshot.
func (c *compound) isReadOnly() bool {
	return c.peer.access.IsReadOnly || namespace.IsInSnapshot(c.current.file)
}

// checkReadOnly refuses a change if isReadOnly. A replayed change was made earlier.
func (c *compound) checkReadOnly(arguments nfs4.Args) error {
	if c.isReadOnly() && c.replayed == nil && needsWritableExport(arguments) {
		return nfs4.ErrROFS
	}
	return nil
}

func needsWritableExport(arguments nfs4.Args) bool {
	switch args := arguments.(type) {
	case *nfs4.CreateArgs, *nfs4.LinkArgs, *nfs4.RemoveArgs, *nfs4.RenameArgs, *nfs4.SetAttrArgs,
		*nfs4.SetXattrArgs, *nfs4.RemoveXattrArgs, *nfs4.WriteArgs, *nfs4.AllocateArgs, *nfs4.CloneArgs:
		return true
	case *nfs4.OpenArgs:
		return args.Create || args.ShareAccess&nfs4.ShareAccessWrite != 0 || args.ShareDeny != 0
	case *nfs4.LayoutGetArgs:
		return args.IOMode == nfs4.IOModeReadWrite
	case nil:
		return false
	}
	return arguments.Opcode().IsWriteReport()
}

// removeEvidence removes the error reports that would cause a repair from the arguments of a
// read-only client. It has written nothing, and a data server reports damage by itself. The other
// errors stay, so that the client's next layout avoids a server that it cannot reach.
func removeEvidence(arguments nfs4.Args) {
	isEvidence := func(failure nfs4.DeviceError) bool {
		return failure.Opcode == nfs4.OpWrite || failure.Opcode == nfs4.OpCommit || failure.Status == nfs4.ErrIO
	}
	switch args := arguments.(type) {
	case *nfs4.LayoutErrorArgs:
		args.Errors = slices.DeleteFunc(args.Errors, isEvidence)
	case *nfs4.LayoutReturnArgs:
		for index := range args.FlexFiles.IOErrors {
			report := &args.FlexFiles.IOErrors[index]
			report.Errors = slices.DeleteFunc(report.Errors, isEvidence)
		}
	}
}
