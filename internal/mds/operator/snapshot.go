package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/snapshot"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// snapshotHoldTimeout is how long one StartSnapshot waits. It is below the timeout of the operator's client.
const snapshotHoldTimeout = 2 * time.Second

var modeByFileType = map[namespace.FileType]fs.FileMode{
	namespace.TypeDirectory: fs.ModeDir, namespace.TypeSymlink: fs.ModeSymlink, namespace.TypeSocket: fs.ModeSocket, namespace.TypeFIFO: fs.ModeNamedPipe,
	namespace.TypeBlockDevice: fs.ModeDevice, namespace.TypeCharacterDevice: fs.ModeDevice | fs.ModeCharDevice,
}

// explainSnapshotError gives the error of a call about the tree at treePath its cause in the operator API.
func explainSnapshotError(treePath []byte, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, namespace.ErrInvalidSnapshot), errors.Is(err, syscall.EROFS):
		return fmt.Errorf("%w: %q: %w", admin.ErrBadRequest, treePath, err)
	}
	return fmt.Errorf("%q: %w", treePath, err)
}

func describeSnapshot(stored *namespace.Snapshot, treePath []byte) admin.Snapshot {
	return admin.Snapshot{
		ID: uint64(stored.ID), Path: treePath, Name: []byte(stored.Name), CreationTime: time.Unix(0, stored.CreationTime), IsScheduled: stored.IsScheduled(),
	}
}

// StartSnapshot implements admin.Backend.
func (b *Backend) StartSnapshot(ctx context.Context, creation admin.SnapshotCreation) (admin.Snapshot, error) {
	if creation.RequestID == 0 {
		return admin.Snapshot{}, fmt.Errorf("%w: the request ID is 0", admin.ErrBadRequest)
	}
	holdCtx, cancel := context.WithTimeout(ctx, snapshotHoldTimeout)
	defer cancel()
	var created namespace.Snapshot
	directory, err := b.Namespace.ResolveDirectory(string(creation.Path))
	if err == nil {
		created, err = b.Snapshots.CreateSnapshot(holdCtx, namespace.Snapshot{Directory: directory, Name: string(creation.Name), RequestID: creation.RequestID})
	}
	if errors.Is(err, snapshot.ErrInProgress) {
		return admin.Snapshot{}, b.finishCall(ctx, nil)
	}
	b.AwaitInvalidations()
	return describeSnapshot(&created, creation.Path), b.finishChange(ctx, explainSnapshotError(creation.Path, err))
}

// ListSnapshots implements admin.Backend.
func (b *Backend) ListSnapshots(ctx context.Context, selection admin.SnapshotSelection) (snapshots []admin.Snapshot, err error) {
	stored := b.Namespace.ListSnapshots(namespace.SnapshotReady)
	if len(selection.Path) > 0 {
		directory, err := b.Namespace.ResolveDirectory(string(selection.Path))
		if err != nil {
			return nil, b.finishCall(ctx, explainSnapshotError(selection.Path, err))
		}
		stored = b.Namespace.ListTreeSnapshots(directory)
	}
	for index := 0; index < len(stored) && err == nil; index++ {
		described := describeSnapshot(&stored[index], b.findPath(stored[index].Directory))
		if selection.NeedsSpace {
			described.RetainedBytes, err = b.Namespace.SumRetainedBytes(stored[index].ID)
		}
		snapshots = append(snapshots, described)
	}
	return snapshots, b.finishCall(ctx, err)
}

// DeleteSnapshot implements admin.Backend.
func (b *Backend) DeleteSnapshot(ctx context.Context, id uint64) error {
	return b.finishChange(ctx, b.Snapshots.DeleteSnapshot(namespace.SnapshotID(id)))
}

// RenameSnapshot implements admin.Backend.
func (b *Backend) RenameSnapshot(ctx context.Context, renamed admin.Snapshot) error {
	err := b.Namespace.RenameSnapshot(namespace.SnapshotID(renamed.ID), string(renamed.Name))
	b.AwaitInvalidations()
	return b.finishChange(ctx, explainSnapshotError(renamed.Name, err))
}

// DiffSnapshots implements admin.Backend.
func (b *Backend) DiffSnapshots(ctx context.Context, pair admin.SnapshotPair, visit func(*admin.SnapshotDifference) error) error {
	hasSentOldPaths := map[object.FileID]bool{}
	return b.finishCall(ctx, explainPairError(b.Snapshots.DiffSnapshots(ctx, namespace.SnapshotID(pair.Old), namespace.SnapshotID(pair.New), func(found *namespace.Difference) error {
		difference := &admin.SnapshotDifference{
			Path: []byte(found.Path), HasOnlyNewTimes: found.HasOnlyNewTimes, IsEquivalent: found.IsEquivalent,
			Old: admin.SnapshotFile{ID: found.Old.ID, Type: modeByFileType[found.Old.Type]},
			New: admin.SnapshotFile{ID: found.New.ID, Type: modeByFileType[found.New.Type]},
		}
		oldPaths := found.OldPaths
		switch {
		case len(oldPaths) < 2:
		case !hasSentOldPaths[found.New.ID]:
			hasSentOldPaths[found.New.ID] = true
		case found.Old.ID == found.New.ID:
			oldPaths = []string{found.Path}
		default:
			oldPaths = oldPaths[:1]
		}
		for _, oldPath := range oldPaths {
			difference.OldPaths = append(difference.OldPaths, []byte(oldPath))
		}
		return visit(difference)
	})))
}

func explainPairError(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return fmt.Errorf("%w: one of the two snapshots has been deleted", admin.ErrNotFound)
	}
	return err
}

// RestoreSnapshot implements admin.Backend.
func (b *Backend) RestoreSnapshot(ctx context.Context, pair admin.SnapshotPair, report func(*admin.RestoreEvent) error) error {
	changeCount, err := b.Snapshots.RestoreSnapshot(ctx, namespace.SnapshotID(pair.Old), namespace.SnapshotID(pair.New), func(failure error) {
		// The end of the term is no failure of a path. An error of report also ends ctx.
		if b.Leader.WaitDurable(ctx) == nil {
			_ = report(&admin.RestoreEvent{Failure: failure.Error()})
		}
	})
	if err := b.finishChange(ctx, explainPairError(err)); err != nil {
		return err
	}
	return report(&admin.RestoreEvent{ChangeCount: changeCount})
}

// SetSnapshotSchedule implements admin.Backend.
func (b *Backend) SetSnapshotSchedule(ctx context.Context, schedule admin.SnapshotSchedule) error {
	switch {
	case schedule.Interval == 0:
	case schedule.Interval < admin.MinSnapshotInterval:
		return fmt.Errorf("%w: interval %v, expected at least %v", admin.ErrBadRequest, schedule.Interval, admin.MinSnapshotInterval)
	case schedule.KeptCount == 0 || schedule.KeptCount >= namespace.MaxSnapshotCount:
		return fmt.Errorf("%w: %d snapshots to keep, expected 1 to %d", admin.ErrBadRequest, schedule.KeptCount, namespace.MaxSnapshotCount-1)
	}
	directory, err := b.Namespace.ResolveDirectory(string(schedule.Path))
	if err == nil {
		err = b.Snapshots.SetSchedule(namespace.SnapshotSchedule{Directory: directory, Interval: schedule.Interval, KeptCount: schedule.KeptCount})
	}
	return b.finishChange(ctx, explainSnapshotError(schedule.Path, err))
}

// ListSnapshotSchedules implements admin.Backend.
func (b *Backend) ListSnapshotSchedules(ctx context.Context) (schedules []admin.SnapshotSchedule, err error) {
	stored, err := b.Namespace.ListSnapshotSchedules()
	for _, schedule := range stored {
		if _, err := b.Namespace.GetInode(schedule.Directory); errors.Is(err, syscall.ESTALE) {
			continue
		}
		described := admin.SnapshotSchedule{Path: b.findPath(schedule.Directory), Interval: schedule.Interval, KeptCount: schedule.KeptCount}
		if err := b.Snapshots.GetScheduleError(schedule.Directory); err != nil {
			described.Failure = err.Error()
		}
		schedules = append(schedules, described)
	}
	slices.SortFunc(schedules, func(first, second admin.SnapshotSchedule) int { return bytes.Compare(first.Path, second.Path) })
	return schedules, b.finishCall(ctx, err)
}
