package namespace

import (
	"cmp"
	"errors"
	"math"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// These functions serve the IDs for which IsInSnapshot is true: snapshot directories, and the files below them.

// snapshotDirectoryMode lets everyone who can search a tree's root list its snapshots. Each of them has the permissions of its time.
const snapshotDirectoryMode = 0o555

func isAbsent(err error) bool {
	return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE)
}

// readSnapshotDirectory returns the ready snapshots in the snapshot directory id, or ESTALE if it has none.
func (n *Namespace) readSnapshotDirectory(id object.FileID) (*snapshotTable, []*Snapshot, error) {
	// This waits for a change of the table whose invalidations have been sent; see InvalidateFunc.
	tree, err := n.GetInode(id &^ snapshotDirectoryFlag)
	if err != nil {
		return nil, nil, err
	}
	table := n.snapshots.Load()
	snapshots := table.listReady(tree.ID)
	if len(snapshots) == 0 {
		return nil, nil, syscall.ESTALE
	}
	return table, snapshots, nil
}

func (n *Namespace) getSnapshotInode(id object.FileID) (Inode, error) {
	if isVersionID(id) {
		return readSnapshot(n, id, snapshotReader.presentInode)
	}
	table, snapshots, err := n.readSnapshotDirectory(id)
	if err != nil {
		return Inode{}, err
	}
	latestTime := snapshots[len(snapshots)-1].CreationTime
	return Inode{
		ID: id, Type: TypeDirectory, Mode: snapshotDirectoryMode, LinkCount: 2 + uint32(len(snapshots)), Size: directorySize, Change: table.change,
		AccessTime: latestTime, ModifyTime: latestTime, ChangeTime: latestTime, Parent: id &^ snapshotDirectoryFlag,
	}, nil
}

// presentInode returns file as clients see it: with version IDs, and without the state of the live file.
func (r snapshotReader) presentInode(file object.FileID) (Inode, error) {
	inode, err := r.readInode(file)
	inode.ID, inode.Parent = r.getVersionID(file), r.getVersionID(inode.Parent)
	if file == r.snapshot.Directory {
		inode.Parent = getSnapshotDirectoryID(file)
	}
	inode.WasShortened = false
	inode.NameRemovalCount, inode.trashCount, inode.quota, inode.history = 0, 0, quotaCharge{}, nil
	return inode, err
}

// isSnapshotLookup reports whether lookUpInSnapshot serves location.
func (n *Namespace) isSnapshotLookup(location Location) bool {
	return IsInSnapshot(location.Directory) || location.Name == coherence.SnapshotDirectoryName && n.snapshots.Load().hasTree(location.Directory)
}

// lookUpInSnapshot checks no permission.
func (n *Namespace) lookUpInSnapshot(location Location) (Inode, error) {
	if err := CheckName(location.Name); err != nil {
		return Inode{}, err
	}
	if isVersionID(location.Directory) {
		return readSnapshot(n, location.Directory, func(r snapshotReader, directory object.FileID) (Inode, error) {
			entry, err := r.lookUpEntry(Location{directory, location.Name})
			if err != nil {
				return Inode{}, err
			}
			return r.presentInode(entry.ID)
		})
	}
	id := getSnapshotDirectoryID(location.Directory)
	if id == location.Directory {
		table, snapshots, err := n.readSnapshotDirectory(id)
		snapshot := findSnapshotByName(snapshots, location.Name)
		if snapshot == nil {
			return Inode{}, cmp.Or[error](err, syscall.ENOENT)
		}
		id = table.getVersionID(snapshot, snapshot.Directory)
	}
	inode, err := n.getSnapshotInode(id)
	if errors.Is(err, syscall.ESTALE) {
		err = syscall.ENOENT
	}
	return inode, err
}

// readSnapshotEntries returns more than limit entries of directory from the cookie first on, unless it has no more.
func (n *Namespace) readSnapshotEntries(directory object.FileID, first uint64, limit int) (entries []Entry, err error) {
	if !isVersionID(directory) {
		table, snapshots, err := n.readSnapshotDirectory(directory)
		for _, snapshot := range selectSnapshots(snapshots, SnapshotID(first), math.MaxUint64) {
			entries = append(entries, Entry{Name: snapshot.Name, Cookie: uint64(snapshot.ID), ID: table.getVersionID(snapshot, snapshot.Directory), Type: TypeDirectory})
		}
		return entries, err
	}
	return readSnapshot(n, directory, func(r snapshotReader, directory object.FileID) ([]Entry, error) {
		for len(entries) <= limit && first <= lastCookie {
			page, end, err := r.readEntries(directory, first, lastCookie, limit+1)
			if err != nil {
				return nil, err
			}
			for _, entry := range page {
				entry.ID = r.getVersionID(entry.ID)
				entries = append(entries, entry)
			}
			first = end + 1
		}
		return entries, nil
	})
}

// readSnapshotRecords returns the symbolic link target and the extended attributes of id.
func (n *Namespace) readSnapshotRecords(id object.FileID) (attachedRecords, error) {
	if !isVersionID(id) {
		return attachedRecords{}, nil
	}
	return readSnapshot(n, id, snapshotReader.readAttachedRecords)
}

// isSnapshotInSubtree is IsInSubtree. A snapshot is where its tree is now.
func (n *Namespace) isSnapshotInSubtree(id, root object.FileID) (bool, error) {
	if id == root {
		return true, nil
	}
	if !isVersionID(id) {
		return n.IsInSubtree(id&^snapshotDirectoryFlag, root)
	}
	return readSnapshot(n, id, func(r snapshotReader, file object.FileID) (bool, error) {
		if !isVersionID(root) {
			return n.isSnapshotInSubtree(getSnapshotDirectoryID(r.snapshot.Directory), root)
		}
		inode, err := r.readInode(file)
		if err != nil {
			return false, err
		}
		locations, err := r.listLinks(&inode)
		for _, location := range locations {
			if isInside, err := n.isDirectoryInSubtree(r.getVersionID(location.Directory), root); isInside || err != nil {
				return isInside, err
			}
		}
		return false, err
	})
}

// findHeldPath returns an absolute path of the live file in the newest ready snapshot of a tree in holders, or ENOENT.
func (n *Namespace) findHeldPath(file object.FileID, holders holderSet) (string, error) {
	table := n.snapshots.Load()
	for _, span := range holders {
		snapshots := selectSnapshots(table.listReady(span.directory), span.first, span.last)
		if len(snapshots) == 0 {
			continue
		}
		reader := snapshotReader{namespace: n, table: table, snapshot: snapshots[len(snapshots)-1]}
		paths, err := reader.listPaths(file)
		if err != nil || len(paths) == 0 {
			return "", cmp.Or[error](err, syscall.ENOENT)
		}
		treePath, err := n.buildPath(span.directory)
		return coherence.JoinSnapshotPath(treePath, reader.snapshot.Name) + paths[0], err
	}
	return "", syscall.ENOENT
}
