package openstate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

func (fakeEnvironment) HasUnfinishedWrites(object.FileID) bool { return true }

func TestOpenWaitsOnlyForEarlierRecoveriesIfItsOwnerIsUnique(t *testing.T) {
	table := loadTable(t, metastoretest.NewLeader(t), fakeEnvironment{})
	_, err := table.Open(OpenRequest{Client: holderKey, File: testFile, Access: ShareBoth})
	require.NoError(t, err)
	checkOpen := func(owner string, isUnique bool) error {
		return table.CheckOpen(OpenRequest{Client: contenderKey, File: testFile, Access: ShareRead, Owner: owner, HasUniqueOwner: isUnique})
	}
	synctest.Test(t, func(t *testing.T) {
		table.DelayAccessAfterRecovery(holderKey, DelayReaders, time.Now().Add(time.Second))
		require.ErrorIs(t, checkOpen("early", true), nfs4.ErrDelay)
		require.ErrorIs(t, checkOpen("shared", false), nfs4.ErrDelay)
		table.DelayAccessAfterRecovery(holderKey, DelayReaders, time.Now().Add(time.Minute))
		time.Sleep(2 * time.Second)
		require.NoError(t, checkOpen("early", true))
		require.ErrorIs(t, checkOpen("late", true), nfs4.ErrDelay)
		require.ErrorIs(t, checkOpen("shared", false), nfs4.ErrDelay)
	})
}

func TestRecoveryDelaysLockOfMappableFileEvenAfterItsHostsUnlock(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		table := loadTable(t, metastoretest.NewLeader(t), fakeEnvironment{})
		stateID, err := lockBytes(table, holderKey, 0, 9, false)
		require.NoError(t, err)
		if !isHeld {
			_, err = table.Unlock(holderKey, testFile, stateID, rangelock.Range{Last: 9})
			require.NoError(t, err)
		}
		table.DelayAccessAfterRecovery(holderKey, DelayReaders, time.Now().Add(time.Hour))
		_, err = lockBytes(table, contenderKey, 20, 29, false)
		require.ErrorIs(t, err, nfs4.ErrDelay)
	}
}
