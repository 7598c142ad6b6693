package namespace

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// These functions make a live file equal to one in a snapshot. They check no permission and no quota limit.

// GetVersionID returns the ID that the live file has in snapshot id, or ESTALE if that snapshot has been deleted.
func (n *Namespace) GetVersionID(id SnapshotID, file object.FileID) (object.FileID, error) {
	table := n.snapshots.Load()
	if snapshot := table.findByID(id); snapshot != nil {
		return table.getVersionID(snapshot, file), nil
	}
	return 0, syscall.ESTALE
}

func (n *Namespace) readWholeVersion(id object.FileID) (version inodeVersion, err error) {
	if version.inode, err = n.GetInode(id); err == nil {
		version.attachedRecords, err = n.readSnapshotRecords(id)
	}
	return version, err
}

// CanRestoreInPlace reports whether file, which is in snapshots current and target, may get the attributes
// that it has in target. Otherwise they would also show under a name that is outside the tree, or that target lacks.
func (n *Namespace) CanRestoreInPlace(current, target SnapshotID, file object.FileID) (bool, error) {
	var versions [2]inodeVersion
	for index, snapshot := range [...]SnapshotID{current, target} {
		version, err := n.GetVersionID(snapshot, file)
		if err == nil {
			versions[index], err = n.readWholeVersion(version)
		}
		if err != nil {
			return false, err
		}
	}
	if versions[0].hasSameAttributes(&versions[1]) {
		return true, nil
	}
	currentPaths, currentErr := n.ListSnapshotPaths(current, file)
	targetPaths, targetErr := n.ListSnapshotPaths(target, file)
	slices.Sort(targetPaths)
	return len(currentPaths) == int(versions[0].inode.LinkCount) && !slices.ContainsFunc(currentPaths, func(path string) bool {
		_, isKept := slices.BinarySearch(targetPaths, path)
		return !isKept
	}), cmp.Or(currentErr, targetErr)
}

// hasSameAttributes compares what a restore sets, apart from the atime.
func (v *inodeVersion) hasSameAttributes(other *inodeVersion) bool {
	return v.inode.hasSamePermissions(&other.inode) && v.inode.ModifyTime == other.inode.ModifyTime && slices.Equal(v.xattrs, other.xattrs)
}

// RestrictDirectory leaves the live directory only the access that both it and version grant. It has entries of both until RestoreAttributes.
func (n *Namespace) RestrictDirectory(directory, version object.FileID) error {
	target, err := n.GetInode(version)
	if err != nil {
		return err
	}
	t, inode, err := n.lockInode(directory)
	if err != nil {
		return err
	}
	defer t.release()
	if inode.hasSamePermissions(&target) {
		return nil
	}
	inode.Mode = inode.Mode&target.Mode | (inode.Mode|target.Mode)&syscall.S_ISVTX
	if inode.UID != target.UID || inode.GID != target.GID || inode.ACLs != target.ACLs {
		inode.Mode &^= syscall.S_IRWXG | syscall.S_IRWXO
		inode.ACLs, _ = inode.ACLs.ReplaceAccess(nil, inode.Mode)
	}
	if inode.UID != target.UID {
		inode.UID = 0
	}
	inode.ChangeTime = n.Now()
	t.markChanged(inode)
	t.commit(nil, directory)
	return nil
}

// ListSnapshotPaths returns the names of the live file in snapshot id, as paths from its root that start with "/".
func (n *Namespace) ListSnapshotPaths(id SnapshotID, file object.FileID) ([]string, error) {
	table := n.snapshots.Load()
	reader := snapshotReader{namespace: n, table: table, snapshot: table.findByID(id)}
	if reader.snapshot == nil {
		return nil, syscall.ESTALE
	}
	paths, err := reader.listPaths(file)
	return paths, cmp.Or(reader.checkExistence(), err)
}

// FindLocation returns the name of a live directory.
func (n *Namespace) FindLocation(directory object.FileID) (Location, error) {
	return n.findLink(directory)
}

// GetLiveID returns the ID that version has or had in the live tree, or 0 if its snapshot has been deleted.
func (n *Namespace) GetLiveID(version object.FileID) object.FileID {
	if snapshot, file := n.snapshots.Load().resolveVersionID(version); snapshot != nil {
		return file
	}
	return 0
}

// CreateCloneTarget returns an empty file without a name for the content of version. The
// caller clones the data, and then calls RestoreName or AbandonContentClone.
func (n *Namespace) CreateCloneTarget(version object.FileID) (object.FileID, error) {
	source, err := n.GetInode(version)
	if err != nil {
		return 0, err
	}
	target := object.FileID(n.leader.AllocateID())
	t, err := n.beginTransaction(target)
	if err != nil {
		return 0, err
	}
	defer t.release()
	t.insertContentFile(target, &source, nil)
	t.batch.Set(makeUnfinishedCloneKey(target), nil)
	t.commit(nil, target)
	return target, nil
}

// RestoreName makes location refer to file, which gets the attributes of version. It replaces any file but a directory. file
// is a result of CreateCloneTarget, or has a name, or is 0 for a new directory or special file. The result is its ID.
// isFurtherName means that the restore has given file another name already, so this one may be in another quota.
func (n *Namespace) RestoreName(location Location, version, file object.FileID, isFurtherName bool) (restored, orphan object.FileID, err error) {
	source, err := n.readWholeVersion(version)
	if err != nil {
		return 0, 0, err
	}
	var newID object.FileID
	if file == 0 {
		newID = object.FileID(n.leader.AllocateID())
	}
	target := resolution{Location: location}
	t, err := n.lockLocations(Credentials{}, newID, file, &target)
	if err != nil {
		return 0, 0, err
	}
	defer t.release()
	inode := target.file
	if file == 0 || file != target.fileID {
		if file == 0 {
			inode = t.insertInode(n.makeInode(newID, target.directory, &CreateRequest{Type: source.inode.Type, Device: source.inode.Device, SymlinkTarget: source.symlinkTarget}, 0))
		} else if inode, err = t.addRestoredLink(file, target.directory, &source.inode, isFurtherName); err != nil {
			return 0, 0, err
		}
		if orphan, err = t.replaceEntry(&target, inode); err != nil {
			return 0, 0, err
		}
	}
	if err := t.assignVersion(inode, &source); err != nil {
		return 0, 0, err
	}
	n.renames.addRename(RenamedFile{ID: inode.ID, Type: inode.Type, directory: location.Directory})
	t.commit(nil, inode.ID)
	return inode.ID, orphan, nil
}

// addRestoredLink accounts for a new name of file in directory.
func (t *transaction) addRestoredLink(file object.FileID, directory, version *Inode, isFurtherName bool) (*Inode, error) {
	inode, err := t.getInode(file)
	switch {
	case err != nil:
		return nil, err
	case IsInSnapshot(inode.getHistory().contentOwner):
		inode.history = t.snapshots.newInodeHistory
		t.assignQuota(inode, directory.quota.id)
		t.batch.Delete(makeUnfinishedCloneKey(file))
	case inode.LinkCount == 0:
		return nil, syscall.ESTALE
	default:
		// A file with its former ctime has its former links, which the restore may not visit. A copy would separate them.
		keepsOtherNames := version.LinkCount > 1 && inode.ChangeTime == version.ChangeTime
		if err = t.namespace.checkLinkQuota(inode, directory); errors.Is(err, syscall.EXDEV) && (isFurtherName || keepsOtherNames) {
			err = nil
		}
	}
	inode.LinkCount++
	return inode, err
}

// replaceEntry keeps no replaced file in the trash, because the snapshot that precedes a restore has it.
func (t *transaction) replaceEntry(target *resolution, file *Inode) (orphan object.FileID, err error) {
	now := t.namespace.Now()
	if target.file != nil {
		if target.file.Type == TypeDirectory {
			return 0, syscall.EISDIR
		}
		if orphan, err = t.decrementLinkCount(target.file, target.Directory, now); err != nil {
			return 0, err
		}
	}
	if err := t.setEntry(target, file, now); err != nil {
		return 0, err
	}
	t.writeDirectory(target, now)
	return orphan, nil
}

// RemoveFormerName removes location, a name of file, which RestoreName has given another. The trash gets
// no entry, because that would be a hard link to the live file. It returns ESTALE if location has another file.
func (n *Namespace) RemoveFormerName(location Location, file object.FileID) (RemoveResult, error) {
	return n.removeCheckedName(Credentials{}, location, trashDestination{}, nil, func(found *Inode) error {
		if found.ID != file {
			return syscall.ESTALE
		}
		return nil
	})
}

// RestoreAttributes gives the live file the owner, permissions, times and extended attributes of version.
func (n *Namespace) RestoreAttributes(file, version object.FileID) error {
	source, err := n.readWholeVersion(version)
	if err != nil {
		return err
	}
	t, inode, err := n.lockInode(file)
	if err != nil {
		return err
	}
	defer t.release()
	if err := t.assignVersion(inode, &source); err != nil {
		return err
	}
	t.commit(nil, file)
	return nil
}

func (t *transaction) assignVersion(inode *Inode, version *inodeVersion) error {
	replaced, err := t.namespace.readAttachedRecords(inode)
	if err != nil {
		return err
	}
	for _, xattr := range replaced.xattrs {
		t.batch.Delete(makeXattrKey(inode.ID, xattr.name))
	}
	t.writeAttachedRecords(inode.ID, &version.attachedRecords)
	source := &version.inode
	inode.xattrCount, inode.xattrBytes = source.xattrCount, source.xattrBytes
	inode.UID, inode.GID, inode.Mode, inode.ACLs = source.UID, source.GID, source.Mode, source.ACLs
	inode.AccessTime, inode.ModifyTime, inode.ChangeTime = source.AccessTime, source.ModifyTime, t.namespace.Now()
	if inode.Type == TypeDirectory && !t.getMember(inode.ID).node.exists {
		inode.MirrorCount = source.MirrorCount
	}
	t.markChanged(inode)
	return nil
}
