package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// chunkSize is the unit of reads and writes, in bytes.
const chunkSize = 1 << 20

// MaxProgressBytes limits the argument of Options.ReportProgress for data that is read and written, unlike a clone or a skipped hole.
const MaxProgressBytes = chunkSize

// blockSize is the alignment of the holes at both ends of a chunk, in bytes.
const blockSize = 4 << 10

var (
	chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}
	zeroBlock [blockSize]byte
)

// writeMode is how the content of a file reaches its target.
type writeMode int

const (
	// writeSparse is for an empty file. It leaves holes for the zeros at both ends of each chunk.
	writeSparse writeMode = iota
	// writeStream only writes, to a pipe or a device.
	writeStream
)

// copyFile copies anything but a directory.
func (c *copier) copyFile(ctx context.Context, source, target entry) error {
	if c.isCurrent(source, target) && !c.wouldChangeOtherNames(ctx, source, target) {
		return c.skipCurrent(ctx, source, target)
	}
	var err error
	var byteCount int64
	switch fileType := source.info.Mode().Type(); {
	case fileType.IsRegular() || !c.options.IsRecursive:
		byteCount, err = c.copyContent(ctx, source, target)
	case fileType == fs.ModeSymlink || fileType == fs.ModeNamedPipe:
		err = c.copySpecialFile(ctx, source, target)
	default:
		err = fmt.Errorf("cannot copy %s: it is a device or a socket", source.Path)
	}
	if err == nil {
		c.updateSummary(func(summary *Summary) {
			summary.FileCount++
			summary.ByteCount += uint64(byteCount)
		})
	}
	return err
}

// copySpecialFile recreates a symbolic link or a FIFO.
func (c *copier) copySpecialFile(ctx context.Context, source, target entry) error {
	// An update would skip a file that was interrupted before its attributes were set, so the name comes last.
	output := &outputFile{Location: makeTemporaryLocation(target.Location), targetPath: target.Path}
	create := func() error { return target.FileSystem.Mkfifo(ctx, output.Path, source.info.Mode()) }
	if source.info.Mode().Type() == fs.ModeSymlink {
		linkTarget, err := source.FileSystem.Readlink(ctx, source.Path)
		if err != nil {
			return err
		}
		create = func() error { return target.FileSystem.Symlink(ctx, linkTarget, output.Path) }
	}
	defer output.removeUnpublished(ctx)
	if err := create(); err != nil {
		return fmt.Errorf("copy %s to %s: %w", source.Path, target.Path, err)
	}
	attributeErr := c.copyAttributes(ctx, source, output.Location)
	if err := c.checkReplacement(ctx, source, target, output, attributeErr); err != nil {
		return fmt.Errorf("copy %s to %s: %w", source.Path, target.Path, errors.Join(attributeErr, err))
	}
	return errors.Join(attributeErr, output.publish(ctx))
}

// openEntry opens an existing file. The end of ctx also ends a wait for the other side of a local FIFO.
func openEntry(ctx context.Context, existing entry, flag int) (File, error) {
	if existing.info.Mode().Type() != fs.ModeNamedPipe {
		return existing.FileSystem.Open(ctx, existing.Path, flag, 0)
	}
	var file File
	result := make(chan error, 1)
	go func() {
		var err error
		if file, err = existing.FileSystem.Open(ctx, existing.Path, flag, 0); err == nil {
			context.AfterFunc(ctx, func() { _ = file.Close() })
		}
		result <- err
	}()
	select {
	case err := <-result:
		return file, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// openKeepingAccessTime opens a file for reading. Linux keeps the atime only for its owner and for root.
func openKeepingAccessTime(ctx context.Context, existing entry) (File, error) {
	file, err := openEntry(ctx, existing, os.O_RDONLY|syscall.O_NOATIME)
	if errors.Is(err, syscall.EPERM) {
		return openEntry(ctx, existing, os.O_RDONLY)
	}
	return file, err
}

// openSource keeps the atime for the repetition of an interrupted import. A copy
// from the cluster counts as a read, so that a purge by atime spares the inputs of jobs.
func (c *copier) openSource(ctx context.Context, source entry) (File, error) {
	if _, isLocal := source.FileSystem.(Local); isLocal && c.options.IsArchive {
		return openKeepingAccessTime(ctx, source)
	}
	return openEntry(ctx, source, os.O_RDONLY)
}

func (c *copier) copyContent(ctx context.Context, source, target entry) (int64, error) {
	input, err := c.openSource(ctx, source)
	if err != nil {
		return 0, err
	}
	defer input.Close()
	byteCount, err := c.writeTarget(ctx, input, source, target)
	if err != nil {
		return 0, fmt.Errorf("copy %s to %s: %w", source.Path, target.Path, err)
	}
	return byteCount, nil
}

func (c *copier) writeTarget(ctx context.Context, input io.Reader, source, target entry) (int64, error) {
	if target.info != nil && target.info.Mode().IsRegular() {
		defer c.lockTarget(target)()
	}
	output, err := c.openOutput(ctx, source, target)
	if err != nil {
		return 0, err
	}
	defer output.removeUnpublished(ctx)
	byteCount, err := c.cloneContent(ctx, input, output.file, source.info.Size())
	if errors.Is(err, syscall.EXDEV) {
		byteCount, err = c.copyChunks(ctx, input, output.file, output.mode)
	}
	needsAttributes := output.mode != writeStream && source.info.Mode().IsRegular()
	var attributeErr error
	// The attributes of an open file share the request that commits its data. Only a temporary
	// file can use that: if the close fails, the target must not look up to date.
	if opened, isRemote := output.file.(remoteFile); isRemote && err == nil && needsAttributes && output.Path != output.targetPath {
		attributeErr = c.copyAttributes(ctx, source, opened.getLocation())
		needsAttributes = false
	}
	if err := cmp.Or(err, output.file.Close()); err != nil {
		return 0, err
	}
	markerErr := output.marker.removeXattr(ctx)
	if needsAttributes {
		attributeErr = c.copyAttributes(ctx, source, output.Location)
	}
	if err = c.checkReplacement(ctx, source, target, output, attributeErr); err == nil {
		err = output.publish(ctx)
	}
	// A local file system may lack xattrs, and then keeps the marker of an earlier file with this name.
	if err == nil && output.mode != writeStream && (output.marker != overwriteMarker{} || target.FileSystem == Local{}) {
		removeMarkerFile(ctx, target.Location)
	}
	return byteCount, errors.Join(markerErr, attributeErr, err)
}

// lockTarget waits until no other worker writes the existing file target, under any name.
func (c *copier) lockTarget(target entry) (unlock func()) {
	key, done := [2]uint64{target.getIdentity().Device, target.getIdentity().Inode}, make(chan struct{})
	for {
		holderDone, isLocked := c.targetLocks.LoadOrStore(key, done)
		if !isLocked {
			return func() {
				c.targetLocks.Delete(key)
				close(done)
			}
		}
		<-holderDone.(chan struct{})
	}
}

// cloneContent returns EXDEV unless output can share the blocks of input. A file of one chunk is copied, which takes fewer commits.
func (c *copier) cloneContent(ctx context.Context, input io.Reader, output File, expectedSize int64) (int64, error) {
	source, isSourceRemote := input.(remoteFile)
	target, isTargetRemote := output.(remoteFile)
	if !isSourceRemote || !isTargetRemote || expectedSize <= chunkSize {
		return 0, syscall.EXDEV
	}
	size, err := target.CloneFrom(ctx, source.File)
	if err == nil && c.options.ReportProgress != nil {
		c.options.ReportProgress(int(size))
	}
	return size, err
}

func (c *copier) copyChunks(ctx context.Context, input io.Reader, output File, mode writeMode) (size int64, err error) {
	buffer := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(buffer)
	endsInHole := false
	for isEnd := false; !isEnd; {
		count, err := input.Read(buffer[:])
		if isEnd = errors.Is(err, io.EOF); isEnd {
			err = nil
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return size, err
		}
		if count == 0 {
			continue
		}
		if mode == writeSparse {
			endsInHole, err = writeSparseChunk(output, buffer[:count], size)
			if err == nil && endsInHole && !isEnd {
				var holeLength int64
				holeLength, err = skipHole(input, size+int64(count))
				count += int(holeLength)
			}
		} else {
			_, err = output.Write(buffer[:count])
		}
		if err != nil {
			return size, err
		}
		size += int64(count)
		if c.options.ReportProgress != nil {
			c.options.ReportProgress(count)
		}
	}
	if endsInHole {
		// Unlike a truncate, a write gives the size to the objects, from which a restore of the metadata takes it.
		if _, err = output.Seek(size-1, io.SeekStart); err == nil {
			_, err = output.Write(zeroBlock[:1])
		}
	}
	return size, err
}

// writeSparseChunk writes chunk at offset, without the blocks of zeros at its ends. Every hole of chunkSize reaches one.
func writeSparseChunk(output File, chunk []byte, offset int64) (endsInHole bool, err error) {
	isZero := func(start, end int) bool { return bytes.Equal(chunk[start:end], zeroBlock[:end-start]) }
	start, end := 0, len(chunk)
	for start < end && isZero(start, min(start+blockSize, end)) {
		start += blockSize
	}
	if start >= end {
		return true, nil
	}
	for isZero((end-1)&^(blockSize-1), end) {
		end = (end - 1) &^ (blockSize - 1)
	}
	if _, err = output.Seek(offset+int64(start), io.SeekStart); err == nil {
		_, err = output.Write(chunk[start:end])
	}
	return end < len(chunk), err
}
