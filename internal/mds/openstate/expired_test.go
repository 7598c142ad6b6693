package openstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
)

// This is a documented limit; see journal/expired-lease-loses-deleted-file.md.
func TestExpiredOpenKeepsFileForOneHour(t *testing.T) {
	table := loadTable(t, metastoretest.NewLeader(t), fakeEnvironment{})
	_, err := table.Open(OpenRequest{Client: holderKey, File: testFile, Access: ShareBoth})
	require.NoError(t, err)
	table.RecordExpiry(holderKey, "holder", 1)
	require.NoError(t, table.ReleaseClient(holderKey))
	keepsFileAfter := func(duration time.Duration) bool {
		expired := table.expired.clients[0]
		expired.endTime = expired.endTime.Add(-duration)
		require.NoError(t, table.SweepExpiredOpens(func(string) bool { return false }, time.Second))
		return table.expired.keepFile(testFile)
	}
	require.True(t, keepsFileAfter(50*time.Minute))
	require.False(t, keepsFileAfter(11*time.Minute))
}
