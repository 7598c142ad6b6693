package openstate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

type queueFixture struct {
	fakeEnvironment
	t        *testing.T
	table    *Table
	notified []clientstate.Key
}

func newQueueFixture(t *testing.T) *queueFixture {
	f := &queueFixture{t: t}
	var err error
	f.table, err = New(metastoretest.NewLeader(t), f, f, f)
	require.NoError(t, err)
	return f
}

func (f *queueFixture) NotifyLock(client clientstate.Key, _ object.FileID, _ string) {
	f.notified = append(f.notified, client)
}

// tryLock reports whether client is granted an exclusive lock of the bytes from 0 to last.
func (f *queueFixture) tryLock(client clientstate.Key, last uint64, isBlocking bool) bool {
	return f.requestLock(client, rangelock.Lock{Range: rangelock.Range{Last: last}, IsExclusive: true}, isBlocking)
}

func (f *queueFixture) requestLock(client clientstate.Key, lock rangelock.Lock, isBlocking bool) bool {
	stateID, err := f.table.Open(OpenRequest{Client: client, File: testFile, Access: ShareBoth})
	require.NoError(f.t, err)
	_, err = f.table.Lock(LockRequest{Client: client, File: testFile, Lock: lock, StateID: stateID, IsNewOwner: true, IsBlocking: isBlocking})
	return err == nil
}

func TestLockQueue(t *testing.T) {
	// Client 1 holds the lock, and clients 2 to 4 wait for it in that order.
	for name, check := range map[string]func(*testing.T, *queueFixture){
		"waiters are served in order": func(t *testing.T, f *queueFixture) {
			for next := clientstate.Key(2); next <= 4; next++ {
				require.NoError(t, f.table.ReleaseClient(next-1))
				require.False(t, f.tryLock(5, 0, true))
				require.False(t, f.tryLock(next+1, 0, true))
				require.True(t, f.tryLock(next, 0, true))
			}
			require.Equal(t, []clientstate.Key{2, 3, 4}, f.notified)
		},
		"the holder extends its lock without a deadlock": func(t *testing.T, f *queueFixture) {
			require.True(t, f.tryLock(1, 9, true))
		},
		"a free lock is never refused to a request that does not block": func(t *testing.T, f *queueFixture) {
			require.NoError(t, f.table.ReleaseClient(1))
			require.True(t, f.tryLock(5, 0, false))
		},
		"a waiter that cancels or closes leaves at once": func(t *testing.T, f *queueFixture) {
			require.False(t, f.tryLock(2, 0, false))
			require.NoError(t, f.table.ReleaseClient(1))
			require.NoError(t, f.table.ReleaseClient(3))
			require.Equal(t, []clientstate.Key{3, 4}, f.notified)
			require.True(t, f.tryLock(4, 0, true))
		},
		"silent waiters expire together": func(t *testing.T, f *queueFixture) {
			time.Sleep(2 * lockClaimTimeout)
			require.NoError(t, f.table.ReleaseClient(1))
			require.False(t, f.tryLock(4, 0, true))
			time.Sleep(lockClaimTimeout)
			synctest.Wait()
			require.Equal(t, []clientstate.Key{2, 3, 4, 4}, f.notified)
			require.True(t, f.tryLock(4, 0, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newQueueFixture(t)
				for client := clientstate.Key(1); client <= 4; client++ {
					require.Equal(t, client == 1, f.tryLock(client, 0, true))
				}
				check(t, f)
			})
		})
	}
}

func TestLongLockQueue(t *testing.T) {
	// Client 1 holds byte 0, and the clients up to lastClient wait for it without polling.
	const lastClient = 1000
	for name, check := range map[string]func(*testing.T, *queueFixture){
		"a release probes only the head": func(t *testing.T, f *queueFixture) {
			require.NoError(t, f.table.ReleaseClient(1))
			time.Sleep(lockClaimTimeout / 2)
			synctest.Wait()
			require.Len(t, f.notified, queueHeadLength)
			require.False(t, f.tryLock(3, 0, true))
			require.True(t, f.tryLock(2, 0, true))
		},
		"abandoned waiters expire in growing groups": func(t *testing.T, f *queueFixture) {
			require.NoError(t, f.table.ReleaseClient(1))
			startTime := time.Now()
			for !f.tryLock(lastClient, 0, true) {
				require.Less(t, time.Since(startTime), 5*lockClaimTimeout)
				time.Sleep(lockClaimTimeout / 5)
			}
		},
		"the last waiter is notified of another range": func(t *testing.T, f *queueFixture) {
			lock := rangelock.Lock{Range: rangelock.Range{First: 1, Last: 1}, IsExclusive: true}
			require.True(t, f.requestLock(lastClient+1, lock, true))
			require.False(t, f.requestLock(lastClient+2, lock, true))
			require.NoError(t, f.table.ReleaseClient(lastClient+1))
			time.Sleep(queueBatchDelay)
			synctest.Wait()
			require.Contains(t, f.notified, clientstate.Key(lastClient+2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newQueueFixture(t)
				for client := clientstate.Key(1); client <= lastClient; client++ {
					require.Equal(t, client == 1, f.tryLock(client, 0, true))
				}
				time.Sleep(2 * lockClaimTimeout)
				check(t, f)
			})
		})
	}
}
