package marks

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// examineDirtyPages follows the mark for report, the LAYOUTRETURN of grant.
func (t *Tracker) examineDirtyPages(entry *filestate.Entry, client clientstate.Key, grant *flushbarrier.Grant, report *nfs4.FlexFilesReturn) {
	// The host may have written the pages again under the same grant, or discarded them after an error.
	if grant.IsRepeated || entry.Layouts[client].MayBeShared || report.HasUndeliveredWrites() {
		return
	}
	mark, returnTime := entry.Barrier.Marks[client], time.Now()
	mark.TrackDirtyRange(returnTime, grant, locatePartialSave(grant, report))
	if flushbarrier.ShowsDirtyPages(report) {
		t.recordDirtyPages(entry, client, returnTime)
		return
	}
	t.StartTask(entry, func() {
		if mirrors := t.Flushes.QueryFlush(entry, grant); mirrors.ShowDirtyPages() && entry.Barrier.Marks[client] == mark {
			t.recordDirtyPages(entry, client, returnTime)
		}
	})
}

// locatePartialSave is flushbarrier.FindPartialSave for the mirrors of grant.
func locatePartialSave(grant *flushbarrier.Grant, report *nfs4.FlexFilesReturn) flushbarrier.PartialSave {
	device, byteCount := flushbarrier.FindPartialSave(report)
	store, _ := layoutstate.ParseDeviceID(device)
	index := slices.IndexFunc(grant.Locations, func(location recovery.Location) bool { return location.Store == store })
	if index < 0 {
		return flushbarrier.PartialSave{}
	}
	return flushbarrier.PartialSave{MirrorIndex: index, ByteCount: byteCount}
}

// FindDirtyRange returns the known dirty pages of client, or nil.
func FindDirtyRange(entry *filestate.Entry, client clientstate.Key) *flushbarrier.DirtyRange {
	if mark := entry.Barrier.Marks[client]; mark != nil {
		return mark.DirtyRange
	}
	return nil
}

// isWriteBackPending reports whether the host of mark is known to have a dirty page left. It unlocks entry meanwhile.
func (t *Tracker) isWriteBackPending(entry *filestate.Entry, mark *flushbarrier.Mark) bool {
	dirty := mark.DirtyRange
	if dirty == nil {
		return false
	}
	var answers []flushbarrier.Mirrors
	for _, grant := range dirty.ListGrants() {
		answers = append(answers, t.Flushes.QueryFlush(entry, grant))
	}
	if mark.DirtyRange == dirty {
		mark.ReviewDirtyRange(time.Now(), answers)
	}
	return mark.DirtyRange != nil
}

func (t *Tracker) recordDirtyPages(entry *filestate.Entry, client clientstate.Key, evidenceTime time.Time) {
	if mark := entry.Barrier.Marks[client]; mark != nil {
		mark.RecordDirtyPages(evidenceTime)
		t.storeMark(time.Now(), entry.File.ID, client, mark)
	}
}

// RecordWriteBack follows every write layout or write of client, and every error that discards its pages.
func (t *Tracker) RecordWriteBack(entry *filestate.Entry, client clientstate.Key) {
	if mark := entry.Barrier.Marks[client]; mark != nil {
		mark.RecordWriteBack(time.Now())
		t.storeMark(time.Now(), entry.File.ID, client, mark)
	}
}
