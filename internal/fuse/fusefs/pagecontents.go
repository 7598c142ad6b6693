package fusefs

import (
	"bytes"
	"os"
	"sync"
)

var pageSize = uint64(os.Getpagesize())

// expandToPages returns the pages that r overlaps.
func (r byteRange) expandToPages() byteRange {
	return byteRange{r.start &^ (pageSize - 1), (r.end + pageSize - 1) &^ (pageSize - 1)}
}

// pageContents records where the kernel's pages of a file can differ from the file
// without a store through a mapping. The kernel writes a dirty page back whole, so
// those bytes would otherwise overwrite newer data. The zero value is ready for use.
type pageContents struct {
	mutex sync.Mutex
	// outdated holds the bytes that a write changed without changing their page. The
	// page is dropped before that write returns, so a later store must first fill it again.
	outdated byteRangeSet
	// padding is the part of the last page that the kernel filled with zeros, because the
	// file ended there. Another host may have appended since. Leaving out its zeros
	// loses no store: without such an append, the file has zeros there too.
	padding byteRange
	// extension holds the bytes of a write in progress that the kernel's size does not include yet.
	// A write-back zeroes them in their page, so they stay outdated even if the page is filled again.
	extension byteRange
}

func (p *pageContents) markOutdated(r byteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outdated.addRange(r)
}

func (p *pageContents) setExtension(r byteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.extension = r
	p.markExtensionOutdated()
}

// markExtensionOutdated requires the mutex.
func (p *pageContents) markExtensionOutdated() {
	if p.extension != (byteRange{}) {
		p.outdated.addRange(p.extension)
	}
}

// beginFill precedes the read of the requested pages, because a write during the read
// outdates them again. The kernel asks only after the write-back of their previous copies.
func (p *pageContents) beginFill(requested byteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outdated.removeRange(requested.expandToPages())
	p.markExtensionOutdated()
}

// endFill follows a read that gave count bytes to the requested pages. Those after kernelSize
// count as padding, because a write-back zeroes them.
func (p *pageContents) endFill(requested byteRange, count int, kernelSize uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	filled := newByteRange(requested.start, count)
	if filled.contains(kernelSize) && kernelSize%pageSize != 0 {
		filled.end = kernelSize
	}
	if filled.end%pageSize != 0 {
		p.padding = byteRange{filled.end, filled.expandToPages().end}
	} else if requested.expandToPages().contains(p.padding.start) {
		p.padding = byteRange{}
	}
}

// recordCachedWrite follows a write that the kernel has also copied into its pages.
func (p *pageContents) recordCachedWrite(written byteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outdated.removeRange(written)
	p.shortenPadding(written)
}

// shortenPadding requires the mutex.
func (p *pageContents) shortenPadding(written byteRange) {
	if written.start < p.padding.end && p.padding.start < written.end {
		p.padding.start = min(written.end, p.padding.end)
	}
}

// selectStoredRanges returns the parts of a write-back that can hold stores.
func (p *pageContents) selectStoredRanges(offset uint64, data []byte) []byteRange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	written := newByteRange(offset, len(data))
	if written.contains(p.padding.start) && written.end <= p.padding.end {
		written.end = p.padding.start + uint64(len(bytes.TrimRight(data[p.padding.start-offset:], "\x00")))
	}
	p.shortenPadding(written)
	return p.outdated.listGaps(written)
}

// releaseOutdatedRanges frees the memory of the ranges if no open can dirty a page.
func (n *node) releaseOutdatedRanges() {
	n.pages.mutex.Lock()
	defer n.pages.mutex.Unlock()
	if n.readWriterCount.Load() == 0 {
		n.pages.outdated.startByEnd.Clear()
	}
}
