package namespace

import (
	"cmp"
	"encoding/binary"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// snapshotReader reads the namespace as it was at one snapshot. Its arguments and results have live IDs.
//
// It takes no locks. A change stores its history records in the batch that replaces the live ones,
// so every method reads the live record first, and then finds in the history whatever it has missed.
type snapshotReader struct {
	namespace *Namespace
	table     *snapshotTable
	snapshot  *Snapshot
}

// readSnapshot calls read with the snapshot and the live file of the version ID id.
func readSnapshot[Result any](n *Namespace, id object.FileID, read func(r snapshotReader, file object.FileID) (Result, error)) (none Result, err error) {
	table := n.snapshots.Load()
	snapshot, file := table.resolveVersionID(id)
	if snapshot == nil {
		return none, syscall.ESTALE
	}
	reader := snapshotReader{namespace: n, table: table, snapshot: snapshot}
	result, err := read(reader, file)
	if err := cmp.Or(reader.checkExistence(), err); err != nil {
		return none, err
	}
	return result, nil
}

// checkExistence must follow the reads, because the deletion of the snapshot removes its history records.
func (r snapshotReader) checkExistence() error {
	if current := r.namespace.snapshots.Load().findByID(r.snapshot.ID); current == nil || current.State == SnapshotDeleting {
		return syscall.ESTALE
	}
	return nil
}

func (r snapshotReader) getVersionID(file object.FileID) object.FileID {
	return r.table.getVersionID(r.snapshot, file)
}

// findHistoryRecord returns the only record of file in table that snapshot id can hold, or nil.
func findHistoryRecord[Record any, Pointer xdr.Pointer[Record]](leader *metastore.Leader, table byte, file object.FileID, id SnapshotID) (found Pointer, err error) {
	err = scanRecords(leader, appendSnapshotID(makeFileKey(table, file), id), makeFileKey(table, file+1), func(_ []byte, record Pointer) bool {
		found = record
		return false
	})
	return found, err
}

// readVersion returns ESTALE if the file did not exist. The result has no holders and no attached records if its inode is the live one.
func (r snapshotReader) readVersion(file object.FileID) (*inodeVersion, error) {
	live, found, err := r.namespace.peekInode(file)
	if err != nil || found && live.getHistory().changedAfter < r.snapshot.ID {
		return &inodeVersion{inode: live}, err
	}
	version, err := findHistoryRecord[inodeVersion](r.namespace.leader, inodeVersionTable, file, r.snapshot.ID)
	if err != nil || version == nil || !version.holders.hasSnapshot(r.snapshot) {
		return nil, cmp.Or[error](err, syscall.ESTALE)
	}
	version.inode.ID = file
	return version, nil
}

func (r snapshotReader) readInode(file object.FileID) (Inode, error) {
	version, err := r.readVersion(file)
	if err != nil {
		return Inode{}, err
	}
	inode := version.inode
	// A content record changes the live inode.
	if inode.Type != TypeRegular || len(version.holders) == 0 {
		return inode, nil
	}
	content, err := findHistoryRecord[contentRecord](r.namespace.leader, contentTable, file, r.snapshot.ID)
	if content != nil && content.capturedFor == r.snapshot.ID {
		if captured := content.captured; captured.size != inode.Size || captured.modifyTime != inode.ModifyTime {
			inode.Size, inode.holeBytes, inode.ModifyTime, inode.ChangeTime = captured.size, captured.holeBytes, captured.modifyTime, captured.changeTime
		}
	}
	return inode, err
}

// findContent returns the file whose mirrors have the content of the regular file, or 0 if that is lost.
func (r snapshotReader) findContent(file object.FileID) (object.FileID, error) {
	content, err := findHistoryRecord[contentRecord](r.namespace.leader, contentTable, file, r.snapshot.ID)
	if content != nil {
		return content.file, nil
	}
	return file, err
}

func (r snapshotReader) readAttachedRecords(file object.FileID) (attachedRecords, error) {
	version, err := r.readVersion(file)
	if err != nil {
		return attachedRecords{}, err
	}
	if len(version.holders) == 0 {
		live, err := r.namespace.readAttachedRecords(&version.inode)
		if err != nil {
			return attachedRecords{}, err
		}
		if version, err = r.readVersion(file); err != nil || len(version.holders) == 0 {
			return live, err
		}
	}
	if len(version.xattrs) != int(version.inode.xattrCount) || version.inode.Type == TypeSymlink && version.symlinkTarget == "" {
		return attachedRecords{}, syscall.EIO
	}
	return version.attachedRecords, nil
}

// readEntries returns a prefix of the entries of directory with the cookies from first to last, in order. It examines
// about limit records of each table. end is the cookie up to which the prefix is complete.
func (r snapshotReader) readEntries(directory object.FileID, first, last uint64, limit int) (entries []Entry, end uint64, err error) {
	end = last
	remainingCount := limit
	addEntry := func(entry Entry, isHeld bool) bool {
		// One cookie can have several history records, so only a higher one ends the scan.
		if entry.Cookie > end {
			return false
		}
		if isHeld {
			entries = append(entries, entry)
		}
		if remainingCount--; remainingCount == 0 {
			end = entry.Cookie
		}
		return true
	}
	err = r.namespace.scanEntries(directory, first, last, func(entry Entry) bool { return addEntry(entry, entry.createdAfter < r.snapshot.ID) })
	if err != nil {
		return nil, 0, err
	}
	remainingCount = limit
	err = r.namespace.scanRemovedEntries(directory, first, end, func(removed *removedEntry) bool {
		return addEntry(removed.Entry, r.holdsEntry(removed))
	})
	entries = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Cookie > end })
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Cookie, b.Cookie) })
	return slices.Compact(entries), end, err
}

func (r snapshotReader) holdsEntry(removed *removedEntry) bool {
	return removed.holders.hasSnapshot(r.snapshot)
}

// scanRemovedEntries visits the history records of the entries of directory with the cookies from first to last.
func (n *Namespace) scanRemovedEntries(directory object.FileID, first, last uint64, visit func(*removedEntry) bool) error {
	return scanRecords(n.leader, makeRemovedEntryPrefix(directory, first), makeRemovedEntryPrefix(directory, last+1), func(key []byte, removed *removedEntry) bool {
		removed.Cookie = binary.BigEndian.Uint64(key[fileKeyLength:])
		return visit(removed)
	})
}

func (r snapshotReader) lookUpEntry(location Location) (Entry, error) {
	return r.findEntry(location.Directory, r.namespace.hashName(location.Name), func(entry Entry) bool { return entry.Name == location.Name })
}

// findEntry returns the entry of directory with nameHash that satisfies isMatch, or ENOENT.
func (r snapshotReader) findEntry(directory object.FileID, nameHash uint64, isMatch func(Entry) bool) (found Entry, err error) {
	live, err := r.namespace.readBucket(directory, nameHash)
	if err != nil {
		return Entry{}, err
	}
	for _, entry := range live.entries {
		if entry.createdAfter < r.snapshot.ID && isMatch(entry) {
			return entry, nil
		}
	}
	err = r.namespace.scanRemovedEntries(directory, makeCookie(nameHash, 0), makeCookie(nameHash, slotsPerBucket-1), func(removed *removedEntry) bool {
		if r.holdsEntry(removed) && isMatch(removed.Entry) {
			found = removed.Entry
		}
		return found.ID == 0
	})
	if err == nil && found.ID == 0 {
		err = syscall.ENOENT
	}
	return found, err
}

// listLinks returns the names that inode had. It may include names in directories outside the snapshot.
func (r snapshotReader) listLinks(inode *Inode) (locations []Location, err error) {
	var links []linkPosition
	if inode.Parent != 0 {
		links = append(links, linkPosition{directory: inode.Parent, cookie: inode.cookie})
	}
	if inode.hasExtraLinks() {
		for _, table := range [...]byte{hardLinkTable, removedLinkTable} {
			extraLinks, err := r.namespace.scanLinks(table, inode.ID)
			if err != nil {
				return nil, err
			}
			links = append(links, extraLinks...)
		}
	}
	isListed := map[Location]bool{}
	for _, link := range links {
		nameHash, _ := splitCookie(link.cookie)
		entry, err := r.findEntry(link.directory, nameHash, func(entry Entry) bool { return entry.Cookie == link.cookie && entry.ID == inode.ID })
		if location := (Location{link.directory, entry.Name}); err == nil && !isListed[location] {
			locations, isListed[location] = append(locations, location), true
		} else if !isAbsent(err) && err != nil {
			return nil, err
		}
	}
	return locations, nil
}

// listPaths returns the names of file in the snapshot, as paths from its root that start with "/". The root itself has the path "".
func (r snapshotReader) listPaths(file object.FileID) (paths []string, err error) {
	if file == r.snapshot.Directory {
		return []string{""}, nil
	}
	version, err := r.readVersion(file)
	if isAbsent(err) || file == RootID {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	locations, err := r.listLinks(&version.inode)
	for _, location := range locations {
		parentPaths, err := r.listPaths(location.Directory)
		if err != nil {
			return nil, err
		}
		for _, parentPath := range parentPaths {
			paths = append(paths, parentPath+"/"+location.Name)
		}
	}
	return paths, err
}
