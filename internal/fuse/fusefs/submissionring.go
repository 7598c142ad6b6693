package fusefs

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// No register holds the arguments of an io_uring request. Its entry stays in the submission ring until the program
// reuses it, beside those of completed requests, so a caller must accept only an unambiguous match.

// The constants of linux/io_uring.h.
const (
	ringVectorRead      = 1
	ringVectorWrite     = 2
	ringFixedRead       = 4
	ringFixedWrite      = 5
	ringRead            = 22
	ringWrite           = 23
	ringSplice          = 30
	ringFixedVectorRead = 60

	ringFixedFileFlag    = 1 << 0
	ringBufferSelectFlag = 1 << 5
	ringEntriesOffset    = 0x10000000
	// maxRingEntryCount is IORING_MAX_ENTRIES, doubled for entries of 128 bytes.
	maxRingEntryCount = 1 << 16
)

const ringFileName = "anon_inode:[io_uring]"

type submissionRing struct {
	inode   uint64
	entries []ringEntry
}

// ringEntry is struct io_uring_sqe.
type ringEntry struct {
	Opcode, Flags        uint8
	_                    uint16
	Descriptor           uint32
	Offset               int64
	Address              uint64
	Count, TransferFlags uint32
	_                    [4]uint64
}

// readRings returns the entries of each ring that the thread's process has mapped.
func readRings(threadID uint32) (rings []submissionRing) {
	for line := range strings.Lines(readThreadFile(threadID, "maps")) {
		if !strings.HasSuffix(line, " "+ringFileName+"\n") {
			continue
		}
		var start, end, offset, inode uint64
		if _, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &start, &end, new(string), &offset, new(string), &inode); err == nil && offset == ringEntriesOffset {
			entryCount := min((end-start)/uint64(unsafe.Sizeof(ringEntry{})), maxRingEntryCount)
			rings = append(rings, submissionRing{inode, readThreadMemory[ringEntry](threadID, start, entryCount)})
		}
	}
	return rings
}

// isOpaqueRead reports whether the entry can be a read whose file, offset or buffer it does
// not show. A program may reuse an array of struct iovec as soon as it has submitted it.
func (e ringEntry) isOpaqueRead() bool {
	switch e.Opcode {
	case ringRead, ringFixedRead:
		return e.Flags&(ringFixedFileFlag|ringBufferSelectFlag) != 0 || e.Offset < 0
	default:
		return e.Opcode == ringVectorRead || e.Opcode == ringSplice || e.Opcode >= ringFixedVectorRead
	}
}

// findReadRing returns the inode of the ring of a pending read, or 0 if a read that completed earlier could be its
// only match. In its own ring, earlier entries are reused before its entry, so all other rings must be idle.
func findReadRing(threadID uint32, rings []submissionRing) uint64 {
	if slices.ContainsFunc(rings, func(ring submissionRing) bool { return slices.ContainsFunc(ring.entries, ringEntry.isOpaqueRead) }) {
		return 0
	}
	statusByInode := readRingStatuses(threadID)
	for inode, status := range statusByInode {
		// The entries of a ring in the program's own memory are unknown.
		if !status.isIdle() && !slices.ContainsFunc(rings, func(ring submissionRing) bool { return ring.inode == inode }) {
			return 0
		}
	}
	if len(rings) > 1 {
		rings = slices.DeleteFunc(slices.Clone(rings), func(ring submissionRing) bool { return statusByInode[ring.inode].isIdle() })
	}
	if len(rings) != 1 {
		return 0
	}
	return rings[0].inode
}

func (c systemCall) listRingTransfers() (transfers []transfer) {
	rings := readRings(c.threadID)
	readRingInode := findReadRing(c.threadID, rings)
	for _, ring := range rings {
		isListed := make(map[ringEntry]bool)
		for _, entry := range ring.entries {
			isRead := entry.Opcode == ringRead || entry.Opcode == ringFixedRead
			isWrite := entry.Opcode == ringWrite || entry.Opcode == ringFixedWrite || entry.Opcode == ringVectorWrite
			if (isRead && readRingInode != 0 || isWrite) && !isListed[entry] {
				isListed[entry] = true
				transfers = append(transfers, transfer{
					isWrite: isWrite, descriptor: entry.Descriptor, offset: entry.Offset, flags: entry.TransferFlags, ringInode: ring.inode,
					isRingEntry: true, hasRingVector: entry.Opcode == ringVectorWrite, isRegistered: entry.Flags&ringFixedFileFlag != 0,
					buffers: c.listBuffers(entry.Address, uint64(entry.Count), entry.Opcode == ringVectorWrite), isIdleRingRead: isRead && ring.inode != readRingInode,
				})
			}
		}
	}
	return transfers
}

// mayHaveSentWrite reports whether the ring entry can be the source of a WRITE. An entry that overrides
// the descriptor's O_APPEND needs evidence. Any other is excluded only if its buffer cannot have held data.
func (t transfer) mayHaveSentWrite(threadID uint32, offset uint64, data []byte, hasAppendFlag bool) bool {
	switch {
	case t.flags&(unix.RWF_APPEND|unix.RWF_NOAPPEND) != 0:
		return t.mayCarryData(threadID, data)
	case t.hasRingVector:
		return true
	case t.offset >= 0 && !hasAppendFlag:
		return t.coversRequest(offset, uint32(len(data))) && t.hasDataAt(threadID, offset-uint64(t.offset), data)
	default:
		// The position of a part in a longer buffer is unknown.
		return t.getLength() > uint64(len(data)) || t.hasDataAt(threadID, 0, data)
	}
}

func (t transfer) hasDataAt(threadID uint32, position uint64, data []byte) bool {
	var content []byte
	for _, buffer := range sliceBuffers(t.buffers, newByteRange(position, len(data))) {
		content = append(content, readThreadMemory[byte](threadID, buffer.start, buffer.end-buffer.start)...)
	}
	return bytes.Equal(content, data)
}

// mayCarryData reports whether data can be the first, a middle or the last WRITE of the transfer.
func (t transfer) mayCarryData(threadID uint32, data []byte) bool {
	length, dataLength := t.getLength(), uint64(len(data))
	if length < dataLength {
		return false
	}
	return t.hasDataAt(threadID, 0, data) ||
		length > dataLength && (dataLength >= maxRequestSize-pageSize || length > maxRequestSize-pageSize && t.hasDataAt(threadID, length-dataLength, data))
}
