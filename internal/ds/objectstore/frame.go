package objectstore

import (
	"encoding/binary"
	"fmt"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// segmentID numbers segment files from 1, in log order. It is never reused.
type segmentID uint64

// location is the address of a block in the log. Locations are never reused.
type location uint64

const segmentShift = 20

func makeLocation(segment segmentID, block uint64) location {
	return location(uint64(segment)<<segmentShift | block)
}

func (l location) getSegment() segmentID { return segmentID(l >> segmentShift) }
func (l location) getBlock() uint64      { return uint64(l) & (1<<segmentShift - 1) }
func (l location) getFileOffset() int64  { return int64(l.getBlock()) * blockSize }

// A frame is one header block, followed by the data blocks of its records in
// order. Frames start on block boundaries, so a write never touches a block
// that is already durable. The header block has this layout, in little-endian:
const (
	// The checksum covers the bytes from frameLocationOffset to the end of the records.
	frameChecksumOffset = 0
	// The frame's own location tells it from the remains of a recycled file.
	frameLocationOffset = 8
	frameSequenceOffset = 16
	frameDurableOffset  = 24
	// The length of the encoded records has 16 bits.
	frameLengthOffset  = 32
	frameRecordsOffset = 34

	maxFrameRecordBytes = blockSize - frameRecordsOffset
	maxFrameBlocks      = 1 + maxRecordBlocks
	maxFrameBytes       = maxFrameBlocks * blockSize
)

// frameHeader is a decoded header block.
type frameHeader struct {
	location location
	// sequence increases by one with each frame.
	sequence uint64
	// durableSequence is a frame that was durable before this one was written.
	// Damage at or before it is therefore not a torn write.
	durableSequence uint64
	records         []record
}

func (h *frameHeader) countBlocks() uint64 {
	blockCount := uint64(1)
	for i := range h.records {
		blockCount += uint64(len(h.records[i].getFrameChecksums()))
	}
	return blockCount
}

// finishFrameHeader completes a header block that holds recordBytes of encoded records.
func finishFrameHeader(block []byte, header frameHeader, recordBytes int, salt uint64) {
	end := frameRecordsOffset + recordBytes
	binary.LittleEndian.PutUint64(block[frameLocationOffset:], uint64(header.location))
	binary.LittleEndian.PutUint64(block[frameSequenceOffset:], header.sequence)
	binary.LittleEndian.PutUint64(block[frameDurableOffset:], header.durableSequence)
	binary.LittleEndian.PutUint16(block[frameLengthOffset:], uint16(recordBytes))
	clear(block[end:blockSize])
	binary.LittleEndian.PutUint64(block[frameChecksumOffset:], xxh3.HashSeed(block[frameLocationOffset:end], salt))
}

// decodeFrameHeader returns nil if block is not an intact header written at expected.
func decodeFrameHeader(block []byte, expected location, salt uint64) (*frameHeader, error) {
	end := frameRecordsOffset + int(binary.LittleEndian.Uint16(block[frameLengthOffset:]))
	if location(binary.LittleEndian.Uint64(block[frameLocationOffset:])) != expected || end > blockSize ||
		binary.LittleEndian.Uint64(block[frameChecksumOffset:]) != xxh3.HashSeed(block[frameLocationOffset:end], salt) {
		return nil, nil
	}
	header := &frameHeader{
		location:        expected,
		sequence:        binary.LittleEndian.Uint64(block[frameSequenceOffset:]),
		durableSequence: binary.LittleEndian.Uint64(block[frameDurableOffset:]),
	}
	d := decoder{remaining: block[frameRecordsOffset:end]}
	for len(d.remaining) > 0 {
		header.records = append(header.records, decodeRecord(&d))
	}
	if blockCount := header.countBlocks(); blockCount > maxFrameBlocks {
		d.fail("%d blocks exceed limit %d", blockCount, maxFrameBlocks)
	}
	if d.err != nil {
		return nil, fmt.Errorf("frame %d: %w", header.sequence, d.err)
	}
	return header, nil
}

// allocateAligned returns size zero bytes at an address that suits O_DIRECT.
func allocateAligned(size int) []byte {
	buffer := make([]byte, size+blockSize)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) & (blockSize - 1))
	return buffer[padding : padding+size : padding+size]
}

// frameBuffer is aligned memory for the largest frame.
type frameBuffer = [maxFrameBytes]byte

var frameBufferPool = sync.Pool{New: func() any { return (*frameBuffer)(allocateAligned(maxFrameBytes)) }}

func getFrameBuffer() *frameBuffer { return frameBufferPool.Get().(*frameBuffer) }

// getBlockAt returns the block at index of data.
func getBlockAt(data []byte, index int) []byte { return data[index*blockSize:][:blockSize] }

// scanFrames visits the intact frame headers of a segment, from start on, with
// their data blocks. It searches block by block after a damaged header. Data
// beyond the end of the file, and unreadable blocks, read as zeros.
func scanFrames(files *segmentFiles, start location, salt uint64, visit func(header *frameHeader, data []byte) error) error {
	return scanSegment(files, start, salt, maxFrameBlocks, func(header *frameHeader, frame []byte) error {
		return visit(header, frame[blockSize:header.countBlocks()*blockSize])
	})
}

// scanFrameHeaders is scanFrames that reads few data blocks.
func scanFrameHeaders(files *segmentFiles, start location, salt uint64, visit func(*frameHeader)) error {
	return scanSegment(files, start, salt, 1, func(header *frameHeader, _ []byte) error {
		visit(header)
		return nil
	})
}

// scanSegment gives visit at least minBlockCount blocks, from the header on.
func scanSegment(files *segmentFiles, start location, salt uint64, minBlockCount location, visit func(header *frameHeader, frame []byte) error) error {
	file, err := files.openDirect(start.getSegment())
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() <= start.getFileOffset() {
		return err
	}
	windowBlocks := max(4*minBlockCount, 16)
	window := allocateAligned(int(windowBlocks) * blockSize)
	var windowEnd location
	for next := start; next.getFileOffset() < info.Size(); {
		if next+minBlockCount > windowEnd {
			if err := readAroundErrors(file, window, next); err != nil {
				return err
			}
			windowEnd = next + windowBlocks
		}
		frame := window[(windowBlocks-(windowEnd-next))*blockSize:]
		header, err := decodeFrameHeader(frame, next, salt)
		if err != nil {
			return err
		}
		if header == nil {
			next++
			continue
		}
		blockCount := header.countBlocks()
		if err := visit(header, frame); err != nil {
			return err
		}
		next += location(blockCount)
	}
	return nil
}
