package fusefs

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// replyMarker shows without /proc that the kernel has applied a forcedSize. It is a random
// number in the nanoseconds of the reply's atime. stat sends a GETATTR, and so never returns it.
type replyMarker struct {
	nanoseconds uint32
	attributes  fsclient.Attributes
	// isReleased means that a later reply may have replaced it.
	isReleased atomic.Bool
}

func addReplyMarker(attributes *fsclient.Attributes) *replyMarker {
	nanoseconds := rand.Uint32N(uint32(time.Second))
	attributes.AccessTime = time.Unix(attributes.AccessTime.Unix(), int64(nanoseconds))
	return &replyMarker{nanoseconds: nanoseconds, attributes: *attributes}
}

// isMarkerCached does not need the inode's lock, which an lseek can hold.
func (fs *fileSystem) isMarkerCached(n *node, marker *replyMarker) bool {
	if marker.isReleased.Load() {
		return false
	}
	fs.connection.ReleaseReader()
	ctx, cancel := context.WithTimeout(context.Background(), inodeLockTimeout)
	defer cancel()
	return runUntilDone(ctx, func() error { return fs.pathCalls.CheckAccessTime(ctx, fs.getPrivatePath(n), marker.nanoseconds) }) == nil
}

// mustKeepMarker reports whether the kernel should ignore a reply, which has nothing that it needs; see mustKeepPages.
func (n *node) mustKeepMarker(attributes *fsclient.Attributes) bool {
	forced := n.pages.getForcedSize()
	if forced == nil || forced.marker == nil {
		return false
	}
	marker, marked := forced.marker, &forced.marker.attributes
	isContentChanged := attributes.Size != marked.Size || !attributes.ModifyTime.Equal(marked.ModifyTime)
	if isContentChanged && !n.isOpen() || n.mayHaveExcessSize() || attributes.LinkCount != marked.LinkCount ||
		attributes.Mode != marked.Mode || attributes.UID != marked.UID || attributes.GID != marked.GID {
		marker.isReleased.Store(true)
	}
	return !marker.isReleased.Load()
}

// confirmUnmarkedReply belongs to an open, while no lseek of it can keep the child from the inode's lock.
func (fs *fileSystem) confirmUnmarkedReply(n *node) {
	if forced := n.pages.getForcedSize(); forced != nil && forced.marker != nil && forced.marker.isReleased.Load() {
		fs.startSizeRequest(n)
	}
}
