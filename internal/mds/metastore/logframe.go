package metastore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
)

// A frame is what one sync makes durable. All integers are big-endian:
//
//	header   checksum (8), version (4), payload length (4), frame number (8), payload checksum (8)
//	payload  memberState, then for each entry: index (8), term (8), data length (4), data
//	padding  zeros up to a multiple of frameAlignment
//
// The header checksum is seeded with the segment number and the offset, so the previous contents
// of a reused file are not valid frames. Because of the alignment, a write never touches a disk
// sector of an earlier frame.
//
// The version is formatversion.Store. The header and its checksum must be the same in every
// version, because an earlier program would discard any other header as a torn write.
const (
	frameAlignment   = 4096
	frameHeaderBytes = 32
	entryHeaderBytes = 20
	maxFrameBytes    = 1 << 30
)

// entryID identifies a log entry. A log is at least as up to date as another if the ID of its
// last entry does not compare lower.
type entryID struct {
	Term, Index uint64
}

func (id entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Index, other.Index))
}

func getEntryID(entry *raftpb.Entry) entryID { return entryID{entry.GetTerm(), entry.GetIndex()} }

// memberState is everything that a member persists besides entries and the database. Every frame
// repeats it, so old segments can be deleted without copying anything.
type memberState struct {
	// Identity is zero in a restored directory until the first Open.
	Identity identity
	// Term, Vote and Commit are the Raft hard state. Commit may lag.
	Term, Vote, Commit uint64
	// Generation numbers the current database. A change discards all earlier entries.
	Generation uint64
	// LineageID is 0 in a new cluster and is changed by Restore. Logs of different lineages are
	// unrelated even where their entry IDs are equal.
	LineageID uint64
	// SeedIndex is the index at which Restore created this directory, or 0.
	SeedIndex uint64
	// IsVoter is false from the creation of an empty directory until it has caught up once.
	IsVoter bool
}

// frame is a decoded frame. The data of its entries aliases the segment's bytes.
type frame struct {
	number      uint64
	state       memberState
	entries     []frameEntry
	offset, end int
}

type frameEntry struct {
	id   entryID
	data []byte
	// dataOffset is relative to the start of the frame.
	dataOffset int
}

func alignFrameSize(size int) int { return (size + frameAlignment - 1) &^ (frameAlignment - 1) }

// encodeFrame overwrites buffer with a frame that still needs sealFrame.
func encodeFrame(buffer []byte, number uint64, state memberState, entries []*raftpb.Entry) ([]byte, []frameEntry, error) {
	buffer, err := binary.Append(append(buffer[:0], make([]byte, frameHeaderBytes)...), binary.BigEndian, state)
	if err != nil {
		return nil, nil, err
	}
	encoded := make([]frameEntry, len(entries))
	for i, entry := range entries {
		buffer = binary.BigEndian.AppendUint64(buffer, entry.GetIndex())
		buffer = binary.BigEndian.AppendUint64(buffer, entry.GetTerm())
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(entry.Data)))
		encoded[i] = frameEntry{getEntryID(entry), entry.Data, len(buffer)}
		buffer = append(buffer, entry.Data...)
	}
	if len(buffer) > maxFrameBytes {
		return nil, nil, fmt.Errorf("log frame of %d bytes exceeds the limit of %d", len(buffer), maxFrameBytes)
	}
	payload := buffer[frameHeaderBytes:]
	binary.BigEndian.PutUint32(buffer[8:], formatversion.Store)
	binary.BigEndian.PutUint32(buffer[12:], uint32(len(payload)))
	binary.BigEndian.PutUint64(buffer[16:], number)
	binary.BigEndian.PutUint64(buffer[24:], xxh3.Hash(payload))
	return append(buffer, make([]byte, alignFrameSize(len(buffer))-len(buffer))...), encoded, nil
}

// sealFrame binds an encoded frame to its position.
func sealFrame(encoded []byte, segmentNumber uint64, offset int) {
	binary.BigEndian.PutUint64(encoded, computeHeaderChecksum(encoded, segmentNumber, offset))
}

func computeHeaderChecksum(header []byte, segmentNumber uint64, offset int) uint64 {
	return xxh3.HashSeed(header[8:frameHeaderBytes], segmentNumber<<24+uint64(offset/frameAlignment))
}

func hasFrameHeader(segment []byte, segmentNumber uint64, offset int) bool {
	return offset+frameHeaderBytes <= len(segment) &&
		binary.BigEndian.Uint64(segment[offset:]) == computeHeaderChecksum(segment[offset:], segmentNumber, offset)
}

// decodeSegment returns the frames of a segment, up to the first invalid one.
//
// A frame is written only after its predecessor is synced. An invalid frame is therefore a torn
// write if no frame header follows it, and corruption otherwise.
func decodeSegment(segment []byte, segmentNumber uint64) ([]frame, error) {
	var frames []frame
	offset := 0
	for hasFrameHeader(segment, segmentNumber, offset) {
		header := segment[offset:]
		if version := binary.BigEndian.Uint32(header[8:]); !formatversion.IsReadable(version) {
			return nil, fmt.Errorf("%w: store version %d, expected %d", ErrUnsupportedVersion, version, formatversion.Store)
		}
		size := frameHeaderBytes + int(binary.BigEndian.Uint32(header[12:]))
		if alignFrameSize(size) > len(header) || xxh3.Hash(header[frameHeaderBytes:size]) != binary.BigEndian.Uint64(header[24:]) {
			break
		}
		decoded := frame{number: binary.BigEndian.Uint64(header[16:]), offset: offset, end: offset + alignFrameSize(size)}
		if err := decoded.decodePayload(header[:size]); err != nil {
			return nil, fmt.Errorf("%w: frame at offset %d: %w", ErrCorrupt, offset, err)
		}
		frames = append(frames, decoded)
		offset = decoded.end
	}
	for later := offset + frameAlignment; later < len(segment); later += frameAlignment {
		if hasFrameHeader(segment, segmentNumber, later) {
			return nil, fmt.Errorf("%w: frame at offset %d is invalid, but a frame follows at offset %d", ErrCorrupt, offset, later)
		}
	}
	return frames, nil
}

// decodePayload decodes encoded, which is a frame without its padding.
func (f *frame) decodePayload(encoded []byte) error {
	stateSize, err := binary.Decode(encoded[frameHeaderBytes:], binary.BigEndian, &f.state)
	if err != nil {
		return err
	}
	for offset := frameHeaderBytes + stateSize; offset < len(encoded); {
		header := encoded[offset:]
		if len(header) < entryHeaderBytes {
			return fmt.Errorf("entry header has %d bytes, expected %d", len(header), entryHeaderBytes)
		}
		size := entryHeaderBytes + int(binary.BigEndian.Uint32(header[16:]))
		if size > len(header) {
			return fmt.Errorf("entry has %d bytes, but %d are left", size, len(header))
		}
		id := entryID{Index: binary.BigEndian.Uint64(header), Term: binary.BigEndian.Uint64(header[8:])}
		f.entries = append(f.entries, frameEntry{id, slices.Clip(header[entryHeaderBytes:size]), offset + entryHeaderBytes})
		offset += size
	}
	return nil
}
