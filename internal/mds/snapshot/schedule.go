package snapshot

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// scheduledNameLayout has no colon, which other systems refuse in a copy of the snapshot.
	scheduledNameLayout = "auto-2006-01-02T150405Z"
	// maxScheduleSleep limits the time until a failed snapshot is tried again, and until a step of the wall clock is noticed.
	maxScheduleSleep = time.Minute
)

// SetSchedule replaces the schedule of a directory. An Interval of 0 removes it.
func (m *Manager) SetSchedule(schedule namespace.SnapshotSchedule) error {
	defer sendSignal(m.schedulesChanged)
	if schedule.Interval != 0 {
		return m.Namespace.SetSnapshotSchedule(schedule)
	}
	m.Namespace.RemoveSnapshotSchedule(schedule.Directory)
	return nil
}

// GetScheduleError returns the reason for which the latest scheduled snapshot of directory has failed, or nil.
func (m *Manager) GetScheduleError(directory object.FileID) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.errorBySchedule[directory]
}

// RunSchedules takes and deletes the scheduled snapshots until ctx ends. Their records are its only state.
func (m *Manager) RunSchedules(ctx context.Context) error {
	select {
	case <-m.Confirmed:
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		schedules, err := m.Namespace.ListSnapshotSchedules()
		if err != nil {
			return err
		}
		wakeTime := time.Now().Add(maxScheduleSleep)
		errorBySchedule := map[object.FileID]error{}
		for _, schedule := range schedules {
			now := time.Now()
			if err := m.runSchedule(schedule, now); err != nil && ctx.Err() == nil {
				m.Logger.Warn("cannot take a scheduled snapshot", "directory", schedule.Directory, "error", err)
				errorBySchedule[schedule.Directory] = err
			}
			if next := now.Truncate(schedule.Interval).Add(schedule.Interval); next.Before(wakeTime) {
				wakeTime = next
			}
		}
		m.mutex.Lock()
		m.errorBySchedule = errorBySchedule
		m.mutex.Unlock()
		select {
		case <-time.After(min(time.Until(wakeTime), maxScheduleSleep)):
		case <-m.schedulesChanged:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// runSchedule takes a snapshot unless the interval of now has one. Only then does it delete old
// ones, and by their count, so neither a failure nor a step of the clock leaves a tree without any.
func (m *Manager) runSchedule(schedule namespace.SnapshotSchedule, now time.Time) error {
	if _, err := m.Namespace.GetInode(schedule.Directory); errors.Is(err, syscall.ESTALE) {
		m.Namespace.RemoveSnapshotSchedule(schedule.Directory)
		return nil
	}
	scheduled := slices.DeleteFunc(m.Namespace.ListTreeSnapshots(schedule.Directory), func(snapshot namespace.Snapshot) bool { return !snapshot.IsScheduled() })
	if !slices.ContainsFunc(scheduled, func(snapshot namespace.Snapshot) bool {
		return time.Unix(0, snapshot.CreationTime).Truncate(schedule.Interval).Equal(now.Truncate(schedule.Interval))
	}) {
		created, err := m.runCreation(namespace.Snapshot{Directory: schedule.Directory, Name: now.UTC().Format(scheduledNameLayout)})
		if err != nil {
			return err
		}
		scheduled = append(scheduled, created)
	}
	for _, expired := range scheduled[:max(0, len(scheduled)-int(schedule.KeptCount))] {
		if err := m.finishDeletion(m.Namespace.ExpireSnapshot(expired.ID)); err != nil {
			return err
		}
	}
	return nil
}
