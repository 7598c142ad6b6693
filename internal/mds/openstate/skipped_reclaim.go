package openstate

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Linux omits an open and its locks from the reclaim if NFS4ERR_BAD_STATEID has marked it, as in a size refresh, and its recovery has not begun.
// That recovery follows RECLAIM_COMPLETE, before any other request, and would give up the locks. It clears the mark first,
// so after NFS4ERR_STALE_CLIENTID the host repeats its whole reclaim, this time with that open.
//
// Invariant: the record of a skipped open denies other clients' locks until its host has reclaimed them, or has ended its recovery.

// maxRepeatedReclaimCount ends the repetitions for a host that marks an open again in each. Each one otherwise clears the mark of one open of one file.
const maxRepeatedReclaimCount = 64

// ReclaimPhase is the state of a client after its RECLAIM_COMPLETE.
type ReclaimPhase int32

const (
	// ReclaimEnded means that the client has nothing left to reclaim.
	ReclaimEnded ReclaimPhase = iota
	// ReclaimSkipped means that the client has not reclaimed an open with recorded locks.
	ReclaimSkipped
	// ReclaimRepeating means that the client has been told to reclaim all its state again.
	ReclaimRepeating
)

// hasSkippedOpen reports whether an open that had locks before the restart is missing.
func (h *holder) hasSkippedOpen() bool {
	return slices.ContainsFunc(h.unreclaimed.lockingOwnerHashes, func(ownerHash uint64) bool {
		return !slices.ContainsFunc(h.opens, func(o *open) bool { return o.ownerHash == ownerHash })
	})
}

// CompleteReclaimExceptSkipped is CompleteReclaim, but keeps the records of skipped opens until the next call of either.
func (t *Table) CompleteReclaimExceptSkipped(client clientstate.Key) {
	index := t.findIndex(client)
	if index == nil {
		return
	}
	mayRepeat := index.completedReclaimCount.Add(1) <= maxRepeatedReclaimCount
	t.completeReclaim(client, func(h *holder) bool { return mayRepeat && h.hasSkippedOpen() })
}

// GetReclaimPhase returns the phase of client.
func (t *Table) GetReclaimPhase(client clientstate.Key) ReclaimPhase {
	if index := t.findIndex(client); index != nil {
		return ReclaimPhase(index.reclaimPhase.Load())
	}
	return ReclaimEnded
}

// RepeatReclaim begins ReclaimRepeating. Each open gets a new stateid at its reclaim, for the reason in completeReopen.
func (t *Table) RepeatReclaim(client clientstate.Key) {
	index := t.findIndex(client)
	if index == nil || !index.reclaimPhase.CompareAndSwap(int32(ReclaimSkipped), int32(ReclaimRepeating)) {
		return
	}
	for id := range index.collectFiles() {
		t.visitHolder(client, id, func(_ *file, h *holder) {
			for _, o := range h.opens {
				o.isReopenRequested = true
			}
		})
	}
}

// keepSkippedFiles ends a completeReclaim that has kept the records of files.
func (i *clientIndex) keepSkippedFiles(files []object.FileID) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.unreclaimedFiles = append(i.unreclaimedFiles, files...)
	phase := ReclaimEnded
	if len(files) > 0 {
		phase = ReclaimSkipped
	}
	i.reclaimPhase.Store(int32(phase))
}
