// Package replicate keeps a directory equal to the latest snapshot of a tree in a cluster.
//
// Its only state is the names of the tree's snapshots. A run takes a partial snapshot, applies its differences from
// the earlier ones, renames it to mark the destination as complete, and only then deletes those earlier ones.
package replicate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

const (
	timeLayout = "2006-01-02T150405.000Z"
	// partialSuffix ends the name of a snapshot that the destination may have in part.
	partialSuffix = ".partial"
	// completeStatePrefix starts the name of the snapshot that a destination cluster has of its last complete state.
	completeStatePrefix = "replicated-"
)

// Tree is one side of a replication.
type Tree struct {
	transfer.Location
	// Snapshots is nil for a local directory.
	Snapshots admin.Snapshots
}

// Run is a replication that has been planned, and has not changed its destination yet.
type Run struct {
	*transfer.ReplicaPlan
	source, destination Tree
	// lock excludes other runs with the same destination.
	lock     net.Listener
	snapshot admin.Snapshot
	// obsolete has the earlier snapshots of the source for this destination.
	obsolete []admin.Snapshot
}

// Begin takes a snapshot of source, and checks the existing directory destination. destinationID
// identifies that directory on this host. The caller must call Close.
func Begin(ctx context.Context, source, destination Tree, destinationID string) (*Run, error) {
	hostname, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	prefix := fmt.Sprintf("replica-%016x-", xxh3.HashString(hostname+"\x00"+destinationID))
	r := &Run{source: source, destination: destination}
	// The kernel releases an abstract socket when its process is killed.
	if r.lock, err = new(net.ListenConfig).Listen(ctx, "unix", "@mirrorfs-"+prefix); errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("another replicate command is updating %s", destination.Path)
	} else if err != nil {
		return nil, err
	}
	if r.obsolete, err = listSnapshots(ctx, source, prefix); err == nil {
		r.snapshot, err = admin.CreateSnapshot(ctx, source.Snapshots, source.Path, prefix+time.Now().UTC().Format(timeLayout)+partialSuffix)
	}
	if err == nil {
		if err = r.planUpdate(ctx); err != nil {
			// If this fails too, the next run takes the snapshot for a partial state.
			_ = source.Snapshots.DeleteSnapshot(ctx, r.snapshot.ID)
		}
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close lets the next run begin.
func (r *Run) Close() { _ = r.lock.Close() }

func listSnapshots(ctx context.Context, tree Tree, namePrefix string) ([]admin.Snapshot, error) {
	snapshots, err := tree.Snapshots.ListSnapshots(ctx, admin.SnapshotSelection{Path: []byte(tree.Path)})
	return slices.DeleteFunc(snapshots, func(snapshot admin.Snapshot) bool {
		timeText, hasPrefix := strings.CutPrefix(string(snapshot.Name), namePrefix)
		_, timeErr := time.Parse(timeLayout, strings.TrimSuffix(timeText, partialSuffix))
		return !hasPrefix || timeErr != nil
	}), err
}

func isPartial(snapshot admin.Snapshot) bool {
	return strings.HasSuffix(string(snapshot.Name), partialSuffix)
}

// selectStates returns the last complete one of snapshots, if there is one, and all later ones.
func selectStates(snapshots []admin.Snapshot) []admin.Snapshot {
	for index, snapshot := range slices.Backward(snapshots) {
		if !isPartial(snapshot) {
			return snapshots[index:]
		}
	}
	return snapshots
}

func isEmptyDirectory(ctx context.Context, directory transfer.Location) (bool, error) {
	for _, err := range directory.FileSystem.ListDirectory(ctx, directory.Path) {
		return false, err
	}
	return true, nil
}

func (r *Run) locateSnapshot(snapshot admin.Snapshot) transfer.Location {
	return transfer.Location{FileSystem: r.source.FileSystem, Path: coherence.JoinSnapshotPath(r.source.Path, string(snapshot.Name))}
}

func (r *Run) planUpdate(ctx context.Context) error {
	states := selectStates(r.obsolete)
	// An emptied destination gets a full copy. It must not count as complete if that is interrupted.
	if isEmpty, err := isEmptyDirectory(ctx, r.destination.Location); err != nil {
		return err
	} else if isEmpty {
		if err := deleteSnapshots(ctx, r.source, r.obsolete); err != nil {
			return err
		}
		states = nil
	}
	replica := transfer.Replica{
		Source: r.locateSnapshot(r.snapshot), Destination: r.destination.Location,
		IsComplete: len(states) == 1 && !isPartial(states[0]), ChangeByPath: map[string]*transfer.ReplicaChange{},
	}
	var stateIDs []uint64
	for _, state := range states {
		replica.States, stateIDs = append(replica.States, r.locateSnapshot(state)), append(stateIDs, state.ID)
	}
	if len(states) == 0 || isPartial(states[0]) {
		stateIDs = append(stateIDs, 0)
	}
	for index, id := range stateIDs {
		if err := r.source.Snapshots.DiffSnapshots(ctx, admin.SnapshotPair{Old: id, New: r.snapshot.ID}, func(difference *admin.SnapshotDifference) error {
			addChange(replica.ChangeByPath, index, difference)
			return nil
		}); err != nil {
			return err
		}
	}
	var err error
	if len(states) > 0 && r.destination.Snapshots != nil {
		replica.SuspectPaths, err = r.listDestinationChanges(ctx)
	}
	if err == nil {
		r.ReplicaPlan, err = transfer.PlanReplica(ctx, replica)
	}
	return err
}

func addChange(changeByPath map[string]*transfer.ReplicaChange, stateIndex int, difference *admin.SnapshotDifference) {
	changedPath := string(difference.Path)
	change := changeByPath[changedPath]
	if change == nil {
		change = &transfer.ReplicaChange{FileID: uint64(difference.New.ID)}
		changeByPath[changedPath] = change
	}
	hasContent := false
	for _, oldPath := range difference.OldPaths {
		change.EqualPaths, hasContent = append(change.EqualPaths, string(oldPath)), hasContent || string(oldPath) == changedPath
	}
	if !hasContent {
		change.OutdatedStates = append(change.OutdatedStates, stateIndex)
	}
}

// listDestinationChanges returns the paths of a destination cluster that have changed since its last complete state.
func (r *Run) listDestinationChanges(ctx context.Context) (paths []string, err error) {
	snapshots, err := listSnapshots(ctx, r.destination, completeStatePrefix)
	if snapshots = selectStates(snapshots); err != nil || len(snapshots) == 0 {
		return nil, err
	}
	current, err := admin.CreateSnapshot(ctx, r.destination.Snapshots, r.destination.Path, r.getCompleteStateName()+partialSuffix)
	if err != nil {
		return nil, err
	}
	err = r.destination.Snapshots.DiffSnapshots(ctx, admin.SnapshotPair{Old: snapshots[0].ID, New: current.ID}, func(difference *admin.SnapshotDifference) error {
		paths = append(paths, string(difference.Path))
		return nil
	})
	return paths, errors.Join(err, r.destination.Snapshots.DeleteSnapshot(ctx, current.ID))
}

func (r *Run) getCompleteStateName() string {
	return completeStatePrefix + r.snapshot.CreationTime.UTC().Format(timeLayout)
}

// Finish follows an Apply without errors. It returns the name of the source's snapshot that the destination equals.
func (r *Run) Finish(ctx context.Context) (name string, err error) {
	if r.destination.Snapshots != nil {
		if err := r.replaceCompleteState(ctx); err != nil {
			return "", err
		}
	}
	name = strings.TrimSuffix(string(r.snapshot.Name), partialSuffix)
	if err := r.source.Snapshots.RenameSnapshot(ctx, admin.Snapshot{ID: r.snapshot.ID, Name: []byte(name)}); err != nil {
		return "", err
	}
	return name, deleteSnapshots(ctx, r.source, r.obsolete)
}

func (r *Run) replaceCompleteState(ctx context.Context) error {
	earlier, err := listSnapshots(ctx, r.destination, completeStatePrefix)
	if err == nil {
		_, err = admin.CreateSnapshot(ctx, r.destination.Snapshots, r.destination.Path, r.getCompleteStateName())
	}
	if err != nil {
		return err
	}
	return deleteSnapshots(ctx, r.destination, earlier)
}

func deleteSnapshots(ctx context.Context, tree Tree, snapshots []admin.Snapshot) error {
	for _, snapshot := range snapshots {
		if err := tree.Snapshots.DeleteSnapshot(ctx, snapshot.ID); err != nil {
			return err
		}
	}
	return nil
}
