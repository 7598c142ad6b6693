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

// RecordRevealedSize records that client receives the size of a file.
func (t *Table) RecordRevealedSize(client clientstate.Key, id object.FileID, version sizerefresh.Version) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		if version.Change >= h.revealed.Change {
			h.revealed = version
		}
	})
}

// HasOutdatedSize reports whether client has a file open, and may have cached a size above size from before a truncate.
// Otherwise the call ends its reopens, because Linux reads again only after them.
func (t *Table) HasOutdatedSize(client clientstate.Key, id object.FileID, size uint64) (isOutdated bool) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		previous := f.beforeTruncate.Load()
		// A writer raises its cached size by itself.
		isWriter := slices.ContainsFunc(h.opens, func(o *open) bool { return o.access&ShareWrite != 0 })
		isOutdated = previous != nil && h.revealed.Change <= previous.Change && (isWriter || size < max(h.revealed.Size, previous.Size))
		for _, o := range h.opens {
			o.isReopening = o.isReopening && (isOutdated || o.isReopenRequested)
		}
	})
	return isOutdated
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
