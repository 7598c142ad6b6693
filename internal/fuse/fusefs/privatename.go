package fusefs

import (
	"path/filepath"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// A private name is fileSystem.privatePrefix and a node ID. It leads a child of the mount to an open file, which may have no other name.

func (fs *fileSystem) getPrivatePath(n *node) string {
	return filepath.Join(fs.mountPoint, fs.privatePrefix+strconv.FormatUint(n.id, 10))
}

// lookUpPrivateName takes the part after the prefix, which is empty for probeDirectoryLock.
func (fs *fileSystem) lookUpPrivateName(header *fuse.InHeader, suffix string, out *fuse.EntryOut) fuse.Status {
	nodeID, err := strconv.ParseUint(suffix, 10, 64)
	if err != nil {
		fs.recordDirectoryLock(header.NodeId)
		return fuse.ENOENT
	}
	n := fs.nodes.get(nodeID)
	// The attributes can be old, so the kernel must ignore them.
	if n == nil || !n.isOpen() || fs.voidReplies(n) != nil {
		return fuse.ENOENT
	}
	out.NodeId, out.Attr = n.id, n.getAttributes()
	fs.nodes.acquire(&client.Attributes{FileID: n.id, Handle: n.handle, Size: out.Size})
	return fuse.OK
}
