package journalstore

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

const (
	recordHeaderBytes = 10 * 8
	checksumBytes     = 8
)

var errJournalFull = errors.New("journal generation is full")

// record holds the whole state of an object after a change, so its replay is idempotent.
type record struct {
	id             object.ID
	state          fencing.State
	previousLength uint64
	firstBlock     uint64
	checksums      []uint64
	// data is empty if the blocks are already durable in the object's file.
	data []byte
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func getInteger(buffer []byte, index int) uint64 { return binary.LittleEndian.Uint64(buffer[8*index:]) }

func (r *record) getSize() int {
	return recordHeaderBytes + checksumBytes*len(r.checksums) + len(r.data)
}

// encodeInto fills buffer, and points r.data into it. seed ties the record to its position.
func (r *record) encodeInto(buffer []byte, seed uint64) {
	header := appendIntegers(buffer[:0], 0, uint64(r.id.File), uint64(r.id.Serial), uint64(r.state.MinimumEpoch),
		uint64(r.state.Presence), r.state.Length, r.previousLength, r.firstBlock, uint64(len(r.checksums)), uint64(len(r.data)))
	header = appendIntegers(header, r.checksums...)
	binary.LittleEndian.PutUint64(header, xxh3.HashSeed(header[8:], seed))
	r.data = buffer[len(header) : len(header)+copy(buffer[len(header):], r.data)]
}

// decodeRecord returns nil unless buffer starts with an intact record.
func decodeRecord(buffer []byte, seed uint64) *record {
	if len(buffer) < recordHeaderBytes {
		return nil
	}
	blockCount, dataBytes := getInteger(buffer, 8), getInteger(buffer, 9)
	headerBytes := recordHeaderBytes + checksumBytes*blockCount
	if blockCount > MaxWriteBytes/blockSize+1 || (dataBytes != 0 && dataBytes != blockCount*blockSize) ||
		headerBytes+dataBytes > uint64(len(buffer)) || getInteger(buffer, 0) != xxh3.HashSeed(buffer[8:headerBytes], seed) {
		return nil
	}
	r := &record{
		id: decodeID(buffer[8:]), state: decodeState(buffer[24:]), previousLength: getInteger(buffer, 6),
		firstBlock: getInteger(buffer, 7), data: buffer[headerBytes : headerBytes+dataBytes],
	}
	for i := range int(blockCount) {
		r.checksums = append(r.checksums, getInteger(buffer[recordHeaderBytes:], i))
		if dataBytes > 0 && computeChecksum(getBlockAt(r.data, i)) != r.checksums[i] {
			return nil
		}
	}
	return r
}

func decodeID(buffer []byte) object.ID {
	return object.ID{File: object.FileID(getInteger(buffer, 0)), Serial: object.Epoch(getInteger(buffer, 1))}
}

func decodeState(buffer []byte) fencing.State {
	return fencing.State{
		MinimumEpoch: object.Epoch(getInteger(buffer, 0)), Presence: fencing.Presence(getInteger(buffer, 1)), Length: getInteger(buffer, 2),
	}
}

func makeRecordSeed(generation, recordIndex uint64) uint64 { return generation<<32 | recordIndex }

// journal group-commits records. Generation g uses file and buffer g%2, and is
// wholly durable before generation g+1 starts. Each group starts a new block.
type journal struct {
	store *Store
	files [2]vfs.File
	// buffers mirror the files. Dirty blocks point into them.
	buffers [2][]byte

	mutex       sync.Mutex
	syncEnded   sync.Cond
	generation  uint64
	recordCount uint64
	// end is the offset of the next record, and groupStart that of the next group.
	end, groupStart int
	// appendedCount and durableCount count the records of all generations.
	appendedCount, durableCount uint64
	isSyncing, isFull           bool
	changedObjects              []*storedObject
}

func newJournal(s *Store) *journal {
	j := &journal{store: s}
	j.syncEnded.L = &j.mutex
	for i := range j.buffers {
		j.buffers[i] = allocateAligned(s.config.JournalBytes)
	}
	return j
}

// appendRecord requires o.mutex. It returns the record's generation.
func (j *journal) appendRecord(o *storedObject, r *record) (uint64, error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.store.lifetime.Err() != nil {
		return 0, context.Cause(j.store.lifetime)
	}
	free := j.buffers[j.generation%2][j.end:]
	if j.isFull = j.isFull || r.getSize() > len(free); j.isFull {
		return 0, errJournalFull
	}
	r.encodeInto(free, makeRecordSeed(j.generation, j.recordCount))
	j.end += r.getSize()
	j.recordCount++
	j.appendedCount++
	if o.listedGeneration != j.generation {
		o.listedGeneration = j.generation
		j.changedObjects = append(j.changedObjects, o)
	}
	return j.generation, nil
}

// sync waits until all appended records are durable. One caller writes for its whole group.
func (j *journal) sync() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for target := j.appendedCount; j.durableCount < target && j.store.lifetime.Err() == nil; {
		if j.isSyncing {
			j.syncEnded.Wait()
			continue
		}
		j.end = int(countBlocks(uint64(j.end))) * blockSize
		file, start, count := j.files[j.generation%2], j.groupStart, j.appendedCount
		group := j.buffers[j.generation%2][start:j.end]
		j.groupStart, j.isSyncing = j.end, true
		j.mutex.Unlock()
		_, err := file.WriteAt(group, int64(start))
		if err == nil {
			err = file.SyncData()
		}
		j.mutex.Lock()
		if j.store.stopOnError(err) == nil {
			j.durableCount = count
		}
		j.isSyncing = false
		j.syncEnded.Broadcast()
	}
	return context.Cause(j.store.lifetime)
}

func (j *journal) needsSwitch() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.isFull
}

// startGeneration requires a full and durable generation. It returns that one, with its objects.
func (j *journal) startGeneration() (previous uint64, changedObjects []*storedObject) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	previous, changedObjects = j.generation, j.changedObjects
	j.generation++
	j.recordCount, j.end, j.groupStart, j.isFull, j.changedObjects = 0, 0, 0, false, nil
	return previous, changedObjects
}

func (j *journal) close() (err error) {
	for _, file := range j.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
