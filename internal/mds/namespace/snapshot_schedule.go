package namespace

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// SnapshotSchedule asks for a snapshot of the tree at Directory in each Interval, and keeps the latest KeptCount of those.
type SnapshotSchedule struct {
	Directory object.FileID
	Interval  time.Duration
	KeptCount uint32
}

// CodeXDR implements xdr.Value.
func (s *SnapshotSchedule) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &s.Directory)
	xdr.Int64(c, &s.Interval)
	xdr.Uint32(c, &s.KeptCount)
}

func makeScheduleKey(directory object.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte(scheduleKeyPrefix), uint64(directory))
}

// SetSnapshotSchedule replaces the schedule of a directory. It fails if BeginSnapshot would.
func (n *Namespace) SetSnapshotSchedule(schedule SnapshotSchedule) error {
	t, directory, err := n.lockInode(schedule.Directory)
	if err != nil {
		return err
	}
	defer t.release()
	if err := t.checkSnapshotRoot(directory); err != nil {
		return err
	}
	t.setRecord(makeScheduleKey(directory.ID), &schedule)
	t.commit(nil, directory.ID)
	return nil
}

// RemoveSnapshotSchedule keeps the snapshots of directory, which may no longer exist.
func (n *Namespace) RemoveSnapshotSchedule(directory object.FileID) {
	var batch metastore.Batch
	batch.Delete(makeScheduleKey(directory))
	n.leader.Submit(&batch)
}

// ListSnapshotSchedules may include directories that have been removed.
func (n *Namespace) ListSnapshotSchedules() (schedules []SnapshotSchedule, err error) {
	err = scanRecords(n.leader, makeScheduleKey(0), makeScheduleKey(math.MaxUint64), func(_ []byte, schedule *SnapshotSchedule) bool {
		schedules = append(schedules, *schedule)
		return true
	})
	return schedules, err
}
