package layout

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// storeMark brings the record of a confirmed mark up to date.
func (m *Manager) storeMark(now time.Time, file object.FileID, client clientstate.Key, mark *flushbarrier.Mark) {
	if mark.Suspect != nil {
		return
	}
	if checkpoint, isChanged := mark.UpdateCheckpoint(now, m.getClient(client).hasDelayedFlush()); isChanged {
		m.FlushRecords.StoreMark(file, client, checkpoint)
	}
}

// loadFlushRecords restores the marks and the lost flushes of earlier terms.
func (m *Manager) loadFlushRecords() error {
	checkFile := func(file object.FileID) error {
		entry, err := m.Files.Lock(file)
		if err == nil {
			m.Files.Unlock(entry)
		}
		return err
	}
	return m.FlushRecords.Load(checkFile, m.restoreMark)
}

// restoreMark continues the mark of client that an earlier term stored with checkpoint.
func (m *Manager) restoreMark(file object.FileID, client clientstate.Key, checkpoint flushbarrier.Checkpoint) error {
	entry, err := m.Files.Lock(file)
	if err != nil {
		return err
	}
	defer m.Files.Unlock(entry)
	m.getClient(client).setFlushContinuation(file, true)
	if checkpoint.HasDelayedFlush {
		const unknownFile object.FileID = 0
		m.getClient(client).recordFlushDelay(unknownFile, true)
	}
	mark := entry.Barrier.RestoreMark(time.Now(), client, checkpoint)
	if epoch := checkpoint.IndirectEpoch; epoch != 0 && !m.Registry.PrecedesExportRules(epoch) {
		mark.InheritIndirectGrant(m.ctx, epoch)
	}
	m.watchMark(entry, client, mark)
	return nil
}

// deleteFlushRecords removes the records of a deleted file.
func (m *Manager) deleteFlushRecords(entry *filestate.Entry) {
	for client := range entry.Barrier.Marks {
		m.removeMark(entry, client)
	}
	m.FlushRecords.ClearLoss(entry.File.ID)
}
