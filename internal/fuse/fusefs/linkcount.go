package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// recordUnlink precedes the removal of entry. Its caller decrements the kernel's link count after the reply.
// If another reply had given the kernel the new count before, that could reach 0, and link would fail.
func (fs *fileSystem) recordUnlink(ctx context.Context, header *fuse.InHeader, entry entryName) {
	n := fs.findGivenNode(header.Pid, entry)
	if n == nil && header.Pid == anonymousThreadID {
		n = fs.nodes.get(fs.lookUpFileID(ctx, entry))
	}
	if n == nil {
		return
	}
	n.mutex.Lock()
	linkCount := n.attributes.Nlink
	if linkCount == 1 {
		// The trash can give the file a name again, of which the kernel must then learn.
		n.attributes.Nlink = 0
	}
	n.mutex.Unlock()
	if linkCount > 1 {
		n.pendingUnlink.Store(fs.watchReply(header))
	}
}

// isUnlinkPending reports whether the kernel must ignore the reply to a request of threadID.
func (n *node) isUnlinkPending(threadID uint32) bool {
	unlink := n.pendingUnlink.Load()
	switch {
	case unlink == nil:
		return false
	case unlink.threadID == anonymousThreadID || !hasOwnProc():
		// Nothing shows when that thread runs, and the kernel must learn of new permissions.
		return !isClosed(unlink.sent)
	case unlink.threadID != threadID && !unlink.hasSleptOrFinished():
		return true
	}
	n.pendingUnlink.CompareAndSwap(unlink, nil)
	return false
}
