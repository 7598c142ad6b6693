package namespace

import (
	"cmp"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MissingContent is the content of a file in some snapshots, which a restored backup can no longer read from that file.
type MissingContent struct {
	owner   Inode
	holders holderSet
}

// HasHolders reports whether any snapshot lacks the content.
func (m MissingContent) HasHolders() bool { return len(m.holders) > 0 }

// DetachSharedContent is for a file whose content is lost, or has changed since a restored backup. The ready snapshots that share
// its content give EIO for it, unless AttachContentFile follows. One that is being created has yet to take its content.
func (n *Namespace) DetachSharedContent(id object.FileID) (MissingContent, error) {
	t, inode, err := n.lockInode(id)
	if err != nil {
		return MissingContent{}, err
	}
	defer t.release()
	latestReady, holders := t.snapshots.latest, t.findContentHolders(inode)
	if t.snapshots.findCreating() != nil {
		latestReady--
	}
	for index := range holders {
		holders[index].last = min(holders[index].last, latestReady)
	}
	missing := MissingContent{owner: *inode}
	if !inode.IsSnapshotContent() {
		missing.holders = t.snapshots.addHolders(nil, 0, holders...)
	}
	if missing.HasHolders() {
		t.addContentRecord(inode, &contentRecord{holders: missing.holders}, latestReady, 0)
		t.commit(nil, id)
	}
	return missing, nil
}

// DiscardContentFile makes the snapshots that read the content file id give EIO, and turns it into an orphan, which the caller deletes.
// It returns ENOENT if no snapshot reads id. It must not run beside CollectSnapshot.
func (n *Namespace) DiscardContentFile(id object.FileID) error {
	inode, err := n.GetInode(id)
	if err != nil {
		return err
	}
	var batch metastore.Batch
	owner, isFound := inode.getHistory().contentOwner, false
	if err := scanRecords(n.leader, makeFileKey(contentTable, owner), makeFileKey(contentTable, owner+1), func(key []byte, record *contentRecord) bool {
		if isFound = record.file == id; isFound {
			record.file = 0
			batch.Set(key, xdr.Marshal(record))
		}
		return !isFound
	}); err != nil || !isFound {
		return cmp.Or[error](err, syscall.ENOENT)
	}
	return n.releaseContentFile(id, &batch)
}

// ForgetUnfinishedClone deletes the inode of a result of ListInterruptedClones together with batch, and keeps its objects.
func (n *Namespace) ForgetUnfinishedClone(target object.FileID, batch *metastore.Batch) error {
	if err := n.AbandonContentClone(target); err != nil {
		return err
	}
	return n.Destroy(target, batch)
}

// IsContentOfUnfinishedSnapshot reports whether inode is a content file of the snapshot that is being created.
func (n *Namespace) IsContentOfUnfinishedSnapshot(inode *Inode) bool {
	return inode.IsSnapshotContent() && inode.history.formerHolders.hasSnapshot(n.snapshots.Load().findCreating())
}

// AttachContentFile creates the content file id for missing. The caller gives it its mirrors.
func (n *Namespace) AttachContentFile(missing MissingContent, id object.FileID) (Inode, error) {
	t, err := n.beginTransaction(0, id)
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

// ListMissingPaths returns a path of missing in the newest snapshot of each tree.
func (n *Namespace) ListMissingPaths(missing MissingContent) (paths []string) {
	for _, span := range missing.holders {
		if path, err := n.findHeldPath(missing.owner.ID, holderSet{span}); err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}
