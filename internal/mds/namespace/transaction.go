package namespace

import (
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxLockedInodes is the need of a rename: two directories and two files.
const maxLockedInodes = 4

// transaction holds the locks of a few inodes and working copies of them. Nothing is visible before
// commit, so an operation can fail at any point without an undo.
type transaction struct {
	namespace      *Namespace
	members        []member
	batch          *metastore.Batch
	fileCountDelta int64
	// snapshots are those that precede the transaction.
	snapshots *snapshotTable
	// createdQuota becomes visible together with the charge of its directory.
	createdQuota *quota
	// admittingQuota is the quota whose admissionMutex the transaction holds, or nil.
	admittingQuota *quota
	// writtenBuckets is published after the submission.
	writtenBuckets  []*bucket
	changedSubjects []coherence.Subject
	removedNames    []removedName

	fileBuffer   [maxLockedInodes]object.FileID
	memberBuffer [maxLockedInodes]member
	ownBatch     metastore.Batch
	encoder      xdr.Codec
}

// member is a locked inode.
type member struct {
	node      *cacheNode
	inode     Inode
	exists    bool
	isChanged bool
	// preservedRecords is nil unless a snapshot may hold the inode, and it has such records.
	preservedRecords *attachedRecords
}

var transactionPool = sync.Pool{New: func() any { return new(transaction) }}

// beginTransaction loads and then locks newID, which has never been stored, and ids. It ignores
// zero and repeated IDs. The caller must release the transaction.
func (n *Namespace) beginTransaction(newID object.FileID, ids ...object.FileID) (*transaction, error) {
	var idBuffer [maxLockedInodes + 1]object.FileID
	lockOrder := append(append(idBuffer[:0], newID), ids...)
	slices.Sort(lockOrder)
	if IsInSnapshot(lockOrder[len(lockOrder)-1]) {
		return nil, syscall.EROFS
	}

	t := transactionPool.Get().(*transaction)
	t.namespace, t.members, t.batch, t.fileCountDelta = n, t.memberBuffer[:0], &t.ownBatch, 0
	t.ownBatch.Reset()
	t.changedSubjects = t.changedSubjects[:0]
	for _, id := range slices.Compact(lockOrder) {
		switch id {
		case 0:
		case newID:
			t.members = append(t.members, member{node: n.pinNewInode(id)})
		default:
			node, err := n.pinInode(id)
			if err != nil {
				t.unpinMembers()
				return nil, err
			}
			t.members = append(t.members, member{node: node})
		}
	}
	for i := range t.members {
		m := &t.members[i]
		n.cache.lockNode(m.node)
		m.inode, m.exists = m.node.inode, m.node.exists
	}
	t.snapshots = n.snapshots.Load()
	if err := t.loadPreservedRecords(); err != nil {
		t.release()
		return nil, err
	}
	return t, nil
}

// lockInode begins a transaction on one existing inode and returns its working copy.
func (n *Namespace) lockInode(id object.FileID) (*transaction, *Inode, error) {
	t, err := n.beginTransaction(0, id)
	if err != nil {
		return nil, nil, err
	}
	inode, err := t.getInode(id)
	if err != nil {
		t.release()
		return nil, nil, err
	}
	return t, inode, nil
}

// release unlocks the inodes. The transaction and its working copies are invalid afterwards.
func (t *transaction) release() {
	if t.admittingQuota != nil {
		t.admittingQuota.admissionMutex.Unlock()
		t.admittingQuota = nil
	}
	for i := range t.members {
		t.members[i].node.mutex.Unlock()
	}
	t.unpinMembers()
}

func (t *transaction) unpinMembers() {
	for i := range t.members {
		t.namespace.cache.unpin(t.members[i].node)
		t.members[i].node = nil
	}
	clear(t.writtenBuckets)
	t.removedNames = t.removedNames[:0]
	t.namespace, t.batch, t.writtenBuckets = nil, nil, t.writtenBuckets[:0]
	transactionPool.Put(t)
}

func (t *transaction) getMember(id object.FileID) *member {
	for i := range t.members {
		if t.members[i].node.id == id {
			return &t.members[i]
		}
	}
	panic(fmt.Sprintf("namespace: inode %d is not locked", id))
}

// getInode returns the working copy of inode id.
func (t *transaction) getInode(id object.FileID) (*Inode, error) {
	if id != 0 {
		if m := t.getMember(id); m.exists {
			return &m.inode, nil
		}
	}
	return nil, syscall.ESTALE
}

// useBatch makes the transaction append to the caller's batch, unless that is nil. It must precede
// all writes.
func (t *transaction) useBatch(batch *metastore.Batch) {
	if batch != nil {
		t.batch = batch
	}
}

// markChanged includes the working copy inode in the commit. Change grows by one per transaction.
func (t *transaction) markChanged(inode *Inode) ChangeInfo {
	m := t.getMember(inode.ID)
	m.isChanged = true
	inode.Change = m.node.inode.Change + 1
	return ChangeInfo{Before: inode.Change - 1, After: inode.Change}
}

// insertInode creates the inode that was passed to beginTransaction as newID.
func (t *transaction) insertInode(inode Inode) *Inode {
	m := t.getMember(inode.ID)
	m.inode, m.exists = inode, true
	m.inode.history = t.snapshots.newInodeHistory
	t.markChanged(&m.inode)
	t.fileCountDelta++
	return &m.inode
}

// deleteInode removes inode with its extended attributes and symbolic link target.
func (t *transaction) deleteInode(inode *Inode) error {
	m := t.getMember(inode.ID)
	m.exists, m.isChanged = false, true
	t.fileCountDelta--
	if inode.Type == TypeSymlink {
		t.batch.Delete(makeFileKey(symlinkTable, inode.ID))
	}
	if inode.Type == TypeDirectory {
		t.batch.Delete(makeTrashOriginKey(inode.ID))
	}
	if inode.xattrCount == 0 {
		return nil
	}
	return scanFileKeys(t.namespace.leader, xattrTable, inode.ID, func(name []byte) bool {
		t.batch.Delete(makeXattrKey(inode.ID, string(name)))
		return true
	})
}

func (t *transaction) setRecord(key []byte, record xdr.Value) {
	t.encoder.ResetEncoder(t.encoder.Bytes()[:0])
	record.CodeXDR(&t.encoder)
	if err := t.encoder.Err(); err != nil {
		panic(fmt.Sprintf("namespace: encode record %x: %v", string(key), err))
	}
	t.batch.Set(key, t.encoder.Bytes())
}

// commit calls hook with file, submits the batch and publishes the changed inodes.
func (t *transaction) commit(hook BatchHook, file object.FileID) {
	t.preserveInodes()
	t.invalidateSubjects()
	t.removeDeletedRetentions()
	if t.chargeQuotas() {
		defer t.namespace.quotas.mutex.Unlock()
	}
	for i := range t.members {
		m := &t.members[i]
		if !m.isChanged {
			continue
		}
		if key := makeFileKey(inodeTable, m.node.id); m.exists {
			t.setRecord(key, (*inodeRecord)(&m.inode))
		} else {
			t.batch.Delete(key)
		}
		// No reader sees the node before release, which follows the submission.
		m.node.inode, m.node.exists = m.inode, m.exists
	}
	if hook != nil {
		hook(t.batch, file)
	}
	t.namespace.leader.SubmitWithDelta(t.batch, t.namespace.fileCounter, t.fileCountDelta)
	t.invalidateAuditSearches()
	for _, written := range t.writtenBuckets {
		t.namespace.publishBucket(written)
	}
	t.reportRemovedNames()
}
