package marks

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
)

// On a mount with the option sync, a write returns only once its pages are saved, and repeats an interrupted flush
// itself. Only stores to a shared mapping can be dirty without the server's knowledge, and they never extend a file.
// See journal/linux-sync-hosts.md.

// HasSyncMounts reports whether client is a Linux host whose export rule declares linux-sync.
func (t *Tracker) HasSyncMounts(client clientstate.Key) bool {
	return t.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) && t.Sessions.GetDataPath(client) == clientstate.PathDirect
}

// hasSyncedAllPages reports whether mark may end before its timer, which covers only pages that have left no trace.
// A killed process repeats no flush, so the pages that the host has reported are awaited in any case. It unlocks entry meanwhile.
func (t *Tracker) hasSyncedAllPages(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) bool {
	isSettled := func() bool {
		layout := entry.Layouts[client]
		awaitsReturn := layout != nil && layout.Returned != nil
		return entry.Barrier.Marks[client] == mark && !mark.HasDirtyPages() && !awaitsReturn
	}
	if !t.HasSyncMounts(client) || !isSettled() || t.mayConcernMapping(entry, client, mark) {
		return false
	}
	if dirty := mark.DirtyRange; dirty != nil {
		// The statistics also show a page that was rewritten before its COMMIT. Only running mirrors can tell the difference.
		if grant := dirty.FindUnrepeatedGrant(); grant != nil && t.Flushes.QueryFlush(entry, grant).HasFailure() {
			return false
		}
	}
	// If the declaration is false, this grant is for the write-back after a successful close, which readers must see.
	if grant := flushquery.FindLayoutGrant(entry, client); grant != nil && grant.IsForFlush && !mark.IsUnconfirmed() && !t.Flushes.QueryFlush(entry, grant).HasSavedWriteBeyond(0) {
		return false
	}
	return !t.isWriteBackPending(entry, mark) && isSettled()
}

// mayConcernMapping reports whether the interruptions of mark can have met stores to a shared mapping. It unlocks entry meanwhile.
func (t *Tracker) mayConcernMapping(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) bool {
	file, causeTime, isUnconfirmed := entry.File.ID, mark.CauseTime, mark.IsUnconfirmed()
	t.Files.Suspend(entry)
	defer t.Files.Resume(entry)
	return t.opens.HasMappableOpen(client, file) && (!isUnconfirmed || !t.opens.HasHandedOverLocks(client, file, causeTime))
}

// CanInterruptFlush reports whether a flush of client can end with dirty pages and without an error.
func (t *Tracker) CanInterruptFlush(client clientstate.Key) bool {
	return t.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) && t.Sessions.GetDataPath(client) != clientstate.PathRelayed
}
