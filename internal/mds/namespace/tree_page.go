package namespace

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// TreeCursor is a position in a directory, as in ReadDirectory.
type TreeCursor struct {
	Directory object.FileID
	Cookie    uint64
}

// locatedEntry is an entry of directory.
type locatedEntry struct {
	Entry
	directory object.FileID
}

// VisitTreePage visits up to MaxPageLength entries that follow cursors, in no order, and returns the cursors that may have
// more. It checks no permission, and adds only the directories to the cache. inode is valid until visit returns.
func (n *Namespace) VisitTreePage(cursors []TreeCursor, visit func(location Location, inode *Inode)) (remaining []TreeCursor, err error) {
	var page []locatedEntry
	for _, cursor := range cursors {
		if len(page) == MaxPageLength {
			remaining = append(remaining, cursor)
			continue
		}
		entries, isEnd, err := n.ReadDirectory(Credentials{}, cursor.Directory, cursor.Cookie, MaxPageLength-len(page))
		if errors.Is(err, syscall.ESTALE) && !IsInSnapshot(cursor.Directory) {
			continue // Only an empty directory can have been removed, whereas a snapshot is deleted with its files.
		} else if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			page = append(page, locatedEntry{entry, cursor.Directory})
		}
		if !isEnd {
			remaining = append(remaining, TreeCursor{cursor.Directory, entries[len(entries)-1].Cookie})
		}
	}
	return remaining, n.visitEntryInodes(page, visit)
}

// visitEntryInodes reads the inodes in the order of their keys, and sorts page accordingly.
func (n *Namespace) visitEntryInodes(page []locatedEntry, visit func(Location, *Inode)) error {
	slices.SortFunc(page, func(first, second locatedEntry) int { return cmp.Compare(first.ID, second.ID) })
	keys := make([][]byte, 0, len(page))
	for _, entry := range page {
		// The IDs in snapshots are the highest, so the indexes of keys are those of page.
		if !IsInSnapshot(entry.ID) {
			keys = append(keys, makeFileKey(inodeTable, entry.ID))
		}
	}
	isVisited := make([]bool, len(page))
	var inode Inode
	err := n.leader.GetSorted(keys, func(index int, value []byte) error {
		inode = Inode{ID: page[index].ID}
		err := decodeRecord(keys[index], value, (*inodeRecord)(&inode))
		if isVisited[index] = err == nil && inode.LinkCount > 0; isVisited[index] {
			visit(Location{page[index].directory, page[index].Name}, &inode)
		}
		return err
	})
	// The other entries are in a snapshot, or have been removed or replaced since the scan.
	for index := 0; index < len(page) && err == nil; index++ {
		if entry := page[index]; !isVisited[index] {
			current := []EntryWithInode{{Entry: entry.Entry}}
			if err = n.readEntryInodes(entry.directory, current); err == nil && current[0].ID != 0 {
				visit(Location{entry.directory, entry.Name}, &current[0].Inode)
			} else if errors.Is(err, syscall.ESTALE) && !IsInSnapshot(entry.directory) {
				err = nil
			}
		}
	}
	return err
}

// GetLinkedQuotaUsage returns the usage of the quota whose tree starts at directory, without the files that have no link.
// isKnown is false if there is no such quota, if it is still counting, or if the orphans are too many or too short-lived.
func (n *Namespace) GetLinkedQuotaUsage(directory object.FileID) (usage QuotaAmount, isKnown bool, err error) {
	q := n.quotas.findAt(directory)
	if q == nil {
		return usage, false, nil
	}
	before := n.describeQuota(q)
	usage, isKnown = before.Usage, !before.IsCounting && before.Usage.Bytes != ^uint64(0)
	orphanCount := 0
	scanErr := n.ScanOrphans(func(id object.FileID) bool {
		var orphan Inode
		var found bool
		if orphan, found, err = n.peekInode(id); found && orphan.LinkCount == 0 && orphan.quota.id == q.id {
			usage.Bytes -= min(usage.Bytes, orphan.Size)
			usage.FileCount -= min(usage.FileCount-1, 1)
		}
		orphanCount++
		isKnown = isKnown && err == nil && orphanCount <= MaxPageLength
		return isKnown
	})
	// An orphan that was destroyed during the scan may not have been subtracted.
	return usage, isKnown && n.describeQuota(q).Usage.FileCount >= before.Usage.FileCount, errors.Join(scanErr, err)
}
