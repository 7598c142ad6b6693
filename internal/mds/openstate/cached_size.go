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

// GetUnverifiedSize returns the size that client has cached, and whether it holds a lock and has received no size since.
func (t *Table) GetUnverifiedSize(client clientstate.Key, id object.FileID) (size uint64, isUnverified bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		size, isUnverified = h.cached.size, h.cached.isUnverified && h.countedLocks > 0
	})
	return size, isUnverified
}

// RecordWriteEnd records a write of client up to endOffset in a file with fileSize bytes.
// It reports whether Linux now takes endOffset for the size, although the file is longer and the host holds a lock.
func (t *Table) RecordWriteEnd(client clientstate.Key, id object.FileID, endOffset, fileSize uint64) (hasWrongSize bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		if endOffset >= h.cached.size {
			h.cached.size = endOffset
			hasWrongSize = h.cached.isUnverified && h.countedLocks > 0 && endOffset < fileSize
		}
	})
	return hasWrongSize
}

// recordReceivedSize precedes the update of h.revealed, which is zero while the cached size is unknown after a restart.
func (h *holder) recordReceivedSize(size uint64) {
	if h.cached.isUnverified && h.cached.size < size {
		h.cached.mayHaveZeroedPage = h.cached.size%minPageSize != 0 || h.revealed == SizeVersion{}
	}
	h.cached.size, h.cached.isUnverified = size, false
}

// MayHaveZeroedPage reports whether client is a writer and holds a lock, under which it may have cached zeros in place of another host's data.
func (t *Table) MayHaveZeroedPage(client clientstate.Key, id object.FileID) (mayHave bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		mayHave = h.cached.mayHaveZeroedPage && h.countedLocks > 0 && h.hasWriteOpen()
	})
	return mayHave
}
