package flushbarrier

import (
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

func (m *Mark) allowSecondPass(now, evidenceTime time.Time) {
	m.extendDeadline(now.Add(now.Sub(evidenceTime) + writeBackPeriod))
}

// ShowsDirtyPages reports whether a LAYOUTRETURN has bytes that only some mirrors have saved. Linux makes those dirty again.
// Bytes that no mirror has saved prove nothing, because a later write may have replaced them before their COMMIT.
func ShowsDirtyPages(report *nfs4.FlexFilesReturn) bool {
	// The report also lists the mirrors of a read layout.
	written := slices.DeleteFunc(slices.Clone(report.IOStatistics), func(mirror nfs4.IOStatistics) bool { return mirror.Update.Write.BytesRequested == 0 })
	return slices.ContainsFunc(written, func(mirror nfs4.IOStatistics) bool {
		return mirror.Update.Write.BytesCompleted != written[0].Update.Write.BytesCompleted
	})
}

// ShowDirtyPages is ShowsDirtyPages for the answers about a grant that has ended.
func (m Mirrors) ShowDirtyPages() bool {
	return m.HasFailure() && !m.hasFailedWrite() && slices.ContainsFunc(m, Mirror.HasUnsavedWrite)
}

// HasUnsavedWrite reports whether the mirror has received a write that it has not made stable.
func (m Mirror) HasUnsavedWrite() bool { return m.IsFlushing || m.HasRefusedRequest }
