package namespace

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// TrashRestoration says where and how to restore an entry.
type TrashRestoration struct {
	Target Location
	// RequiresSameOwner refuses a directory that belongs to another user than the one at the deletion
	// did, or that grants more. That one's mode may have been all that kept a user from the file.
	RequiresSameOwner bool
	// KeepsParentTime leaves the mtime of the target directory, which has just been restored itself.
	KeepsParentTime bool
	// ModifyTime, unless it is nil, replaces the mtime of a directory, which the removal of its contents had changed.
	ModifyTime *int64
	// LinkedFile, unless it is 0, is the restored copy of the entry's symbolic link or special file, which had several names.
	LinkedFile object.FileID
	// IsSingleFile means that the restore has selected no file beside this one. The tombstone records it.
	IsSingleFile bool
}

// RestoreTrashEntry gives the file of an entry a name again. It replaces nothing, and checks no
// permission or quota. A regular file keeps its ID. Any other file gets a new one, because
// clients treat the ID of a deleted file as stale forever.
func (n *Namespace) RestoreTrashEntry(key TrashKey, restoration TrashRestoration) error {
	entry, err := n.GetTrashEntry(key)
	if err != nil {
		return err
	}
	if restoration.RequiresSameOwner {
		if err := n.checkAncestors(&entry, restoration.Target.Directory); err != nil {
			return err
		}
	}
	if entry.Inode.Type != TypeRegular && entry.Inode.Type != TypeDirectory {
		n.successorMutex.Lock()
		defer n.successorMutex.Unlock()
		// Another name may have kept the file, or have been restored already.
		latestID, err := n.findLatestSuccessor(entry.Inode.ID)
		if err != nil {
			return err
		}
		if linked, err := n.GetInode(cmp.Or(restoration.LinkedFile, latestID)); err == nil && linked.Type == entry.Inode.Type {
			return n.linkTrashEntry(&entry, 0, linked.ID, restoration)
		}
	}
	var newID object.FileID
	if entry.Inode.Type != TypeRegular {
		newID = object.FileID(n.leader.AllocateID())
	}
	if err := n.linkTrashEntry(&entry, newID, 0, restoration); err != nil {
		return err
	}
	return n.restoreQuota(&entry, newID)
}

// restoreQuota gives directory the quota of entry. Inside another quota's tree, that quota applies instead.
func (n *Namespace) restoreQuota(entry *TrashEntry, directory object.FileID) error {
	if !entry.hasQuota {
		return nil
	}
	if err := n.SetQuota(directory, entry.quotaLimit); !errors.Is(err, ErrInvalidQuota) {
		return err
	}
	return nil
}

// linkTrashEntry names the inode linkedID, the new inode newID, or else the regular file of entry.
func (n *Namespace) linkTrashEntry(entry *TrashEntry, newID, linkedID object.FileID, restoration TrashRestoration) error {
	target := resolution{Location: restoration.Target}
	t, err := n.lockLocations(Credentials{}, newID, cmp.Or(linkedID, entry.Inode.ID), &target)
	if err != nil {
		return err
	}
	defer t.release()
	if target.file != nil {
		return syscall.EEXIST
	}
	if restoration.RequiresSameOwner && target.directory.UID != entry.ParentUID {
		return fmt.Errorf("its directory belongs to user %d, and belonged to user %d at the deletion", target.directory.UID, entry.ParentUID)
	}
	origin, err := n.GetTrashOrigin(target.directory.ID)
	if err != nil {
		return err
	}
	// An interrupted restore may have restored the directory, which nothing else has changed since.
	isParentRestored := origin.FormerID == entry.Inode.Parent && target.directory.ModifyTime <= entry.ParentModifyTime
	file, err := t.removeTrashEntry(entry)
	if err == nil && linkedID != 0 {
		file, err = t.getInode(linkedID)
	}
	switch {
	case err != nil:
		return err
	case file == nil:
		file = t.recreateInode(entry, newID, target.directory)
		if restoration.ModifyTime != nil {
			file.ModifyTime = *restoration.ModifyTime
		}
	case file.LinkCount == 0:
		t.batch.Delete(makeFileKey(orphanTable, file.ID))
		t.assignQuota(file, target.directory.quota.id)
		file.LinkCount = 1
	default:
		file.LinkCount++
	}
	now := n.Now()
	if newID != 0 && file.Type != TypeDirectory {
		if err := t.setSuccessor(entry, newID, now); err != nil {
			return err
		}
	}
	if err := t.setEntry(&target, file, now); err != nil {
		return err
	}
	parentModifyTime := target.directory.ModifyTime
	t.writeDirectory(&target, now)
	if restoration.KeepsParentTime || isParentRestored {
		target.directory.ModifyTime = parentModifyTime
	}
	t.setRetention(file.ID, entry.retention)
	t.setExpiringRecord(makeRestoreTombstone(entry, now, restoration.IsSingleFile))
	t.commit(nil, file.ID)
	return nil
}

// recreateInode reverses deleteInode, under the new ID id.
func (t *transaction) recreateInode(entry *TrashEntry, id object.FileID, directory *Inode) *Inode {
	inode := entry.Inode
	inode.ID = id
	inode.Parent = 0
	inode.quota = quotaCharge{id: directory.quota.id}
	if inode.Type != TypeDirectory {
		inode.LinkCount = 1
	} else {
		t.setTrashOrigin(id, TrashOrigin{}, entry)
	}
	t.writeAttachedRecords(id, &entry.attachedRecords)
	return t.insertInode(inode)
}
