package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

const (
	segmentsName     = "segments"
	maxOpenReaders   = 128
	maxRecycledFiles = 2
)

// segmentFiles is the directory of segment files.
type segmentFiles struct {
	fileSystem vfs.FS
	meter      *diskMeter
	directory  string
	// fastDirectory has the fast segments of a hybrid store, and is otherwise empty.
	fastDirectory string
	// lastReusedSegment is the latest segment that was made from a recycled file.
	lastReusedSegment atomic.Uint64
	// newestSegment is the log segment whose file was created last.
	newestSegment atomic.Uint64

	mutex sync.Mutex
	// readerBySegment is nil after close.
	readerBySegment map[segmentID]*segmentReader
	// recycled are dead segments whose files await reuse. Overwriting a file
	// needs no metadata update, which makes its syncs cheaper.
	recycled []segmentID
}

// segmentReader is a shared descriptor that reads through the page cache.
type segmentReader struct {
	file           vfs.File
	referenceCount atomic.Int32
}

func (r *segmentReader) release() {
	if r.referenceCount.Add(-1) == 0 {
		_ = r.file.Close()
	}
}

func newSegmentFiles(meter *diskMeter, directory string) *segmentFiles {
	return &segmentFiles{fileSystem: meter, meter: meter, directory: directory, readerBySegment: map[segmentID]*segmentReader{}}
}

func (f *segmentFiles) getDirectory(segment segmentID) string {
	if segment.isFast() {
		return f.fastDirectory
	}
	return f.directory
}

// isOnLogDevice reports whether the file of segment could become that of a new log segment.
func (f *segmentFiles) isOnLogDevice(segment segmentID) bool {
	return f.fastDirectory == "" || segment.isFast()
}

func (f *segmentFiles) getPath(segment segmentID) string {
	return f.fileSystem.PathJoin(f.getDirectory(segment), fmt.Sprintf("%011x", uint64(segment)))
}

// listSegments returns the segments that have a file, in order.
func (f *segmentFiles) listSegments() ([]segmentID, error) { return f.listAllFiles("") }

// listAllFiles is listSegments for the files whose names end with suffix.
func (f *segmentFiles) listAllFiles(suffix string) ([]segmentID, error) {
	segments, err := f.listFiles(f.directory, suffix)
	if err != nil || f.fastDirectory == "" {
		return segments, err
	}
	fastSegments, err := f.listFiles(f.fastDirectory, suffix)
	return append(segments, fastSegments...), err
}

func (f *segmentFiles) listFiles(directory, suffix string) ([]segmentID, error) {
	names, err := f.fileSystem.List(directory)
	segments := make([]segmentID, 0, len(names))
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(digits, 16, 64-segmentShift); err == nil && hasSuffix {
			segments = append(segments, segmentID(number))
		}
	}
	slices.Sort(segments)
	return segments, err
}

// createFile durably creates the file of a segment, from a recycled one if possible.
func (f *segmentFiles) createFile(segment segmentID) error {
	if !f.isOnLogDevice(segment) {
		return errors.Join(f.syncFile(segment), durabledir.Sync(f.fileSystem, f.directory))
	}
	if dead, isFound := f.takeRecycled(); isFound {
		f.lastReusedSegment.Store(uint64(segment))
		if err := f.fileSystem.Rename(f.getPath(dead), f.getPath(segment)); err != nil {
			return err
		}
	} else if err := f.syncFile(segment); err != nil {
		return err
	}
	f.newestSegment.Store(uint64(segment))
	return durabledir.Sync(f.fileSystem, f.getDirectory(segment))
}

// createFirstFiles precedes the first write of a segmentWriter, which goes to segment.
func (f *segmentFiles) createFirstFiles(segment segmentID) error {
	if err := f.createFile(segment); err != nil {
		return err
	}
	return f.createFile(segment + 1)
}

// checkPresence detects a directory that was emptied or unmounted under the
// store. Writes to an open descriptor would still succeed, and be lost.
func (f *segmentFiles) checkPresence() error {
	newest := f.newestSegment.Load()
	if _, err := f.fileSystem.Stat(f.getPath(segmentID(newest))); err != nil && newest == f.newestSegment.Load() {
		return fmt.Errorf("the file of the newest segment %d is inaccessible: %w", newest, err)
	}
	if f.fastDirectory == "" {
		return nil
	}
	_, err := f.fileSystem.Stat(f.directory)
	return err
}

// syncFile syncs the file of a segment, which it creates if absent.
func (f *segmentFiles) syncFile(segment segmentID) error {
	file, err := f.openForWrite(segment)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// trimFile returns the preallocated space after end to the file system. The space map does not
// count that space, so only a small share of a file may remain, which keeps the file whole for recycling.
func (f *segmentFiles) trimFile(end location) error {
	file, err := f.openForWrite(end.getSegment())
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && file.Fd() != vfs.InvalidFd && info.Size() > end.getFileOffset()+min(maxFrameBytes, info.Size()/64) {
		err = unix.Ftruncate(int(file.Fd()), end.getFileOffset())
	}
	return errors.Join(err, file.Close())
}

// punchHoles durably returns the space of holes to the file system. They then read as zeros.
func (f *segmentFiles) punchHoles(segment segmentID, holes holeList) (err error) {
	file, err := f.openForWrite(segment)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	for _, hole := range holes {
		bytes := hole.scaleUp(blockSize)
		if err := changeAllocation(file, mode, int64(bytes.start), int64(bytes.end-bytes.start)); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (f *segmentFiles) takeRecycled() (segmentID, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.recycled) == 0 {
		return 0, false
	}
	segment := f.recycled[0]
	f.recycled = f.recycled[1:]
	return segment, true
}

// removeFile removes a dead segment's file, or keeps it for reuse.
func (f *segmentFiles) removeFile(segment segmentID, mayRecycle bool) error {
	_, err := f.fileSystem.Stat(f.getPath(segment))
	isMissing := errors.Is(err, fs.ErrNotExist)
	f.mutex.Lock()
	f.evictReader(segment)
	isRecycled := mayRecycle && f.isOnLogDevice(segment) && !isMissing && len(f.recycled) < maxRecycledFiles
	if isRecycled {
		f.recycled = append(f.recycled, segment)
	}
	f.mutex.Unlock()
	if isRecycled || isMissing {
		return nil
	}
	return f.fileSystem.Remove(f.getPath(segment))
}

func (f *segmentFiles) removeRecycledFiles() error {
	for {
		segment, isFound := f.takeRecycled()
		if !isFound {
			return nil
		}
		if err := f.removeFile(segment, false); err != nil {
			return err
		}
	}
}

func (f *segmentFiles) openForWrite(segment segmentID) (vfs.File, error) {
	return f.fileSystem.OpenReadWrite(f.getPath(segment), vfs.WriteCategoryUnspecified, directOption{})
}

func (f *segmentFiles) openDirect(segment segmentID) (vfs.File, error) {
	return f.fileSystem.Open(f.getPath(segment), directOption{})
}

// directOption bypasses the page cache. A file system without O_DIRECT keeps
// buffered I/O, which is slower and equally durable.
type directOption struct{}

func (directOption) Apply(file vfs.File) {
	if file.Fd() == vfs.InvalidFd {
		return
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		// A failed sync leaves clean pages that the disk lacks. A replay or a scrub must not trust them.
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}

// preallocate reserves and extends the file over a byte range, where the file system can.
func preallocate(file vfs.File, offset, length int64) error {
	if err := changeAllocation(file, 0, offset, length); !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	return nil
}

// changeAllocation is fallocate(2). It returns EOPNOTSUPP for a file without a descriptor.
func changeAllocation(file vfs.File, mode uint32, offset, length int64) error {
	for file.Fd() != vfs.InvalidFd {
		if err := unix.Fallocate(int(file.Fd()), mode, offset, length); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return unix.EOPNOTSUPP
}

// readPadded fills buffer from start, with zeros beyond the end of the file.
func readPadded(file vfs.File, buffer []byte, start location) error {
	count, err := file.ReadAt(buffer, start.getFileOffset())
	if errors.Is(err, io.EOF) {
		clear(buffer[count:])
		return nil
	}
	return err
}

// readDirect reads at most maxFrameBytes from the disk itself.
func (f *segmentFiles) readDirect(start location, buffer []byte) error {
	file, err := f.openDirect(start.getSegment())
	if err != nil {
		return err
	}
	defer file.Close()
	aligned := getFrameBuffer()
	defer frameBufferPool.Put(aligned)
	err = readPadded(file, aligned[:len(buffer)], start)
	copy(buffer, aligned[:])
	return err
}

// readCached reads through the page cache, which keeps hot blocks in memory.
func (f *segmentFiles) readCached(start location, buffer []byte) error {
	reader, err := f.acquireReader(start.getSegment())
	if err != nil {
		return err
	}
	defer reader.release()
	return readPadded(reader.file, buffer, start)
}

// prefetchBlocks starts to fill the page cache. The read that follows reports any error.
func (f *segmentFiles) prefetchBlocks(start location, blockCount int) {
	if reader, err := f.acquireReader(start.getSegment()); err == nil {
		_ = reader.file.Prefetch(start.getFileOffset(), int64(blockCount)*blockSize)
		reader.release()
	}
}

func (f *segmentFiles) acquireReader(segment segmentID) (*segmentReader, error) {
	f.mutex.Lock()
	reader := f.readerBySegment[segment]
	if reader != nil {
		reader.referenceCount.Add(1)
	}
	f.mutex.Unlock()
	if reader != nil {
		return reader, nil
	}
	file, err := f.fileSystem.Open(f.getPath(segment))
	if err != nil {
		return nil, err
	}
	reader = &segmentReader{file: file}
	reader.referenceCount.Add(1)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.readerBySegment == nil || f.readerBySegment[segment] != nil {
		return reader, nil
	}
	// Map iteration order makes the eviction random.
	for victim := range f.readerBySegment {
		if len(f.readerBySegment) < maxOpenReaders {
			break
		}
		f.evictReader(victim)
	}
	reader.referenceCount.Add(1)
	f.readerBySegment[segment] = reader
	return reader, nil
}

// evictReader requires f.mutex.
func (f *segmentFiles) evictReader(segment segmentID) {
	if reader := f.readerBySegment[segment]; reader != nil {
		delete(f.readerBySegment, segment)
		reader.release()
	}
}

func (f *segmentFiles) close() error {
	f.mutex.Lock()
	for segment := range f.readerBySegment {
		f.evictReader(segment)
	}
	f.readerBySegment = nil
	f.mutex.Unlock()
	return f.removeRecycledFiles()
}
