package control

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The messages in this file pass from the target of a copy to its source. They
// carry all state, so the source keeps none between calls.

const (
	// MaxSubrangeCount limits CompareRequest.SubrangeCount.
	MaxSubrangeCount = 256
	// ChunkSize is the largest range that one ReadDifferences call covers, in bytes.
	ChunkSize = MaxSubrangeCount * object.BlockSize
	// maxExtentCount is reached if every second byte of a chunk is a written range.
	maxExtentCount = ChunkSize / 2
)

// CopySource names the source object of a copy. Header holds the boot of the
// source's DS, and Epoch must equal the object's minimum epoch.
type CopySource struct {
	Header Header
	Mode   object.CopyMode
	Epoch  object.Epoch
	Object object.ID
}

// CopyNotice tells the source that a copy starts or ends, for its event log.
// The reply is the status of the source object.
type CopyNotice struct {
	Source        CopySource
	Target        object.ID
	TargetAddress string
	// The remaining fields are the outcome, at the end of a copy.
	BytesCopied uint64
	IsFinished  bool
	Error       string
}

// CompareRequest asks which of SubrangeCount consecutive subranges from Offset
// differ between the source and the target.
type CompareRequest struct {
	Source CopySource
	Offset uint64
	// SubrangeLength is a multiple of object.BlockSize, and equal to it in ReadDifferences.
	SubrangeLength uint64
	SubrangeCount  uint32
	// TargetDigests has one entry for each subrange. Trailing zero digests may be omitted.
	TargetDigests []object.Digest
	// TargetLength is the length of the target when the copy started.
	TargetLength uint64
	// The remaining fields apply to ReadDifferences.
	Priority object.CopyPriority
	// MaxDelay limits how long the source's throttle may delay the reply.
	MaxDelay time.Duration
	// CanRefuse allows a reply with IsRefused if MaxDelay is too short.
	CanRefuse bool
}

// Extent is a byte range in which the source differs from the target.
type Extent struct {
	object.Range
	// IsHole is true if the source holds only zeros there. The range is then block-aligned.
	IsHole bool
}

// CompareReply lists differences in ascending order.
type CompareReply struct {
	Extents []Extent
	// DamagedBlockCount counts the differing blocks that ReadDifferences omits
	// because they are damaged on the source.
	DamagedBlockCount uint32
	// IsRefused means that the source's throttle did not admit the chunk. All other fields are empty.
	IsRefused bool
	// Data is the concatenated content of the extents that are not holes. Only
	// ReadDifferences returns it.
	Data []byte
}
