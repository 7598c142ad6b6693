package marks

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// storeMark brings the record of a confirmed mark up to date.
func (t *Tracker) storeMark(now time.Time, file object.FileID, client clientstate.Key, mark *flushbarrier.Mark) {
	if mark.Suspect != nil {
		return
	}
	if checkpoint, isChanged := mark.UpdateCheckpoint(now, t.getHost(client).hasDelayedFlush()); isChanged {
		t.Records.StoreMark(file, client, checkpoint)
	}
}

// LoadRecords restores the guards, the marks and the lost flushes of earlier terms.
func (t *Tracker) LoadRecords() error {
	checkFile := func(file object.FileID) error {
		entry, err := t.Files.Lock(file)
		if err == nil {
			t.Files.Unlock(entry)
		}
		return err
	}
	if err := t.Records.LoadGuards(t.restoreGuard); err != nil {
		return err
	}
	return t.Records.Load(checkFile, t.restoreMark)
}

// restoreMark continues the mark of client that an earlier term stored with checkpoint.
func (t *Tracker) restoreMark(file object.FileID, client clientstate.Key, checkpoint flushbarrier.Checkpoint) error {
	entry, err := t.Files.Lock(file)
	if err != nil {
		return err
	}
	defer t.Files.Unlock(entry)
	t.getHost(client).continuations.Store(file, ContinuesMirrored)
	if checkpoint.HasDelayedFlush {
		const unknownFile object.FileID = 0
		t.getHost(client).recordFlushDelay(unknownFile, true)
	}
	mark := entry.Barrier.RestoreMark(time.Now(), client, checkpoint)
	if epoch := checkpoint.IndirectEpoch; epoch != 0 && !t.Registry.PrecedesExportRules(epoch) {
		mark.InheritIndirectGrant(t.ctx, epoch)
	}
	if checkpoint.HasDirtyPages {
		t.expectRepetition(entry, client)
	}
	t.watchMark(entry, client, mark)
	return nil
}

// DeleteRecords removes the records of a deleted file.
func (t *Tracker) DeleteRecords(entry *filestate.Entry) {
	for client := range entry.Barrier.Marks {
		t.RemoveMark(entry, client)
	}
	for host := range entry.Barrier.Guards {
		t.RemoveGuard(entry, host)
	}
	t.Records.ClearLoss(entry.File.ID)
}
