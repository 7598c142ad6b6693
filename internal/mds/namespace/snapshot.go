package namespace

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// A snapshot is one record, and copies nothing. The first later change of an inode, of a directory entry or of a
// file's content stores what it replaces as a history record. A snapshot reads those records, and the live
// ones for all that has not changed. See journal/snapshots.md.

// MaxSnapshotCount limits the snapshots of a cluster. A new leader reads all their records.
const MaxSnapshotCount = 1 << 14

// ErrInvalidSnapshot means that a snapshot cannot be created as requested.
var ErrInvalidSnapshot = errors.New("cannot create the snapshot")

// SnapshotID orders the snapshots of all trees. As a point in time, it stands for any time after that snapshot
// and before the next one, and 0 precedes all snapshots.
type SnapshotID uint64

// SnapshotState is the stage of a snapshot's life. It only increases.
type SnapshotState uint32

const (
	// SnapshotCreating has its names, but not yet the content of the files that are being written. No client sees it.
	SnapshotCreating SnapshotState = iota
	// SnapshotReady is readable, and never changes.
	SnapshotReady
	// SnapshotDeleting holds nothing, but history records are still indexed under it.
	SnapshotDeleting
)

// Snapshot describes a snapshot of the tree at Directory.
type Snapshot struct {
	ID        SnapshotID
	Directory object.FileID
	Name      string
	State     SnapshotState
	// CreationTime is in nanoseconds since the Unix epoch.
	CreationTime int64
	// RequestID identifies the operator's call, so that its repetition succeeds. A snapshot of a schedule has 0 or pinnedRequestID.
	RequestID uint64

	// idRange has the IDs under which clients see the files of the snapshot.
	idRange versionIDRange
}

// pinnedRequestID marks a snapshot of a schedule that must not expire. The ID of each request is odd.
const pinnedRequestID = math.MaxUint64 - 1

// IsScheduled reports whether a schedule has created s.
func (s *Snapshot) IsScheduled() bool { return s.RequestID == 0 || s.RequestID == pinnedRequestID }

// CodeXDR implements xdr.Value.
func (s *Snapshot) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &s.ID)
	xdr.Uint64(c, &s.Directory)
	xdr.String(c, &s.Name, MaxNameLength)
	xdr.Uint32(c, &s.State)
	xdr.Int64(c, &s.CreationTime)
	xdr.Uint64(c, &s.RequestID)
	xdr.Uint32(c, &s.idRange.firstChunk)
	xdr.Uint32(c, &s.idRange.chunkCount)
}

func makeSnapshotKey(id SnapshotID) []byte {
	return binary.BigEndian.AppendUint64([]byte(snapshotKeyPrefix), uint64(id))
}

// ListSnapshots returns the snapshots that have state, oldest first.
func (n *Namespace) ListSnapshots(state SnapshotState) (snapshots []Snapshot) {
	for _, snapshot := range n.snapshots.Load().all {
		if snapshot.State == state {
			snapshots = append(snapshots, *snapshot)
		}
	}
	return snapshots
}

// ListTreeSnapshots returns the ready snapshots of the tree at directory, oldest first.
func (n *Namespace) ListTreeSnapshots(directory object.FileID) (snapshots []Snapshot) {
	for _, snapshot := range n.snapshots.Load().listReady(directory) {
		snapshots = append(snapshots, *snapshot)
	}
	return snapshots
}

// BeginSnapshot fixes the names and attributes of a tree in a new snapshot with the Directory, Name and RequestID
// of request. The caller must not begin another one before it has called FinishSnapshot or DeleteSnapshot.
func (n *Namespace) BeginSnapshot(request Snapshot) (Snapshot, error) {
	if IsInSnapshot(request.Directory) {
		return Snapshot{}, fmt.Errorf("%w: the directory is part of a snapshot", ErrInvalidSnapshot)
	}
	chunks, err := n.extendLiveChunks(n.snapshots.Load().idSpace.liveChunks)
	if err != nil {
		return Snapshot{}, err
	}
	if err := n.publishNewSnapshot(&request, chunks); err != nil {
		return Snapshot{}, err
	}
	// A transaction that has not seen the snapshot precedes it, and its result is part of it.
	n.cache.awaitTransactions()
	return request, nil
}

func (n *Namespace) publishNewSnapshot(snapshot *Snapshot, liveChunks []uint32) error {
	// A change that has seen the snapshot reads its ancestors without their locks, so no earlier move may be in progress.
	n.directoryMoveMutex.Lock()
	defer n.directoryMoveMutex.Unlock()
	t, directory, err := n.lockInode(snapshot.Directory)
	if err != nil {
		return err
	}
	defer t.release()
	if err := cmp.Or(t.checkSnapshotRoot(directory), t.snapshots.checkName(snapshot)); err != nil {
		return err
	}
	if len(t.snapshots.all) >= MaxSnapshotCount {
		return fmt.Errorf("%w: the cluster has reached its limit of %d snapshots", ErrInvalidSnapshot, MaxSnapshotCount)
	}
	snapshot.ID, snapshot.State, snapshot.CreationTime = SnapshotID(n.leader.AllocateID()), SnapshotCreating, n.Now()
	idSpace := t.snapshots.idSpace
	idSpace.liveChunks = liveChunks
	if snapshot.idRange, err = idSpace.allocateRange(t.snapshots.byIDRange); err != nil {
		return err
	}
	t.setRecord([]byte(versionIDSpaceKey), &idSpace)
	t.setRecord(makeSnapshotKey(snapshot.ID), snapshot)
	t.commit(nil, directory.ID)
	n.snapshots.Store(newSnapshotTable(t.snapshots.replaceSnapshot(snapshot.ID, new(*snapshot)), idSpace, n.leader.AllocateID()))
	return nil
}

func (t *transaction) checkSnapshotRoot(directory *Inode) error {
	if directory.Type != TypeDirectory {
		return syscall.ENOTDIR
	}
	reserved := bucket{nameHash: t.namespace.hashName(coherence.SnapshotDirectoryName)}
	if _, err := readRecord(t.namespace.leader, makeBucketKey(directory.ID, reserved.nameHash), &reserved); err != nil {
		return err
	}
	if reserved.findFile(coherence.SnapshotDirectoryName) != 0 {
		return fmt.Errorf("%w: the directory has an entry %q; rename it", ErrInvalidSnapshot, coherence.SnapshotDirectoryName)
	}
	return nil
}

// IsCreatingSnapshot reports whether any snapshot is between BeginSnapshot and FinishSnapshot.
func (n *Namespace) IsCreatingSnapshot() bool { return n.snapshots.Load().findCreating() != nil }

// IsBeingCreated reports whether snapshot id is between BeginSnapshot and FinishSnapshot.
func (n *Namespace) IsBeingCreated(id SnapshotID) bool {
	creating := n.snapshots.Load().findCreating()
	return creating != nil && creating.ID == id
}

// IsInLatestSnapshot reports whether the newest snapshot of the cluster contains the live file id.
func (n *Namespace) IsInLatestSnapshot(id object.FileID) (bool, error) {
	t, _, err := n.lockInode(id)
	if err != nil {
		return false, err
	}
	defer t.release()
	return len(t.findHolders(id, max(t.snapshots.latest, 1)-1)) > 0, nil
}

// FinishSnapshot makes a snapshot of BeginSnapshot readable.
func (n *Namespace) FinishSnapshot(id SnapshotID) error {
	return n.changeSnapshot(id, func(snapshot *Snapshot) { snapshot.State = SnapshotReady })
}

// RenameSnapshot gives snapshot id another name. The IDs of its files stay.
func (n *Namespace) RenameSnapshot(id SnapshotID, name string) error {
	return n.changeSnapshot(id, func(snapshot *Snapshot) { snapshot.Name = name })
}

// DeleteSnapshot makes snapshot id unreadable, if it exists. CollectSnapshot then frees what only it has held.
func (n *Namespace) DeleteSnapshot(id SnapshotID) error {
	if err := n.changeSnapshot(id, func(snapshot *Snapshot) { snapshot.State = SnapshotDeleting }); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}

// SetSnapshotPinned keeps ExpireSnapshot from deleting snapshot id, or ends that.
func (n *Namespace) SetSnapshotPinned(id SnapshotID, isPinned bool) error {
	return n.changeSnapshot(id, func(snapshot *Snapshot) {
		if snapshot.IsScheduled() {
			if snapshot.RequestID = 0; isPinned {
				snapshot.RequestID = pinnedRequestID
			}
		}
	})
}

// ExpireSnapshot is DeleteSnapshot for a schedule. It keeps a pinned snapshot.
func (n *Namespace) ExpireSnapshot(id SnapshotID) error {
	if err := n.changeSnapshot(id, func(snapshot *Snapshot) {
		if snapshot.RequestID == 0 {
			snapshot.State = SnapshotDeleting
		}
	}); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}

// changeSnapshot returns ENOENT if snapshot id has been deleted.
func (n *Namespace) changeSnapshot(id SnapshotID, change func(*Snapshot)) error {
	n.directoryMoveMutex.Lock()
	defer n.directoryMoveMutex.Unlock()
	current := n.snapshots.Load().findByID(id)
	if current == nil || current.State == SnapshotDeleting {
		return syscall.ENOENT
	}
	t, directory, err := n.lockInode(current.Directory)
	if err != nil {
		return err
	}
	defer t.release()
	changed := *current
	if change(&changed); changed == *current {
		return nil
	}
	if err := t.snapshots.checkName(&changed); err != nil {
		return err
	}
	t.setRecord(makeSnapshotKey(id), &changed)
	// Linux drops a negative entry for the snapshot directory only after a change of its parent.
	t.markChanged(directory)
	listing := getSnapshotDirectoryID(directory.ID)
	t.changedSubjects = append(t.changedSubjects,
		coherence.NewEntrySubject(directory.ID, coherence.SnapshotDirectoryName), coherence.NewAttributesSubject(listing), coherence.NewBoundarySubject(listing),
		coherence.NewEntrySubject(listing, current.Name), coherence.NewEntrySubject(listing, changed.Name))
	t.commit(nil, directory.ID)
	// Readers of the snapshot directory wait for the lock of its parent.
	n.snapshots.Store(newSnapshotTable(t.snapshots.replaceSnapshot(id, &changed), t.snapshots.idSpace, n.leader.AllocateID()))
	return nil
}

func (table *snapshotTable) checkName(snapshot *Snapshot) error {
	if CheckName(snapshot.Name) != nil {
		return fmt.Errorf(`%w: name %q, expected 1 to %d bytes without "/", and neither "." nor ".."`, ErrInvalidSnapshot, snapshot.Name, MaxNameLength)
	}
	if other := findSnapshotByName(table.byDirectory[snapshot.Directory], snapshot.Name); other != nil && other.ID != snapshot.ID {
		return fmt.Errorf("%w: the directory already has a snapshot %q", ErrInvalidSnapshot, snapshot.Name)
	}
	return nil
}

// isSnapshotDirectory reports whether location is the reserved name in a tree that has snapshots.
func (t *transaction) isSnapshotDirectory(location Location) bool {
	return location.Name == coherence.SnapshotDirectoryName && t.snapshots.hasTree(location.Directory)
}
