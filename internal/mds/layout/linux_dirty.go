package layout

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// examineDirtyPages follows the mark for report, the LAYOUTRETURN of grant.
func (m *Manager) examineDirtyPages(entry *filestate.Entry, client clientstate.Key, grant *flushbarrier.Grant, report *nfs4.FlexFilesReturn) {
	// The host may have written the pages again under the same grant, or discarded them after an error.
	if grant.IsRepeated || entry.Layouts[client].MayBeShared || report.HasUndeliveredWrites() {
		return
	}
	mark, returnTime := entry.Barrier.Marks[client], time.Now()
	if flushbarrier.ShowsDirtyPages(report) {
		m.recordDirtyPages(entry, client, returnTime)
		return
	}
	m.startTask(entry, func() {
		if m.queryFlush(entry, grant).ShowDirtyPages() && entry.Barrier.Marks[client] == mark {
			m.recordDirtyPages(entry, client, returnTime)
		}
	})
}

func (m *Manager) recordDirtyPages(entry *filestate.Entry, client clientstate.Key, evidenceTime time.Time) {
	if mark := entry.Barrier.Marks[client]; mark != nil {
		mark.RecordDirtyPages(evidenceTime)
		m.storeMark(time.Now(), entry.File.ID, client, mark)
	}
}

// recordWriteBack follows every write layout or write of client, and every error that discards its pages.
func (m *Manager) recordWriteBack(entry *filestate.Entry, client clientstate.Key) {
	if mark := entry.Barrier.Marks[client]; mark != nil {
		mark.RecordWriteBack(time.Now())
		m.storeMark(time.Now(), entry.File.ID, client, mark)
	}
}
