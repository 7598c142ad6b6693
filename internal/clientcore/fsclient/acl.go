package fsclient

import (
	"context"
	"io/fs"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// AccessACL returns the access ACL. It is empty if Mode alone decides.
func (a *Attributes) AccessACL() acl.ACL { return a.acls.GetAccess(a.Mode) }

// DefaultACL returns the ACL that new nodes in a directory inherit, or an empty one.
func (a *Attributes) DefaultACL() acl.ACL { return a.acls.GetDefault() }

// GetACLExtension returns both ACLs without an allocation. It is no method, because Attributes is a public type.
func GetACLExtension(attributes *Attributes) acl.Extension { return attributes.acls }

// SetAccessACL replaces the access ACL of a file, and thereby its permission bits.
func (c *Client) SetAccessACL(ctx context.Context, name string, list acl.ACL) error {
	return c.updatePath(ctx, "setfacl", name, AttributeUpdate{AccessACL: &list})
}

// SetDefaultACL replaces the default ACL of a directory.
func (c *Client) SetDefaultACL(ctx context.Context, name string, list acl.ACL) error {
	return c.updatePath(ctx, "setfacl", name, AttributeUpdate{DefaultACL: &list})
}

// normalizeACLs names the defect of an invalid ACL, which the status of the server cannot. It also copies
// the ACLs, because a request can outlive its call.
func (u *AttributeUpdate) normalizeACLs() error {
	for _, field := range []**acl.ACL{&u.AccessACL, &u.DefaultACL} {
		if *field == nil {
			continue
		}
		normalized, err := (*field).Normalize()
		if err != nil {
			return err
		}
		*field = &normalized
	}
	return nil
}

type umaskKey struct{}

// WithUmask returns a context whose calls remove umask from the mode of a new node, unless that inherits a default ACL.
func WithUmask(ctx context.Context, umask fs.FileMode) context.Context {
	return context.WithValue(ctx, umaskKey{}, uint32(umask.Perm()))
}

// encodeCreateAttributes leaves the umask to the server, which alone knows the directory's current default ACL.
func encodeCreateAttributes(ctx context.Context, mode uint32) nfs4.Attributes {
	if umask, _ := ctx.Value(umaskKey{}).(uint32); mode&umask != 0 {
		return nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrModeUmask), ModeUmask: nfs4.ModeUmask{Mode: mode & permissionMask, Umask: umask}}
	}
	return (&AttributeUpdate{Mode: &mode}).toWire()
}
