package namespace

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MergeTrashEntry lets the existing directory id take the place of a deleted one, and removes the entry
// of that. The directory gains the quota, the retention, the mirror count, the default ACL and the xattrs that it lacks.
func (n *Namespace) MergeTrashEntry(entry *TrashEntry, id object.FileID) error {
	directory, err := n.GetInode(id)
	if err != nil {
		return err
	}
	if err := checkSubstitute(makeTrashAncestor(&directory), makeTrashAncestor(&entry.Inode)); err != nil {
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
	if defaults := entry.Inode.ACLs.GetDefault(); defaults != nil && directory.ACLs.GetDefault() == nil {
		if _, err := n.SetAttributes(Credentials{}, id, Attributes{DefaultACL: &defaults}, nil); err != nil {
			return err
		}
	}
	if err := n.raiseTrashOrigin(id, entry); err != nil {
		return err
	}
	if _, err := n.PurgeTrashEntry(entry); err != nil {
		return err
	}
	return n.addTombstone(makeRestoreTombstone(entry, n.Now(), false), nil)
}
