package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Linux asks for all rights in each ACCESS, caches the reply, and refuses calls by it without another request.

// auditLinuxAccess records what a Linux host will refuse because of result.
func (c *compound) auditLinuxAccess(file object.FileID, result *nfs4.AccessResult) {
	withheld := result.Supported &^ result.Access
	if !c.profile.Has(clientstate.CachesNames) {
		return
	}
	if withheld&nfs4.AccessLookup != 0 {
		// Linux sends no LOOKUP to a directory for which ACCESS has denied it.
		c.recordDenials([]auditEvent{{operation: auditlog.Lookup, subject: locateFile(file)}}, nfs4.ErrAccess)
		return
	}
	// It leaves the changes of a directory's entries to the server.
	checked := uint32(nfs4.AccessRead)
	if result.Supported&nfs4.AccessLookup == 0 {
		checked |= nfs4.AccessModify
	}
	if withheld&checked != 0 && c.namespace.IsAudited(file) && c.auditLog.BeginUserGap(c.client, c.principal) {
		c.recordDenials([]auditEvent{{operation: auditlog.Gap, subject: locateFile(file)}}, nfs4.ErrAccess)
	}
}

// mayLinuxRefuseOpen reports whether the current file is a program of which the caller has only one of the permissions to read and
// to execute. The OPEN is the same for both, and the host decides by the ACCESS that follows it.
func (c *compound) mayLinuxRefuseOpen(args *nfs4.OpenArgs) bool {
	if !c.hidesExecutions() || args.ShareAccess&nfs4.ShareAccessWrite != 0 {
		return false
	}
	const required = namespace.PermissionRead | namespace.PermissionExecute
	inode, err := c.getCurrentInode()
	return err == nil && inode.Mode&0o111 != 0 && c.credentials.GetPermissions(&inode)&required != required
}
