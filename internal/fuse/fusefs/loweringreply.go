package fusefs

import (
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// fuse_change_attributes sets the size of a reply, and only later zeroes the last page beyond it, without the
// inode's lock. After a raise and a fill in between, it would zero bytes that readers can see.

// recordLoweringReply precedes a reply with the attributes of n.
func (fs *fileSystem) recordLoweringReply(header *fuse.InHeader, n *node) {
	if n.readerCount.Load() == 0 || !n.mayHaveExcessSize() {
		return
	}
	n.pages.hasLoweringReply() // It removes the finished ones.
	reply := fs.watchReply(header)
	n.pages.mutex.Lock()
	defer n.pages.mutex.Unlock()
	n.pages.loweringReplies = append(n.pages.loweringReplies, reply)
}

// mayZeroPage is false for a thread that waits for anything but a page, such as the inode's lock in its next call.
func (r *watchedReply) mayZeroPage() bool {
	if !isClosed(r.sent) {
		return true
	}
	progress := r.readProgress()
	if progress.state == "D" {
		function := readThreadFile(r.threadID, "wchan")
		return strings.Contains(function, "folio") || function == "0" && r.readProgress().state == "R"
	}
	return progress.state != "" && !progress.hasConsumedReply(r.getFirstProgress())
}

func (p *pageContents) hasLoweringReply() bool {
	p.mutex.Lock()
	replies := slices.Clone(p.loweringReplies)
	p.mutex.Unlock()
	finished := slices.DeleteFunc(replies, (*watchedReply).mayZeroPage)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loweringReplies = slices.DeleteFunc(p.loweringReplies, func(reply *watchedReply) bool { return slices.Contains(finished, reply) })
	return len(p.loweringReplies) > 0
}

// awaitLoweringReplies precedes a raise by a notification. The holder of a page can be waiting for the caller.
func (fs *fileSystem) awaitLoweringReplies(n *node) {
	for deadline := time.Now().Add(inodeLockTimeout); n.pages.hasLoweringReply() && time.Now().Before(deadline); {
		fs.connection.ReleaseReader()
		time.Sleep(sizeReadBackInterval)
	}
}
