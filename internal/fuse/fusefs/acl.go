package fusefs

import (
	"context"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
)

var aclXattrNames = []string{acl.AccessXattrName, acl.DefaultXattrName}

// knownACLs holds the ACLs of the newest attributes that the kernel was given for a node.
//
// The kernel discards its copy of an ACL whenever it revalidates the attributes, and asks again at the next permission
// check for a user other than the owner. The answer thus needs no request: it is as new as the mode in that check.
type knownACLs struct {
	extension acl.Extension
	mode      uint32
	change    uint64
}

// update ignores attributes that a concurrent reply has overtaken.
func (k *knownACLs) update(attributes *fsclient.Attributes) {
	if attributes.Change >= k.change {
		*k = knownACLs{fsclient.GetACLExtension(attributes), attributes.Mode, attributes.Change}
	}
}

func (k *knownACLs) getByXattrName(name string) acl.ACL {
	if name == acl.DefaultXattrName {
		return k.extension.GetDefault()
	}
	return k.extension.GetAccess(k.mode)
}

// getKnownACLs returns no ACL for the private directory.
func (fs *fileSystem) getKnownACLs(nodeID uint64) (known knownACLs) {
	if n := fs.nodes.get(nodeID); n != nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.acls
	}
	if value, found := fs.placeholderByID.Load(nodeID); found {
		known.update(&value.(*placeholder).attributes)
	}
	return known
}

func (fs *fileSystem) getACLXattr(nodeID uint64, name string, buffer []byte) (uint32, fuse.Status) {
	known := fs.getKnownACLs(nodeID)
	if list := known.getByXattrName(name); len(list) > 0 {
		return replyValue(buffer, list.EncodeXattr())
	}
	return 0, fuse.ENOATTR
}

// listACLXattrs returns the names in the format of listxattr(2).
func (fs *fileSystem) listACLXattrs(nodeID uint64) (names []byte) {
	known := fs.getKnownACLs(nodeID)
	for _, name := range aclXattrNames {
		if len(known.getByXattrName(name)) > 0 {
			names = append(names, name+"\x00"...)
		}
	}
	return names
}

// setACLXattr removes the ACL if value is empty. setFlags is SetXAttrIn.SetXAttrFlags.
func (fs *fileSystem) setACLXattr(interrupted <-chan struct{}, header *fuse.InHeader, name string, value []byte, setFlags uint32) fuse.Status {
	list, err := acl.DecodeXattr(value)
	if err != nil {
		return fs.toStatus(err)
	}
	update := fsclient.AttributeUpdate{AccessACL: &list}
	if name == acl.DefaultXattrName {
		update = fsclient.AttributeUpdate{DefaultACL: &list}
	}
	ctx, end := fs.beginRequest(interrupted, header)
	defer end()
	n := fs.nodes.get(header.NodeId)
	if caller := fs.credentials.getContext(header.Caller); caller.hasHiddenGroups {
		// Only the membership in the file's group matters, which the kernel states.
		credentials := caller.Credentials
		if setFlags&fuse.SETXATTR_ACL_KILL_SGID == 0 {
			current, err := fs.client.GetAttributes(ctx, n.handle)
			if err != nil {
				return fs.toNodeStatus(header, err)
			}
			credentials.Groups = []uint32{current.GID}
		}
		ctx = fs.client.WithCallerFlags(fsclient.WithCredentials(ctx, credentials), fs.credentials.flags)
	}
	attributes, err := fs.client.SetAttributes(ctx, n.handle, update)
	if err != nil {
		return fs.toNodeStatus(header, err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.acls.update(&attributes)
	return fuse.OK
}

// withUmask passes on the umask of a request. With CAP_DONT_MASK, the kernel has not applied it to the mode.
func withUmask(ctx context.Context, umask uint32) context.Context {
	return fsclient.WithUmask(ctx, os.FileMode(umask))
}
