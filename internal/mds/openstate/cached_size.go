package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// minPageSize is the smallest page of a Linux host, in bytes.
const minPageSize = 4096

// cachedSize tracks a Linux host's own size of a file, which a lock invalidates but does not fetch.
type cachedSize struct {
	// size is the last one that the host has received, or the end of a later write beyond that.
	size uint64
	// isUnverified means that the host has received no size since its last exclusive lock.
	isUnverified bool
	// mayHaveZeroedPage means that the host may have filled a page with zeros in place of another host's data.
	mayHaveZeroedPage bool
}

// RecordLockGrant follows a new lock, at which Linux discards its cached pages of the file.
func (t *Table) RecordLockGrant(client clientstate.Key, id object.FileID, isExclusive bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		h.cached.isUnverified = h.cached.isUnverified && h.countedLocks > 0 || isExclusive
		h.cached.mayHaveZeroedPage = false
	})
}

// RecordWriteEnd records a write of client up to endOffset.
func (t *Table) RecordWriteEnd(client clientstate.Key, id object.FileID, endOffset uint64) {
	t.visitHolder(client, id, func(_ *file, h *holder) { h.cached.size = max(h.cached.size, endOffset) })
}

// mayHaveZeroedPage reports whether the host may have cached zeros in place of data of a file with fileSize bytes.
// h.revealed is zero while the cached size is unknown after a restart.
func (h *holder) mayHaveZeroedPage(fileSize uint64) bool {
	return h.cached.mayHaveZeroedPage ||
		h.cached.isUnverified && h.cached.size < fileSize && (h.cached.size%minPageSize != 0 || h.revealed == SizeVersion{})
}

// recordReceivedSize precedes the update of h.revealed.
func (h *holder) recordReceivedSize(size uint64) {
	h.cached = cachedSize{size: size, mayHaveZeroedPage: h.mayHaveZeroedPage(size)}
}

// MayHaveZeroedPage reports whether client is a writer and holds a lock, under which it may have cached zeros in place of another host's data.
func (t *Table) MayHaveZeroedPage(client clientstate.Key, id object.FileID, fileSize uint64) (mayHave bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		mayHave = h.mayHaveZeroedPage(fileSize) && h.countedLocks > 0 && h.hasWriteOpen()
	})
	return mayHave
}
