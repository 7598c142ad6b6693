package objectstore

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// pageBlocks is the number of consecutive blocks that one index value maps.
	pageBlocks = 256
	pageBytes  = pageBlocks * blockSize

	// A fragmented page has at least minFragmentedExtentCount extents, of at most about fragmentedExtentBlocks on average.
	minFragmentedExtentCount = 4
	fragmentedExtentBlocks   = 32

	// These locations are in segment 0, which does not exist.
	holeLocation    location = 0
	damagedLocation location = 1
	// unreadableFlag is added to the location of an unreadable block. See damage.go.
	unreadableFlag location = 1 << 62
)

var zeroBlockChecksum = computeChecksum(make([]byte, blockSize))

func computeChecksum(block []byte) uint64 { return xxh3.Hash(block) }

// blockPointer maps one block of an object. The zero blockPointer is a hole.
// A hole and a block at damagedLocation have no checksum.
type blockPointer struct {
	location location
	checksum uint64
}

const blockPointerBytes = 16

func (p blockPointer) isStored() bool     { return p.occupiesSpace() && !p.isUnreadable() }
func (p blockPointer) isUnreadable() bool { return p.location&unreadableFlag != 0 }
func (p blockPointer) isDamaged() bool    { return p.location == damagedLocation || p.isUnreadable() }

// occupiesSpace reports whether the block counts as live in the segment of getOccupiedLocation.
func (p blockPointer) occupiesSpace() bool           { return p.location > damagedLocation }
func (p blockPointer) getOccupiedLocation() location { return p.location &^ unreadableFlag }

// discardIfUnreadable makes the damage of an unreadable block permanent.
func (p blockPointer) discardIfUnreadable() blockPointer {
	if p.isUnreadable() {
		return blockPointer{location: damagedLocation}
	}
	return p
}

// getSummary returns the contribution of the block with the given number.
func (p blockPointer) getSummary(block uint64) summary {
	p = p.discardIfUnreadable()
	if p.location == holeLocation || p.checksum == zeroBlockChecksum {
		return summary{}
	}
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:], block)
	binary.LittleEndian.PutUint64(input[8:], p.checksum)
	mix := xxh3.Hash128(input[:])
	return summary{digest: object.Digest{mix.Lo, mix.Hi}, dataCount: 1, damagedCount: encodeBool(p.location == damagedLocation)}
}

// summary is a sum over blocks, so replacing one block updates it in constant time.
type summary struct {
	digest object.Digest
	// dataCount counts the blocks that are neither holes nor zeros.
	dataCount    uint64
	damagedCount uint64
}

func (s summary) add(other summary) summary {
	return summary{
		digest:       object.Digest{s.digest[0] + other.digest[0], s.digest[1] + other.digest[1]},
		dataCount:    s.dataCount + other.dataCount,
		damagedCount: s.damagedCount + other.damagedCount,
	}
}

func (s summary) subtract(other summary) summary {
	return s.add(summary{object.Digest{-other.digest[0], -other.digest[1]}, -other.dataCount, -other.damagedCount})
}

func (s summary) appendEncoding(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, s.digest[0])
	buffer = binary.LittleEndian.AppendUint64(buffer, s.digest[1])
	return appendIntegers(buffer, s.dataCount, s.damagedCount)
}

func decodeSummary(d *decoder) summary {
	return summary{digest: object.Digest{d.readWord(), d.readWord()}, dataCount: d.readInteger(), damagedCount: d.readInteger()}
}

// page maps pageBlocks blocks of an object. Trailing holes are left out of
// pointers, and the index holds no page that has only holes.
type page struct {
	summary  summary
	pointers []blockPointer
	// needsBackup means that a record of a family has changed the page; see rebuild_family.go.
	needsBackup bool
}

// getPointer takes a block number of the object. A nil page has only holes.
func (p *page) getPointer(block uint64) blockPointer {
	if p == nil || block%pageBlocks >= uint64(len(p.pointers)) {
		return blockPointer{}
	}
	return p.pointers[block%pageBlocks]
}

// iterateLocations yields the locations that the blocks of the page occupy. A nil page has none.
func (p *page) iterateLocations(yield func(location) bool) {
	for slot := 0; p != nil && slot < len(p.pointers); slot++ {
		if pointer := p.pointers[slot]; pointer.occupiesSpace() && !yield(pointer.getOccupiedLocation()) {
			return
		}
	}
}

// hasBlockInSegment searches from the end, where an append finds its predecessor at once.
func (p *page) hasBlockInSegment(segment segmentID) bool {
	for _, pointer := range slices.Backward(p.pointers) {
		if pointer.location.getSegment() == segment {
			return true
		}
	}
	return false
}

// isFragmented reports whether the page is worth rewriting. It counts only the
// boundaries between stored blocks, because a rewrite removes all of those and no others.
func (p *page) isFragmented() bool {
	extentLimit := max(minFragmentedExtentCount, len(p.pointers)/fragmentedExtentBlocks)
	extentCount := 1
	for slot := 1; slot < len(p.pointers) && extentCount < extentLimit; slot++ {
		previous := p.pointers[slot-1]
		if next := p.pointers[slot]; next.location != previous.location+1 && previous.isStored() && next.isStored() {
			extentCount++
		}
	}
	return extentCount == extentLimit
}

// setPointer takes a block number of the object, and returns the previous pointer.
func (p *page) setPointer(block uint64, pointer blockPointer) blockPointer {
	previous := p.getPointer(block)
	if pointer == previous {
		return previous
	}
	slot := int(block % pageBlocks)
	if missingCount := slot + 1 - len(p.pointers); missingCount > 0 {
		p.pointers = append(p.pointers, make([]blockPointer, missingCount)...)
	}
	p.pointers[slot] = pointer
	for len(p.pointers) > 0 && p.pointers[len(p.pointers)-1].location == holeLocation {
		p.pointers = p.pointers[:len(p.pointers)-1]
	}
	p.summary = p.summary.subtract(previous.getSummary(block)).add(pointer.getSummary(block))
	return previous
}

// appendEncoding stores locations as zigzag differences, so a block of a
// contiguous extent takes 9 bytes.
func (p *page) appendEncoding(buffer []byte) []byte {
	buffer = appendIntegers(p.summary.appendEncoding(buffer), uint64(len(p.pointers)))
	var previous location
	for _, pointer := range p.pointers {
		buffer = binary.AppendVarint(buffer, int64(pointer.location-previous))
		if pointer.occupiesSpace() {
			buffer = binary.LittleEndian.AppendUint64(buffer, pointer.checksum)
		}
		previous = pointer.location
	}
	if p.needsBackup {
		buffer = append(buffer, 1)
	}
	return buffer
}

func decodePage(d *decoder) *page {
	p := &page{summary: decodeSummary(d)}
	p.pointers = make([]blockPointer, d.readBoundedInteger(pageBlocks))
	var current location
	for i := range p.pointers {
		zigzag := d.readInteger()
		current += location(zigzag>>1 ^ -(zigzag & 1))
		p.pointers[i].location = current
		if p.pointers[i].occupiesSpace() {
			p.pointers[i].checksum = d.readWord()
		}
	}
	p.needsBackup = len(d.remaining) > 0 && d.readBool()
	return p
}

// getPageSpan returns the blocks of the page with the given number.
func getPageSpan(number uint64) span { return span{number, number + 1}.scaleUp(pageBlocks) }
