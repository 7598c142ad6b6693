package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
)

func TestClockRaisesItsLimitBeforeAnyCallerNeedsIt(t *testing.T) {
	leader, wallTime := metastoretest.NewLeader(t), time.Unix(1000, 0)
	var c clock
	require.NoError(t, c.load(leader, func() time.Time { return wallTime }))
	for range 30 {
		wallTime = wallTime.Add(clockReservation / 10)
		timestamp := c.getNext()
		var limit integerRecord
		_, err := readRecord(leader, []byte(clockLimitKey), &limit)
		require.NoError(t, err)
		remaining := time.Duration(int64(limit) - timestamp)
		require.GreaterOrEqual(t, remaining, clockReservation/2)
		require.LessOrEqual(t, remaining, clockReservation)
	}
}

func TestTimestampsFollowACorrectedWallClock(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		wallTime := time.Unix(2_000_000_000, 0)
		f := newFixture(t, Config{ReadClock: func() time.Time { return wallTime }})
		f.createFile(alice, RootID, "ahead", TypeRegular, 0o644)
		wallTime = wallTime.AddDate(0, 0, -30)
		if restarts {
			f.restart()
		}
		modifyTime := f.createFile(alice, RootID, "corrected", TypeRegular, 0o644).ModifyTime
		require.Equal(t, wallTime.UnixNano(), modifyTime)
		require.Greater(t, f.Now(), modifyTime)
	}
}
