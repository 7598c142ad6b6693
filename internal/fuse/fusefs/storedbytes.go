package fusefs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// writtenPages is the content of a write-back. offset is a multiple of pageSize.
type writtenPages struct {
	offset  uint64
	content []byte
}

func (w writtenPages) sliceRange(r byteRange) []byte {
	return w.content[r.start-w.offset : r.end-w.offset]
}

// getByte returns 0 beyond the end of w.
func (w writtenPages) getByte(position uint64) byte {
	if index := position - w.offset; index < uint64(len(w.content)) {
		return w.content[index]
	}
	return 0
}

// mergeStores copies the stores from written, up to the end of w. It returns the part of w that encloses them.
func (w writtenPages) mergeStores(written writtenPages, stores []byteRange) (content []byte, offset uint64) {
	enclosing := byteRange{w.offset, w.offset}
	for _, stored := range stores {
		if stored = stored.intersect(newByteRange(w.offset, len(w.content))); stored.start < stored.end {
			copy(w.sliceRange(stored), written.sliceRange(stored))
			enclosing = enclosing.extendTo(stored)
		}
	}
	return w.sliceRange(enclosing), enclosing.start
}

// writeStores writes the bytes in r that differ from their baseline. It writes the others only with the value that the file has. It requires node.writeLock.
func (f *openFile) writeStores(ctx context.Context, guard leaseGuard, written writtenPages, r byteRange) error {
	pages := r.expandToPages()
	oldest := fillCounters{math.MaxUint64, math.MaxUint64}
	for offset := pages.start; offset < pages.end; offset += pageSize {
		baseline, _, _ := f.node.baselines.getBaseline(offset)
		oldest = fillCounters{min(oldest.remoteChange, baseline.remoteChange), min(oldest.revocationCount, baseline.revocationCount)}
	}
	err := f.file.WriteIfUnchanged(ctx, written.sliceRange(r), r.start, oldest.remoteChange)
	if !errors.Is(err, fsclient.ErrChanged) {
		return err
	}
	stores, conflictErr := f.node.baselines.findStores(written, r, nil)
	// A revocation keeps a dirty page, and other hosts save without waiting for its write-back.
	mayBeOvertaken := !guard.HasLease() || oldest.revocationCount < guard.CountRevocations()
	if conflictErr != nil || len(stores) > 1 || len(stores) > 0 && mayBeOvertaken {
		// A reader could see some of the separate writes, even within one word. So they only replace a failed update.
		err := f.file.UpdateRange(ctx, pages.start, int(pages.end-pages.start), func(current []byte) ([]byte, uint64) {
			if conflictErr != nil || mayBeOvertaken {
				stores, conflictErr = f.node.baselines.findStores(written, r, current)
			}
			if mayBeOvertaken && f.node.baselines.hasOverwrittenStore(written, stores, writtenPages{pages.start, current}) {
				stores, conflictErr = nil, fmt.Errorf("another host has changed stored bytes between the offsets %d and %d during a revocation: %w", r.start, r.end, syscall.EIO)
			}
			return writtenPages{pages.start, current}.mergeStores(written, stores)
		})
		if err == nil || mayBeOvertaken {
			return cmp.Or(conflictErr, err)
		}
	}
	for _, stored := range stores {
		if err := f.writeBeforeEnd(ctx, written, stored); err != nil {
			return err
		}
	}
	return conflictErr
}

// writeBeforeEnd leaves out the part of r beyond the end of the file, which would undo another host's truncate.
func (f *openFile) writeBeforeEnd(ctx context.Context, written writtenPages, r byteRange) error {
	size, err := f.file.GetSizeForWrite(ctx)
	if err == nil && r.start < size {
		_, err = f.file.WriteAtContext(ctx, written.sliceRange(r.intersect(byteRange{0, size})), int64(r.start))
	}
	return err
}

// findStores returns the ranges in r that differ from their baseline. current is the file's content of the pages of r. It replaces
// an evicted copy that has its digest. Without either, the stores of that page are unknown, which gives an error beside the other ranges.
func (b *pageBaselines) findStores(written writtenPages, r byteRange, current []byte) (stores []byteRange, err error) {
	pages := r.expandToPages()
	for offset := pages.start; offset < pages.end; offset += pageSize {
		baseline, original, hasContent := b.getBaseline(offset)
		if !hasContent {
			original = slicePage(current, pages.start, offset)
			if page := slicePage(written.content, written.offset, offset); computeDigest(original) != baseline.digest {
				if computeDigest(page) != baseline.digest && !bytes.Equal(page, original) {
					err = fmt.Errorf("another host has changed the page at offset %d, whose copy was evicted: %w", offset, syscall.EIO)
				}
				continue
			}
		}
		compared := r.intersect(byteRange{offset, offset + pageSize})
		for position := compared.start; position < compared.end; position++ {
			switch lastIndex := len(stores) - 1; {
			case written.getByte(position) == writtenPages{offset, original}.getByte(position):
			case lastIndex >= 0 && stores[lastIndex].end == position:
				stores[lastIndex].end++
			default:
				stores = append(stores, byteRange{position, position + 1})
			}
		}
	}
	return stores, err
}

// hasOverwrittenStore reports whether a byte of stores has a third value in current, which is the content of the file. It ignores the truncated bytes.
func (b *pageBaselines) hasOverwrittenStore(written writtenPages, stores []byteRange, current writtenPages) bool {
	for _, stored := range stores {
		stored = stored.intersect(newByteRange(current.offset, len(current.content)))
		for start := stored.start; start < stored.end; start += pageSize - start%pageSize {
			// findStores accepts an evicted copy only if current equals it.
			offset := start - start%pageSize
			_, original, hasContent := b.getBaseline(offset)
			for position := start; hasContent && position < min(stored.end, offset+pageSize); position++ {
				if value := current.getByte(position); value != written.getByte(position) && value != (writtenPages{offset, original}).getByte(position) {
					return true
				}
			}
		}
	}
	return false
}
