package namespace

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// snapshotTable is an immutable list of all snapshots. Only the holder of directoryMoveMutex replaces it.
//
// Invariant: a transaction reads the table once, after it has taken its locks. It follows exactly the
// snapshots in that table, so transactions that share an inode agree on their order with each snapshot.
type snapshotTable struct {
	// all ascends by ID.
	all []*Snapshot
	// byDirectory omits the snapshots that are being deleted. Each list ascends by ID.
	byDirectory map[object.FileID][]*Snapshot
	// byIDRange has the snapshots of byDirectory, in the order of their ID ranges.
	byIDRange []*Snapshot
	// latest is the highest ID in byDirectory, or 0.
	latest SnapshotID
	// newInodeHistory is shared by the inodes that are created under this table.
	newInodeHistory *inodeHistory
	idSpace         versionIDSpace
	// change is the change attribute of every snapshot directory.
	change uint64
}

func newSnapshotTable(all []*Snapshot, idSpace versionIDSpace, change uint64) *snapshotTable {
	table := &snapshotTable{all: all, byDirectory: map[object.FileID][]*Snapshot{}, idSpace: idSpace, change: change}
	for _, snapshot := range all {
		if snapshot.State != SnapshotDeleting {
			table.byDirectory[snapshot.Directory] = append(table.byDirectory[snapshot.Directory], snapshot)
			table.byIDRange = append(table.byIDRange, snapshot)
			table.latest = snapshot.ID
		}
	}
	slices.SortFunc(table.byIDRange, func(a, b *Snapshot) int { return cmp.Compare(a.idRange.firstChunk, b.idRange.firstChunk) })
	if table.latest != 0 {
		table.newInodeHistory = &inodeHistory{changedAfter: table.latest, linkedAfter: table.latest, contentAfter: table.latest}
	}
	return table
}

func (n *Namespace) loadSnapshots() error {
	var idSpace versionIDSpace
	if _, err := readRecord(n.leader, []byte(versionIDSpaceKey), &idSpace); err != nil {
		return err
	}
	var all []*Snapshot
	err := scanRecords(n.leader, makeSnapshotKey(0), makeSnapshotKey(math.MaxUint64), func(_ []byte, snapshot *Snapshot) bool {
		all = append(all, snapshot)
		return true
	})
	n.snapshots.Store(newSnapshotTable(all, idSpace, n.leader.AllocateID()))
	return err
}

// replaceSnapshot returns all snapshots, with replacement instead of snapshot id. Either may be absent.
func (table *snapshotTable) replaceSnapshot(id SnapshotID, replacement *Snapshot) []*Snapshot {
	all := slices.Clone(selectSnapshots(table.all, 0, id-1))
	if replacement != nil {
		all = append(all, replacement)
	}
	return append(all, selectSnapshots(table.all, id+1, math.MaxUint64)...)
}

// selectSnapshots returns those of the ascending snapshots whose IDs are from first to last.
func selectSnapshots(snapshots []*Snapshot, first, last SnapshotID) []*Snapshot {
	snapshots = snapshots[sort.Search(len(snapshots), func(index int) bool { return snapshots[index].ID >= first }):]
	return snapshots[:sort.Search(len(snapshots), func(index int) bool { return snapshots[index].ID > last })]
}

func findSnapshotByName(snapshots []*Snapshot, name string) *Snapshot {
	if index := slices.IndexFunc(snapshots, func(snapshot *Snapshot) bool { return snapshot.Name == name }); index >= 0 {
		return snapshots[index]
	}
	return nil
}

func (table *snapshotTable) findByID(id SnapshotID) *Snapshot {
	if found := selectSnapshots(table.all, id, id); len(found) > 0 {
		return found[0]
	}
	return nil
}

// findCreating returns the snapshot that is being created, or nil. No other one is newer.
func (table *snapshotTable) findCreating() *Snapshot {
	if snapshot := table.findByID(table.latest); snapshot != nil && snapshot.State == SnapshotCreating {
		return snapshot
	}
	return nil
}

func (table *snapshotTable) hasTree(directory object.FileID) bool {
	return len(table.byDirectory[directory]) > 0
}

// listReady returns a list that the caller must not modify.
func (table *snapshotTable) listReady(directory object.FileID) []*Snapshot {
	snapshots := table.byDirectory[directory]
	if last := len(snapshots) - 1; last >= 0 && snapshots[last].State == SnapshotCreating {
		return snapshots[:last]
	}
	return snapshots
}
