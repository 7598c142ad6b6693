package fusefs

import (
	"bytes"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/cacheguard"
)

var pageSize = uint64(os.Getpagesize())

// expandToPages returns the pages that r overlaps.
func (r byteRange) expandToPages() byteRange {
	return byteRange{r.start &^ (pageSize - 1), (r.end + pageSize - 1) &^ (pageSize - 1)}
}

// newOpenRange returns the offsets from start on.
func newOpenRange(start uint64) byteRange { return byteRange{start, math.MaxInt64} }

// pageContents records where the kernel's pages of a file can differ from the file without a
// store through a mapping. The kernel writes a dirty page back whole, so those bytes would
// otherwise overwrite newer data. It relies only on the requests that the mount has served,
// never on whether the kernel has applied a reply; see docs/page-cache.md.
type pageContents struct {
	// paddedFillCount counts the fills with padding since a raise last waited for their readers. It needs no mutex.
	paddedFillCount atomic.Uint64

	mutex sync.Mutex
	sizes sizeBounds
	// guarded is set by updateGuard. revocationCount counts the calls of revokeFile, and activeRevocationCount those in progress.
	guarded                                *cacheguard.File
	guardScope                             cacheguard.Scope
	revocationCount, activeRevocationCount uint64
	// mayHaveMissedPush lasts from the end of a revocation until restoreSize.
	mayHaveMissedPush bool
	// forced is nil unless the kernel may still apply that reply.
	forced *forcedSize
	// writeRaise belongs to the latest WRITE, and notifiedRaises to the notifications in progress.
	writeRaise     pendingRaise
	notifiedRaises []*pendingRaise
	// loweringReplies stay until a raise beyond their size has waited for them.
	loweringReplies []*loweringReply
	// unlockedReplies holds those of them that belong to a GETATTR, until takeUnlockedReplies finds them finished.
	unlockedReplies []*loweringReply
	// hasShortFill means that a fill has had padding since endWrite last dropped pages.
	hasShortFill bool
	// wasCached is false as long as the kernel has never had data of the file in a page.
	wasCached bool
	// isMappable means that fileSystem.mappableCount includes the file.
	isMappable bool
	// remoteChange is a result of File.GetRemoteChange that precedes the fill of every page.
	remoteChange uint64
	// outdated holds the bytes that a write has changed since their page's last fill. The
	// page is dropped before that write returns, so a later store must first fill it again.
	outdated byteRangeSet
	// refused holds those of them that a refused write has overwritten in the page only, together with any store.
	refused byteRangeSet
	// padding holds the bytes that the kernel may have zeroed since their page's last fill, because
	// they were beyond its size. Their pages are dropped before sizes.valid includes them.
	padding byteRangeSet
	// filled holds the pages whose fill began after their last drop began. filledByDrop holds
	// those that a drop in progress has taken from it.
	filled       byteRangeSet
	filledByDrop map[*byteRange]*byteRangeSet
	// filledBytes is the sum of the lengths of all fills.
	filledBytes uint64
	// fills holds the ranges of the fills in progress, and unansweredFills those that have not reached awaitLoweringReplies.
	fills, unansweredFills []byteRange
	// endedFills holds the fills whose reply may not have been sent.
	endedFills []endedFill
}

type endedFill struct {
	byteRange
	sent <-chan struct{}
}

func (p *pageContents) hasPages() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.wasCached
}

// recordCachedWrite precedes a write that the kernel has already copied into its pages.
func (p *pageContents) recordCachedWrite() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wasCached = true
}

func (p *pageContents) markOutdated(r byteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.wasCached && r.start < r.end {
		p.outdated.addRange(r)
	}
}

// markRefused takes the bytes that the kernel has copied for a write, and that the file does not get. Only those in a filled page can replace a store.
func (p *pageContents) markRefused(r byteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if r = r.intersect(byteRange{0, p.sizes.max}); r.start < r.end && p.mayBeFilledLocked(r) {
		p.refused.addRange(r)
	}
}

// takeRefused reports whether a refused write may have erased a store in the dirty pages of r.
func (p *pageContents) takeRefused(r byteRange) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.refused.removeRange(r)
	return len(p.refused.listOverlaps(r)) > 0
}

// beginFill precedes the read of the requested pages, because a write during the read
// outdates them again. The kernel asks only after the write-back of their previous copies.
// It returns the argument for endFill.
func (p *pageContents) beginFill(requested byteRange, remoteChange uint64) (minSize uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pages := requested.expandToPages()
	if !p.wasCached {
		p.wasCached, p.remoteChange = true, remoteChange
	}
	p.fills, p.unansweredFills = append(p.fills, requested), append(p.unansweredFills, requested)
	p.filled.addRange(pages)
	p.filledBytes += pages.end - pages.start
	p.outdated.removeRange(pages)
	p.refused.removeRange(pages)
	p.padding.removeRange(pages)
	if p.sizes.min < pages.end {
		p.padding.addRange(byteRange{max(p.sizes.min, pages.start), pages.end})
		p.paddedFillCount.Add(1)
	}
	return p.sizes.min
}

// endFill follows a fill with count bytes, which is negative after an error.
func (p *pageContents) endFill(requested byteRange, count int, minSizeAtBegin uint64, sent <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.fills, requested)
	p.fills = slices.Delete(p.fills, index, index+1)
	p.endedFills = append(slices.DeleteFunc(p.endedFills, func(fill endedFill) bool { return isClosed(fill.sent) }), endedFill{requested, sent})
	// The kernel takes the end of a short read as the size.
	end := requested.start + uint64(count)
	if count < 0 || end == requested.end {
		return
	}
	if end < minSizeAtBegin {
		p.recordShrink(end)
	}
	p.sizes.unreported = min(p.sizes.unreported, max(end, p.sizes.min))
}

// adoptRemoteChange reports whether the caller must drop all pages, because they can be older than remoteChange.
func (p *pageContents) adoptRemoteChange(remoteChange uint64) (isStale bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isStale = p.wasCached && remoteChange > p.remoteChange
	p.remoteChange = max(p.remoteChange, remoteChange)
	return isStale
}

// listPadding returns the parts of r that can be padding.
func (p *pageContents) listPadding(r byteRange) []byteRange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.padding.listOverlaps(r)
}

func (p *pageContents) isFilling() bool { return p.isFillingPage(newOpenRange(0)) }

// isFillingPage reports whether a fill whose reply is not sent overlaps r.
func (p *pageContents) isFillingPage(r byteRange) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	overlaps := func(fill byteRange) bool { return fill.start < r.end && r.start < fill.end }
	return slices.ContainsFunc(p.fills, overlaps) ||
		slices.ContainsFunc(p.endedFills, func(fill endedFill) bool { return overlaps(fill.byteRange) && !isClosed(fill.sent) })
}

// beginDrop precedes the invalidation of the pages that r overlaps. Call endDrop after it.
func (p *pageContents) beginDrop(r byteRange) (endDrop func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken := new(byteRangeSet)
	for _, filled := range p.filled.listOverlaps(r.expandToPages()) {
		taken.addRange(filled)
		p.filled.removeRange(filled)
	}
	if p.filledByDrop == nil {
		p.filledByDrop = make(map[*byteRange]*byteRangeSet)
	}
	earlierDrops := slices.Collect(maps.Values(p.filledByDrop))
	p.filledByDrop[&r] = taken
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.filledByDrop, &r)
		// An earlier drop can still be waiting for another page.
		for _, earlier := range earlierDrops {
			earlier.removeRange(r.expandToPages())
		}
	}
}

func (p *pageContents) isDropping() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.filledByDrop) > 0
}

// isDroppingSeveralPages reports whether an invalidation of more than one page is in progress.
func (p *pageContents) isDroppingSeveralPages() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for dropped := range p.filledByDrop {
		if dropped.end-dropped.start > pageSize {
			return true
		}
	}
	return false
}

// mayBeFilled is false if no page of r holds the result of a READ.
func (p *pageContents) mayBeFilled(r byteRange) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.mayBeFilledLocked(r)
}

// mayBeFilledLocked requires the mutex.
func (p *pageContents) mayBeFilledLocked(r byteRange) bool {
	for _, taken := range p.filledByDrop {
		if len(taken.listOverlaps(r)) > 0 {
			return true
		}
	}
	return len(p.filled.listOverlaps(r)) > 0
}

// selectStoredRanges returns the parts of a write-back that can hold stores. Leaving out the final
// zeros of the padding loses no store: unless the file has grown since, it has zeros there too.
func (p *pageContents) selectStoredRanges(offset uint64, data []byte) (stored []byteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	written := newByteRange(offset, len(data))
	var zeros byteRangeSet
	for _, padding := range p.padding.listOverlaps(written) {
		for start := padding.start; start < padding.end; {
			end := min(start&^(pageSize-1)+pageSize, padding.end)
			storedEnd := start + uint64(len(bytes.TrimRight(data[start-offset:end-offset], "\x00")))
			if start < storedEnd {
				// The file now has these bytes, so a later store of zeros changes it.
				p.padding.removeRange(byteRange{start, storedEnd})
			}
			if storedEnd < end {
				zeros.addRange(byteRange{storedEnd, end})
			}
			start = end
		}
	}
	for _, candidate := range zeros.listGaps(written) {
		stored = append(stored, p.outdated.listGaps(candidate)...)
	}
	return stored
}

// releaseOutdatedRanges frees the memory of the ranges if no open can use a page. The next open drops the pages.
func (n *node) releaseOutdatedRanges() {
	n.pages.mutex.Lock()
	defer n.pages.mutex.Unlock()
	if n.readerCount.Load() == 0 && n.pages.outdated.startByEnd.Len() > 0 {
		n.isStale.Store(true)
		n.pages.outdated.startByEnd.Clear()
	}
}
