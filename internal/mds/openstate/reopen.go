package openstate

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RecordTruncate records that a file is shorter from the change attribute change on.
// It takes no lock of a file, so the caller may hold that of an inode.
func (t *Table) RecordTruncate(id object.FileID, change uint64) {
	shard := &t.shards[id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if f := shard.fileByID[id]; f != nil {
		f.truncateChange.Store(change)
	}
}

// RecordRevealedSize records that client receives the size of a file with the change attribute change.
func (t *Table) RecordRevealedSize(client clientstate.Key, id object.FileID, change uint64) {
	t.visitHolder(client, id, func(_ *file, h *holder) { h.sizeChange = max(h.sizeChange, change) })
}

// HasOutdatedSize reports whether client has a file open, and has not received its size since a truncate.
// Otherwise the call ends its reopens, because Linux reads again only after them.
func (t *Table) HasOutdatedSize(client clientstate.Key, id object.FileID) (isOutdated bool) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		isOutdated = f.hasOutdatedSize(h)
		for _, o := range h.opens {
			o.isReopening = o.isReopening && (isOutdated || o.isReopenRequested)
		}
	})
	return isOutdated
}

func (f *file) hasOutdatedSize(h *holder) bool { return h.sizeChange < f.truncateChange.Load() }

// RequestReopen returns NFS4ERR_BAD_STATEID if HasOutdatedSize is true. The open behind stateID then fails
// TestStateID until its owner's next Open, which gives it a new stateid. It keeps its access and its locks.
func (t *Table) RequestReopen(client clientstate.Key, id object.FileID, stateID nfs4.StateID) (err error) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		if o, _ := f.resolveOpen(client, nfs4.StateID{Other: stateID.Other}); o != nil && f.hasOutdatedSize(h) {
			o.isReopenRequested, o.isReopening = true, true
			err = nfs4.ErrBadStateID
		}
	})
	return err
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
