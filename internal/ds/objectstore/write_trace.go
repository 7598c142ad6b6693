package objectstore

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// writeTrace describes what the record of a client write has left in its object, so that an undo can recognize it among another mirror's.
type writeTrace struct {
	blocks span
	// fingerprint is that of object.WriteRecord.
	fingerprint uint64
}

func makeWriteTrace(r *record) writeTrace {
	var scratch [256]byte
	content := appendIntegers(scratch[:0], uint64(r.header.writeEpoch), r.firstBlock)
	if len(r.checksums) == 0 {
		content = appendIntegers(content, r.header.Length)
	}
	for _, checksum := range r.checksums {
		content = binary.LittleEndian.AppendUint64(content, checksum)
	}
	return writeTrace{blocks: span{r.firstBlock, r.firstBlock + uint64(len(r.checksums))}, fingerprint: xxh3.Hash(content)}
}

func (t writeTrace) appendEncoding(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(appendIntegers(buffer, t.blocks.start, t.blocks.end-t.blocks.start), t.fingerprint)
}

func decodeWriteTrace(d *decoder) writeTrace {
	return writeTrace{blocks: decodeSpan(d, maxBlockCount), fingerprint: d.readWord()}
}

func (e undoEntry) getWriteRecord() object.WriteRecord {
	return object.WriteRecord{Position: e.position, Fingerprint: e.trace.fingerprint}
}

// ListWrites returns up to object.MaxWriteRecordCount of the latest client writes to an object since its last fence, newest first.
func (s *Store) ListWrites(id object.ID) (writes []object.WriteRecord) {
	for _, entry := range s.listUndoEntries(id) {
		for _, written := range entry.listRecords() {
			if len(writes) == object.MaxWriteRecordCount || written.trace == (writeTrace{}) {
				return writes
			}
			writes = append(writes, written.getWriteRecord())
		}
	}
	return writes
}

// findSharedRecords is undo.FindSharedWrites for records, which are newest first like the result.
func findSharedRecords(records []undoEntry, undo object.Undo) []bool {
	writes := make([]object.WriteRecord, 0, len(records))
	for _, written := range slices.Backward(records) {
		writes = append(writes, written.getWriteRecord())
	}
	isShared := undo.FindSharedWrites(writes)
	slices.Reverse(isShared)
	return isShared
}
