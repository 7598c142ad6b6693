package objectstore

import (
	"context"
	"maps"
	"slices"
)

// A hybrid store is audited once after its conversion, and after a program that keeps no auditedHead has used it.
// Its page lists can then lack pages, and a device check that relied on them can have overlooked lost blocks.
// Open completes the lists from the index. A background task then reads the last data block of each segment,
// because a lost or old device lacks whole segments or their ends. Damage there starts a scrub of the segment.

// auditedHead is the head of the latest checkpoint of an audited store.
type auditedHead location

func (h auditedHead) appendEncoding(buffer []byte) []byte { return appendIntegers(buffer, uint64(h)) }

func decodeAuditedHead(d *decoder) auditedHead { return auditedHead(d.readInteger()) }

// segmentContents describes the live blocks of one segment.
type segmentContents struct {
	pages pageList
	// probe is the best of them to reveal a loss, and probePage has it.
	probe     blockPointer
	probePage pageReference
}

// isBetterProbe reports whether p reveals the loss of the end of a device more reliably than other.
// A missing block reads as zeros, so a block of zeros is the last choice.
func (p blockPointer) isBetterProbe(other blockPointer) bool {
	if hasData := p.checksum != zeroBlockChecksum; other.occupiesSpace() && hasData != (other.checksum != zeroBlockChecksum) {
		return hasData
	}
	return p.location > other.location
}

// startAudit completes the page lists of an index whose checkpoint is at head, unless the store is audited. It precedes the replay.
func (s *Store) startAudit(head location) error {
	audited, _, err := getValue(s.index, indexKey{table: listAuditTable}, decodeAuditedHead)
	if err != nil || !s.isHybrid() {
		return err
	}
	if location(audited) == head {
		s.isAudited.Store(true)
		return nil
	}
	contentsBySegment, err := s.scanSegmentContents()
	if err != nil {
		return err
	}
	incompleteCount := 0
	// The latest segments are the likeliest to be lost.
	for _, segment := range slices.Backward(slices.Sorted(maps.Keys(contentsBySegment))) {
		contents := contentsBySegment[segment]
		listed, err := s.readPageList(segment)
		if err != nil {
			return err
		}
		listed = listed.sortUnique()
		if complete := slices.Concat(listed, contents.pages).sortUnique(); len(complete) > len(listed) {
			s.index.setValue(makePageListKey(segment), complete)
			incompleteCount++
		}
		s.auditPages = append(s.auditPages, contents.probePage)
	}
	if incompleteCount > 0 {
		s.config.Logger.Warn("completed the page lists of segments from the index", "segment_count", incompleteCount)
	}
	return nil
}

// scanSegmentContents reads all pages. No record may be applied meanwhile.
func (s *Store) scanSegmentContents() (map[segmentID]*segmentContents, error) {
	contentsBySegment := map[segmentID]*segmentContents{}
	return contentsBySegment, scanTable(s.index, pageTable, decodePage, func(key indexKey, current *page) bool {
		reference := pageReference{key.getObject(), key.getPosition() % (1 << versionShift)}
		for _, pointer := range current.pointers {
			if !pointer.occupiesSpace() {
				continue
			}
			segment := pointer.getOccupiedLocation().getSegment()
			contents := contentsBySegment[segment]
			if contents == nil {
				contents = &segmentContents{probePage: reference}
				contentsBySegment[segment] = contents
			}
			if len(contents.pages) == 0 || contents.pages[len(contents.pages)-1] != reference {
				contents.pages = append(contents.pages, reference)
			}
			if pointer.isStored() && pointer.isBetterProbe(contents.probe) {
				contents.probe, contents.probePage = pointer, reference
			}
		}
		return true
	})
}

// runAudit finishes the work of startAudit. If it is interrupted or fails, the next Open starts again.
func (s *Store) runAudit(ctx context.Context) {
	for ; len(s.auditPages) > 0; s.auditPages = s.auditPages[1:] {
		if ctx.Err() != nil {
			return
		}
		if _, err := s.scrubPageGroup(s.auditPages[0]); err != nil {
			s.config.Logger.Warn("the audit of the segments failed", "error", err)
			return
		}
	}
	s.isAudited.Store(s.isHybrid())
}
