package namespace

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MergeTrashEntry lets the existing directory id take the place of a deleted one, and removes the entry
// of that. The directory gains the quota, the retention, the mirror count and the xattrs that it lacks.
func (n *Namespace) MergeTrashEntry(entry *TrashEntry, id object.FileID) error {
	directory, err := n.GetInode(id)
	if err != nil {
		return err
	}
	if err := checkSubstitute(&directory, &entry.Inode); err != nil {
		return err
	}
	for _, xattr := range entry.xattrs {
		if _, err := n.SetXattr(Credentials{}, id, xattr.name, []byte(xattr.value), XattrCreate, nil); err != nil && !errors.Is(err, syscall.EEXIST) {
			return err
		}
	}
	if n.quotas.find(directory.quota.id) == nil {
		if err := n.restoreQuota(entry, id); err != nil {
			return err
		}
	}
	if n.GetRetentions()[id] == 0 {
		if err := n.SetRetention(id, entry.retention); err != nil {
			return err
		}
	}
	if err := n.amendInode(id, func(inode *Inode) { inode.MirrorCount = max(inode.MirrorCount, entry.Inode.MirrorCount) }); err != nil {
		return err
	}
	_, err = n.PurgeTrashEntry(entry)
	return err
}

// checkSubstitute returns an error if anyone has more rights in directory than in original,
// whose mode may have been all that kept that user from its contents.
func checkSubstitute(directory, original *Inode) error {
	if directory.UID != original.UID {
		return fmt.Errorf("a directory of user %d exists, and the original one belonged to user %d", directory.UID, original.UID)
	}
	const groupAndOthers, groupShift = 0o077, 3
	allowed := original.Mode
	if directory.GID != original.GID {
		common := original.Mode >> groupShift & original.Mode & 0o007
		allowed = common<<groupShift | common
	}
	if directory.Mode&groupAndOthers&^allowed != 0 {
		return fmt.Errorf("a directory with mode %04o and group %d exists, which grants more than the original one with mode %04o and group %d",
			directory.Mode, directory.GID, original.Mode, original.GID)
	}
	return nil
}

// checkMovedAncestors applies checkSubstitute if the directory of entry has been moved, so that its path now leads to id.
func (n *Namespace) checkMovedAncestors(entry *TrashEntry, id object.FileID) error {
	for originalID := entry.getParentID(); originalID != 0 && originalID != id && originalID != RootID && id != RootID; {
		original, err := n.GetInode(originalID)
		if errors.Is(err, syscall.ESTALE) {
			return nil // A deleted directory is checked by its own entry.
		}
		directory, directoryErr := n.GetInode(id)
		if err := errors.Join(err, directoryErr); err != nil {
			return err
		}
		if err := checkSubstitute(&directory, &original); err != nil {
			return err
		}
		originalID, id = original.Parent, directory.Parent
	}
	return nil
}
