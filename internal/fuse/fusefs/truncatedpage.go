package fusefs

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// When a reply lowers its size, the kernel zeroes the rest of the last page in place, although a pipe, a socket or a read can be using
// that page. The mount may see a truncate and later appends as one change, so those bytes need never have been zeros. The page is
// therefore dropped first, which leaves its users the old data, and its next fill waits until the kernel has the smaller size.

// errPageExposed means that a fill has followed dropTruncatedPage.
var errPageExposed = errors.New("the page with the new end of the file holds data")

// exposesPage reports whether a reply with size could make the kernel zero bytes that a reader has. It requires the mutex.
func (p *pageContents) exposesPage(size uint64) bool {
	// The range is empty for a multiple of pageSize.
	page := byteRange{size, size}.expandToPages()
	// A page is locked and unreadable until its fill is answered.
	isLocked := func(fill byteRange) bool { return fill.start <= size && size < fill.end }
	return size < p.sizes.max && page.start < page.end && p.mayBeFilledLocked(page) && !slices.ContainsFunc(p.unansweredFills, isLocked)
}

func (p *pageContents) needsDropBeforeLowering(size uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.exposesPage(size)
}

// dropTruncatedPage precedes a reply with size. It also returns if ctx ends, or once a fill has locked the page, because that fill can wait for the reply.
func (fs *fileSystem) dropTruncatedPage(ctx context.Context, n *node, size uint64) {
	if !n.pages.needsDropBeforeLowering(size) {
		return
	}
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		if err := fs.dropPages(n, byteRange{size, size}.expandToPages()); err != nil {
			fs.logger.Warn("a spliced page can get zeros", "file", n.id, "error", err)
		}
	}()
	for !isClosed(dropped) && ctx.Err() == nil && n.pages.needsDropBeforeLowering(size) {
		select {
		case <-dropped:
		case <-ctx.Done():
		case <-time.After(sizeReadBackInterval):
		}
	}
}

// awaitLoweringReplies precedes the reply to a fill. It returns once no reader can see the bytes that an earlier reply will zero.
// After a raise that has overtaken such a reply, only an error keeps them from the readers.
func (p *pageContents) awaitLoweringReplies(requested, filled byteRange) error {
	p.mutex.Lock()
	// From here on, exposesPage holds back each further reply.
	index := slices.Index(p.unansweredFills, requested)
	p.unansweredFills = slices.Delete(p.unansweredFills, index, index+1)
	var replies, overtaken []*loweringReply
	for _, reply := range p.loweringReplies {
		if reply.watchedReply != nil && filled.start < reply.size && reply.size < filled.end {
			if replies = append(replies, reply); reply.isOvertaken {
				overtaken = append(overtaken, reply)
			}
		}
	}
	p.mutex.Unlock()
	pollUntilFinished(replies, func(reply *loweringReply) bool { return !reply.hasUpdatedSize() })
	if slices.ContainsFunc(overtaken, (*loweringReply).mayZeroPage) {
		return syscall.EINTR
	}
	return nil
}

// takeUnlockedReplies belongs to a request under the inode's lock. It returns the replies that can have zeroed a page since the previous call.
func (p *pageContents) takeUnlockedReplies() []*loweringReply {
	p.mutex.Lock()
	replies := p.unlockedReplies
	p.unlockedReplies = nil
	p.mutex.Unlock()
	for _, reply := range replies {
		if reply.mayZeroPage() {
			p.mutex.Lock()
			p.unlockedReplies = append(p.unlockedReplies, reply)
			p.mutex.Unlock()
		}
	}
	return replies
}

// mayHaveZeroedWrite belongs to a cached WRITE. Its data waits for the mount in unlocked pages, where a reply to GETATTR can zero it.
func (p *pageContents) mayHaveZeroedWrite(offset uint64, data []byte) bool {
	return slices.ContainsFunc(p.takeUnlockedReplies(), func(reply *loweringReply) bool {
		zeroed := byteRange{reply.size, byteRange{reply.size, reply.size}.expandToPages().end}.intersect(newByteRange(offset, len(data)))
		return zeroed.start < zeroed.end && len(bytes.Trim(data[zeroed.start-offset:zeroed.end-offset], "\x00")) == 0
	})
}

// dropPagesOfPendingTruncate precedes the confirmation of another host's truncate whose push is blocked by a local one. Without
// those pages, a transfer waits for a fill. The drop of a dirty page cannot end before the local truncate, which waits for the other host.
func (fs *fileSystem) dropPagesOfPendingTruncate(ctx context.Context, n *node) (isPending bool) {
	offset, isFound := n.pushes.findTruncateOffset()
	if !isFound || offset >= n.pages.getSizes().max {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, coherence.PushTimeout/2)
	defer cancel()
	// The page with the new end is the likeliest to be dirty, and must not delay the others.
	pageEnd := byteRange{offset, offset}.expandToPages().end
	var drops sync.WaitGroup
	drops.Go(func() { fs.dropPagesUnlessBlocked(ctx, n, byteRange{offset, pageEnd}) })
	fs.dropPagesUnlessBlocked(ctx, n, newOpenRange(pageEnd))
	drops.Wait()
	return ctx.Err() != nil
}

// dropPagesUnlessBlocked leaves the drop running if ctx ends, or if it sleeps in the kernel after appendTimeout.
func (fs *fileSystem) dropPagesUnlessBlocked(ctx context.Context, n *node, r byteRange) {
	threadIDs, dropped := make(chan uint32, 1), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		threadIDs <- uint32(syscall.Gettid())
		err := fs.dropPages(n, r)
		close(dropped)
		runtime.UnlockOSThread()
		if err = errors.Join(err, n.saveDroppedPages(context.Background())); err != nil {
			fs.logger.Warn("a transfer can give truncated bytes", "file", n.id, "error", err)
		}
	}()
	for threadID := <-threadIDs; ; {
		select {
		case <-dropped:
			return
		case <-ctx.Done():
			return
		case <-time.After(appendTimeout):
			if state := readThreadProgress(threadID).state; state == "D" || state == "" {
				return
			}
		}
	}
}

// discardTruncatedPages follows this host's truncate to size. If the client already knows of another host's later extension, the
// reply has that size, so the kernel would keep the truncated pages. Beside an O_RDWR open, the extension's push keeps them too.
//
// The drop of a dirty page cannot end before the reply. That reply must then have size, and a raise must follow it.
func (fs *fileSystem) discardTruncatedPages(ctx context.Context, n *node, size uint64) (mustLowerSize bool) {
	if sizes, _ := n.observeSize(); sizes.observed <= size || !n.mayHaveDirtyPages() {
		return false
	}
	hasEnded := runWithTimeout(ctx, appendTimeout, func() {
		if err := errors.Join(fs.dropPages(n, newOpenRange(size)), n.saveDroppedPages(context.Background())); err != nil {
			fs.logger.Warn("a transfer can give truncated bytes", "file", n.id, "error", err)
		}
	})
	if !hasEnded {
		n.pages.mutex.Lock()
		defer n.pages.mutex.Unlock()
		n.pages.recordShrink(size)
	}
	return !hasEnded
}
