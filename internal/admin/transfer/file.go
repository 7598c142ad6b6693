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
)

// chunkSize is the unit of reads, writes and hole detection, in bytes.
const chunkSize = 1 << 20

var (
	chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}
	zeroChunk [chunkSize]byte
)

// writeMode is how the content of a file reaches its target.
type writeMode int

const (
	// writeSparse empties the target first, and leaves holes for chunks of zeros.
	writeSparse writeMode = iota
	// writeInPlace writes every byte and sets the size last. It is for a target
	// that may be the source itself, which it then leaves unchanged.
	writeInPlace
	// writeStream only writes, to a pipe or a device.
	writeStream
)

// copyFile copies anything but a directory.
func (c *copier) copyFile(ctx context.Context, source, target entry) error {
	if c.isCurrent(source, target) {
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
	if target.info != nil {
		// Replacing a file by a link to that file would destroy it.
		if referent, err := statEntry(ctx, source.Location, true); err == nil && target.info.Mode().IsRegular() && referent.mayBeSameFile(target) {
			return newSameFileError(source, target)
		}
		if err := target.FileSystem.Unlink(ctx, target.Path); err != nil {
			return err
		}
	}
	defer output.removeUnpublished(ctx)
	if err := create(); err != nil {
		return fmt.Errorf("copy %s to %s: %w", source.Path, target.Path, err)
	}
	return errors.Join(c.copyAttributes(ctx, source, output.Location), output.publish(ctx))
}

func (c *copier) copyContent(ctx context.Context, source, target entry) (int64, error) {
	input, err := source.FileSystem.Open(ctx, source.Path, os.O_RDONLY, 0)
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
	output, err := c.openOutput(ctx, source, target)
	if err != nil {
		return 0, err
	}
	defer output.removeUnpublished(ctx)
	byteCount, err := c.copyChunks(ctx, input, output.file, output.mode)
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
	if needsAttributes {
		attributeErr = c.copyAttributes(ctx, source, output.Location)
	}
	if output.hasMarker {
		removeMarker(ctx, output.Location)
	}
	return byteCount, errors.Join(attributeErr, output.publish(ctx))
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
		if endsInHole = mode == writeSparse && bytes.Equal(buffer[:count], zeroChunk[:count]); endsInHole {
			_, err = output.Seek(int64(count), io.SeekCurrent)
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
	if endsInHole || mode == writeInPlace {
		return size, output.Truncate(size)
	}
	return size, nil
}
