package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	commonAccessBits    = nfs4.AccessRead | nfs4.AccessModify | nfs4.AccessExtend
	directoryAccessBits = commonAccessBits | nfs4.AccessLookup | nfs4.AccessDelete
	fileAccessBits      = commonAccessBits | nfs4.AccessExecute
	xattrAccessBits     = nfs4.AccessXattrRead | nfs4.AccessXattrWrite | nfs4.AccessXattrList
)

func (c *compound) executeAccess(args *nfs4.AccessArgs) (*nfs4.AccessResult, error) {
	inode, err := c.getCurrentInode()
	if err != nil {
		return nil, err
	}
	var supported uint32 = fileAccessBits
	if inode.Type == namespace.TypeDirectory {
		supported = directoryAccessBits
	}
	if c.minorVersion >= 2 {
		supported |= xattrAccessBits
	}
	supported &= args.Access

	var granted uint32 = nfs4.AccessXattrList
	permissions := c.credentials.GetPermissions(&inode)
	if permissions&namespace.PermissionRead != 0 {
		granted |= nfs4.AccessRead | nfs4.AccessXattrRead
	}
	if permissions&namespace.PermissionWrite != 0 {
		granted |= nfs4.AccessModify | nfs4.AccessExtend | nfs4.AccessDelete
	}
	if permissions&namespace.PermissionExecute != 0 {
		granted |= nfs4.AccessLookup | nfs4.AccessExecute
	}
	if c.credentials.CheckXattrWrite(&inode) == nil {
		granted |= nfs4.AccessXattrWrite
	}
	if c.isReadOnly() {
		granted &^= writeAccessBits
	}
	return &nfs4.AccessResult{Supported: supported, Access: granted & supported}, nil
}
