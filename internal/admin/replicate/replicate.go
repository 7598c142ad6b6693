// Package replicate keeps a directory equal to the latest snapshot of a tree in a cluster.
//
// Its only state is the names of the tree's snapshots. A run takes a partial snapshot, compares the destination with it
// and with the earlier ones, applies the differences, renames it to mark the destination as complete, and then deletes the earlier ones.
package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// completeStatePrefix starts the name of the snapshot that a destination cluster has of its last complete state.
const completeStatePrefix = "replicated-"

// checkpointPrefix precedes the name of a partial state in that of its checkpoint. A run reads its state by
// name and so cannot rename it. It renames the checkpoint instead, a snapshot whose content is never used.
const checkpointPrefix = "checkpoint-"

// Operator is the part of the operator API that a replication needs.
type Operator interface {
	admin.Snapshots
	admin.Space
}

// Tree is one side of a replication.
type Tree struct {
	transfer.Location
	// Snapshots is nil for a local directory.
	Snapshots Operator
}

// checkPath returns an error if the client, whose root an export rule can move, and the operator API take the path for different directories.
func (t Tree) checkPath(ctx context.Context) error {
	if t.Snapshots == nil {
		return nil
	}
	info, err := t.FileSystem.Lstat(ctx, t.Path)
	if err != nil {
		return err
	}
	page, err := t.Snapshots.ReadTreePage(ctx, admin.TreeQuery{Path: []byte(t.Path)})
	if errors.Is(err, admin.ErrNotFound) || err == nil && len(page.Entries) > 0 && uint64(page.Entries[0].ID) != t.FileSystem.GetIdentity(info).Inode {
		return fmt.Errorf("the export rule of this host has the option path, so its %s is not the cluster's; expected a rule without that option", t.Path)
	}
	return err
}

// getChangeTime returns the ctime of the tree's root, which is the last file that an update changes.
func (t Tree) getChangeTime(ctx context.Context) (int64, error) {
	return t.FileSystem.GetChangeTime(ctx, t.Path, false)
}

// Options configures Begin.
type Options struct {
	// DestinationID identifies the destination directory on this host.
	DestinationID string
	// ReportComparison and ReportForeignFile are those of transfer.Replica.
	ReportComparison  func(byteCount int)
	ReportForeignFile func(error)
}

// Run is a replication that has been planned, and has not changed its destination yet.
type Run struct {
	plan                *transfer.ReplicaPlan
	source, destination Tree
	// lock excludes other runs with the same destination.
	lock    net.Listener
	current state
	// checkpoint has the ID 0 unless the run has one.
	checkpoint state
	// obsolete has the earlier snapshots of the source for this destination.
	obsolete []state
}

// Begin takes a snapshot of source, and checks the existing directory destination. The caller must call Close.
func Begin(ctx context.Context, source, destination Tree, options Options) (*Run, error) {
	hostname, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	prefix := fmt.Sprintf("replica-%016x-", xxh3.HashString(hostname+"\x00"+options.DestinationID))
	r := &Run{source: source, destination: destination}
	// The kernel releases an abstract socket when its process is killed.
	if r.lock, err = new(net.ListenConfig).Listen(ctx, "unix", "@mirrorfs-"+prefix); errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("another replicate command is updating %s", destination.Path)
	} else if err != nil {
		return nil, err
	}
	if err := r.prepareUpdate(fsclient.WithoutSymlinks(ctx), prefix, options); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close lets the next run begin.
func (r *Run) Close() { _ = r.lock.Close() }

func (r *Run) prepareUpdate(ctx context.Context, prefix string, options Options) (err error) {
	if err := cmp.Or(r.source.checkPath(ctx), r.destination.checkPath(ctx)); err != nil {
		return err
	}
	changeTime, err := r.destination.getChangeTime(ctx)
	if err != nil {
		return err
	}
	root, err := r.destination.FileSystem.Lstat(ctx, r.destination.Path)
	if err != nil {
		return err
	}
	if r.obsolete, err = listStates(ctx, r.source, prefix); err != nil {
		return err
	}
	states := selectStates(r.obsolete)
	r.current = state{baseName: prefix + time.Now().UTC().Format(timeLayout), rootInode: r.destination.FileSystem.GetIdentity(root).Inode, isPartial: true}
	checkpoints, err := listStates(ctx, r.source, checkpointPrefix+prefix)
	if err != nil {
		return err
	}
	if len(states) > 0 {
		latest := states[len(states)-1]
		for _, checkpoint := range checkpoints {
			if latest.isPartial && checkpoint.baseName == checkpointPrefix+latest.baseName {
				latest.verifiedTime = max(latest.verifiedTime, checkpoint.verifiedTime)
			}
		}
		if latest.describesRoot(r.current.rootInode, changeTime) {
			r.current.verifiedTime = latest.verifiedTime
		}
	}
	if r.current.Snapshot, err = admin.CreateSnapshot(ctx, r.source.Snapshots, r.source.Path, r.current.formatName()); err != nil {
		return err
	}
	if r.plan, err = r.planUpdate(ctx, states, options); err != nil {
		// If this fails too, the next run takes the snapshot for a partial state.
		_ = r.source.Snapshots.DeleteSnapshot(ctx, r.current.ID)
		return err
	}
	// Otherwise each failed run would leave one more snapshot.
	var skippedPathHashes []uint64
	for _, earlier := range states {
		skippedPathHashes = append(skippedPathHashes, earlier.skippedPathHash)
	}
	for index, isNeeded := range r.plan.ListNeededStates(skippedPathHashes) {
		if !isNeeded && states[index].isPartial {
			if err := deleteStates(ctx, r.source, states[index:index+1]); err != nil {
				return err
			}
		}
	}
	return deleteStates(ctx, r.source, checkpoints)
}

func (r *Run) locateState(earlier state) transfer.Location {
	return transfer.Location{FileSystem: r.source.FileSystem, Path: coherence.JoinSnapshotPath(r.source.Path, earlier.formatName())}
}

func (r *Run) planUpdate(ctx context.Context, states []state, options Options) (*transfer.ReplicaPlan, error) {
	replica := transfer.Replica{
		Source: r.locateState(r.current), Destination: r.destination.Location, VerifiedTime: r.current.verifiedTime,
		IsComplete: len(states) == 1 && !states[0].isPartial, ChangeByPath: map[transfer.PathDigest]*transfer.ReplicaChange{},
		ReportComparison: options.ReportComparison, ReportForeignFile: options.ReportForeignFile,
	}
	for index, earlier := range states {
		replica.States = append(replica.States, r.locateState(earlier))
		if err := r.source.Snapshots.DiffSnapshots(ctx, admin.SnapshotPair{Old: earlier.ID, New: r.current.ID}, func(difference *admin.SnapshotDifference) error {
			addChange(replica.ChangeByPath, index, difference)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return transfer.PlanReplica(ctx, replica)
}

func addChange(changeByPath map[transfer.PathDigest]*transfer.ReplicaChange, stateIndex int, difference *admin.SnapshotDifference) {
	changedPath := transfer.ComputePathDigest(difference.Path)
	change := changeByPath[changedPath]
	if change == nil {
		change = &transfer.ReplicaChange{Exists: difference.New.ID != 0}
		changeByPath[changedPath] = change
	}
	change.LastState = stateIndex
	hasContent := false
	for _, oldPath := range difference.OldPaths {
		equalPath := transfer.ComputePathDigest(oldPath)
		if equalPath == changedPath {
			hasContent = true
			continue
		}
		if change.EqualStatesByPath == nil {
			change.EqualStatesByPath = map[transfer.PathDigest][]int{}
		}
		change.EqualStatesByPath[equalPath] = append(change.EqualStatesByPath[equalPath], stateIndex)
	}
	if !hasContent {
		change.OutdatedStates = append(change.OutdatedStates, stateIndex)
	}
}

// CountBytes returns the total size of the files that Apply will copy.
func (r *Run) CountBytes() int64 { return r.plan.CountBytes() }

// Apply is transfer.ReplicaPlan.Apply. Finish must follow, unless it returns an error or counts one.
func (r *Run) Apply(ctx context.Context, options transfer.Options, reportSkip func(path string)) (transfer.Summary, error) {
	skippedPathHash := r.plan.HashSkippedPaths()
	summary, err := r.plan.Apply(fsclient.WithoutSymlinks(ctx), options, reportSkip, func(verifiedTime int64, isLast bool) error {
		if isLast {
			return r.recordVerification(ctx, verifiedTime)
		}
		return r.saveCheckpoint(ctx, verifiedTime)
	})
	if err == nil && r.plan.HasUncheckedFile() && r.checkpoint.ID != 0 {
		err = r.source.Snapshots.DeleteSnapshot(ctx, r.checkpoint.ID)
	}
	if err == nil && skippedPathHash != 0 {
		r.current.skippedPathHash = skippedPathHash
		err = r.renameState(ctx, r.current)
	}
	return summary, err
}

// FindClampedTimes is transfer.ReplicaPlan.FindClampedTimes. It precedes Finish.
func (r *Run) FindClampedTimes(ctx context.Context) []transfer.ClampedTime {
	return r.plan.FindClampedTimes(ctx)
}

func (r *Run) saveCheckpoint(ctx context.Context, verifiedTime int64) (err error) {
	r.checkpoint.baseName, r.checkpoint.verifiedTime, r.checkpoint.isPartial = checkpointPrefix+r.current.baseName, verifiedTime, true
	if r.checkpoint.ID != 0 {
		return r.renameState(ctx, r.checkpoint)
	}
	r.checkpoint.Snapshot, err = admin.CreateSnapshot(ctx, r.source.Snapshots, r.source.Path, r.checkpoint.formatName())
	return err
}

func (r *Run) renameState(ctx context.Context, renamed state) error {
	return r.source.Snapshots.RenameSnapshot(ctx, admin.Snapshot{ID: renamed.ID, Name: []byte(renamed.formatName())})
}

func (r *Run) recordVerification(ctx context.Context, verifiedTime int64) error {
	r.current.verifiedTime = verifiedTime
	if err := r.renameState(ctx, r.current); err != nil || r.checkpoint.ID == 0 {
		return err
	}
	return r.source.Snapshots.DeleteSnapshot(ctx, r.checkpoint.ID)
}

// Finish returns the name of the source's snapshot that the destination equals.
func (r *Run) Finish(ctx context.Context) (name string, err error) {
	if r.destination.Snapshots != nil {
		if err := r.replaceCompleteState(ctx); err != nil {
			return "", err
		}
	}
	r.current.isPartial, r.current.rootInode = false, 0
	verifiedTime, err := r.destination.getChangeTime(ctx)
	if err != nil {
		return "", err
	}
	if err := r.recordVerification(ctx, verifiedTime); err != nil {
		return "", err
	}
	return r.current.formatName(), deleteStates(ctx, r.source, r.obsolete)
}

func (r *Run) replaceCompleteState(ctx context.Context) error {
	earlier, err := listStates(ctx, r.destination, completeStatePrefix)
	if err == nil {
		_, err = admin.CreateSnapshot(ctx, r.destination.Snapshots, r.destination.Path, completeStatePrefix+r.current.CreationTime.UTC().Format(timeLayout))
	}
	if err != nil {
		return err
	}
	return deleteStates(ctx, r.destination, earlier)
}
