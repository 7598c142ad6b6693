package namespace

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MissingContent is the content of a file in some snapshots, which a restored backup can no longer read from that file.
type MissingContent struct {
	owner   Inode
	holders holderSet
}

// DetachSharedContent is for a file for which IsContentShared is true, and whose content has changed
// since a restored backup. Its snapshots give EIO for it, unless AttachContentFile follows.
func (n *Namespace) DetachSharedContent(id object.FileID) (MissingContent, error) {
	t, inode, err := n.lockInode(id)
	if err != nil {
		return MissingContent{}, err
	}
	defer t.release()
	missing := MissingContent{owner: *inode, holders: t.findContentHolders(inode)}
	t.addContentRecord(inode, &contentRecord{holders: missing.holders}, t.snapshots.latest, 0)
	t.commit(nil, id)
	return missing, nil
}

// AttachContentFile creates the content file id for missing. The caller gives it its mirrors.
func (n *Namespace) AttachContentFile(missing MissingContent, id object.FileID) (Inode, error) {
	t, err := n.beginTransaction(id)
	if err != nil {
		return Inode{}, err
	}
	defer t.release()
	inode := t.insertContentFile(id, &missing.owner, missing.holders)
	inode.Size, inode.holeBytes, inode.trailingHoleBytes = missing.owner.Size, missing.owner.holeBytes, missing.owner.trailingHoleBytes
	t.addHistoryRecord(makeFileKey(contentTable, missing.owner.ID), missing.holders, &contentRecord{holders: missing.holders, file: id}, inode.GetSpaceUsed())
	t.commit(nil, id)
	return *inode, nil
}

// ListMissingPaths returns a path of missing in the newest snapshot of each tree. An empty file has none, because it lacks no byte.
func (n *Namespace) ListMissingPaths(missing MissingContent) (paths []string) {
	for _, span := range missing.holders {
		if path, err := n.findHeldPath(missing.owner.ID, holderSet{span}); err == nil && missing.owner.Size > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}
