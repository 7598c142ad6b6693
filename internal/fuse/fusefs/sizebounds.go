package fusefs

import "github.com/marrick-sequencing/mirrorfs/internal/fuse/cacheguard"

// sizeBounds holds what is certain about the kernel's size of a file. The kernel ignores the size in
// a reply that overlaps another change of the inode, so a reply can only widen the bounds.
// pageContents.mutex guards it.
type sizeBounds struct {
	// min is a lower bound of the kernel's size. No reply that the kernel can still apply has a smaller one.
	min uint64
	// valid is at most min. No page holds padding before it.
	valid uint64
	// The kernel chooses the offset of an append before the mount sees the request. That of the next one is at least minAppendOffset,
	// and at most maxAppendOffset or max. Only a request under the inode's lock narrows these bounds.
	minAppendOffset, maxAppendOffset uint64
	// max is an upper bound of the kernel's size. raiseCount counts the events that can raise that size beyond observed.
	max, raiseCount uint64
	// announced is the target of the latest raise, or the size in a child's SETATTR. The kernel applies no later reply with a smaller size.
	announced uint64
	// minReplied is a lower bound like min, but falls only with a reply, not with an observation.
	minReplied uint64
	// unreported is the largest size that the kernel was given since the last reply with attributes, or short read.
	unreported uint64
	// observed is the client's size at the latest observation. shrinkCount counts its decreases.
	observed, shrinkCount uint64
}

func newSizeBounds(size uint64) sizeBounds {
	return sizeBounds{min: size, max: size, valid: size, minAppendOffset: size, unreported: size, observed: size}
}

// getReplyLimit returns the largest size with which a reply raises the kernel's size no further than announced.
func (s *sizeBounds) getReplyLimit() uint64 { return max(s.min, s.minReplied, s.announced) }

// getChildSize returns the size in a reply to a child. A raise would expose padding, or bytes that a loweringReply will zero.
func (s *sizeBounds) getChildSize() uint64 {
	return min(s.observed, max(s.max, s.announced), s.getReplyLimit())
}

func (p *pageContents) getSizes() sizeBounds {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sizes
}

// recordShrink precedes anything that can lower the kernel's size to size. It requires the mutex.
func (p *pageContents) recordShrink(size uint64) {
	s := &p.sizes
	s.minReplied = max(s.minReplied, s.min)
	s.min, s.minAppendOffset = min(s.min, size), min(s.minAppendOffset, size)
	p.setValidSize(min(s.valid, size))
	s.announced = min(s.announced, size)
	s.shrinkCount++
	if p.wasCached {
		p.padding.addRange(newOpenRange(size))
	}
}

// recordObservation requires the mutex.
func (p *pageContents) recordObservation(size uint64) {
	if size < max(p.sizes.observed, p.sizes.min) {
		p.recordShrink(size)
	}
	p.sizes.observed = size
}

// observeSize reads the size of an open file from the client, whose knowledge is at least as new
// as any reply. A smaller size than before therefore always means a truncate.
func (n *node) observeSize() (sizes sizeBounds, isOpen bool) {
	n.opensMutex.Lock()
	defer n.opensMutex.Unlock()
	return n.observeSizeLocked()
}

// observeSizeLocked requires opensMutex.
func (n *node) observeSizeLocked() (sizes sizeBounds, isOpen bool) {
	if len(n.opens) == 0 {
		return sizeBounds{}, false
	}
	size := n.opens[0].file.GetKnownSize()
	n.pages.mutex.Lock()
	defer n.pages.mutex.Unlock()
	n.pages.recordObservation(size)
	return n.pages.sizes, true
}

// recordReportedSize precedes a reply with attributes. For an open file, observeSize has lowered the bounds.
// Beside a reader, only a child may lower the size, because the mount can watch its thread.
func (n *node) recordReportedSize(size uint64, isOfChild, isSetAttr bool, watchReply func() *watchedReply) (mustVoid bool) {
	p, s := &n.pages, &n.pages.sizes
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !n.isOpen() {
		p.recordObservation(size)
	}
	if n.readerCount.Load() > 0 && size < s.max {
		if mustVoid = !isOfChild || size < max(s.min, s.announced) || p.exposesPage(size); !mustVoid {
			reply := &loweringReply{size: size, watchedReply: watchReply()}
			if p.loweringReplies = append(p.loweringReplies, reply); !isSetAttr && n.readWriterCount.Load() > 0 {
				p.unlockedReplies = append(p.unlockedReplies, reply)
			}
		}
	}
	p.raiseMaxSize(size)
	s.minReplied, s.unreported = min(s.minReplied, size), size
	return mustVoid || p.isRevoked() && p.guardScope == cacheguard.ScopePagesAndSize
}

// raiseMaxSize accompanies anything that gives the kernel a size. It requires the mutex.
func (p *pageContents) raiseMaxSize(size uint64) {
	s := &p.sizes
	s.max, s.unreported = max(s.max, size), max(s.unreported, size)
	if size > s.observed {
		s.raiseCount++
	}
}

// lowerMaxSize records that the kernel's size was at most observation.observed after that observation.
func (p *pageContents) lowerMaxSize(observation sizeBounds) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s := &p.sizes; s.shrinkCount == observation.shrinkCount && s.raiseCount == observation.raiseCount {
		s.maxAppendOffset = max(s.maxAppendOffset, s.max)
		s.max, s.unreported = min(s.max, s.observed), min(s.unreported, s.observed)
		p.includeNotifiedRaises()
	}
}

// raiseMinSize records that the kernel's size is at least size, unless the file has shrunk since observation.
func (p *pageContents) raiseMinSize(observation sizeBounds, size uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.raiseMaxSize(size)
	if p.sizes.shrinkCount == observation.shrinkCount {
		p.sizes.min = max(p.sizes.min, min(size, observation.observed))
	}
}

// raiseValidSize follows raiseMinSize, and then the drop of the pages from observation.valid on.
func (p *pageContents) raiseValidSize(observation sizeBounds) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sizes.shrinkCount == observation.shrinkCount {
		p.setValidSize(max(p.sizes.valid, observation.observed))
	}
}

// recordTruncate precedes the reply to this host's truncate. The kernel never ignores
// that size, and drops all pages if its own differs. It requires the mutex. Unless isWatched, nothing
// shows when the caller has applied the reply, so the upper bound stays.
func (p *pageContents) recordTruncate(observation sizeBounds, size uint64, isWatched bool) {
	if size < observation.min {
		p.filled = byteRangeSet{}
	}
	if size < p.sizes.min {
		p.recordShrink(size)
	}
	p.sizes.min, p.sizes.minReplied, p.sizes.unreported = size, size, size
	if isWatched || size > p.sizes.max {
		p.sizes.max = size
	}
	p.includeNotifiedRaises()
}
