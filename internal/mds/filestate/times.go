package filestate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// recoverTimes makes the inode's times cover the last write of a revoked intent. It
// precedes every later writer and explicit mtime.
func recoverTimes(inode *namespace.Inode, last recovery.LastWrite, readClock func() int64) {
	switch {
	case last.MayBeSaved:
		// Linux states no position and no time. A commit of this write has therefore
		// set both times from this server's clock, to a value after last.Time.
		inode.ModifyTime = max(inode.ModifyTime, last.Time)
		inode.ChangeTime = max(inode.ChangeTime, last.Time)
	case last.Position.Compare(inode.CommittedWrite) <= 0:
		// The commit has set the mtime to the client's time of the write.
	case last.Time > inode.ModifyTime:
		// The ctime is the time at which a write is saved, so an unsaved one keeps it.
		inode.ModifyTime = last.Time
	default:
		// The content has changed, so the mtime must change too.
		inode.ModifyTime = readClock()
	}
}

// needsModifyTime reports whether neither a commit nor recoverTimes has covered the write last.
func (t *Table) needsModifyTime(entry *Entry, last recovery.LastWrite) bool {
	if last == (recovery.LastWrite{}) {
		return false
	}
	inode, err := t.namespace.GetInode(entry.id)
	if err != nil {
		return true // The update reports the error.
	}
	if last.Position.Compare(inode.CommittedWrite) <= 0 {
		return false
	}
	// Linux commits no position, and only recoverTimes leaves the mtime of a write after the ctime.
	return last.Time > inode.ModifyTime || inode.CommittedWrite.Epoch == last.Position.Epoch && inode.ModifyTime <= inode.ChangeTime
}
