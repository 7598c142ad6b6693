// Package object defines the identifiers and summaries of the objects that
// data servers store, and the fences and copies that change them.
// One object is one mirror of one file.
package object

import (
	"cmp"
	"fmt"
)

// BlockSize is the unit of checksums, digests and delta copies, in bytes.
const BlockSize = 4096

// MaxLength is the largest length of an object, and so of a file, in bytes.
const MaxLength uint64 = 1 << 50

// FileID is the inode number of a file. It is never reused.
type FileID uint64

// FirstSnapshotFileID exceeds the ID of every live file. The files and directories in snapshots have IDs from it on.
const FirstSnapshotFileID FileID = 1 << 61

// Epoch orders the grants, fences and copies of a cluster. The metadata server
// allocates epochs in increasing order, across restarts and failovers too.
type Epoch uint64

// StoreID is the random identity of a data server's disk. A wiped disk gets a new one.
type StoreID uint64

// BootID is the random identity of one run of a data server. Filehandles and
// control calls are valid for one run.
type BootID uint64

// ID names an object. Serial is the epoch at which the mirror was created, so
// an ID is never reused.
type ID struct {
	File   FileID `json:"file"`
	Serial Epoch  `json:"serial"`
}

func (id ID) String() string { return fmt.Sprintf("%x.%x", uint64(id.File), uint64(id.Serial)) }

// Digest summarizes the bytes in a block-aligned range of an object. It depends
// only on those bytes and their offsets, not on the writes that produced them.
// A hole and a block of zeros have the zero Digest.
type Digest [2]uint64

// Range is the byte range [Offset, Offset+Length).
type Range struct {
	Offset uint64
	Length uint64
}

// GetEnd returns the offset after the last byte.
func (r Range) GetEnd() uint64 { return r.Offset + r.Length }

// Overlaps reports whether r and other have a byte in common.
func (r Range) Overlaps(other Range) bool {
	return max(r.Offset, other.Offset) < min(r.GetEnd(), other.GetEnd())
}

// Extend returns the smallest range that contains the bytes of r and of other.
func (r Range) Extend(other Range) Range {
	if r.Length == 0 {
		return other
	} else if other.Length == 0 {
		return r
	}
	offset := min(r.Offset, other.Offset)
	return Range{Offset: offset, Length: max(r.GetEnd(), other.GetEnd()) - offset}
}

// Status describes an object. An absent object has the zero Status.
type Status struct {
	// Length is the offset after the last byte.
	Length uint64
	// Digest covers the whole object.
	Digest Digest
	// DataBlockCount is the number of blocks that a copy must store: all but holes and zeros.
	DataBlockCount uint64
	// DamagedBlockCount is the number of blocks known to fail their checksum.
	DamagedBlockCount uint64
	// WriteEpoch is the epoch of the last client write, and WriteCount the
	// number of client writes with that epoch. Copies change neither.
	WriteEpoch Epoch
	WriteCount uint64
	// WriteTime is the time of the last client write by the data server's clock, in Unix nanoseconds.
	WriteTime int64
}

// WritePosition identifies a client write to an object: it is number Count, from 1, among those with Epoch.
type WritePosition struct {
	Epoch Epoch
	Count uint64
}

// Compare orders two positions as cmp.Compare does.
func (p WritePosition) Compare(other WritePosition) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Count, other.Count))
}

// GetLastWrite returns the position of the last client write.
func (s Status) GetLastWrite() WritePosition { return WritePosition{s.WriteEpoch, s.WriteCount} }

// HasSameContent reports whether both objects are undamaged and hold the same bytes.
func (s Status) HasSameContent(other Status) bool {
	return s.Length == other.Length && s.Digest == other.Digest &&
		s.DamagedBlockCount == 0 && other.DamagedBlockCount == 0
}
