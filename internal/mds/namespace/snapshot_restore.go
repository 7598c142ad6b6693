package namespace

import (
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
func (n *Namespace) RestoreName(location Location, version, file object.FileID) (restored, orphan object.FileID, err error) {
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
		} else if inode, err = t.addRestoredLink(file, target.directory); err != nil {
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
func (t *transaction) addRestoredLink(file object.FileID, directory *Inode) (*Inode, error) {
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
		err = t.namespace.checkLinkQuota(inode, directory)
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
