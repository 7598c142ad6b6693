package openstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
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

func TestExpiredOpenIgnoresTheClockOfThePreviousLeader(t *testing.T) {
	leader := metastoretest.NewLeader(t)
	var batch metastore.Batch
	records.SetValue(&batch, records.MakeKey(records.PrefixExpiredOpens, uint64(holderKey), 1),
		&expiredClient{ownerID: "holder", files: []object.FileID{testFile}, endTime: time.Now().AddDate(-1, 0, 0)})
	leader.Submit(&batch)
	table := loadTable(t, leader, fakeEnvironment{})
	require.NoError(t, table.SweepExpiredOpens(func(string) bool { return false }, time.Second))
	require.True(t, table.HasExpiredOpen(testFile))
}

// This is a known issue; see journal/expired-locks.md.
func TestShareDenialEndsWithTheLease(t *testing.T) {
	table := loadTable(t, metastoretest.NewLeader(t), fakeEnvironment{})
	_, err := table.Open(OpenRequest{Client: holderKey, File: testFile, Access: ShareRead, Deny: ShareWrite})
	require.NoError(t, err)
	writeRequest := OpenRequest{Client: holderKey + 1, File: testFile, Access: ShareWrite}
	require.ErrorIs(t, table.CheckOpen(writeRequest), nfs4.ErrShareDenied)
	table.RecordExpiry(holderKey, "holder", 1)
	require.NoError(t, table.ReleaseClient(holderKey))
	require.NoError(t, table.CheckOpen(writeRequest))
}
