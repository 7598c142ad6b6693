package openstate

import (
	"cmp"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// GetOwnSize returns padding.Write.OwnSize for client. It is object.MaxLength unless another client is known to have been a writer.
func (t *Table) GetOwnSize(client clientstate.Key, id object.FileID) (size uint64) {
	size = object.MaxLength
	t.visitHolder(client, id, func(f *file, h *holder) {
		switch {
		case !f.mayHaveOutdatedPages(h), h.writers == nil && f.writerGeneration == uint64(h.writerCount):
		case h.ownSizeTruncate != f.beforeTruncate.Load():
			size = 0
		default:
			size = h.ownSize
		}
	})
	return size
}

// InitializeOwnSize records the size in the reply to the OPEN of a system call. Only the first one makes Linux discard outdated pages.
func (t *Table) InitializeOwnSize(client clientstate.Key, id object.FileID, size uint64) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		if h.hasSingleOpen() {
			h.ownSize, h.ownSizeTruncate, h.writers = size, f.beforeTruncate.Load(), new(h.opens[0].writers)
		}
	})
}

// MayHaveOutdatedPages reports whether client has a file open, and another client can have written it since the first of those opens.
func (t *Table) MayHaveOutdatedPages(client clientstate.Key, id object.FileID) (mayHave bool) {
	t.visitHolder(client, id, func(f *file, h *holder) { mayHave = f.mayHaveOutdatedPages(h) })
	return mayHave
}

func (f *file) mayHaveOutdatedPages(h *holder) bool {
	return h.getAccess() != 0 && (h.writers == nil || *h.writers != writerSnapshot{generation: f.writerGeneration})
}

// RefuseWriterOnce reports whether another client is known to have had a file open for writing since client, which
// only reads it, has opened it or was last refused.
func (t *Table) RefuseWriterOnce(client clientstate.Key, id object.FileID) (isRefused bool) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		writers := cmp.Or(h.refusedWriters, h.writers)
		if isRefused = writers != nil && *writers != (writerSnapshot{generation: f.writerGeneration}); isRefused {
			h.refusedWriters = new(f.snapshotWriters(nil))
		}
	})
	return isRefused
}

// SetOwnSize records that client has given a file its size, or has discarded its cached pages at that size.
func (t *Table) SetOwnSize(client clientstate.Key, id object.FileID, size uint64) {
	t.visitHolder(client, id, func(f *file, h *holder) { h.ownSize, h.ownSizeTruncate = size, f.beforeTruncate.Load() })
}
