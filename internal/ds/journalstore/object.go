package journalstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

// An object's file is a sequence of chunks: a metadata block with the
// checksums, then chunkBlocks data blocks. Chunk 0 also has the object's state.
const (
	blockSize      = 4096
	chunkBlocks    = 256
	stateOffset    = chunkBlocks * checksumBytes
	holeChecksum   = 0
	fileNameFormat = "%x-%x"
)

// dirtyBlock is a block that is in the journal, and not yet in the object's file.
type dirtyBlock struct {
	data       []byte
	generation uint64
}

type storedObject struct {
	id object.ID
	// fileMutex keeps a checkpoint from recreating a removed file.
	fileMutex sync.Mutex
	// hasFile is true if the file may exist, and hasDurableName if it survives a crash.
	hasFile, hasDurableName atomic.Bool

	mutex       sync.RWMutex
	state       fencing.State
	checksums   []uint64
	dirtyBlocks map[uint64]dirtyBlock
	dirtyChunks map[uint64]struct{}
	// reservedBlockCount blocks may be referenced, or be written by a checkpoint
	// in progress. Only the blocks after them can bypass the journal.
	reservedBlockCount uint64
	// listedGeneration is the latest generation with a record of the object.
	listedGeneration uint64
}

func countBlocks(length uint64) uint64 { return (length + blockSize - 1) / blockSize }

func countChunks(blockCount uint64) uint64 { return (blockCount + chunkBlocks - 1) / chunkBlocks }

func getBlockAt(data []byte, index int) []byte { return data[index*blockSize:][:blockSize] }

func getBlockOffset(block uint64) int64 { return int64(block+block/chunkBlocks+1) * blockSize }

func getChunkOffset(chunk uint64) int64 { return int64(chunk) * (chunkBlocks + 1) * blockSize }

func getFileBytes(length uint64) int64 {
	return int64(countBlocks(length)+countChunks(countBlocks(length))) * blockSize
}

// computeChecksum never returns holeChecksum.
func computeChecksum(block []byte) uint64 { return xxh3.Hash(block) | 1 }

func computeChecksums(data []byte) []uint64 {
	checksums := make([]uint64, len(data)/blockSize)
	for i := range checksums {
		checksums[i] = computeChecksum(getBlockAt(data, i))
	}
	return checksums
}

// resize drops blocks or adds holes.
func (o *storedObject) resize(blockCount uint64) {
	previous := uint64(len(o.checksums))
	for block := blockCount; block < previous; block++ {
		delete(o.dirtyBlocks, block)
	}
	for block := previous; block < blockCount; block++ {
		o.checksums = append(o.checksums, holeChecksum)
		o.dirtyChunks[block/chunkBlocks] = struct{}{}
	}
	o.checksums = o.checksums[:blockCount]
	o.reservedBlockCount = max(o.reservedBlockCount, blockCount)
}

// applyRecord serves both new and replayed records. In a replay the file may be
// newer than r, so the object first returns to the length that r started from.
func (s *Store) applyRecord(o *storedObject, r *record, generation uint64) {
	if o.dirtyBlocks == nil {
		o.dirtyBlocks, o.dirtyChunks = map[uint64]dirtyBlock{}, map[uint64]struct{}{}
	}
	if r.state.Length != o.state.Length {
		s.usedBytes.Add(getFileBytes(r.state.Length) - getFileBytes(o.state.Length))
	}
	o.state = r.state
	o.resize(countBlocks(r.previousLength))
	o.resize(countBlocks(r.state.Length))
	for i, checksum := range r.checksums {
		block := r.firstBlock + uint64(i)
		o.checksums[block] = checksum
		o.dirtyChunks[block/chunkBlocks] = struct{}{}
		if len(r.data) > 0 {
			o.dirtyBlocks[block] = dirtyBlock{getBlockAt(r.data, i), generation}
		}
	}
	if o.state.Presence == fencing.Deleted {
		o.checksums, o.dirtyBlocks, o.dirtyChunks = nil, nil, nil
	}
}

func (o *storedObject) isHole(block uint64) bool {
	return block >= uint64(len(o.checksums)) || o.checksums[block] == holeChecksum
}

func (o *storedObject) isInFile(block uint64) bool {
	return !o.isHole(block) && o.dirtyBlocks[block].data == nil
}

// readBlocks requires o.mutex.
func (s *Store) readBlocks(o *storedObject, block uint64, destination []byte) error {
	for len(destination) > 0 {
		count := uint64(1)
		switch {
		case o.isHole(block):
			clear(destination[:blockSize])
		case !o.isInFile(block):
			copy(destination, o.dirtyBlocks[block].data)
		default:
			for count < uint64(len(destination))/blockSize && (block+count)%chunkBlocks != 0 && o.isInFile(block+count) {
				count++
			}
			extent := destination[:count*blockSize]
			err := s.readExtent(o, block, extent)
			if errors.Is(err, ErrDamaged) {
				// Readahead that races with a direct write can leave a stale page in the page cache.
				aligned := allocateAligned(len(extent))
				err = s.readExtent(o, block, aligned, directOption{})
				copy(extent, aligned)
			}
			if err != nil {
				return err
			}
		}
		block, destination = block+count, destination[count*blockSize:]
	}
	return nil
}

func (s *Store) readExtent(o *storedObject, block uint64, extent []byte, options ...vfs.OpenOption) error {
	s.descriptors <- struct{}{}
	defer func() { <-s.descriptors }()
	file, err := s.config.FileSystem.Open(s.getObjectPath(o.id), options...)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := readPadded(file, extent, getBlockOffset(block)); err != nil {
		return err
	}
	for i := range len(extent) / blockSize {
		if computeChecksum(getBlockAt(extent, i)) != o.checksums[block+uint64(i)] {
			return fmt.Errorf("object %v, block %d: %w", o.id, block+uint64(i), ErrDamaged)
		}
	}
	return nil
}

// readPadded fills buffer, with zeros beyond the end of the file.
func readPadded(file vfs.File, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		clear(buffer[count:])
		return nil
	}
	return err
}

// fileBlock is a block and its offset in an object's file.
type fileBlock struct {
	offset int64
	data   []byte
}

var stagingPool = sync.Pool{New: func() any {
	buffer := allocateAligned(MaxWriteBytes)
	return &buffer
}}

// writeFile writes blocks, which are sorted, with one call for each run, and syncs the file.
func (s *Store) writeFile(o *storedObject, blocks []fileBlock) error {
	staging := stagingPool.Get().(*[]byte)
	defer stagingPool.Put(staging)
	return s.modifyFile(o, func(file vfs.File) error {
		for len(blocks) > 0 {
			start, run := blocks[0].offset, (*staging)[:0]
			for len(blocks) > 0 && blocks[0].offset == start+int64(len(run)) && len(run) < len(*staging) {
				run, blocks = append(run, blocks[0].data...), blocks[1:]
			}
			if _, err := file.WriteAt(run, start); err != nil {
				return err
			}
		}
		return file.SyncData()
	})
}

func (s *Store) modifyFile(o *storedObject, modify func(vfs.File) error) error {
	s.descriptors <- struct{}{}
	defer func() { <-s.descriptors }()
	o.hasFile.Store(true)
	file, err := s.config.FileSystem.OpenReadWrite(s.getObjectPath(o.id), vfs.WriteCategoryUnspecified, directOption{})
	if err != nil {
		return err
	}
	return errors.Join(modify(file), file.Close())
}

// appendToFile makes unreferenced blocks durable before the record that references them.
func (s *Store) appendToFile(o *storedObject, firstBlock uint64, data []byte) error {
	blocks := make([]fileBlock, len(data)/blockSize)
	for i := range blocks {
		blocks[i] = fileBlock{getBlockOffset(firstBlock + uint64(i)), getBlockAt(data, i)}
	}
	if err := s.writeFile(o, blocks); err != nil || o.hasDurableName.Load() {
		return err
	}
	err := durabledir.Sync(s.config.FileSystem, s.getPath(objectsName))
	o.hasDurableName.Store(err == nil)
	return err
}

func (s *Store) removeFile(o *storedObject) error {
	o.fileMutex.Lock()
	defer o.fileMutex.Unlock()
	if !o.hasFile.Swap(false) {
		return nil
	}
	if err := s.config.FileSystem.Remove(s.getObjectPath(o.id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Store) getPath(name string) string {
	return s.config.FileSystem.PathJoin(s.config.Directory, name)
}

func (s *Store) getObjectPath(id object.ID) string {
	return s.getPath(fmt.Sprintf(objectsName+"/"+fileNameFormat, uint64(id.File), uint64(id.Serial)))
}

// directOption bypasses the page cache, where the file system can.
type directOption struct{}

func (directOption) Apply(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
}

func allocateAligned(length int) []byte {
	buffer := make([]byte, length+blockSize)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%blockSize:][:length]
}
