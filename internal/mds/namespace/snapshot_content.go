package namespace

import (
	"encoding/binary"
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// A snapshot reads a regular file from the live file's own mirrors until a content record names a content file.
//
// Invariant: while a ready snapshot holds the present content of a file, that file has no writer. The creation of
// the snapshot clones the files that have one, and each later write grant or truncate first clones its file.

// contentRecord is the history record of a file's content.
type contentRecord struct {
	holders holderSet
	// file is the content file, or 0 if the content is lost.
	file object.FileID
	// capturedFor, unless it is 0, is the holder that was being created. Writes may have continued after it had
	// fixed the inode, so it takes the size and the times from captured.
	capturedFor SnapshotID
	captured    contentAttributes
}

// contentAttributes are those that a write changes.
type contentAttributes struct {
	size, holeBytes        uint64
	modifyTime, changeTime int64
}

func (r *contentRecord) CodeXDR(c *xdr.Codec) {
	r.holders.CodeXDR(c)
	xdr.Uint64(c, &r.file)
	if xdr.Uint64(c, &r.capturedFor); r.capturedFor != 0 {
		xdr.Uint64(c, &r.captured.size)
		xdr.Uint64(c, &r.captured.holeBytes)
		xdr.Int64(c, &r.captured.modifyTime)
		xdr.Int64(c, &r.captured.changeTime)
	}
}

// IsSnapshotContent reports whether the inode has no name, and stores the content of a file in a snapshot.
func (i *Inode) IsSnapshotContent() bool { return i.history != nil && i.history.contentOwner != 0 }

func makeUnfinishedCloneKey(id object.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte(unfinishedCloneKeyPrefix), uint64(id))
}

// findContentHolders returns the snapshots that hold the present content of the locked file.
func (t *transaction) findContentHolders(file *Inode) holderSet {
	return t.findHolders(file.ID, file.getHistory().contentAfter)
}

// IsContentShared reports whether a snapshot holds the present content of the regular file id, which
// must then not change. It returns ESTALE for a deleted file that snapshots have kept, whose handle a client may still have.
func (n *Namespace) IsContentShared(id object.FileID) (bool, error) {
	latest := n.snapshots.Load().latest
	if latest == 0 {
		return false, nil
	}
	switch inode, err := n.GetInode(id); {
	case err != nil:
		return false, err
	case inode.getHistory().contentOwner == id:
		return false, syscall.ESTALE
	case inode.getHistory().contentAfter >= latest:
		return false, nil
	}
	t, inode, err := n.lockInode(id)
	if err != nil {
		return false, err
	}
	defer t.release()
	return len(t.findContentHolders(inode)) > 0, nil
}

// ContentClone is the clone of a file for the snapshots that shared its content when the clone began.
type ContentClone struct {
	// Target is a content file, and is empty at first.
	Source, Target object.FileID
	holders        holderSet
	latest         SnapshotID
}

// BeginContentClone returns nil if no snapshot holds the present content of source. Otherwise the caller must
// clone the data, and then call FinishContentClone or AbandonContentClone. A file has one clone at a time.
func (n *Namespace) BeginContentClone(source object.FileID) (*ContentClone, error) {
	clone := &ContentClone{Source: source, Target: object.FileID(n.leader.AllocateID())}
	t, err := n.beginTransaction(clone.Target, source)
	if err != nil {
		return nil, err
	}
	defer t.release()
	inode, err := t.getInode(source)
	if err != nil {
		return nil, err
	}
	if clone.holders, clone.latest = t.findContentHolders(inode), t.snapshots.latest; len(clone.holders) == 0 {
		return nil, nil
	}
	t.insertContentFile(clone.Target, inode, clone.holders)
	t.batch.Set(makeUnfinishedCloneKey(clone.Target), nil)
	t.commit(nil, clone.Target)
	return clone, nil
}

// ListCloneHolders returns the snapshots of clone that have not been deleted.
func (n *Namespace) ListCloneHolders(clone *ContentClone) (snapshots []Snapshot) {
	table := n.snapshots.Load()
	for _, span := range clone.holders {
		for _, snapshot := range table.listHolders(span) {
			snapshots = append(snapshots, *snapshot)
		}
	}
	return snapshots
}

// insertContentFile creates the empty content file id for owner. It counts in no quota.
func (t *transaction) insertContentFile(id object.FileID, owner *Inode, holders holderSet) *Inode {
	inode := t.insertInode(t.namespace.makeInode(id, owner, &CreateRequest{Type: TypeRegular}, owner.ModifyTime))
	inode.LinkCount, inode.UID, inode.GID, inode.quota = 0, owner.UID, owner.GID, quotaCharge{}
	inode.changeHistory(func(history *inodeHistory) { history.contentOwner, history.formerHolders = owner.ID, holders })
	return inode
}

// FinishContentClone makes the snapshots of clone read its Target, and so lets its Source change.
func (n *Namespace) FinishContentClone(clone *ContentClone) error {
	t, err := n.beginTransaction(0, clone.Source, clone.Target)
	if err != nil {
		return err
	}
	defer t.release()
	source, sourceErr := t.getInode(clone.Source)
	target, targetErr := t.getInode(clone.Target)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	record := contentRecord{holders: t.snapshots.addHolders(nil, source.getHistory().contentAfter, clone.holders...), file: target.ID}
	if len(record.holders) == 0 {
		return ErrCloneUnneeded
	}
	if creating := t.snapshots.findCreating(); record.holders.hasSnapshot(creating) {
		record.capturedFor = creating.ID
		record.captured = contentAttributes{size: target.Size, holeBytes: target.holeBytes, modifyTime: target.ModifyTime, changeTime: target.ChangeTime}
	}
	t.addContentRecord(source, &record, clone.latest, target.GetSpaceUsed())
	t.batch.Delete(makeUnfinishedCloneKey(target.ID))
	t.commit(nil, source.ID)
	return nil
}

// ErrCloneUnneeded means that the snapshots of a ContentClone have been deleted, or have kept its deleted source itself.
var ErrCloneUnneeded = errors.New("no snapshot needs the clone")

// addContentRecord ends the sharing between file and the snapshots through latest.
func (t *transaction) addContentRecord(file *Inode, record *contentRecord, latest SnapshotID, spaceBytes uint64) {
	t.addHistoryRecord(makeFileKey(contentTable, file.ID), record.holders, record, spaceBytes)
	file.changeHistory(func(history *inodeHistory) { history.contentAfter = max(history.contentAfter, latest) })
	t.getMember(file.ID).isChanged = true
}

// AbandonContentClone turns the target of an unfinished clone into an orphan, which the caller deletes.
func (n *Namespace) AbandonContentClone(target object.FileID) error {
	var batch metastore.Batch
	batch.Delete(makeUnfinishedCloneKey(target))
	return n.releaseContentFile(target, &batch)
}

// releaseContentFile turns a content file into an orphan, together with batch.
func (n *Namespace) releaseContentFile(id object.FileID, batch *metastore.Batch) error {
	t, inode, err := n.lockInode(id)
	if err != nil {
		return err
	}
	defer t.release()
	t.useBatch(batch)
	inode.changeHistory(func(history *inodeHistory) { history.contentOwner, history.formerHolders = 0, nil })
	t.getMember(id).isChanged = true
	t.batch.Set(makeFileKey(orphanTable, id), nil)
	t.commit(nil, id)
	return nil
}

// ListInterruptedClones returns the targets of the clones that earlier terms have left unfinished.
func (n *Namespace) ListInterruptedClones() (targets []object.FileID, err error) {
	termStart := object.FileID(metastore.GetFirstID(n.leader.Term()))
	err = n.leader.Scan(makeUnfinishedCloneKey(0), makeUnfinishedCloneKey(termStart), func(key, _ []byte) bool {
		targets = append(targets, object.FileID(binary.BigEndian.Uint64(key[len(unfinishedCloneKeyPrefix):])))
		return true
	})
	return targets, err
}

// retainDeletedContent reports whether snapshots need the locked file, which has no name and no open. It then makes
// the file their content file. A snapshot that is being created may still have to learn the file's saved size, so
// the file stays an orphan for TakeDeferredOrphans.
func (t *transaction) retainDeletedContent(file *Inode) bool {
	holders := t.findContentHolders(file)
	if len(holders) == 0 {
		return false
	}
	if holders.hasSnapshot(t.snapshots.findCreating()) {
		t.namespace.deferredOrphans.Store(file.ID, nil)
		return true
	}
	t.addContentRecord(file, &contentRecord{holders: holders, file: file.ID}, t.snapshots.latest, file.GetSpaceUsed())
	file.changeHistory(func(history *inodeHistory) { history.contentOwner, history.formerHolders = file.ID, holders })
	t.assignQuota(file, 0)
	t.batch.Delete(makeFileKey(orphanTable, file.ID))
	t.commit(nil, file.ID)
	return true
}

// TakeDeferredOrphans follows the end of a snapshot's creation. It returns the files whose deletion has waited for that.
func (n *Namespace) TakeDeferredOrphans() (files []object.FileID) {
	n.cache.awaitTransactions()
	for file := range n.deferredOrphans.Range {
		n.deferredOrphans.Delete(file)
		files = append(files, file.(object.FileID))
	}
	return files
}

// ListWrittenFiles returns the regular files in the snapshot that is being created whose writes were committed after it began.
func (n *Namespace) ListWrittenFiles(id SnapshotID) (files []object.FileID, err error) {
	changed, err := n.listIndexedFiles(id, inodeVersionTable, nil)
	if err != nil {
		return nil, err
	}
	for _, file := range changed {
		live, found, err := n.peekInode(file)
		if err != nil {
			return nil, err
		}
		if !found || live.Type != TypeRegular || live.getHistory().contentAfter >= id {
			continue
		}
		version, err := findHistoryRecord[inodeVersion](n.leader, inodeVersionTable, file, id)
		if err != nil {
			return nil, err
		}
		if version != nil && !version.inode.hasSameWrites(&live) {
			files = append(files, file)
		}
	}
	return files, nil
}

func (i *Inode) hasSameWrites(other *Inode) bool {
	return i.Size == other.Size && i.ModifyTime == other.ModifyTime && i.CommittedWrite == other.CommittedWrite
}

// listIndexedFiles appends to files those that have a record in table which is indexed under snapshot id.
func (n *Namespace) listIndexedFiles(id SnapshotID, table byte, files []object.FileID) ([]object.FileID, error) {
	prefix := makeHistoryIndexKey(id, table)
	err := n.leader.Scan(prefix, makeHistoryIndexKey(id, table+1), func(key, _ []byte) bool {
		files = append(files, object.FileID(binary.BigEndian.Uint64(key[len(prefix):])))
		return true
	})
	return files, err
}

// ResolveContent returns the file whose mirrors have the content of the regular file id, which is id itself outside
// a snapshot. Data that was read from the result belongs to id if a later call has the same result.
func (n *Namespace) ResolveContent(id object.FileID) (object.FileID, error) {
	if !IsInSnapshot(id) {
		return id, nil
	}
	return readSnapshot(n, id, func(r snapshotReader, file object.FileID) (object.FileID, error) {
		content, err := r.findContent(file)
		if err == nil && content == 0 {
			err = syscall.EIO
		}
		return content, err
	})
}
