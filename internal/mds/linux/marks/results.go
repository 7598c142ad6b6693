package marks

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// RecordFlushResult records the consequences of err, the result of a flush's LAYOUTGET.
func (t *Tracker) RecordFlushResult(entry *filestate.Entry, client clientstate.Key, err error) {
	isDelayed := errors.Is(err, recovery.ErrMustWait) || errors.Is(err, nfs4.ErrRecallConflict)
	t.getHost(client).recordFlushDelay(entry.File.ID, isDelayed)
	if isDelayed && entry.RefusedSize != 0 {
		t.MarkPossibleInterruption(entry, client) // A confirmed mark would exempt the rest of the failed flush from its quota.
	} else if isDelayed {
		t.RecordRefusedFlush(entry, client)
	}
	t.RecordWriteResult(entry, client, err)
}

// IsWriteImpossible reports whether no repetition can succeed after err.
func IsWriteImpossible(err error) bool {
	return errors.Is(err, recovery.ErrNoSpace) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, recovery.ErrDataLost)
}

// RecordWriteResult records the consequences of err, the result of any request with pages to write.
func (t *Tracker) RecordWriteResult(entry *filestate.Entry, client clientstate.Key, err error) {
	if mark := entry.Barrier.Marks[client]; mark != nil && IsWriteImpossible(err) {
		mark.DirtyRange = nil
		t.RecordWriteBack(entry, client)
	}
	if errors.Is(err, recovery.ErrNoSpace) || errors.Is(err, syscall.EDQUOT) && !t.HasSyncMounts(client) {
		t.recordDiscardedPages(entry, client)
	}
}

// recordDiscardedPages records a loss if client is marked, because no program may be left to get the error.
func (t *Tracker) recordDiscardedPages(entry *filestate.Entry, client clientstate.Key) {
	if mark := entry.Barrier.Marks[client]; mark != nil && mark.Suspect == nil && !mark.IsUnconfirmed() {
		t.Records.RecordLoss(entry.File.ID)
	}
}
