package client

import (
	"context"
	"io/fs"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
)

// ACL is a POSIX access control list: a slice of at most 511 ACLEntry values. Unless it is empty, it needs
// the entries ACLOwner, ACLOwningGroup and ACLOther, and ACLMask if it names a user or a group. Its
// method String returns a text that ParseACL accepts. Attributes holds the ACLs of a node.
type ACL = acl.ACL

// ACLEntry gives permissions to one user, group or user class.
//
//	Tag         ACLTag
//	ID          uint32 // The user of ACLNamedUser or the group of ACLNamedGroup; otherwise 0
//	Permissions ACLPermissions
type ACLEntry = acl.Entry

// ACLTag says to whom an ACLEntry applies.
type ACLTag = acl.Tag

// The values of ACLTag. ACLMask limits the three that precede it.
const (
	ACLOwner       = acl.Owner
	ACLNamedUser   = acl.NamedUser
	ACLOwningGroup = acl.OwningGroup
	ACLNamedGroup  = acl.NamedGroup
	ACLMask        = acl.Mask
	ACLOther       = acl.Other
)

// ACLPermissions is a set of permission bits.
type ACLPermissions = acl.Permissions

// The bits of ACLPermissions.
const (
	ACLRead    = acl.Read
	ACLWrite   = acl.Write
	ACLExecute = acl.Execute
)

// ParseACL converts the text form of setfacl with numeric IDs, such as "u::rwx,u:5003:rx,g::-,m::rx,o::-".
func ParseACL(text string) (ACL, error) { return acl.Parse(text) }

// SetAccessACL replaces the access ACL of a file, and thereby its permission bits. An empty list removes the
// ACL and leaves those bits, so the group gets what was the mask. An invalid list gives EINVAL, and a too long one E2BIG.
func (c *Client) SetAccessACL(ctx context.Context, name string, list ACL) error {
	return c.core().SetAccessACL(ctx, name, list)
}

// SetDefaultACL replaces the ACL that new nodes in a directory inherit. An empty list removes it.
func (c *Client) SetDefaultACL(ctx context.Context, name string, list ACL) error {
	return c.core().SetDefaultACL(ctx, name, list)
}

// WithUmask returns a context whose calls remove umask from the mode of a new node, unless that inherits a default ACL.
func WithUmask(ctx context.Context, umask fs.FileMode) context.Context {
	return fsclient.WithUmask(ctx, umask)
}
