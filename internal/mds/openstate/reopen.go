package openstate

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sizerefresh"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RecordTruncate records that a file becomes shorter than previous.
// It takes no lock of a file, so the caller may hold that of an inode.
func (t *Table) RecordTruncate(id object.FileID, previous sizerefresh.Version) {
	shard := &t.shards[id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if f := shard.fileByID[id]; f != nil {
		f.beforeTruncate.Store(&previous)
	}
}

// SizeReply classifies a reply with a size by the time at which a Linux host applies it.
type SizeReply int

const (
	// ReplyBesideReads is applied by a thread that does not exclude reads.
	ReplyBesideReads SizeReply = iota
	// ReplyToSetAttr is applied under the inode's lock, which excludes reads.
	ReplyToSetAttr
	// ReplyToReopen must be passed to RecordReopen too.
	ReplyToReopen
)

// RecordRevealedSize records that client receives the size of a file.
func (t *Table) RecordRevealedSize(client clientstate.Key, id object.FileID, version sizerefresh.Version, reply SizeReply) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		if version.Change >= h.revealed.Change {
			h.revealed = version
		}
		for _, o := range h.opens {
			if reply == ReplyToSetAttr {
				o.sizeBound.RecordApplied(version)
			} else if reply == ReplyBesideReads || !o.isReopening {
				o.sizeBound.RecordReply(version)
			}
		}
	})
}

// HasOutdatedSize reports whether client has a file open, and has received no size since a truncate that may have left its cached one above size.
func (t *Table) HasOutdatedSize(client clientstate.Key, id object.FileID, size uint64) (isOutdated bool) {
	t.visitHolder(client, id, func(f *file, h *holder) { isOutdated = f.hasOutdatedSize(h, size) })
	return isOutdated
}

func (f *file) hasOutdatedSize(h *holder, size uint64) bool {
	previous := f.beforeTruncate.Load()
	return previous != nil && h.revealed.MayExceed(size, *previous, h.hasWriteOpen())
}

func (h *holder) hasWriteOpen() bool {
	return slices.ContainsFunc(h.opens, func(o *open) bool { return o.access&ShareWrite != 0 })
}

// CachedSizeStatus is the result of ExamineCachedSize.
type CachedSizeStatus struct {
	// MayBeTooLarge means that the host may add zeros to a read.
	MayBeTooLarge bool
	// HasEndedReopens means that the call has ended the recovery that RequestReopen began.
	HasEndedReopens bool
}

// ExamineCachedSize compares size with the size in the cache behind stateID. wasShortened is Inode.WasShortened.
// If the cached size cannot be larger, the call ends the reopens, because Linux reads again only after them.
func (t *Table) ExamineCachedSize(client clientstate.Key, id object.FileID, stateID nfs4.StateID, size uint64, wasShortened bool) (status CachedSizeStatus) {
	t.visitOpen(client, id, stateID, func(f *file, o *open) {
		h, previous := f.holderByClient[client], f.beforeTruncate.Load()
		switch {
		case f.hasOutdatedSize(h, size), o.sizeBound.IsRestored && wasShortened, previous != nil && o.sizeBound.MayExceed(size, *previous, h.hasWriteOpen()):
			status.MayBeTooLarge = true
		default:
			for _, o := range h.opens {
				status.HasEndedReopens = status.HasEndedReopens || o.isReopening && !o.isReopenRequested
				o.isReopening = o.isReopenRequested
			}
			// The LOCK of a reservation ends its own recovery.
			status.HasEndedReopens = status.HasEndedReopens && !slices.ContainsFunc(h.opens, func(o *open) bool { return o.isReopening }) &&
				!slices.ContainsFunc(f.reservations, func(r *lockReservation) bool { return r.client == client })
		}
	})
	return status
}

// RequestReopen reports whether there is an open behind stateID. That open then fails
// TestStateID until its owner's next Open, which gives it a new stateid. It keeps its access and its locks.
func (t *Table) RequestReopen(client clientstate.Key, id object.FileID, stateID nfs4.StateID) (isFound bool) {
	t.visitOpen(client, id, stateID, func(_ *file, o *open) {
		o.isReopenRequested, o.isReopening = true, true
		isFound = true
	})
	return isFound
}

// IsRequestedReopen reports whether request follows RequestReopen, and adds no access.
func (t *Table) IsRequestedReopen(request OpenRequest, id object.FileID) (isRequested bool) {
	t.visitHolder(request.Client, id, func(_ *file, h *holder) {
		isRequested = slices.ContainsFunc(h.opens, func(o *open) bool {
			return o.isReopening && o.owner == request.Owner && request.Access&^o.access == 0
		})
	})
	return isRequested
}

// completeReopen replaces the stateid, because Linux waits 5 s if the first one that it gets has a seqid above 1.
func (t *Table) completeReopen(f *file, h *holder, o *open) error {
	if !o.isReopenRequested {
		return nil
	}
	stateID, err := t.allocateStateID(h.client, f.id, kindOpen)
	if err == nil {
		t.releaseStateID(h.client, o.stateID)
		o.stateID, o.isReopenRequested = stateID, false
	}
	return err
}

// ListWriteOpens returns the files that client has open for writing.
func (t *Table) ListWriteOpens(client clientstate.Key) (files []object.FileID) {
	if index := t.findIndex(client); index != nil {
		for id := range index.collectFiles() {
			if t.GetAccess(client, id)&ShareWrite != 0 {
				files = append(files, id)
			}
		}
	}
	return files
}
