package fusefs

import (
	"bytes"
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// The kernel writes a dirty page back whole, and does not tell which bytes were stored. The mount finds them by a
// comparison with the page's baseline, which is its content at its latest fill or write-back.

// maxBaselineBytes bounds the copies of all files. One file gets at most as much as remains free, so at most half.
// It can always keep its newest minBaselineBytes.
const (
	maxBaselineBytes = 512 << 20
	minBaselineBytes = 256 << 10
)

// pageBaselines holds the baselines of a file while an open has O_RDWR. The zero value is empty.
type pageBaselines struct {
	mutex            sync.Mutex
	baselineByOffset map[uint64]pageBaseline
	// copies holds each *pageCopy, the oldest first. copiedBytes is the sum of their lengths.
	copies      list.List
	copiedBytes int64
	// isIncomplete means that the kernel can have a page without a baseline.
	isIncomplete bool
}

type pageBaseline struct {
	digest uint64
	fillCounters
	// element belongs to pageBaselines.copies. It is nil for a page of zeros, and after the eviction of the copy.
	element *list.Element
}

// fillCounters holds results of File.GetRemoteChange and of leaseGuard.CountRevocations that precede a page's fill.
type fillCounters struct{ remoteChange, revocationCount uint64 }

// pageCopy omits the final zeros of the page.
type pageCopy struct {
	offset  uint64
	content []byte
}

func trimZeros(content []byte) []byte { return bytes.TrimRight(content, "\x00") }

func computeDigest(page []byte) uint64 { return xxh3.Hash(trimZeros(page)) }

// slicePage returns the page at offset from content, which starts at contentOffset and can end early.
func slicePage(content []byte, contentOffset, offset uint64) []byte {
	length := uint64(len(content))
	return content[min(offset-contentOffset, length):min(offset-contentOffset+pageSize, length)]
}

// removeCopy requires the mutex. totalBytes is fileSystem.baselineBytes.
func (b *pageBaselines) removeCopy(totalBytes *atomic.Int64, element *list.Element) {
	if element == nil {
		return
	}
	removed := b.copies.Remove(element).(*pageCopy)
	b.copiedBytes -= int64(len(removed.content))
	totalBytes.Add(-int64(len(removed.content)))
	baseline := b.baselineByOffset[removed.offset]
	baseline.element = nil
	b.baselineByOffset[removed.offset] = baseline
}

// setBaseline requires the mutex.
func (b *pageBaselines) setBaseline(totalBytes *atomic.Int64, offset uint64, page []byte, counters fillCounters) {
	if b.baselineByOffset == nil {
		b.baselineByOffset = make(map[uint64]pageBaseline)
	}
	b.removeCopy(totalBytes, b.baselineByOffset[offset].element)
	page = trimZeros(page)
	baseline := pageBaseline{digest: computeDigest(page), fillCounters: counters}
	if len(page) > 0 {
		baseline.element = b.copies.PushBack(&pageCopy{offset, bytes.Clone(page)})
		b.copiedBytes += int64(len(page))
		totalBytes.Add(int64(len(page)))
	}
	b.baselineByOffset[offset] = baseline
	for b.copiedBytes > max(minBaselineBytes, maxBaselineBytes-totalBytes.Load()) {
		b.removeCopy(totalBytes, b.copies.Front())
	}
}

// removeBaselines precedes a fill of pages.
func (fs *fileSystem) removeBaselines(n *node, pages byteRange) {
	b := &n.baselines
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for offset := pages.start; offset < pages.end && len(b.baselineByOffset) > 0; offset += pageSize {
		b.removeCopy(&fs.baselineBytes, b.baselineByOffset[offset].element)
		delete(b.baselineByOffset, offset)
	}
}

// recordFill precedes the reply to a fill of pages, whose content ends early at the end of the file.
func (fs *fileSystem) recordFill(n *node, pages byteRange, content []byte, counters fillCounters) {
	b := &n.baselines
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if n.readWriterCount.Load() == 0 {
		b.isIncomplete = true
		return
	}
	for offset := pages.start; offset < pages.end; offset += pageSize {
		b.setBaseline(&fs.baselineBytes, offset, slicePage(content, pages.start, offset), counters)
	}
}

// recordWriteBack follows a write-back that the client has accepted. The pages can still lack other hosts' changes.
func (fs *fileSystem) recordWriteBack(n *node, start uint64, content []byte) {
	b := &n.baselines
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for offset := start; offset < start+uint64(len(content)); offset += pageSize {
		b.setBaseline(&fs.baselineBytes, offset, slicePage(content, start, offset), b.baselineByOffset[offset].fillCounters)
	}
}

// restoreCopies precedes a write or truncate of this host that begins or ends at one of offsets. Afterwards the file could no longer replace the evicted copy of that page.
func (fs *fileSystem) restoreCopies(ctx context.Context, n *node, offsets ...uint64) {
	b := &n.baselines
	for _, offset := range offsets {
		page := byteRange{offset, offset}.expandToPages()
		baseline, content, hasContent := b.getBaseline(page.start)
		if page.start == page.end || baseline == (pageBaseline{}) || !n.pages.mayBeFilled(page) {
			continue
		}
		if opens := slices.DeleteFunc(n.listOpens(), func(open *openFile) bool { return !open.canDirtyPages() }); !hasContent && len(opens) > 0 {
			content = make([]byte, pageSize)
			count, _ := opens[0].readAvailable(ctx, content, page.start) // After an error, the digest differs.
			content = content[:count]
		}
		b.mutex.Lock()
		// A copy that still exists becomes the newest one.
		if current := b.baselineByOffset[page.start]; current.digest == computeDigest(content) {
			b.setBaseline(&fs.baselineBytes, page.start, content, current.fillCounters)
		}
		b.mutex.Unlock()
	}
}

// updateBaselines follows each change of n.readWriterCount. The revalidation for an open with O_RDWR then drops the pages without a baseline.
func (fs *fileSystem) updateBaselines(n *node) {
	b := &n.baselines
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if n.readWriterCount.Load() == 0 {
		fs.baselineBytes.Add(-b.copiedBytes)
		b.isIncomplete = b.isIncomplete || len(b.baselineByOffset) > 0
		b.baselineByOffset, b.copiedBytes = nil, 0
		b.copies.Init()
	} else if b.isIncomplete {
		b.isIncomplete = false
		n.isStale.Store(true)
	}
}

// getBaseline returns the zero value for an unknown page. content is valid if hasContent is true, and must not be modified.
func (b *pageBaselines) getBaseline(offset uint64) (baseline pageBaseline, content []byte, hasContent bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if baseline = b.baselineByOffset[offset]; baseline.element != nil {
		return baseline, baseline.element.Value.(*pageCopy).content, true
	}
	return baseline, nil, baseline.digest == computeDigest(nil)
}

// listChangedPages returns the pages whose baseline is unknown or differs from content, which ends early at the end of the file.
func (b *pageBaselines) listChangedPages(pages byteRange, content []byte) []byteRange {
	var changed byteRangeSet
	for offset := pages.start; offset < pages.end; offset += pageSize {
		if baseline, _, _ := b.getBaseline(offset); baseline.digest != computeDigest(slicePage(content, pages.start, offset)) {
			changed.addRange(byteRange{offset, offset + pageSize})
		}
	}
	return changed.listOverlaps(pages)
}
