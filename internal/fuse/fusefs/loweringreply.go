package fusefs

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// maxLoweringReplyCount is the length of pageContents.loweringReplies beyond which the finished ones are merged.
const maxLoweringReplyCount = 32

// loweringReply is a reply that can lower the kernel's size. fuse_change_attributes sets that size, and only later zeroes
// the last page beyond it, without the inode's lock. After a raise and a fill in between, it would zero bytes that
// readers can see. So no raise is announced until then, and no reply raises the size beyond sizeBounds.announced.
type loweringReply struct {
	size uint64
	// watchedReply is nil for a result of mergeFinishedReplies.
	*watchedReply
	// isOvertaken means that a raise has stopped waiting for it. pageContents.mutex guards it.
	isOvertaken bool
}

// recordReply precedes a reply with the attributes of n.
func (fs *fileSystem) recordReply(header *fuse.InHeader, n *node, size uint64) {
	n.pages.mergeFinishedReplies()
	if mustVoid := n.recordReportedSize(size, fs.pathCalls.IsChild(header.Pid), header.Opcode == setAttrOpcode, func() *watchedReply { return fs.watchReply(header) }); mustVoid {
		if err := fs.voidReplies(n); err != nil {
			fs.logger.Warn("the kernel can take an outdated size", "file", n.id, "error", err)
		}
	}
}

// mayZeroPage is false for a thread that waits for anything but a page, such as the inode's lock in its next call.
func (r *loweringReply) mayZeroPage() bool {
	if r.watchedReply == nil {
		return false
	}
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

// mergeFinishedReplies bounds the memory of a file that no raise follows.
func (p *pageContents) mergeFinishedReplies() {
	var replies []*loweringReply
	p.mutex.Lock()
	if len(p.loweringReplies) > maxLoweringReplyCount {
		replies = slices.Clone(p.loweringReplies)
	}
	p.mutex.Unlock()
	if finished := slices.DeleteFunc(replies, (*loweringReply).mayZeroPage); len(finished) > 1 {
		smallest := slices.MinFunc(finished, func(a, b *loweringReply) int { return cmp.Compare(a.size, b.size) })
		p.replaceLoweringReplies(finished, &loweringReply{size: smallest.size})
	}
}

func (p *pageContents) replaceLoweringReplies(removed []*loweringReply, added ...*loweringReply) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loweringReplies = append(slices.DeleteFunc(p.loweringReplies, func(reply *loweringReply) bool { return slices.Contains(removed, reply) }), added...)
}

// overtakeLoweringReplies precedes a raise that cannot wait for them, because the holder of their page may be waiting for the
// raise. A fill of the bytes that they can still zero fails instead; see awaitLoweringReplies.
func (p *pageContents) overtakeLoweringReplies() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, reply := range p.loweringReplies {
		reply.isOvertaken = true
	}
}

// announceAfterLoweringReplies also waits for the readers that can hold a page from before the end of those replies.
func (fs *fileSystem) announceAfterLoweringReplies(n *node, observation sizeBounds) {
	deadline := time.Now().Add(inodeLockTimeout)
	for isExpired := false; ; isExpired = time.Now().After(deadline) {
		replies := n.pages.tryAnnounceSize(observation, isExpired)
		if len(replies) == 0 {
			return
		}
		fs.connection.ReleaseReader()
		var finished []*loweringReply
		pollUntilFinished(replies, func(reply *loweringReply) bool {
			if !reply.mayZeroPage() {
				finished = append(finished, reply)
				return false
			}
			return time.Now().Before(deadline) || reply.readProgress().state == "R"
		})
		n.readerThreads.awaitRunnableThreads()
		n.pages.replaceLoweringReplies(finished)
	}
}

// pollUntilFinished returns when isPending has been false once for each item. It modifies items.
func pollUntilFinished[T any](items []T, isPending func(T) bool) {
	for {
		if items = slices.DeleteFunc(items, func(item T) bool { return !isPending(item) }); len(items) == 0 {
			return
		}
		time.Sleep(sizeReadBackInterval)
	}
}

// tryAnnounceSize returns the replies below observation.observed that prevent the announcement. After a shrink, it does nothing.
func (p *pageContents) tryAnnounceSize(observation sizeBounds, overtakesReplies bool) (blocking []*loweringReply) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sizes.shrinkCount != observation.shrinkCount {
		return nil
	}
	for _, reply := range p.loweringReplies {
		if reply.size < observation.observed && overtakesReplies {
			reply.isOvertaken = true
		} else if reply.size < observation.observed {
			blocking = append(blocking, reply)
		}
	}
	if len(blocking) == 0 {
		p.sizes.announced = max(p.sizes.announced, observation.observed)
	}
	return blocking
}
