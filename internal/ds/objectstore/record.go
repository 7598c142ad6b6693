package objectstore

import (
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	blockSize = object.BlockSize
	// maxBlockCount is the number of blocks in the largest object.
	maxBlockCount = object.MaxLength / blockSize
	// maxRecordBlocks limits the data blocks of one record.
	maxRecordBlocks = 256
)

// span is the half-open interval [start, end) of bytes, blocks or pages.
type span struct{ start, end uint64 }

func (s span) isEmpty() bool { return s.start >= s.end }

func (s span) intersect(other span) span {
	return span{max(s.start, other.start), min(s.end, other.end)}
}

// scaleDown returns the units of size unit that s touches.
func (s span) scaleDown(unit uint64) span { return span{s.start / unit, (s.end + unit - 1) / unit} }

func (s span) scaleUp(unit uint64) span { return span{s.start * unit, s.end * unit} }

func (s span) toRange() object.Range { return object.Range{Offset: s.start, Length: s.end - s.start} }

func decodeSpan(d *decoder, limit uint64) span {
	start := d.readBoundedInteger(limit)
	return span{start, start + d.readBoundedInteger(limit-start)}
}

// record is one atomic change in the log. It states the outcome of an
// operation, so replay makes no decision. It either replaces the service state
// or changes one object; the parts of a change apply in field order.
type record struct {
	isServiceState bool
	serviceState   []byte

	object object.ID
	link   link
	// clearedBlocks become holes.
	clearedBlocks span
	// damagedBlocks become damaged.
	damagedBlocks span
	// isUnreadable means that damagedBlocks is one block, which keeps its location and checksum.
	isUnreadable bool
	// checksums has one entry for each data block, from firstBlock on.
	firstBlock uint64
	checksums  []uint64
	// extentStart, unless it is zero, is the location of the data blocks, which are then not in the frame.
	extentStart location
	// unwrittenBytes leave the object's written ranges, and writtenBytes join them.
	unwrittenBytes span
	writtenBytes   span
	// header replaces the object's. The zero header removes the object's entry.
	header objectHeader
	// watermark raises the store's.
	watermark object.Epoch

	// sequence is that of the record's frame, once it has one. It is not encoded.
	sequence uint64
	// group, unless it is nil, is the page group of a linkMovedBlocks, with the pages that earlier records have loaded. It is not encoded.
	group *pageGroup
	// skipsBlocks is set by reduceForRebuild. It is not encoded.
	skipsBlocks bool
}

// The first integer of a record is its kind.
const (
	objectRecordKind = iota
	serviceStateRecordKind
	unreadableRecordKind
	linkRecordKind
	// extentRecordKind has the fields of linkRecordKind, and then extentStart.
	extentRecordKind
)

// getFrameChecksums returns those of the data blocks in the record's frame.
func (r *record) getFrameChecksums() []uint64 {
	if r.extentStart != 0 {
		return nil
	}
	return r.checksums
}

func (r *record) appendEncoding(buffer []byte) []byte {
	if r.isServiceState {
		return append(appendIntegers(buffer, serviceStateRecordKind, uint64(len(r.serviceState))), r.serviceState...)
	}
	kind := uint64(objectRecordKind)
	switch {
	case r.isUnreadable:
		kind = unreadableRecordKind
	case r.extentStart != 0:
		kind = extentRecordKind
	case r.link.kind != linkNone:
		kind = linkRecordKind
	}
	buffer = appendIntegers(buffer, kind, uint64(r.object.File), uint64(r.object.Serial), uint64(r.watermark))
	buffer = r.header.appendEncoding(buffer)
	for _, field := range [...]span{r.clearedBlocks, r.damagedBlocks, r.unwrittenBytes, r.writtenBytes} {
		buffer = appendIntegers(buffer, field.start, field.end-field.start)
	}
	buffer = appendIntegers(buffer, r.firstBlock, uint64(len(r.checksums)))
	for _, checksum := range r.checksums {
		buffer = binary.LittleEndian.AppendUint64(buffer, checksum)
	}
	if kind >= linkRecordKind {
		buffer = r.link.appendEncoding(buffer)
	}
	if kind == extentRecordKind {
		buffer = appendIntegers(buffer, uint64(r.extentStart))
	}
	return buffer
}

// decodeRecord returns a record that does not alias the input.
func decodeRecord(d *decoder) record {
	kind := d.readBoundedInteger(extentRecordKind)
	if kind == serviceStateRecordKind {
		state := d.readBytes(d.readBoundedInteger(MaxServiceStateBytes))
		return record{isServiceState: true, serviceState: append([]byte(nil), state...)}
	}
	r := record{
		isUnreadable:   kind == unreadableRecordKind,
		object:         decodeObjectID(d),
		watermark:      object.Epoch(d.readInteger()),
		header:         decodeObjectHeader(d),
		clearedBlocks:  decodeSpan(d, maxBlockCount),
		damagedBlocks:  decodeSpan(d, maxBlockCount),
		unwrittenBytes: decodeSpan(d, object.MaxLength),
		writtenBytes:   decodeSpan(d, object.MaxLength),
		firstBlock:     d.readBoundedInteger(maxBlockCount),
	}
	for range d.readBoundedInteger(min(maxRecordBlocks, maxBlockCount-r.firstBlock)) {
		r.checksums = append(r.checksums, d.readWord())
	}
	if kind >= linkRecordKind {
		r.link = decodeLink(d)
	}
	if kind == extentRecordKind {
		r.extentStart = location(d.readInteger())
	}
	return r
}
