package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

// This is a documented limit; see journal/background-task-stops-at-error.md.
func TestUndecodableScheduleHidesTheLaterOnes(t *testing.T) {
	f := newFixture(t, Config{})
	directory := f.createFile(Credentials{}, RootID, "tree", TypeDirectory, 0o755)
	require.NoError(t, f.SetSnapshotSchedule(SnapshotSchedule{Directory: directory.ID, Interval: time.Hour, KeptCount: 1}))
	var batch metastore.Batch
	batch.Set(makeScheduleKey(RootID), []byte("x"))
	f.leader.Submit(&batch)
	schedules, err := f.ListSnapshotSchedules()
	require.ErrorContains(t, err, "decode namespace record")
	require.Empty(t, schedules)
}
