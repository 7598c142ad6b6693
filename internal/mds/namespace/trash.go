package namespace

import (
	"context"
	"encoding/binary"
	"errors"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MaxTrashPathLength is the largest path of a retained file, in bytes. A removal with a longer one gives ENAMETOOLONG.
const MaxTrashPathLength = 16 << 10

// ErrNotInTrash means that an entry has been restored or purged.
var ErrNotInTrash = errors.New("the file is no longer in the trash")

// TrashKey identifies one deletion.
type TrashKey struct {
	// Path is absolute, and as it was at DeletionTime.
	Path         string
	DeletionTime int64
}

// TrashEntry is a deleted name.
//
// Invariant: the inode of a regular file exists while it has an entry. Any other file has
// been deleted, and its entry holds all that is needed to create it again.
type TrashEntry struct {
	TrashKey
	ExpiryTime int64
	DeleterUID uint32
	// Inode is the file before the deletion. Its Parent, ParentModifyTime and ParentUID describe the directory of the deleted name.
	Inode            Inode
	ParentModifyTime int64
	ParentUID        uint32
	// Ancestors has the directories of Path at the deletion, from the parent upwards. It is empty in an entry of an earlier release.
	Ancestors []TrashAncestor

	attachedRecords
	retention  time.Duration
	hasQuota   bool
	quotaLimit QuotaAmount
	// formerIDs has the IDs of a directory before its restores.
	formerIDs []object.FileID
}

// trashRecord is the stored form of a TrashEntry, without its key.
type trashRecord TrashEntry

func (r *trashRecord) CodeXDR(c *xdr.Codec) {
	xdr.Int64(c, &r.ExpiryTime)
	xdr.Uint32(c, &r.DeleterUID)
	xdr.Uint64(c, &r.Inode.ID)
	(*inodeRecord)(&r.Inode).CodeXDR(c)
	xdr.Int64(c, &r.ParentModifyTime)
	xdr.Uint32(c, &r.ParentUID)
	if r.Inode.Type != TypeRegular {
		r.codeCapturedRecords(c)
	}
	if c.HasMoreFields() {
		xdr.SliceFunc(c, &r.Ancestors, MaxTrashPathLength, codeTrashAncestor)
	}
	codeTrailingIDs(c, &r.formerIDs)
	codeAncestorACLs(c, r.Ancestors)
}

func (r *trashRecord) codeCapturedRecords(c *xdr.Codec) {
	r.codeAttachedRecords(c)
	xdr.Int64(c, &r.retention)
	xdr.Bool(c, &r.hasQuota)
	xdr.Uint64(c, &r.quotaLimit.Bytes)
	xdr.Uint64(c, &r.quotaLimit.FileCount)
}

// makeTrashKey orders the entries of one path from the newest to the oldest.
func makeTrashKey(key TrashKey) []byte {
	return binary.BigEndian.AppendUint64([]byte(trashKeyPrefix+key.Path+"\x00"), ^uint64(key.DeletionTime))
}

func makeTrashIndexKey(prefix string, times ...int64) []byte {
	key := []byte(prefix)
	for _, timestamp := range times {
		key = binary.BigEndian.AppendUint64(key, uint64(timestamp))
	}
	return key
}

func (e *TrashEntry) makeIndexKeys() [2][]byte {
	return [2][]byte{makeTrashIndexKey(trashAgeKeyPrefix, e.DeletionTime), e.makeExpiryKey()}
}

func (e *TrashEntry) makeExpiryKey() []byte {
	return makeTrashIndexKey(trashExpiryKeyPrefix, e.ExpiryTime, e.DeletionTime)
}

// getParentID returns the directory of the deleted name, or 0 if it is unknown. Earlier releases stored the
// Parent and the cookie of the inode, which can describe any link of a file that has several.
func (e *TrashEntry) getParentID() object.FileID {
	if e.Inode.Type != TypeDirectory && e.Inode.LinkCount > 1 && e.Inode.cookie != 0 {
		return 0
	}
	return e.Inode.Parent
}

// addTrashEntry precedes the removal or replacement of the file of r.
func (t *transaction) addTrashEntry(destination trashDestination, r *resolution, caller Credentials, now int64) error {
	if destination.retention == 0 {
		return nil
	}
	if max(len(destination.path), len(destination.ancestors)) > MaxTrashPathLength || countAncestorsWithACLs(destination.ancestors) > maxAncestorsWithACLs {
		return syscall.ENAMETOOLONG
	}
	deletionTime, err := t.namespace.allocateDeletionTime(destination.path, now)
	if err != nil {
		return err
	}
	entry := TrashEntry{
		TrashKey:   TrashKey{Path: destination.path, DeletionTime: deletionTime},
		ExpiryTime: deletionTime + destination.retention.Nanoseconds(), DeleterUID: caller.UID,
		Inode: *r.file, ParentModifyTime: r.directory.ModifyTime, ParentUID: r.directory.UID, Ancestors: destination.ancestors,
	}
	entry.Inode.Parent, entry.Inode.cookie = r.Directory, 0
	t.namespace.trash.mayHaveEntries.Store(true)
	if r.file.Type == TypeRegular {
		r.file.trashCount++
	} else if err := t.namespace.captureRecords(&entry); err != nil {
		return err
	}
	t.setRecord(makeTrashKey(entry.TrashKey), (*trashRecord)(&entry))
	for _, key := range entry.makeIndexKeys() {
		t.batch.Set(key, []byte(entry.Path))
	}
	return nil
}

// captureRecords copies into entry the records that are deleted together with its inode.
func (n *Namespace) captureRecords(entry *TrashEntry) (err error) {
	id := entry.Inode.ID
	entry.retention = n.GetRetentions()[id]
	if q := n.quotas.find(entry.Inode.quota.id); q != nil && q.record.Load().directory == id {
		entry.hasQuota = true
		entry.quotaLimit = q.record.Load().limit
	}
	if entry.Inode.Type == TypeDirectory {
		origin, err := n.GetTrashOrigin(id)
		if err != nil {
			return err
		}
		entry.formerIDs = origin.listIDs()
	}
	entry.attachedRecords, err = n.readAttachedRecords(&entry.Inode)
	return err
}

// GetTrashEntry returns ErrNotInTrash if there is no such entry.
func (n *Namespace) GetTrashEntry(key TrashKey) (TrashEntry, error) {
	entry := TrashEntry{TrashKey: key}
	found, err := readRecord(n.leader, makeTrashKey(key), (*trashRecord)(&entry))
	if err == nil && !found {
		err = ErrNotInTrash
	}
	return entry, err
}

// removeTrashEntry returns the working copy of a regular file, and otherwise nil. t must have locked
// entry.Inode.ID, even if that inode is deleted, so that only one transaction removes the entry. Only
// a new link to a special file locks that file instead: a concurrent purge of its entry frees nothing.
func (t *transaction) removeTrashEntry(entry *TrashEntry) (*Inode, error) {
	if _, err := t.namespace.GetTrashEntry(entry.TrashKey); err != nil {
		return nil, err
	}
	t.batch.Delete(makeTrashKey(entry.TrashKey))
	for _, key := range entry.makeIndexKeys() {
		t.batch.Delete(key)
	}
	if entry.Inode.Type != TypeRegular {
		return nil, nil
	}
	file, err := t.getInode(entry.Inode.ID)
	if err != nil {
		return nil, err
	}
	file.trashCount--
	t.getMember(file.ID).isChanged = true
	return file, nil
}

// PurgeTrashEntry removes entry. It returns the regular file that has thereby lost its last reference, or 0.
func (n *Namespace) PurgeTrashEntry(entry *TrashEntry) (orphan object.FileID, err error) {
	t, err := n.beginTransaction(0, entry.Inode.ID)
	if err != nil {
		return 0, err
	}
	defer t.release()
	file, err := t.removeTrashEntry(entry)
	if err != nil {
		return 0, err
	}
	if file != nil && !file.isReferenced() {
		orphan = file.ID
		t.batch.Set(makeFileKey(orphanTable, orphan), nil)
	}
	t.commit(nil, entry.Inode.ID)
	return orphan, nil
}

// FilterTrash calls isKept for every entry, and purges the others. It leaves their files as orphans, and destroys none.
func (n *Namespace) FilterTrash(ctx context.Context, isKept func(*TrashEntry) bool) error {
	for after := (TrashKey{}); ; {
		entries, err := n.ListTrash("/", after, orphanPageLength)
		if err != nil || len(entries) == 0 {
			return err
		}
		for index := range entries {
			if after = entries[index].TrashKey; isKept(&entries[index]) {
				continue
			}
			if _, err := n.PurgeTrashEntry(&entries[index]); err != nil {
				return err
			}
		}
		if err := n.leader.WaitDurable(ctx); err != nil {
			return err
		}
	}
}

// IsOnlyInTrash reports whether the inode has no link, but can regain one.
func (i *Inode) IsOnlyInTrash() bool { return i.LinkCount == 0 && i.trashCount > 0 }

// isReferenced reports whether the inode has a link, can regain one, or is a content file. If it is false after RetainOrphan, it stays false.
func (i *Inode) isReferenced() bool {
	return i.LinkCount > 0 || i.trashCount > 0 || i.IsSnapshotContent()
}

// RetainOrphan precedes Destroy, for a file that had no link and no open. It reports whether the file
// must stay, because it is in the trash or a snapshot, or has been restored. A file in the trash stops counting in
// its quota only now, because it could grow while it was open.
func (n *Namespace) RetainOrphan(id object.FileID) (isRetained bool, err error) {
	t, inode, err := n.lockInode(id)
	if err != nil {
		return false, err
	}
	defer t.release()
	if inode.IsOnlyInTrash() {
		t.assignQuota(inode, 0)
		t.batch.Delete(makeFileKey(orphanTable, id))
		t.commit(nil, id)
	}
	return inode.isReferenced() || t.retainDeletedContent(inode), nil
}
