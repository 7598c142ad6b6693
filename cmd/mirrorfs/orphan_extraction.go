package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	extractionChunkSize = 1 << 20
	// extractionTimeout limits the read of one chunk.
	extractionTimeout = 30 * time.Second
	// maxHandleRenewalCount allows for a series of export changes. A deleted object stays stale.
	maxHandleRenewalCount = 4
	damagedSuffix         = ".damaged"
)

// orphanPage has the orphans of one call of ListOrphans.
type orphanPage struct {
	operator *admin.Client
	pool     *mirrorio.Pool
	store    object.StoreID
	orphans  []admin.Orphan
}

// renewHandles replaces the handles from that of first on. They expire with time, with a restart of their server and with an export change.
func (p *orphanPage) renewHandles(ctx context.Context, first object.ID) error {
	// The listing starts after this ID, which no object need have.
	previous := object.ID{File: first.File, Serial: first.Serial - 1}
	if first.Serial == 0 {
		previous.File--
	}
	page, err := p.operator.ListOrphans(ctx, p.store, previous)
	for _, renewed := range page.Orphans {
		if index := slices.IndexFunc(p.orphans, func(orphan admin.Orphan) bool { return orphan.Object == renewed.Object }); index >= 0 {
			p.orphans[index].MirrorHandle = renewed.MirrorHandle
		}
	}
	return err
}

// orphanReader reads one orphan object.
type orphanReader struct {
	*orphanPage
	orphan *admin.Orphan
	// damagedRanges has the bytes that readIntactBlocks has replaced with zeros.
	damagedRanges []object.Range
}

// extractOrphan copies orphan into directory. For a damaged one, it uses another name, prints the missing ranges and fails.
func extractOrphan(ctx context.Context, page *orphanPage, orphan *admin.Orphan, directory string) error {
	reader, path := orphanReader{orphanPage: page, orphan: orphan}, filepath.Join(directory, orphan.Object.String())
	err := reader.writeFile(ctx, path, reader.readChunk)
	if !errors.Is(err, nfs3.ErrIO) {
		return err
	}
	if err := reader.writeFile(ctx, path+damagedSuffix, reader.readIntactBlocks); err != nil {
		return err
	}
	for _, damaged := range reader.damagedRanges {
		printError(fmt.Errorf("%s has zeros in place of %d damaged bytes at offset %d", path+damagedSuffix, damaged.Length, damaged.Offset))
	}
	return fmt.Errorf("%w; its intact blocks are in %s", err, path+damagedSuffix)
}

// writeFile leaves holes for chunks of zeros.
func (r *orphanReader) writeFile(ctx context.Context, path string, read func(context.Context, uint64, []byte) error) error {
	length := r.orphan.Length
	buffer := make([]byte, min(length, extractionChunkSize))
	return durabledir.ReplaceFile(path, 0o600, func(file *os.File) error {
		for offset := uint64(0); offset < length; offset += extractionChunkSize {
			chunk := buffer[:min(length-offset, extractionChunkSize)]
			err := read(ctx, offset, chunk)
			if err == nil && slices.Max(chunk) != 0 {
				_, err = file.WriteAt(chunk, int64(offset))
			} else if err == nil {
				offset = r.findLastEmptyChunk(ctx, offset)
			}
			if err != nil {
				return fmt.Errorf("offset %d: %w", offset, err)
			}
		}
		return file.Truncate(int64(length))
	})
}

// findLastEmptyChunk returns the offset of the last chunk before further data, given that of a chunk of zeros.
func (r *orphanReader) findLastEmptyChunk(ctx context.Context, offset uint64) uint64 {
	dataOffset, isAnswered := r.pool.SeekContent(ctx, []mirrorio.Mirror{r.getMirror()}, offset, false)
	if !isAnswered || dataOffset < offset+extractionChunkSize {
		return offset
	}
	return (dataOffset/extractionChunkSize - 1) * extractionChunkSize
}

func (r *orphanReader) getMirror() mirrorio.Mirror {
	return mirrorio.Mirror{Address: r.orphan.NFSAddress, Handle: r.orphan.Handle}
}

func (r *orphanReader) readChunk(ctx context.Context, offset uint64, chunk []byte) error {
	err := r.readWithCurrentHandle(ctx, offset, chunk)
	for count := 0; count < maxHandleRenewalCount && errors.Is(err, nfs3.ErrStale); count++ {
		if err = r.renewHandles(ctx, r.orphan.Object); err == nil {
			err = r.readWithCurrentHandle(ctx, offset, chunk)
		}
	}
	return err
}

func (r *orphanReader) readWithCurrentHandle(ctx context.Context, offset uint64, chunk []byte) error {
	ctx, cancel := context.WithTimeout(ctx, extractionTimeout)
	defer cancel()
	count, err := r.pool.ReadMirror(ctx, r.getMirror(), offset, chunk)
	if err == nil && count < len(chunk) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r *orphanReader) readIntactBlocks(ctx context.Context, offset uint64, chunk []byte) error {
	if err := r.readChunk(ctx, offset, chunk); !errors.Is(err, nfs3.ErrIO) {
		return err
	}
	for block := range slices.Chunk(chunk, object.BlockSize) {
		if err := r.readChunk(ctx, offset, block); errors.Is(err, nfs3.ErrIO) {
			clear(block)
			if count := len(r.damagedRanges); count == 0 || r.damagedRanges[count-1].GetEnd() != offset {
				r.damagedRanges = append(r.damagedRanges, object.Range{Offset: offset})
			}
			r.damagedRanges[len(r.damagedRanges)-1].Length += uint64(len(block))
		} else if err != nil {
			return err
		}
		offset += object.BlockSize
	}
	return nil
}
