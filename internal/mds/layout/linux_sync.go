package layout

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// On a mount with the option sync, a write returns only once its pages are saved, and repeats an interrupted flush
// itself. Only stores to a shared mapping can be dirty without the server's knowledge, and they never extend a file.
// See journal/linux-sync-hosts.md.

// hasSyncMounts reports whether client is a Linux host whose export rule declares linux-sync.
func (m *Manager) hasSyncMounts(client clientstate.Key) bool {
	return m.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) && m.Sessions.GetDataPath(client) == clientstate.PathDirect
}

// hasSyncedAllPages reports whether mark may end before its timer, which covers only pages that have left no trace.
// A killed process repeats no flush, so the pages that the host has reported are awaited in any case. It unlocks entry meanwhile.
func (m *Manager) hasSyncedAllPages(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) bool {
	isSettled := func() bool {
		layout := entry.Layouts[client]
		awaitsReturn := layout != nil && layout.Returned != nil
		return entry.Barrier.Marks[client] == mark && !mark.HasDirtyPages() && !awaitsReturn
	}
	if !m.hasSyncMounts(client) || !isSettled() || m.mayConcernMapping(entry, client, mark) {
		return false
	}
	if dirty := mark.DirtyRange; dirty != nil {
		// The statistics also show a page that was rewritten before its COMMIT. Only running mirrors can tell the difference.
		if grant := dirty.FindUnrepeatedGrant(); grant != nil && m.queryFlush(entry, grant).HasFailure() {
			return false
		}
	}
	return !m.isWriteBackPending(entry, mark) && isSettled()
}

// mayConcernMapping reports whether the interruptions of mark can have met stores to a shared mapping. It unlocks entry meanwhile.
func (m *Manager) mayConcernMapping(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) bool {
	if mark.CauseTime.Equal(entry.Barrier.QuotaRecallTime) {
		return false // That flush has extended the file.
	}
	file, causeTime, isUnconfirmed := entry.File.ID, mark.CauseTime, mark.IsUnconfirmed()
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	return m.opens.HasMappableOpen(client, file) && (!isUnconfirmed || !m.opens.HasHandedOverLocks(client, file, causeTime))
}

// recallForQuota answers a write of client up to size that its quota refuses. A data server can make Linux report
// only EIO. The recall cancels the write instead, and the host repeats it through the metadata server, which gives EDQUOT.
func (m *Manager) recallForQuota(entry *filestate.Entry, client clientstate.Key, size uint64) object.IndirectOutcome {
	m.setRefusedSize(entry, size)
	layout := entry.Layouts[client]
	if layout == nil {
		return object.IndirectRefused // The layout is from before a restart.
	}
	if layout.Returned == nil {
		m.startRecall(entry, client, layout)
		entry.Barrier.QuotaRecallTime = layout.RecallTime
	}
	if entry.File.IsHeldBy(client) && entry.File.EndExtendedHold() {
		m.Scheduler.Schedule(entry)
	}
	return object.IndirectDelayed
}
