package layout

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/flushbarrier"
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
	if flushbarrier.ShowsDirtyPages(report) {
		m.recordDirtyPages(entry, client, returnTime)
		if index := findMostCompleteMirror(grant, report); index >= 0 {
			mark.TrackDirtyRange(returnTime, grant, index)
		}
		return
	}
	m.startTask(entry, func() {
		if mirrors := m.queryFlush(entry, grant); mirrors.ShowDirtyPages() && entry.Barrier.Marks[client] == mark {
			m.recordDirtyPages(entry, client, returnTime)
			mark.TrackDirtyRange(returnTime, grant, slices.IndexFunc(mirrors, flushbarrier.Mirror.HasUnsavedWrite))
		}
	})
}

// findMostCompleteMirror returns the index of the mirror of grant that has saved the most bytes in report, or -1.
func findMostCompleteMirror(grant *flushbarrier.Grant, report *nfs4.FlexFilesReturn) int {
	store, _ := parseDeviceID(slices.MaxFunc(report.IOStatistics, func(a, b nfs4.IOStatistics) int {
		return cmp.Compare(a.Update.Write.BytesCompleted, b.Update.Write.BytesCompleted)
	}).DeviceID)
	return slices.IndexFunc(grant.Locations, func(location recovery.Location) bool { return location.Store == store })
}

func findDirtyRange(entry *filestate.Entry, client clientstate.Key) *flushbarrier.DirtyRange {
	if mark := entry.Barrier.Marks[client]; mark != nil {
		return mark.DirtyRange
	}
	return nil
}

// isWriteBackPending reports whether the host of mark has written only other pages than its dirty ones. It unlocks entry meanwhile.
func (m *Manager) isWriteBackPending(entry *filestate.Entry, mark *flushbarrier.Mark) bool {
	dirty := mark.DirtyRange
	if dirty == nil {
		return false
	}
	source := m.queryFlush(entry, &dirty.Source)[0]
	var later flushbarrier.Mirrors
	for _, grant := range dirty.LaterGrants {
		later = append(later, m.queryFlush(entry, grant)...)
	}
	if mark.DirtyRange == dirty {
		mark.ReviewDirtyRange(time.Now(), source, later)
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
