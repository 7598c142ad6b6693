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
