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
		c.credentials = namespace.Credentials{UID: credential.UID, GID: credential.GID, Groups: credential.Groups}
	}
	c.principal = c.credentials.UID
	if !c.peer.access.TrustsRoot {
		c.credentials.UID, c.credentials.GID = squashID(c.credentials.UID), squashID(c.credentials.GID)
		c.credentials.Groups = slices.DeleteFunc(c.credentials.Groups, func(group uint32) bool { return group == 0 })
	}
}

func squashID(id uint32) uint32 {
	if id == 0 {
		return nobodyID
	}
	return id
}

// checkReclaimPermission keeps a reclaim, which ignores the caller's permissions,
// from bypassing root squash: some identity other than root's must have the access.
func (c *compound) checkReclaimPermission(inode *namespace.Inode, access openstate.Share) error {
	if c.peer.access.TrustsRoot || inode.UID != 0 {
		return nil
	}
	if checkDataPermission(namespace.Credentials{UID: nobodyID, GID: squashID(inode.GID)}, inode, access) == nil {
		return nil
	}
	return checkDataPermission(namespace.Credentials{UID: nobodyID, GID: nobodyID}, inode, access)
}

// checkReadOnly refuses a change through a read-only export. A replayed change
// was made earlier, and error reports stay welcome, because they cause only repairs.
func (c *compound) checkReadOnly(arguments nfs4.Args) error {
	if c.peer.access.IsReadOnly && c.replayed == nil && needsWritableExport(arguments) {
		return nfs4.ErrROFS
	}
	return nil
}

func needsWritableExport(arguments nfs4.Args) bool {
	switch args := arguments.(type) {
	case *nfs4.CreateArgs, *nfs4.LinkArgs, *nfs4.RemoveArgs, *nfs4.RenameArgs, *nfs4.SetAttrArgs,
		*nfs4.SetXattrArgs, *nfs4.RemoveXattrArgs, *nfs4.WriteArgs, *nfs4.LayoutCommitArgs:
		return true
	case *nfs4.OpenArgs:
		return args.Create || args.ShareAccess&nfs4.ShareAccessWrite != 0 || args.ShareDeny != 0
	case *nfs4.LayoutGetArgs:
		return args.IOMode == nfs4.IOModeReadWrite
	}
	return false
}
