package fusefs

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// forcedSize is a reply to SETATTR or LINK. No notification voids its size, so its caller would undo a later raise.
// That caller holds the inode's lock until it has applied the reply, so a file has at most one.
type forcedSize struct {
	size     uint64
	threadID uint32
	// sent is closed once the reply has woken the thread.
	sent <-chan struct{}
}

// prepareForcedAttributes is prepareAttributes for a reply to SETATTR or LINK. During a truncate no page can be dropped.
func (fs *fileSystem) prepareForcedAttributes(ctx context.Context, header *fuse.InHeader, n *node, attributes *client.Attributes, isTruncate bool) error {
	if attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return nil
	}
	n.pages.confirmForcedSize()
	if !isTruncate {
		if err := fs.prepareAttributes(ctx, attributes); err != nil {
			return err
		}
	}
	forced := &forcedSize{size: attributes.Size, threadID: header.Pid, sent: fs.connection.WatchReply(header.Unique)}
	n.opensMutex.Lock()
	defer n.opensMutex.Unlock()
	observation, isOpen := n.observeSizeLocked()
	p := &n.pages
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isOpen {
		forced.size = min(p.sizes.observed, max(forced.size, p.sizes.announced, p.sizes.min))
	}
	if isTruncate {
		p.recordTruncate(observation, forced.size)
	}
	p.forced, attributes.Size = forced, forced.size
	return nil
}

// confirmForcedSize belongs to a request whose caller holds the inode's lock.
func (p *pageContents) confirmForcedSize() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.forced = nil
}

// confirmForcedSizeAtSeek belongs to a GETATTR. Only that of lseek is sent under the inode's lock,
// for which the thread of the forcedSize may already be waiting in its next call.
func (p *pageContents) confirmForcedSizeAtSeek(threadID uint32) {
	p.mutex.Lock()
	isForced := p.forced != nil
	p.mutex.Unlock()
	if isForced && readSystemCall(threadID).number == syscall.SYS_LSEEK {
		p.confirmForcedSize()
	}
}

// announceSize precedes a raise to observation.observed. It returns once no reply can undo that raise.
func (p *pageContents) announceSize(observation sizeBounds) {
	p.mutex.Lock()
	if p.sizes.shrinkCount == observation.shrinkCount {
		p.sizes.announced = max(p.sizes.announced, observation.observed)
	}
	p.mutex.Unlock()
	p.awaitForcedSize(func(size uint64) bool { return size < observation.observed })
}

// awaitForcedSize returns once the kernel has applied the latest forcedSize, if that is outdated.
func (p *pageContents) awaitForcedSize(isOutdated func(size uint64) bool) {
	p.mutex.Lock()
	forced := p.forced
	p.mutex.Unlock()
	if forced == nil || !isOutdated(forced.size) {
		return
	}
	<-forced.sent
	first := readThreadProgress(forced.threadID)
	for progress := first; !p.releaseForcedSize(forced, progress.hasConsumedReply(first)); progress = readThreadProgress(forced.threadID) {
		time.Sleep(confirmationPollInterval)
	}
}

// releaseForcedSize reports whether the kernel has applied forced.
func (p *pageContents) releaseForcedSize(forced *forcedSize, isConsumed bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isConsumed && p.forced == forced {
		p.forced = nil
	}
	return p.forced != forced
}
