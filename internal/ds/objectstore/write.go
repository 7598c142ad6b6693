package objectstore

import (
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Write stores data at offset, creating and extending the object as needed. It
// is visible at once, and durable after the next Sync. A crash keeps or drops
// each aligned block as a whole, together with its share of the written range
// that isPartial records. An access of mode Write counts as a client write.
//
// Write waits while the store is full of dead blocks that can be reclaimed.
// It returns ErrDamaged if it would keep some bytes of a damaged block, and ErrUnconfirmed at a limit of the undo log.
func (s *Store) Write(id object.ID, access fencing.Access, offset uint64, data []byte, isPartial bool) error {
	if access.Mode == fencing.Read {
		return fmt.Errorf("write to object %v with a read access: %w", id, ErrInvalid)
	}
	bytes, err := checkRange(offset, uint64(len(data)))
	if err != nil {
		return err
	}
	spaceError := s.waitForSpace()
	// The log holds whole blocks.
	queuedBytes := int(bytes.scaleDown(blockSize).end-offset/blockSize) * blockSize
	var extents []*extent
	if spaceError == nil {
		if extents, err = s.prewriteStream(id, offset, data); err != nil {
			return err
		} else if extents != nil {
			defer s.extents.releaseExtents(extents)
			queuedBytes = blockSize
		}
	}
	if err := s.admitData(queuedBytes); err != nil {
		return err
	}
	defer s.finishData(queuedBytes)
	o, err := s.admitAccess(id, access, lockExclusive)
	if err != nil {
		return err
	}
	defer o.unlock()
	if spaceError != nil {
		return spaceError
	}
	o.prewritten = extents
	return o.writeRange(access, bytes, data, isPartial)
}

// writeRange stores data, which fills bytes, in an object that admits access.
func (o *lockedObject) writeRange(access fencing.Access, bytes span, data []byte, isPartial bool) error {
	if access.Mode == fencing.Write {
		if err := o.store.admitWrite(o.id, bytes.start/blockSize < countBlocks(o.entry.header.Length)); err != nil {
			return err
		}
	}
	o.store.idleTickCount.Store(0)
	offset := bytes.start
	header := o.entry.header
	header.State = header.ApplyWrite(access.Epoch, 0)
	header.hasWrittenRanges = header.hasWrittenRanges || isPartial
	if access.Mode == fencing.Write {
		if header.writeEpoch != access.Epoch {
			header.writeEpoch, header.writeCount = access.Epoch, 0
		}
		header.writeCount++
		header.prefix = getPrefixAfterWrite(header.prefix, access.Epoch, isPartial)
		header.writeTime = o.store.ReadClock().UnixNano()
	}
	if bytes.isEmpty() {
		_, err := o.commitRecord(record{header: header})
		return err
	}
	for !bytes.isEmpty() {
		chunk := span{bytes.start, min(bytes.end, (bytes.start/blockSize+maxRecordBlocks)*blockSize)}
		header.State = header.ApplyWrite(access.Epoch, chunk.end)
		r := record{header: header}
		if isPartial {
			r.writtenBytes = chunk
		}
		var err error
		if chunkData := data[chunk.start-offset : chunk.end-offset]; access.Mode == fencing.Copy && header.hasFamily() {
			err = o.writeDeduplicated(r, chunk, chunkData)
		} else {
			err = o.writeChunk(r, chunk, chunkData)
		}
		if errors.Is(err, ErrDamaged) && access.Mode == fencing.Copy {
			return errors.Join(err, o.discardUnreadableBlocks(chunk.scaleDown(blockSize)))
		} else if err != nil {
			return err
		}
		bytes.start = chunk.end
	}
	return nil
}

// getPrefixAfterWrite returns the prefix after a client write with epoch. The kind of its
// handle tells whether the metadata server counted the object as complete at that grant.
func getPrefixAfterWrite(prefix object.CurrentPrefix, epoch object.Epoch, isPartial bool) object.CurrentPrefix {
	switch {
	case !isPartial:
		return object.NewWholePrefix(epoch)
	case prefix.IsWhole() || !prefix.IsKnown():
		return object.CurrentPrefix{Epoch: epoch}
	}
	return prefix // It is the progress of a copy.
}

// Commit checks access, then makes all earlier changes durable.
func (s *Store) Commit(id object.ID, access fencing.Access) error {
	if _, err := s.CheckAccess(id, access); err != nil {
		return err
	}
	return s.Sync()
}

// writeChunk commits r with data, which fills bytes and touches at most maxRecordBlocks blocks.
func (o *lockedObject) writeChunk(r record, bytes span, data []byte) (err error) {
	var head, tail []byte
	if headOffset := bytes.start % blockSize; headOffset != 0 {
		count := min(blockSize-headOffset, uint64(len(data)))
		if head, err = o.mergeBlock(bytes.start, data[:count]); err != nil {
			return err
		}
		data = data[count:]
	}
	if count := len(data) % blockSize; count != 0 {
		if tail, err = o.mergeBlock(bytes.end-uint64(count), data[len(data)-count:]); err != nil {
			return err
		}
		data = data[:len(data)-count]
	}

	r.firstBlock = bytes.start / blockSize
	r.checksums = make([]uint64, 0, (len(head)+len(data)+len(tail))/blockSize)
	for _, part := range [...][]byte{head, data, tail} {
		for i := range len(part) / blockSize {
			r.checksums = append(r.checksums, computeChecksum(getBlockAt(part, i)))
		}
	}
	dataStart, err := o.commitRecord(r, head, data, tail)
	if err == nil && bytes.end%blockSize != 0 {
		if tail == nil {
			tail = head
		}
		o.lock.tailBlock, o.lock.tailLocation = (*[blockSize]byte)(tail), dataStart+location(len(r.checksums)-1)
	}
	return err
}

// mergeBlock returns a copy of the block that contains offset, with data written at offset.
func (o *lockedObject) mergeBlock(offset uint64, data []byte) ([]byte, error) {
	block := make([]byte, blockSize)
	blockStart := offset - offset%blockSize
	existing := span{blockStart, min(blockStart+blockSize, o.entry.header.Length)}
	if !existing.isEmpty() && (offset > existing.start || offset+uint64(len(data)) < existing.end) {
		if err := o.readBlockForUpdate(offset/blockSize, block); err != nil {
			return nil, err
		}
	}
	copy(block[offset-blockStart:], data)
	return block, nil
}

// readBlockForUpdate reads one block under the exclusive lock.
func (o *lockedObject) readBlockForUpdate(block uint64, destination []byte) error {
	current, err := o.getPage(block / pageBlocks)
	if err != nil {
		return err
	}
	if pointer := current.getPointer(block); pointer.isStored() && pointer.location == o.lock.tailLocation {
		copy(destination, o.lock.tailBlock[:])
		return nil
	}
	if o.isImmediate {
		return ErrWouldWait
	}
	failures, err := o.store.readPageBlocks(current, block, destination, o.store.files.readCached)
	if err != nil || len(failures) == 0 {
		return err
	}
	if isRestored, err := o.markDamaged(failures); err != nil {
		return err
	} else if isRestored {
		return o.readBlockForUpdate(block, destination)
	}
	return newDamagedError(o.id, failures)
}
