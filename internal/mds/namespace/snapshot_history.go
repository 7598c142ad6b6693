package namespace

import (
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// A history record holds something that snapshots contain and the live tree has replaced. Its key ends with the ID of
// its last holder, and its value starts with its holders. For each tree, it is indexed under the newest of them.
//
// Invariant: the records of one inode, one directory position or one file's content have disjoint holders. So the
// first of them whose key ends with at least the ID of a snapshot is the only one that this snapshot can hold.

// inodeHistory relates an inode to the snapshots. It is immutable, because copies of the inode share it.
type inodeHistory struct {
	// changedAfter is the time of the inode's latest change. The later snapshots hold its present value.
	changedAfter SnapshotID
	// linkedAfter is the time at which the name in Inode.Parent was created.
	linkedAfter SnapshotID
	// contentAfter is a time up to which no snapshot holds the present content of a regular file.
	contentAfter SnapshotID
	// formerHolders has the snapshots that contain the inode under a name that it has lost.
	formerHolders holderSet
	// contentOwner is 0 unless the inode is a content file: one without a name, which stores the content that the file
	// contentOwner has in some snapshots. A deleted file is its own content file.
	contentOwner object.FileID
}

func (h *inodeHistory) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &h.changedAfter)
	xdr.Uint64(c, &h.linkedAfter)
	xdr.Uint64(c, &h.contentAfter)
	h.formerHolders.CodeXDR(c)
	xdr.Uint64(c, &h.contentOwner)
}

func (i *Inode) getHistory() inodeHistory {
	if i.history == nil {
		return inodeHistory{}
	}
	return *i.history
}

func (i *Inode) changeHistory(change func(*inodeHistory)) {
	history := i.getHistory()
	change(&history)
	i.history = &history
}

// inodeVersion is the history record of an inode.
type inodeVersion struct {
	holders holderSet
	inode   Inode
	attachedRecords
}

func (v *inodeVersion) CodeXDR(c *xdr.Codec) {
	v.holders.CodeXDR(c)
	(*inodeRecord)(&v.inode).CodeXDR(c)
	v.codeAttachedRecords(c)
}

// removedEntry is the history record of a directory entry. The cookie is in the key.
type removedEntry struct {
	holders holderSet
	Entry
}

func (e *removedEntry) CodeXDR(c *xdr.Codec) {
	e.holders.CodeXDR(c)
	e.codeTarget(c)
}

func appendSnapshotID(key []byte, id SnapshotID) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(id))
}

func makeRemovedEntryPrefix(directory object.FileID, cookie uint64) []byte {
	return binary.BigEndian.AppendUint64(makeFileKey(removedEntryTable, directory), cookie)
}

func makeHistoryIndexKey(id SnapshotID, recordKey ...byte) []byte {
	return append(appendSnapshotID([]byte{historyIndexTable}, id), recordKey...)
}

// addHistoryRecord stores record, which has holders and keeps spaceBytes of file data, under keyPrefix.
func (t *transaction) addHistoryRecord(keyPrefix []byte, holders holderSet, record xdr.Value, spaceBytes uint64) {
	key := appendSnapshotID(keyPrefix, holders.getLast())
	t.setRecord(key, record)
	for _, span := range holders {
		t.batch.Set(makeHistoryIndexKey(span.last, key...), binary.AppendUvarint(nil, spaceBytes))
	}
}

// loadPreservedRecords reads what preserveInodes may need, because a commit cannot fail.
func (t *transaction) loadPreservedRecords() error {
	for i := range t.members {
		m := &t.members[i]
		if m.exists && (m.inode.xattrCount > 0 || m.inode.Type == TypeSymlink) && m.inode.getHistory().changedAfter < t.snapshots.latest {
			records, err := t.namespace.readAttachedRecords(&m.inode)
			if err != nil {
				return err
			}
			m.preservedRecords = &records
		}
	}
	return nil
}

// preserveInodes stores the previous value of each changed inode that a snapshot holds.
func (t *transaction) preserveInodes() {
	latest := t.snapshots.latest
	if latest == 0 {
		return
	}
	for i := range t.members {
		if m := &t.members[i]; m.isChanged && m.node.exists && m.node.inode.getHistory().changedAfter < latest {
			t.preserveInode(m)
		}
	}
}

func (t *transaction) preserveInode(m *member) {
	table, history := t.snapshots, m.node.inode.getHistory()
	holders := t.findHolders(m.node.id, min(history.changedAfter, history.contentAfter))
	version := inodeVersion{holders: table.addHolders(nil, history.changedAfter, holders...), inode: m.node.inode}
	if len(version.holders) > 0 {
		if m.preservedRecords != nil {
			version.attachedRecords = *m.preservedRecords
		}
		t.addHistoryRecord(makeFileKey(inodeVersionTable, m.node.id), version.holders, &version, 0)
	}
	m.inode.changeHistory(func(next *inodeHistory) {
		next.changedAfter = table.latest
		if m.inode.Type != TypeRegular || holders.getLast() <= next.contentAfter {
			next.contentAfter = table.latest
		}
	})
}

// preserveEntry precedes the removal of entry, which names file, from directory.
func (t *transaction) preserveEntry(directory object.FileID, entry Entry, file *Inode) {
	holders := t.findHolders(directory, entry.createdAfter)
	if len(holders) == 0 {
		return
	}
	t.addHistoryRecord(makeRemovedEntryPrefix(directory, entry.Cookie), holders, &removedEntry{holders, entry}, 0)
	if file.Parent != directory || file.cookie != entry.Cookie {
		t.addHistoryRecord(makeLinkKey(removedLinkTable, file.ID, directory, entry.Cookie), holders, &holders, 0)
	}
	file.changeHistory(func(history *inodeHistory) {
		history.formerHolders = t.snapshots.addHolders(holders, 0, history.formerHolders...)
	})
}

// addBackReference lets the name at cookie in directory be found from file.
func (t *transaction) addBackReference(file *Inode, directory object.FileID, cookie uint64) {
	latest := t.snapshots.latest
	if file.Parent != 0 {
		var createdAfter []byte
		if latest != 0 {
			createdAfter = appendSnapshotID(nil, latest)
		}
		t.batch.Set(makeHardLinkKey(file.ID, directory, cookie), createdAfter)
		return
	}
	file.Parent, file.cookie = directory, cookie
	if file.getHistory().linkedAfter != latest {
		file.changeHistory(func(history *inodeHistory) { history.linkedAfter = latest })
	}
}
