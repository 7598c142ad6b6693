package openstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	holderKey, contenderKey clientstate.Key = 1, 2
	testFile                object.FileID   = 7
)

// fakeEnvironment has linked files, and every client except goneClient.
type fakeEnvironment struct {
	Inodes
	Observer
	goneClient clientstate.Key
}

func (e fakeEnvironment) HasClient(client clientstate.Key) bool { return client != e.goneClient }

func (fakeEnvironment) IsGraceActive() bool { return false }

func (fakeEnvironment) GuardFile(object.FileID, clientstate.Key, clientstate.Key, bool, time.Time) {}

func (fakeEnvironment) RecordLockGrant(clientstate.Key, object.FileID, bool) {}

func (fakeEnvironment) CheckExclusion(object.FileID) error { return nil }

func (fakeEnvironment) RechargeOrphan(object.FileID) error { return nil }

func (fakeEnvironment) GetInode(id object.FileID) (namespace.Inode, error) {
	return namespace.Inode{ID: id, LinkCount: 1}, nil
}

func loadTable(t *testing.T, leader *metastore.Leader, environment fakeEnvironment) *Table {
	table, err := New(leader, environment, environment, environment)
	require.NoError(t, err)
	return table
}

func lockBytes(table *Table, client clientstate.Key, first, last uint64, isReclaim bool) (nfs4.StateID, error) {
	stateID, err := table.Open(OpenRequest{Client: client, File: testFile, Access: ShareBoth, IsReclaim: isReclaim})
	if err != nil {
		return stateID, err
	}
	lock := rangelock.Lock{Range: rangelock.Range{First: first, Last: last}, IsExclusive: true}
	return table.Lock(LockRequest{Client: client, File: testFile, Lock: lock, StateID: stateID, IsNewOwner: true, IsReclaim: isReclaim})
}

func countRecords(t *testing.T, leader *metastore.Leader) (count int) {
	require.NoError(t, records.Scan(leader, recordPrefix, recordKeyLength, func(_, _ []byte) error {
		count++
		return nil
	}))
	return count
}

func TestDurableRecords(t *testing.T) {
	t.Run("a plain open writes none", func(t *testing.T) {
		leader := metastoretest.NewLeader(t)
		_, err := loadTable(t, leader, fakeEnvironment{}).Open(OpenRequest{Client: holderKey, File: testFile, Access: ShareBoth})
		require.NoError(t, err)
		require.Zero(t, countRecords(t, leader))
	})

	t.Run("releasing a client leaves nothing behind", func(t *testing.T) {
		leader := metastoretest.NewLeader(t)
		table := loadTable(t, leader, fakeEnvironment{})
		_, err := lockBytes(table, holderKey, 0, 9, false)
		require.NoError(t, err)
		require.Equal(t, 1, countRecords(t, leader))
		require.NoError(t, table.ReleaseClient(holderKey))
		require.Zero(t, countRecords(t, leader))
		require.False(t, table.HasState(holderKey))
		require.Empty(t, table.shards[testFile%shardCount].fileByID)
	})

	t.Run("those of a removed client are deleted on load", func(t *testing.T) {
		leader := metastoretest.NewLeader(t)
		_, err := lockBytes(loadTable(t, leader, fakeEnvironment{}), holderKey, 0, 9, false)
		require.NoError(t, err)
		loadTable(t, leader, fakeEnvironment{goneClient: holderKey})
		require.Zero(t, countRecords(t, leader))
	})

	t.Run("a reclaim beyond the record extends it", func(t *testing.T) {
		leader := metastoretest.NewLeader(t)
		_, err := lockBytes(loadTable(t, leader, fakeEnvironment{}), holderKey, 0, 9, false)
		require.NoError(t, err)
		_, err = lockBytes(loadTable(t, leader, fakeEnvironment{}), holderKey, 20, 29, true)
		require.NoError(t, err)
		table := loadTable(t, leader, fakeEnvironment{})
		for _, offset := range []uint64{0, 20} {
			_, err = lockBytes(table, contenderKey, offset, offset, false)
			require.ErrorIs(t, err, nfs4.ErrGrace)
		}
	})

	t.Run("a newer version is refused", func(t *testing.T) {
		leader, environment := metastoretest.NewLeader(t), fakeEnvironment{}
		records.Set(leader, makeRecordKey(holderKey, testFile), xdr.Func(func(c *xdr.Codec) { records.CodeVersion(c, formatversion.Reclaimable+1) }))
		_, err := New(leader, environment, environment, environment)
		require.ErrorIs(t, err, metastore.ErrUnsupportedVersion)
	})
}

func TestLockCountIsLimited(t *testing.T) {
	table := loadTable(t, metastoretest.NewLeader(t), fakeEnvironment{})
	stateID, err := lockBytes(table, holderKey, 0, 2, false)
	require.NoError(t, err)
	f := table.lockFile(testFile)
	for owner := f.holderByClient[holderKey].lockOwners[0]; len(owner.locks) < MaxLockCount; {
		offset := uint64(4 * len(owner.locks))
		owner.locks = append(owner.locks, rangelock.Lock{Range: rangelock.Range{First: offset, Last: offset}})
	}
	table.unlockFile(f)

	_, err = lockBytes(table, holderKey, 1<<40, 1<<40, false)
	require.ErrorIs(t, err, nfs4.ErrNoSpc)
	_, err = table.Unlock(holderKey, testFile, stateID, rangelock.Range{First: 1, Last: 1})
	require.ErrorIs(t, err, nfs4.ErrNoSpc, "a split adds a lock")
	_, err = table.Unlock(holderKey, testFile, stateID, rangelock.Range{First: 0, Last: 2})
	require.NoError(t, err)
}

func TestConflictingReclaimOfLinuxGetsItsRecordedReadLock(t *testing.T) {
	leader := metastoretest.NewLeader(t)
	table := loadTable(t, leader, fakeEnvironment{})
	requestLock := func(request LockRequest, last uint64, isExclusive bool) (err error) {
		request.StateID, err = table.Open(OpenRequest{Client: request.Client, File: testFile, Access: ShareBoth, IsReclaim: request.IsReclaim})
		require.NoError(t, err)
		request.File, request.IsNewOwner = testFile, true
		request.Lock = rangelock.Lock{Range: rangelock.Range{Last: last}, IsExclusive: isExclusive}
		_, err = table.Lock(request)
		return err
	}
	require.NoError(t, requestLock(LockRequest{Client: holderKey}, 9, false))
	table = loadTable(t, leader, fakeEnvironment{})
	require.NoError(t, requestLock(LockRequest{Client: contenderKey}, 9, false))

	reclaim := LockRequest{Client: holderKey, IsReclaim: true}
	require.ErrorIs(t, requestLock(reclaim, 9, true), nfs4.ErrReclaimConflict)
	reclaim.RepeatsDowngrade = true
	require.ErrorIs(t, requestLock(reclaim, 10, true), nfs4.ErrReclaimConflict)
	require.NoError(t, requestLock(reclaim, 9, true))
	require.NoError(t, requestLock(LockRequest{Client: contenderKey}, 9, false))
	require.ErrorAs(t, requestLock(LockRequest{Client: contenderKey}, 9, true), new(*ConflictError))
}
