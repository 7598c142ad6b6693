package flushbarrier

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// The timer of a mark assumes the host's default write-back settings. A mark whose host is known
// to have dirty pages needs no such assumption: it lasts until the host writes, however long that takes.

// RecordDirtyPages records that the host had unsaved pages at evidenceTime, and no layout to write them with.
func (m *Mark) RecordDirtyPages(evidenceTime time.Time) {
	if m.dirtyTime.IsZero() && !m.requestTime.After(evidenceTime) {
		m.dirtyTime = evidenceTime
	}
}

// RecordWriteBack records that the host writes again. If that is overdue, so is
// the pass for any pages that this one omits, which therefore gets as long again.
func (m *Mark) RecordWriteBack(now time.Time) {
	if !m.dirtyTime.IsZero() && now.After(m.deadline) {
		m.allowSecondPass(now, m.dirtyTime)
	}
	m.dirtyTime = time.Time{}
}

// HasDirtyPages reports whether RecordDirtyPages applies.
func (m *Mark) HasDirtyPages() bool { return !m.dirtyTime.IsZero() }

func (m *Mark) allowSecondPass(now, evidenceTime time.Time) {
	m.extendDeadline(now.Add(now.Sub(evidenceTime) + writeBackPeriod))
}

// ShowsDirtyPages reports whether a LAYOUTRETURN has bytes that only some mirrors have saved. Linux makes those dirty again.
// Bytes that no mirror has saved prove nothing, because a later write may have replaced them before their COMMIT.
func ShowsDirtyPages(report *nfs4.FlexFilesReturn) bool {
	_, byteCount := FindPartialSave(report)
	return byteCount > 0
}

// FindPartialSave returns the device in a LAYOUTRETURN that has saved the most bytes, and how many of them another one lacks.
func FindPartialSave(report *nfs4.FlexFilesReturn) (device nfs4.DeviceID, byteCount uint64) {
	// The report also lists the mirrors of a read layout.
	written := slices.DeleteFunc(slices.Clone(report.IOStatistics), func(mirror nfs4.IOStatistics) bool { return mirror.Update.Write.BytesRequested == 0 })
	if len(written) == 0 {
		return device, 0
	}
	slices.SortFunc(written, func(a, b nfs4.IOStatistics) int {
		return cmp.Compare(b.Update.Write.BytesCompleted, a.Update.Write.BytesCompleted)
	})
	return written[0].DeviceID, written[0].Update.Write.BytesCompleted - written[len(written)-1].Update.Write.BytesCompleted
}

// ShowDirtyPages is ShowsDirtyPages for the answers about a grant that has ended.
func (m Mirrors) ShowDirtyPages() bool {
	return m.HasFailure() && !m.hasFailedWrite() && slices.ContainsFunc(m, Mirror.HasUnsavedWrite)
}

// HasUnsavedWrite reports whether the mirror has received a write that it has not made stable.
func (m Mirror) HasUnsavedWrite() bool { return m.IsFlushing || m.HasRefusedRequest }
