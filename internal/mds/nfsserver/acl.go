package nfsserver

import (
	"cmp"
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// privateACLAttributes are served, but not listed as supported, because their numbers are not assigned.
var privateACLAttributes = nfs4.NewBitmap(nfs4.AttrACLExtension, nfs4.AttrAccessACL, nfs4.AttrDefaultACL)

// decodeACLs returns nil for an ACL that attributes does not set. Every refusal is NFS4ERR_INVAL, because
// Linux has no errno for NFS4ERR_ATTRNOTSUPP.
func decodeACLs(attributes *nfs4.Attributes, fileType namespace.FileType, ownerUID uint32) (access, defaults *acl.ACL, err error) {
	var errs [3]error
	if attributes.Mask.Has(nfs4.AttrAccessACL) {
		access = new(acl.ACL)
		*access, errs[0] = acl.DecodeXattr([]byte(attributes.AccessACL))
	}
	if attributes.Mask.Has(nfs4.AttrDefaultACL) {
		defaults = new(acl.ACL)
		*defaults, errs[1] = acl.DecodeXattr([]byte(attributes.DefaultACL))
	}
	if attributes.Mask.Has(nfs4.AttrACL) {
		if access != nil || defaults != nil {
			return nil, nil, nfs4.ErrInval
		}
		access, defaults = new(acl.ACL), new(acl.ACL)
		*access, *defaults, errs[2] = acl.DecodeNFS4(attributes.ACL, ownerUID, fileType == namespace.TypeDirectory)
	}
	if cmp.Or(errs[:]...) != nil {
		return nil, nil, nfs4.ErrInval
	}
	return access, defaults, nil
}

// listUnprivilegedCallers returns an identity other than root's for the group of inode, for the others, and for each named ACL entry.
func listUnprivilegedCallers(inode *namespace.Inode) []namespace.Credentials {
	const unnamedID = math.MaxUint32 // No file and no ACL entry can have it.
	callers := []namespace.Credentials{{UID: unnamedID, GID: squashID(inode.GID)}, {UID: unnamedID, GID: unnamedID}}
	for _, entry := range inode.ACLs.GetAccess(inode.Mode) {
		switch entry.Tag {
		case acl.NamedUser:
			callers = append(callers, namespace.Credentials{UID: squashID(entry.ID), GID: unnamedID})
		case acl.NamedGroup:
			callers = append(callers, namespace.Credentials{UID: unnamedID, GID: squashID(entry.ID)})
		}
	}
	return callers
}
