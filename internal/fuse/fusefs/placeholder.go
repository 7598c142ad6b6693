package fusefs

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
)

// A placeholder is a new node with the attributes of a moved one. It answers a LOOKUP whose caller must not get the
// inode that the kernel already has. Calls that need only the name, such as rename, mkdir and unlink, work as
// usual. Any other gets ESTALE at its first use of the node, and the kernel repeats it.

var errNeedsPlaceholder = errors.New("the lookup needs a placeholder")

func (fs *fileSystem) fillPlaceholder(out *fuse.EntryOut, attributes *client.Attributes) {
	out.NodeId, out.Attr = fusedevice.FirstStaleNodeID+fs.placeholderCount.Add(1), encodeAttributes(attributes)
}

// refusePlaceholder answers its GETATTR. A directory's dentry is moved before the repeated call needs it.
func (fs *fileSystem) refusePlaceholder(threadID uint32) fuse.Status {
	fs.threadWalks.updateWalk(threadID, func(walk *threadWalk) { walk.movedDirectoryID = walk.latest.nodeID })
	return fuse.Status(syscall.ESTALE)
}
