package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// change is a write, an append or a truncate, as its process sees it.
type change struct {
	number, hostIndex int
	isAppend          bool
	// offset is the size of a truncate, and the position at which an append was last sent.
	offset, length        uint64
	beginTime, returnTime time.Duration
	// confirmTime is when the change was saved or first read.
	confirmTime time.Duration
}

func (c *change) String() string {
	if c == nil {
		return "no data"
	}
	return fmt.Sprintf("change %d {host %d, append %t, offset %d, length %d, time %.3f}",
		c.number, c.hostIndex, c.isAppend, c.offset, c.length, c.returnTime.Seconds())
}

// precedes reports whether c must take effect before later, if at all (the promise "No late writes").
// An append may move past another host's write until it is confirmed, but never past a truncate.
func (c *change) precedes(later *change) bool {
	switch isTruncate := later.length == 0; {
	case c.hostIndex == later.hostIndex && c.length > 0:
		return c.number < later.number
	case c.isAppend && !isTruncate:
		return c.confirmTime < later.beginTime
	}
	return c.returnTime < later.beginTime
}

// content is one block of a change. The zero content is a hole, or lies beyond the size.
type content struct {
	*change
	index uint64
}

// confirmation says that a block had a content at a time, because it was saved or read.
type confirmation struct {
	content
	time    time.Duration
	isSaved bool
	// isVolatile means that the content is an overwrite that was read before it was saved or verified.
	isVolatile bool
}

// history checks what the processes see against what they have done. Unlike
// oracle, it knows nothing about epochs and mirrors.
type history struct {
	changeCount int
	truncates   []*change
	// contentByWrite is indexed by writeID.
	contentByWrite map[writeID]content
	confirmations  [blockCount][]confirmation
}

// fileRead is the whole file, as it was at some time from beginTime on.
type fileRead struct {
	beginTime time.Duration
	size      uint64
	blocks    [blockCount]writeID
	// store is nil if all mirrors had this content.
	store *store
}

func (w *world) beginChange(hostIndex int) *change {
	w.changes.changeCount++
	return &change{number: w.changes.changeCount, hostIndex: hostIndex, beginTime: w.now, returnTime: never, confirmTime: never}
}

// recordTruncate notes a truncate that takes effect now, unless a crash loses it before its reply.
func (w *world) recordTruncate(truncate *change) {
	truncate.returnTime = w.now
	w.changes.truncates = append(w.changes.truncates, truncate)
}

func (w *world) recordTransmission(id writeID, sent content, block uint64) {
	w.changes.contentByWrite[id] = sent
	if block == sent.offset+sent.index {
		return
	}
	w.count("moved appends")
	if sent.length > recordSize {
		w.count("moved appends of several records")
	}
	if !sent.isAppend || sent.index > 0 || sent.confirmTime != never {
		w.fail("append whole and once", "block %d of %v is sent to block %d", sent.index, sent.change, block)
	}
	sent.offset = block
}

func (w *world) recordSavedChange(saved *change) {
	w.count("synced changes")
	w.trace("host %d: has synced %v", saved.hostIndex, saved)
	for index := range saved.length {
		w.confirmBlock(saved.offset+index, confirmation{content: content{saved, index}, isSaved: true})
	}
}

func (w *world) confirmBlock(block uint64, confirmed confirmation) {
	confirmed.time = w.now
	confirmed.confirmTime = min(confirmed.confirmTime, w.now)
	list := w.changes.confirmations[block]
	if last := len(list) - 1; confirmed.isSaved || last < 0 || list[last].content != confirmed.content || list[last].isVolatile != confirmed.isVolatile {
		w.changes.confirmations[block] = append(list, confirmed)
	}
}

// recordRollback allows an old disk to lack unsaved writes, which no sequence number reveals.
func (h *history) recordRollback() {
	for block := range h.confirmations {
		h.confirmations[block] = slices.DeleteFunc(h.confirmations[block], func(c confirmation) bool { return c.isVolatile })
	}
}

func (w *world) checkFileRead(read *fileRead) {
	w.trace("reader: sees writes %v", read.blocks[:read.size])
	for block := range w.oracle.usedBlockCount {
		actual := w.getContent(read, block)
		for _, earlier := range w.changes.confirmations[block] {
			if earlier.time < read.beginTime && earlier.content != actual && !w.canReplace(actual, earlier.change, block) {
				w.fail(nameViolation(actual, earlier), "block %d holds %v, but held %v", block, actual.change, earlier.change)
			}
		}
		if actual.change == nil {
			continue
		}
		// The size is as old as the read, so after a truncate it can end inside a newer append.
		isCoveredAppend := actual.isAppend && actual.returnTime < read.beginTime
		if isCoveredAppend {
			w.checkWholeAppend(read, block, actual)
		}
		for _, truncate := range w.changes.truncates {
			if truncate.confirmTime < read.beginTime && truncate.offset <= block && actual.precedes(truncate) {
				w.fail("no late write", "block %d holds %v after the truncate %v", block, actual.change, truncate)
			}
		}
		// An append is visible only once every mirror has it, so it stays whatever fails. An unsaved overwrite is
		// visible on the first mirror that has it. It stays only if it reaches the others and none is rolled back.
		isPermanent := isCoveredAppend || read.store == nil
		if isPermanent || w.oracle.getWrite(read.blocks[block]).missingCount == 0 && !w.loss.isRollback {
			w.confirmBlock(block, confirmation{content: actual, isVolatile: !isPermanent})
		}
	}
}

func (w *world) getContent(read *fileRead, block uint64) content {
	if block >= read.size {
		return content{}
	}
	return w.changes.contentByWrite[read.blocks[block]]
}

// checkWholeAppend verifies that only later changes have removed the other parts of the append at block.
func (w *world) checkWholeAppend(read *fileRead, block uint64, part content) {
	if block != part.offset+part.index {
		w.fail("append whole and once", "block %d holds block %d of %v", block, part.index, part.change)
	}
	for other := part.offset; other < part.offset+part.length; other++ {
		if actual := w.getContent(read, other); actual.change != part.change && !w.canReplace(actual, part.change, other) {
			w.fail("append whole and once", "block %d holds %v, but block %d holds %v", block, part.change, other, actual.change)
		}
	}
}

// canReplace reports whether block may hold actual after it held earlier. An append
// replaces nothing, so like a hole it needs a truncate in between.
func (w *world) canReplace(actual content, earlier *change, block uint64) bool {
	if actual.change != nil && !actual.isAppend {
		return !actual.precedes(earlier)
	}
	for _, truncate := range slices.Backward(w.changes.truncates) {
		if truncate.offset <= block && !truncate.precedes(earlier) && (actual.change == nil || !actual.precedes(truncate)) {
			return true
		}
	}
	return false
}

func nameViolation(actual content, earlier confirmation) string {
	switch {
	case !earlier.isSaved:
		return "read data stays"
	case actual.change == nil:
		return "no saved byte lost"
	case actual.isAppend:
		return "append overwrites nothing"
	}
	return "no late write"
}
