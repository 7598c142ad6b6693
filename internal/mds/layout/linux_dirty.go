package layout

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// examineDirtyPages follows the mark for report, the LAYOUTRETURN of grant.
func (m *Manager) examineDirtyPages(entry *filestate.Entry, client clientstate.Key, grant *flushbarrier.Grant, report *nfs4.FlexFilesReturn) {
	// The host may have written the pages again under the same grant, or discarded them after an error.
	if grant.IsRepeated || entry.Layouts[client].MayBeShared || report.HasUndeliveredWrites() {
		return
	}
	mark, returnTime := entry.Barrier.Marks[client], time.Now()
	mark.TrackDirtyRange(returnTime, grant, locatePartialSave(grant, report))
	if flushbarrier.ShowsDirtyPages(report) {
		m.recordDirtyPages(entry, client, returnTime)
		return
	}
	m.startTask(entry, func() {
		if mirrors := m.queryFlush(entry, grant); mirrors.ShowDirtyPages() && entry.Barrier.Marks[client] == mark {
			m.recordDirtyPages(entry, client, returnTime)
		}
	})
}

// locatePartialSave is flushbarrier.FindPartialSave for the mirrors of grant.
func locatePartialSave(grant *flushbarrier.Grant, report *nfs4.FlexFilesReturn) flushbarrier.PartialSave {
	device, byteCount := flushbarrier.FindPartialSave(report)
	store, _ := parseDeviceID(device)
	index := slices.IndexFunc(grant.Locations, func(location recovery.Location) bool { return location.Store == store })
	if index < 0 {
		return flushbarrier.PartialSave{}
	}
	return flushbarrier.PartialSave{MirrorIndex: index, ByteCount: byteCount}
}

func findDirtyRange(entry *filestate.Entry, client clientstate.Key) *flushbarrier.DirtyRange {
	if mark := entry.Barrier.Marks[client]; mark != nil {
		return mark.DirtyRange
	}
	return nil
}

// isWriteBackPending reports whether the host of mark is known to have a dirty page left. It unlocks entry meanwhile.
func (m *Manager) isWriteBackPending(entry *filestate.Entry, mark *flushbarrier.Mark) bool {
	dirty := mark.DirtyRange
	if dirty == nil {
		return false
	}
	var answers []flushbarrier.Mirrors
	for _, grant := range dirty.ListGrants() {
		answers = append(answers, m.queryFlush(entry, grant))
	}
	if mark.DirtyRange == dirty {
		mark.ReviewDirtyRange(time.Now(), answers)
	}
	return mark.DirtyRange != nil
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
