package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// copyVerified replaces target by a copy of the regular file source, once that is durable and has been read back.
func (c *copier) copyVerified(ctx context.Context, source, target entry) error {
	input, err := c.openSource(ctx, source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := createTemporary(ctx, source, target)
	if err != nil {
		return err
	}
	defer output.removeUnpublished(ctx)
	hash := xxh3.New()
	byteCount, err := c.copyChunks(ctx, io.TeeReader(input, hash), output.file, writeSparse)
	if err = cmp.Or(err, output.file.Close()); err == nil && byteCount != source.info.Size() {
		err = fmt.Errorf("read %d bytes, expected %d", byteCount, source.info.Size())
	}
	if err == nil {
		err = c.finishVerified(ctx, source, output, hash.Sum128())
	}
	if err != nil {
		return fmt.Errorf("copy %s to %s: %w", source.Path, target.Path, err)
	}
	c.updateSummary(func(summary *Summary) {
		summary.FileCount++
		summary.ByteCount += uint64(byteCount)
	})
	return nil
}

func (c *copier) finishVerified(ctx context.Context, source entry, output *outputFile, expectedHash xxh3.Uint128) error {
	written, err := output.FileSystem.Open(ctx, output.Path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer written.Close()
	if err := changeDurably(ctx, output.Location, func() error { return c.copyAttributes(ctx, source, output.Location) }); err != nil {
		return err
	}
	if local, isLocal := written.(*os.File); isLocal {
		_ = unix.Fadvise(int(local.Fd()), 0, 0, unix.FADV_DONTNEED) // Without it, only the cached pages are verified.
	}
	buffer := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(buffer)
	hash := xxh3.New()
	// The wrapper hides WriteTo, which would ignore the buffer.
	if _, err := io.CopyBuffer(hash, struct{ io.Reader }{written}, buffer[:]); err != nil {
		return err
	}
	if hash.Sum128() != expectedHash {
		return &fs.PathError{Op: "verify", Path: output.Path, Err: errors.New("the data that was read back differs from the source")}
	}
	return output.publish(ctx)
}
