package openstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// loadTableAfterLock returns the table of the term after holderKey has locked the first byte.
func loadTableAfterLock(t *testing.T) *Table {
	leader := metastoretest.NewLeader(t)
	_, err := lockBytes(loadTable(t, leader, fakeEnvironment{}), holderKey, 0, 0, false)
	require.NoError(t, err)
	return loadTable(t, leader, fakeEnvironment{})
}

func TestLockOfSkippedOpenIsKeptForARepeatedReclaim(t *testing.T) {
	table := loadTableAfterLock(t)
	_, err := table.Open(OpenRequest{Client: holderKey, File: testFile, Owner: "another user", Access: ShareRead, IsReclaim: true})
	require.NoError(t, err)
	table.CompleteReclaimExceptSkipped(holderKey)
	require.Equal(t, ReclaimSkipped, table.GetReclaimPhase(holderKey))
	_, err = lockBytes(table, contenderKey, 0, 0, false)
	require.ErrorIs(t, err, nfs4.ErrGrace)

	table.RepeatReclaim(holderKey)
	stateID, err := table.Open(OpenRequest{Client: holderKey, File: testFile, Owner: "another user", Access: ShareRead, IsReclaim: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, stateID.Sequence)
	_, err = lockBytes(table, holderKey, 0, 0, true)
	require.NoError(t, err)
	table.CompleteReclaimExceptSkipped(holderKey)
	require.Equal(t, ReclaimEnded, table.GetReclaimPhase(holderKey))
}

func TestLockOfSkippedOpenEndsWithTheRecovery(t *testing.T) {
	table := loadTableAfterLock(t)
	table.CompleteReclaimExceptSkipped(holderKey)
	table.CompleteReclaim(holderKey)
	require.Equal(t, ReclaimEnded, table.GetReclaimPhase(holderKey))
	_, err := lockBytes(table, contenderKey, 0, 0, false)
	require.NoError(t, err)
}

func TestLockThatWasReleasedInTheOutageIsNotKept(t *testing.T) {
	table := loadTableAfterLock(t)
	_, err := table.Open(OpenRequest{Client: holderKey, File: testFile, Access: ShareBoth, IsReclaim: true})
	require.NoError(t, err)
	table.CompleteReclaimExceptSkipped(holderKey)
	_, err = lockBytes(table, contenderKey, 0, 0, false)
	require.NoError(t, err)
}
