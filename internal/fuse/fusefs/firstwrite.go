package fusefs

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A file that may only be mapped has no truncateGate, and keeps a size that is too large. Its first cached write could then hold the
// inode's lock and wait for a short fill. But after any reply with attributes, a write first asks for the file's capabilities,
// under that lock and before it takes a page. The mount catches up with the truncates during that GETXATTR.

const capabilityXattrName = "security.capability"

// expectChanges ends mayOnlyBeMapped. It belongs to a request under the inode's lock, from which the gate of a truncate that is already announced borrows that lock.
// A resize before the first page does not count, because it usually prepares a mapping.
func (fs *fileSystem) expectChanges(n *node) {
	if n.mayOnlyBeMapped() {
		fs.updateGate(n, func(*truncateGate) { n.isWriteExpected.Store(true) })
	}
}

// prepareFirstWrite does nothing for an untraced caller, because getxattr(2) sends the same request without the lock.
func (fs *fileSystem) prepareFirstWrite(interrupted <-chan struct{}, header *fuse.InHeader) error {
	n := fs.nodes.get(header.NodeId)
	if n == nil || !n.mayOnlyBeMapped() || fs.pathCalls.IsChild(header.Pid) {
		return nil
	}
	// fallocate sends that request too, and afterwards makes the kernel ignore every smaller size until its reply.
	if call := readSystemCall(header.Pid); !call.isWrite() && call.number != unix.SYS_FALLOCATE {
		return nil
	}
	ctx, end := fs.beginRequest(interrupted, header)
	defer end()
	n.beginHold(preparingHolder)
	defer fs.endHold(n)
	fs.expectChanges(n)
	if err := n.awaitAnnouncedTruncates(ctx, preparingHolder, copyingHolder); err != nil {
		return err
	}
	return fs.lowerSizeBeforeWrites(ctx, n)
}

// lowerSizeBeforeWrites belongs to a request that has lent the inode's lock to a truncateGate, and whose reply has no size.
func (fs *fileSystem) lowerSizeBeforeWrites(ctx context.Context, n *node) error {
	if err := fs.lowerSizeForDescriptor(withCallerKind(ctx, holdsInodeLock), n); err != nil {
		return err
	}
	// The child that has lowered the size could still zero the kernel's copy of the write.
	for len(n.pages.takeUnlockedReplies()) > 0 {
		select {
		case <-time.After(sizeReadBackInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
