// Package padding recognizes, without I/O, a Linux host's append that would replace another client's append with zeros.
//
// While a host has a file open for writing, it accepts a larger size but keeps its cached last page, which is zero beyond
// the former size. It extends a write to the whole page, and so sends those zeros, the padding.
// A program that writes zeros there causes the same request. See journal/append-zeroes-other-hosts-record.md.
package padding

import "bytes"

// minPageSize divides the offset of every write that Linux has extended.
const minPageSize = 4096

// Write is a host's write of Data at Offset, to a file of FileSize bytes.
type Write struct {
	Offset   uint64
	Data     []byte
	FileSize uint64
	// OwnSize is a size up to which no other client has appended since the host cached the file.
	OwnSize uint64
}

// MayBeCached reports whether a host's next append can have padding. The arguments are those of Write.
func MayBeCached(fileSize, ownSize uint64) bool {
	return ownSize < fileSize && fileSize%minPageSize != 0
}

// MayHavePadding reports whether the stored bytes are needed for FindPadding.
func (w Write) MayHavePadding() bool {
	extendsFile := w.Offset < w.FileSize && w.FileSize < w.Offset+uint64(len(w.Data))
	return extendsFile && MayBeCached(w.FileSize, w.OwnSize) && w.Offset%minPageSize == 0 && w.Data[w.FileSize-w.Offset-1] == 0
}

// FindPadding requires MayHavePadding. stored is the file's content from Offset to FileSize.
// It reports whether the write changes the bytes beyond OwnSize only by replacing their end with zeros, from the index start of Data on.
func (w Write) FindPadding(stored []byte) (start int, isFound bool) {
	ownLength := int(max(w.OwnSize, w.Offset) - w.Offset)
	zeroStart := len(bytes.TrimRight(w.Data[:len(stored)], "\x00"))
	erasedStart := len(stored) - len(bytes.TrimLeft(stored[zeroStart:], "\x00"))
	// A cached page has at least one byte of the file, so its padding cannot begin at Offset.
	if erasedStart == len(stored) || erasedStart < max(ownLength, 1) {
		return 0, false
	}
	return erasedStart, bytes.Equal(w.Data[ownLength:erasedStart], stored[ownLength:erasedStart])
}
