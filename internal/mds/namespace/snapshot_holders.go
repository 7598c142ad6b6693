package namespace

import (
	"encoding/binary"
	"errors"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// holderSpan stands for the snapshots of the tree at directory with the IDs from first to last.
type holderSpan struct {
	directory   object.FileID
	first, last SnapshotID
}

// holderSet has the snapshots that contain a file or a record, with one span for each tree. A span also covers
// a snapshot that was taken while the file was outside the tree. That only delays the freeing of its space.
type holderSet []holderSpan

func (s *holderSet) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, (*[]holderSpan)(s), MaxSnapshotCount, func(c *xdr.Codec, span *holderSpan) {
		xdr.Uint64(c, &span.directory)
		xdr.Uint64(c, &span.first)
		xdr.Uint64(c, &span.last)
	})
}

// getLast returns the highest ID in s, or 0.
func (s holderSet) getLast() (last SnapshotID) {
	for _, span := range s {
		last = max(last, span.last)
	}
	return last
}

// hasSnapshot is false for a nil snapshot.
func (s holderSet) hasSnapshot(snapshot *Snapshot) bool {
	return snapshot != nil && slices.ContainsFunc(s, func(span holderSpan) bool {
		return span.directory == snapshot.Directory && span.first <= snapshot.ID && snapshot.ID <= span.last
	})
}

// listHolders returns the snapshots of span that still exist.
func (table *snapshotTable) listHolders(span holderSpan) []*Snapshot {
	return selectSnapshots(table.byDirectory[span.directory], span.first, span.last)
}

// addHolders adds to holders, which it may modify, the snapshots of spans that still exist and have an ID above after.
func (table *snapshotTable) addHolders(holders holderSet, after SnapshotID, spans ...holderSpan) holderSet {
	for _, span := range spans {
		span.first = max(span.first, after+1)
		snapshots := table.listHolders(span)
		if len(snapshots) == 0 {
			continue
		}
		span.first, span.last = snapshots[0].ID, snapshots[len(snapshots)-1].ID
		if index := slices.IndexFunc(holders, func(other holderSpan) bool { return other.directory == span.directory }); index >= 0 {
			holders[index].first, holders[index].last = min(holders[index].first, span.first), max(holders[index].last, span.last)
		} else {
			holders = append(holders, span)
		}
	}
	return holders
}

// findHolders returns the snapshots above after that contain the locked inode id, as it was before the transaction.
//
// Those are the snapshots that reached it by a name that it has lost, and for each present name, the snapshots that
// contain its directory and are newer than that name. No rename changes the result for any directory, so the
// ancestors need no locks.
func (t *transaction) findHolders(id object.FileID, after SnapshotID) holderSet {
	for {
		holders, err := t.walkHolders(&t.getMember(id).node.inode, after)
		if err == nil {
			return holders
		}
		// ESTALE means that an ancestor was removed after its child had moved away. The next walk takes the new path.
		if !errors.Is(err, syscall.ESTALE) {
			return t.snapshots.listAllHolders(after)
		}
	}
}

// listAllHolders is the result that loses nothing if the metastore cannot be read.
func (table *snapshotTable) listAllHolders(after SnapshotID) (holders holderSet) {
	for directory := range table.byDirectory {
		holders = table.addHolders(holders, after, holderSpan{directory: directory, last: table.latest})
	}
	return holders
}

func (t *transaction) walkHolders(inode *Inode, after SnapshotID) (holders holderSet, err error) {
	if after >= t.snapshots.latest {
		return nil, nil
	}
	links, err := t.namespace.listExtraLinks(inode)
	if err != nil {
		return nil, err
	}
	for _, link := range links {
		directory, err := t.readAncestor(link.directory)
		if err != nil {
			return nil, err
		}
		if holders, err = t.addPathHolders(holders, directory, max(after, link.createdAfter)); err != nil {
			return nil, err
		}
	}
	return t.addPathHolders(holders, inode, after)
}

// addPathHolders follows Parent from inode to the root.
func (t *transaction) addPathHolders(holders holderSet, inode *Inode, after SnapshotID) (_ holderSet, err error) {
	table := t.snapshots
	for {
		history := inode.getHistory()
		holders = table.addHolders(holders, after, history.formerHolders...)
		holders = table.addHolders(holders, after, holderSpan{directory: inode.ID, last: table.latest})
		if after = max(after, history.linkedAfter); after >= table.latest || inode.Parent == 0 || inode.ID == RootID {
			return holders, nil
		}
		if inode, err = t.readAncestor(inode.Parent); err != nil {
			return nil, err
		}
	}
}

// readAncestor returns the submitted, read-only value of a directory. It waits for no lock, because t holds some.
func (t *transaction) readAncestor(id object.FileID) (*Inode, error) {
	n := t.namespace
	for i := range t.members {
		if node := t.members[i].node; node.id == id && node.exists {
			return &node.inode, nil
		}
	}
	if shared := n.cache.findSharedDirectory(id); shared != nil {
		return shared, nil
	}
	inode, found := n.cache.copyIdleInode(id, true)
	if found {
		return &inode, nil
	}
	found, err := n.readInode(id, &inode)
	if err == nil && !found {
		err = syscall.ESTALE
	}
	return &inode, err
}

// linkPosition is the directory entry of one name of a file.
type linkPosition struct {
	directory    object.FileID
	cookie       uint64
	createdAfter SnapshotID
}

// listExtraLinks returns the names of inode apart from the one in Parent.
func (n *Namespace) listExtraLinks(inode *Inode) ([]linkPosition, error) {
	if !inode.hasExtraLinks() {
		return nil, nil
	}
	return n.scanLinks(hardLinkTable, inode.ID)
}

func (i *Inode) hasExtraLinks() bool {
	return i.Type != TypeDirectory && (i.LinkCount > 1 || i.LinkCount == 1 && i.Parent == 0)
}

// scanLinks reads hardLinkTable or removedLinkTable. Only the former has createdAfter.
func (n *Namespace) scanLinks(table byte, file object.FileID) (links []linkPosition, err error) {
	err = n.leader.Scan(makeFileKey(table, file), makeFileKey(table, file+1), func(key, value []byte) bool {
		link := linkPosition{directory: object.FileID(binary.BigEndian.Uint64(key[fileKeyLength:])), cookie: binary.BigEndian.Uint64(key[fileKeyLength+8:])}
		if table == hardLinkTable && len(value) > 0 {
			link.createdAfter = SnapshotID(binary.BigEndian.Uint64(value))
		}
		links = append(links, link)
		return true
	})
	return links, err
}
