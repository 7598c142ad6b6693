package objectstore

import (
	"errors"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxClearedPages limits the pages that one record removes, which bounds the
// time for which it can delay a checkpoint, and with it all other writes.
const maxClearedPages = 16

// Fence raises the minimum epoch of one object, which may be absent, to Epoch.
type Fence struct {
	Object object.ID
	Epoch  object.Epoch
	// TruncateLength shortens a longer object to this length, if Epoch exceeds its minimum epoch.
	TruncateLength uint64
	// IsDelete replaces the object by a tombstone. Its space is returned in the background.
	IsDelete bool
	// IsComplete is that of object.Fence.
	IsComplete bool
	// Undo is that of object.Fence.
	Undo *object.Undo
	// CloneSource is that of object.Fence.
	CloneSource object.ID
	// GetSyncedLength, unless it is nil, returns the minimum TruncateLength of a clone. It runs while the source is locked.
	GetSyncedLength func() uint64
}

// Fence applies the fences in order, makes them and all earlier changes
// durable, and returns the state of each object right after its fence.
func (s *Store) Fence(fences []Fence) ([]Info, error) {
	infos := make([]Info, len(fences))
	for i, fence := range fences {
		var err error
		if infos[i], err = s.fenceObject(fence); err != nil {
			return nil, err
		}
	}
	if err := s.Sync(); err != nil {
		return nil, err
	}
	return infos, nil
}

func (s *Store) fenceObject(fence Fence) (Info, error) {
	if fence.CloneSource != (object.ID{}) {
		return s.applyCloneFence(fence)
	}
	o, err := s.lockObject(fence.Object, lockExclusive)
	if err != nil {
		return Info{}, err
	}
	defer o.unlock()
	err = o.applyFence(fence)
	return o.getInfo(), err
}

func (o *lockedObject) applyFence(fence Fence) error {
	if fence.Undo != nil && fence.Epoch > o.entry.header.MinimumEpoch {
		if err := o.undoWrites(*fence.Undo); err != nil {
			return err
		}
	}
	previous := o.entry.header
	header := previous
	if !fence.IsDelete {
		header.State = header.ApplyFence(fence.Epoch, fence.TruncateLength)
		if fence.Epoch > previous.MinimumEpoch && header.Presence == fencing.Present {
			header.recordFence(fence)
		}
		return o.replaceHeader(header)
	}
	header.State = header.ApplyDelete(fence.Epoch)
	if header == previous {
		return nil
	}
	header.hasGarbage = previous.hasGarbage || previous.Length > pageBytes
	r := record{header: header}
	if !header.hasGarbage && previous.Length > 0 {
		r = makeRemovalRecord(header, span{0, pageBytes})
	}
	_, err := o.commitRecord(r)
	return err
}

// recordFence keeps what a restore of the metadata needs to know about a fence that has taken effect.
func (h *objectHeader) recordFence(fence Fence) {
	if fence.IsComplete {
		h.prefix = object.NewWholePrefix(fence.Epoch)
	}
	if fence.TruncateLength != object.NoTruncate {
		h.truncateEpoch = fence.Epoch
	}
}

// makeRemovalRecord returns a record that sets header, and removes the written
// ranges in bytes and the blocks that start in it.
func makeRemovalRecord(header objectHeader, bytes span) record {
	r := record{header: header, clearedBlocks: span{countBlocks(bytes.start), countBlocks(bytes.end)}}
	if header.hasWrittenRanges {
		r.unwrittenBytes = bytes
	}
	return r
}

// countBlocks returns the number of blocks in an object of the given length.
func countBlocks(length uint64) uint64 { return span{0, length}.scaleDown(blockSize).end }

// replaceHeader sets header, and drops the data beyond its length.
//
// A long object is shortened from its end in several records, and only the last
// one sets header. A crash in between leaves a prefix of the object under its
// old minimum epoch, so the repeated fence completes the truncate.
func (o *lockedObject) replaceHeader(header objectHeader) error {
	if header == o.entry.header {
		return nil
	}
	if header.Length >= o.entry.header.Length {
		_, err := o.commitRecord(record{header: header})
		return err
	}
	pages, err := o.store.listPages(o.id, span{countBlocks(header.Length), countBlocks(o.entry.header.Length)}, math.MaxInt)
	if err != nil {
		return err
	}
	for i, number := range slices.Backward(pages) {
		if i == 0 || i%maxClearedPages != 0 {
			continue
		}
		intermediate := o.entry.header
		intermediate.Length = number * pageBytes
		if _, err := o.commitRecord(makeRemovalRecord(intermediate, span{intermediate.Length, o.entry.header.Length})); err != nil {
			return err
		}
	}

	r := makeRemovalRecord(header, span{header.Length, o.entry.header.Length})
	lastBlock, err := o.truncateLastBlock(header.Length)
	if errors.Is(err, ErrDamaged) {
		// An unreadable block loses its location, or a later read would restore the truncated bytes.
		r.damagedBlocks = span{header.Length / blockSize, countBlocks(header.Length)}
	} else if err != nil {
		return err
	}
	if lastBlock != nil {
		r.firstBlock, r.checksums = header.Length/blockSize, []uint64{computeChecksum(lastBlock)}
	}
	_, err = o.commitRecord(r, lastBlock)
	return err
}

// truncateLastBlock returns the block that contains offset length, zeroed from
// there on. It returns nil if that block needs no change.
func (o *lockedObject) truncateLastBlock(length uint64) ([]byte, error) {
	if length%blockSize == 0 {
		return nil, nil
	}
	block := make([]byte, blockSize)
	if err := o.readBlockForUpdate(length/blockSize, block); err != nil {
		return nil, err
	}
	removed := block[length%blockSize:]
	if slices.Max(removed) == 0 {
		return nil, nil
	}
	clear(removed)
	return block, nil
}
