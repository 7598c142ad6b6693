package filestate

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ChangeCoverage records which content the change attribute covers while recovery.File.MayHaveUncommittedWrites
// is true. A restart loses it, which only costs further increments of the attribute.
type ChangeCoverage struct {
	isTracking bool
	// soleWriter has had every grant since the tracking began. It is zero if there were others, or if that is unknown.
	soleWriter clientstate.Key
	// statuses describes the content that other clients may have cached under the attribute.
	statuses []object.Status
	// isRevealed means that a client other than soleWriter may have got the attribute since the tracking began.
	isRevealed  bool
	isCommitted bool
}

// IsSoleWriter reports whether all uncommitted writes are those of client, whose cache therefore has them.
func (c *ChangeCoverage) IsSoleWriter(client clientstate.Key) bool {
	return c.soleWriter != 0 && c.soleWriter == client
}

// RecordCommit records that a layout commit has incremented the attribute.
func (c *ChangeCoverage) RecordCommit() { c.isCommitted = true }

// RevealStatuses records that a client is about to get the attribute while the mirrors have
// statuses. It reports whether the attribute must first be incremented.
func (c *ChangeCoverage) RevealStatuses(statuses []object.Status) (needsIncrement bool) {
	needsIncrement = !c.isRevealed || !slices.Equal(statuses, c.statuses)
	c.statuses = statuses
	c.isRevealed = true
	return needsIncrement
}

// followFile begins or ends the tracking after a change of file. It reports whether the attribute must
// be incremented, because the last write may have no layout commit and no refresh will follow.
func (c *ChangeCoverage) followFile(file *recovery.File) (needsIncrement bool) {
	content := object.Status{Length: file.Length, Digest: file.Digest}
	switch mustTrack := file.MayHaveUncommittedWrites(); {
	case mustTrack && !c.isTracking:
		*c = ChangeCoverage{isTracking: true, soleWriter: file.Succession.LastWriter, statuses: []object.Status{content}}
	case mustTrack && c.soleWriter != file.Succession.LastWriter:
		c.soleWriter = 0
	case !mustTrack && c.isTracking:
		hasUnseenValue := c.isCommitted && !c.isRevealed && c.soleWriter != 0
		hasNewContent := file.IsUnverified || slices.ContainsFunc(c.statuses, func(status object.Status) bool { return !status.HasSameContent(content) })
		*c = ChangeCoverage{}
		return hasNewContent && !hasUnseenValue
	}
	return false
}

// LoadUncommittedFiles loads the files without an intent that may have uncommitted writes. They then stay in memory.
func (t *Table) LoadUncommittedFiles() error {
	if t.areUncommittedFilesLoaded.Load() {
		return nil
	}
	// A file's priority only becomes more urgent, so this order misses none.
	for _, priority := range []Priority{PriorityVerification, PriorityRepair, PriorityLastCopy} {
		if err := t.ScanPending(priority, func(id object.FileID) bool {
			if entry, err := t.Lock(id); err == nil {
				t.Unlock(entry)
			}
			return true
		}); err != nil {
			return err
		}
	}
	t.areUncommittedFilesLoaded.Store(true)
	return nil
}

// LockIfUncommitted is LockIfActive, except that it never returns nil for a file that may have uncommitted writes.
func (t *Table) LockIfUncommitted(id object.FileID) *Entry {
	entry, _ := t.lock(id, !t.areUncommittedFilesLoaded.Load()) // A file that is deleted or not regular has no entry.
	return entry
}
