package openstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

func TestLocksOfOneClientAreLimited(t *testing.T) {
	table := loadTable(t, metastoretest.NewLeader(t), fakeEnvironment{})
	table.ensureIndex(holderKey).lockCount.Store(MaxClientLockCount - 1) // These stand for locks in other files.
	stateID, err := lockBytes(table, holderKey, 0, 0, false)
	require.NoError(t, err)
	_, err = lockBytes(table, holderKey, 10, 10, false)
	require.ErrorIs(t, err, nfs4.ErrNoSpc)
	_, err = lockBytes(table, contenderKey, 20, 20, false)
	require.NoError(t, err)

	_, err = table.Unlock(holderKey, testFile, stateID, rangelock.Range{})
	require.NoError(t, err)
	_, err = lockBytes(table, holderKey, 10, 10, false)
	require.NoError(t, err)
}
