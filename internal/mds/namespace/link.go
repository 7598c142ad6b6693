package namespace

import (
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Link adds name in directory as a hard link to file.
func (n *Namespace) Link(caller Credentials, file, directory object.FileID, name string, hook BatchHook) (ChangeInfo, error) {
	target := resolution{Location: Location{directory, name}}
	t, err := n.lockLocations(caller, 0, file, &target)
	if err != nil {
		return ChangeInfo{}, err
	}
	defer t.release()
	inode, err := t.getInode(file)
	switch {
	case err != nil:
		return ChangeInfo{}, err
	case target.file != nil:
		return ChangeInfo{}, syscall.EEXIST
	case inode.Type == TypeDirectory:
		return ChangeInfo{}, syscall.EISDIR
	case inode.LinkCount == 0:
		return ChangeInfo{}, syscall.ENOENT
	case inode.LinkCount >= MaxLinkCount:
		return ChangeInfo{}, syscall.EMLINK
	}
	if err := caller.CheckPermission(target.directory, permissionChangeEntries); err != nil {
		return ChangeInfo{}, err
	}
	if err := n.checkLinkQuota(inode, target.directory); err != nil {
		return ChangeInfo{}, err
	}
	now := n.Now()
	if err := t.setEntry(&target, inode, now); err != nil {
		return ChangeInfo{}, err
	}
	inode.LinkCount++
	change := t.writeDirectory(&target, now)
	n.renames.addRename(RenamedFile{ID: file, Type: inode.Type, directory: directory})
	t.commit(hook, file)
	return change, nil
}

// CheckUnlink returns an error unless caller may remove a name of file from directory.
func (n *Namespace) CheckUnlink(caller Credentials, directory object.FileID, file *Inode) error {
	inode, err := n.GetInode(directory)
	if err != nil {
		return err
	}
	return caller.checkUnlink(&inode, file)
}

// TypedID identifies a file and its type. It is zero for no file.
type TypedID struct {
	ID   object.FileID
	Type FileType
}

func (r *resolution) getTypedID() TypedID {
	if r.file == nil {
		return TypedID{}
	}
	return TypedID{r.fileID, r.file.Type}
}

// RemoveResult is the outcome of Remove.
type RemoveResult struct {
	Removed TypedID
	Change  ChangeInfo
	// Orphan is the regular file that lost its last link, or 0. It exists until Destroy.
	Orphan object.FileID
}

// Remove removes name, which may be an empty directory, from directory.
func (n *Namespace) Remove(caller Credentials, directory object.FileID, name string, hook BatchHook) (RemoveResult, error) {
	return n.RemoveOfType(caller, Location{directory, name}, TypedID{Type: AnyType}, hook)
}

// RemoveOfType is Remove that fails with ErrTypeMismatch unless the file has the expected type, and with
// ErrOtherDirectory unless it has the expected ID or that is 0.
func (n *Namespace) RemoveOfType(caller Credentials, location Location, expected TypedID, hook BatchHook) (RemoveResult, error) {
	destination, err := n.findTrashDestination(location)
	if err != nil {
		return RemoveResult{}, err
	}
	return n.removeCheckedName(caller, location, destination, hook, func(file *Inode) error {
		if expected.Type != AnyType && file.Type != expected.Type {
			return ErrTypeMismatch
		} else if expected.ID != 0 && file.ID != expected.ID {
			return ErrOtherDirectory
		}
		return nil
	})
}

// removeCheckedName removes location unless checkFile, which runs under the lock of its file, returns an error.
func (n *Namespace) removeCheckedName(
	caller Credentials, location Location, destination trashDestination, hook BatchHook, checkFile func(*Inode) error,
) (RemoveResult, error) {
	target := resolution{Location: location}
	t, err := n.lockLocations(caller, 0, 0, &target)
	if err != nil {
		return RemoveResult{}, err
	}
	defer t.release()
	if target.file == nil {
		return RemoveResult{}, syscall.ENOENT
	}
	if err := checkFile(target.file); err != nil {
		return RemoveResult{}, err
	}
	if err := caller.checkUnlink(target.directory, target.file); err != nil {
		return RemoveResult{}, err
	}
	now := n.Now()
	if err := t.addTrashEntry(destination, &target, caller, now); err != nil {
		return RemoveResult{}, err
	}
	orphan, err := t.decrementLinkCount(target.file, target.Directory, now)
	if err != nil {
		return RemoveResult{}, err
	}
	t.removeEntry(&target)
	result := RemoveResult{Removed: target.getTypedID(), Change: t.writeDirectory(&target, now), Orphan: orphan}
	t.commit(hook, target.fileID)
	return result, nil
}

// setEntry makes the name of r refer to file. An existing entry keeps its cookie, so that a listing
// in progress returns the name exactly once. The caller adjusts the link counts of both files.
func (t *transaction) setEntry(r *resolution, file *Inode, now int64) (err error) {
	var entry *Entry
	if r.file == nil {
		if entry, err = r.bucket.insertEntry(r.Name); err != nil {
			return err
		}
	} else {
		entry = &r.bucket.entries[r.bucket.findIndex(r.Name)]
		t.detachFile(r.directory, r.file, entry)
	}
	entry.ID, entry.Type, entry.createdAfter = file.ID, file.Type, t.snapshots.latest
	r.directory.entryCount++
	if file.Type == TypeDirectory {
		if r.directory.LinkCount >= MaxLinkCount {
			return syscall.EMLINK
		}
		r.directory.LinkCount++
	}
	t.addBackReference(file, r.Directory, entry.Cookie)
	file.ChangeTime = now
	t.markChanged(file)
	return nil
}

// removeEntry removes the name of r. The caller adjusts the link count of the file.
func (t *transaction) removeEntry(r *resolution) {
	index := r.bucket.findIndex(r.Name)
	t.detachFile(r.directory, r.file, &r.bucket.entries[index])
	r.bucket.entries = slices.Delete(r.bucket.entries, index, index+1)
}

// detachFile reverts the counts and the back reference that setEntry recorded.
func (t *transaction) detachFile(directory, file *Inode, entry *Entry) {
	if entry.createdAfter < t.snapshots.latest {
		t.preserveEntry(directory.ID, *entry, file)
	}
	cookie := entry.Cookie
	directory.entryCount--
	file.NameRemovalCount++
	t.removedNames = append(t.removedNames, removedName{Location{directory.ID, entry.Name}, TypedID{file.ID, file.Type}})
	if file.Type == TypeDirectory {
		directory.LinkCount--
	}
	if file.Parent == directory.ID && file.cookie == cookie {
		file.Parent, file.cookie = 0, 0
	} else {
		t.batch.Delete(makeHardLinkKey(file.ID, directory.ID, cookie))
	}
}

// writeDirectory stores the bucket of r and marks its directory as modified.
func (t *transaction) writeDirectory(r *resolution, now int64) ChangeInfo {
	t.writeBucket(r.bucket)
	t.changedSubjects = append(t.changedSubjects, coherence.NewEntrySubject(r.Directory, r.Name))
	r.directory.ModifyTime, r.directory.ChangeTime = now, now
	return t.markChanged(r.directory)
}

// decrementLinkCount accounts for the loss of one name of file. After the last one, a regular file
// becomes an orphan and any other file is deleted.
func (t *transaction) decrementLinkCount(file *Inode, directory object.FileID, now int64) (orphan object.FileID, err error) {
	switch {
	case file.entryCount > 0, file.Type == TypeDirectory && t.snapshots.hasTree(file.ID):
		return 0, syscall.ENOTEMPTY
	case t.namespace.isProtectedAuditRoot(file.ID):
		// A new directory at its path would not be audited.
		return 0, syscall.ENOTEMPTY
	case file.Type == TypeDirectory, file.Type != TypeRegular && file.LinkCount == 1:
		return 0, t.deleteInode(file)
	}
	file.LinkCount--
	file.ChangeTime = now
	t.markChanged(file)
	if file.LinkCount > 0 {
		return 0, t.chargeRemainingLink(file, directory)
	}
	if file.trashCount > 0 {
		t.namespace.trash.addedBytes.Add(file.GetSpaceUsed())
	}
	t.batch.Set(makeFileKey(orphanTable, file.ID), orphanRecord{directory: directory}.encodeValue())
	return file.ID, nil
}
