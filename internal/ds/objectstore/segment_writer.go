package objectstore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

const (
	// minPreallocationBytes is the first step of a file's growth.
	minPreallocationBytes = 1 << 20
	// With fewer than ampleSegmentCount segments of free disk space, each later step doubles the file.
	ampleSegmentCount = 128
)

// segmentWriter writes log buffers to segment files, from one goroutine.
//
// The file of segment n+1 durably exists before segment n is written, so
// recovery notices a missing file at the end of the log.
type segmentWriter struct {
	files *segmentFiles
	space *spaceMap

	// file is nil before the first write.
	file           vfs.File
	end            location
	allocatedBytes int64
}

// writeBuffers writes consecutive buffers. It syncs each segment that it leaves.
func (w *segmentWriter) writeBuffers(buffers []*logBuffer) error {
	for len(buffers) > 0 {
		segment := buffers[0].start.getSegment()
		count := 1
		for count < len(buffers) && buffers[count].start.getSegment() == segment {
			count++
		}
		if err := w.writeToSegment(segment, buffers[:count]); err != nil {
			return fmt.Errorf("write segment %d: %w", segment, err)
		}
		buffers = buffers[count:]
	}
	return nil
}

func (w *segmentWriter) writeToSegment(segment segmentID, buffers []*logBuffer) error {
	if segment != w.end.getSegment() {
		if err := w.switchSegment(segment); err != nil {
			return err
		}
	}
	w.end = buffers[len(buffers)-1].getEnd()
	if endOffset := w.end.getFileOffset(); endOffset > w.allocatedBytes {
		target := w.selectFileSize(endOffset)
		if err := preallocate(w.file, w.allocatedBytes, target-w.allocatedBytes); err != nil {
			return err
		}
		w.allocatedBytes = target
	}
	if len(buffers) == 1 {
		return w.writeBuffer(buffers[0])
	}
	// Direct I/O needs several requests in flight to saturate a disk.
	var writes errgroup.Group
	for _, buffer := range buffers {
		writes.Go(func() error { return w.writeBuffer(buffer) })
	}
	return writes.Wait()
}

// selectFileSize returns the size to preallocate for a write that ends at endOffset.
// A file of few extents keeps them in its inode, which saves a disk write in each
// sync, so it takes its full size in the second step unless the disk is almost full.
func (w *segmentWriter) selectFileSize(endOffset int64) int64 {
	segmentBytes := w.space.segmentBlocks * blockSize
	freeBytes := w.space.getTotals().diskFreeBytes
	if w.end.getSegment().isFast() {
		freeBytes = uint64(max(0, w.space.fast.availableBytes.Load()))
		segmentBytes = min(segmentBytes, uint64(endOffset)+max(freeBytes/2, minPreallocationBytes))
	}
	if endOffset > minPreallocationBytes && freeBytes > ampleSegmentCount*segmentBytes {
		return int64(segmentBytes)
	}
	return min(max(2*endOffset, minPreallocationBytes), int64(segmentBytes))
}

func (w *segmentWriter) writeBuffer(buffer *logBuffer) error {
	_, err := w.file.WriteAt(buffer.data[:buffer.length], buffer.start.getFileOffset())
	return err
}

func (w *segmentWriter) switchSegment(segment segmentID) error {
	// Recovery creates the first segment of a run and its successor.
	if w.file != nil {
		if err := errors.Join(w.sync(), w.close()); err != nil {
			return err
		}
		if err := w.files.trimFile(w.end); err != nil {
			return err
		}
		if err := w.files.createFile(segment + 1); err != nil {
			return err
		}
	}
	file, err := w.files.openForWrite(segment)
	if err != nil {
		return err
	}
	w.file = file
	info, err := file.Stat()
	if err != nil {
		return err
	}
	w.allocatedBytes = info.Size()
	return nil
}

func (w *segmentWriter) sync() error {
	if err := w.file.SyncData(); err != nil {
		return fmt.Errorf("sync segment %d: %w", w.end.getSegment(), err)
	}
	return nil
}

func (w *segmentWriter) close() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}
