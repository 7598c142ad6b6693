package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// tryLock sends args as the request of a new lock-owner of opened.
func (c *testClient) tryLock(opened testOpen, args nfs4.LockArgs) (nfs4.LockResult, nfs4.Status) {
	args.IsNewOwner, args.StateID = true, opened.stateID
	var result nfs4.LockResult
	status := c.call(putFile(opened.file), newOperation(&args, &result))
	return result, status
}

func (c *testClient) getLockStatus(opened testOpen, lockType nfs4.LockType, offset, length uint64) nfs4.Status {
	_, status := c.tryLock(opened, nfs4.LockArgs{Type: lockType, Offset: offset, Length: length})
	return status
}

func TestByteRangeLocks(t *testing.T) {
	server := newTestServer(t)
	holder, contender := server.connect("holder"), server.connect("contender")
	lockWholeFile := func(held testOpen) nfs4.LockResult {
		result, status := holder.tryLock(held, nfs4.LockArgs{Type: nfs4.LockWrite, Length: nfs4.LengthToEOF, Owner: nfs4.StateOwner{Owner: "process"}})
		require.Equal(t, nfs4.OK, status)
		return result
	}

	t.Run("shared locks exclude only exclusive ones", func(t *testing.T) {
		held, requested := holder.createFile("shared"), contender.createFile("shared")
		require.Equal(t, nfs4.OK, holder.getLockStatus(held, nfs4.LockRead, 0, 10))
		require.Equal(t, nfs4.OK, contender.getLockStatus(requested, nfs4.LockRead, 0, 10))
		require.Equal(t, nfs4.ErrDenied, contender.getLockStatus(requested, nfs4.LockWriteBlocking, 9, 1))
		require.Equal(t, nfs4.OK, contender.getLockStatus(requested, nfs4.LockWrite, 10, 1))
	})
	t.Run("two owners on one client conflict", func(t *testing.T) {
		held := holder.createFile("owners")
		lockWholeFile(held)
		require.Equal(t, nfs4.ErrDenied, holder.getLockStatus(held, nfs4.LockRead, 0, 1))
	})
	t.Run("LOCKT describes what remains of a split lock", func(t *testing.T) {
		held := holder.createFile("split")
		locked := lockWholeFile(held)
		holder.mustCall(putFile(held.file), newOperation(&nfs4.UnlockArgs{StateID: locked.StateID, Offset: 10, Length: 10}, new(nfs4.UnlockResult)))
		var result nfs4.LockTestResult
		status := contender.call(putFile(held.file), newOperation(&nfs4.LockTestArgs{Type: nfs4.LockRead, Offset: 10, Length: 11}, &result))
		require.Equal(t, nfs4.ErrDenied, status)
		require.Equal(t, nfs4.LockDenied{
			Offset: 20, Length: nfs4.LengthToEOF, Type: nfs4.LockWrite, Owner: nfs4.StateOwner{ClientID: holder.clientID, Owner: "process"},
		}, result.Denied)
	})
	t.Run("an empty or overflowing range is invalid", func(t *testing.T) {
		held := holder.createFile("invalid")
		require.Equal(t, nfs4.ErrInval, holder.getLockStatus(held, nfs4.LockRead, 0, 0))
		require.Equal(t, nfs4.ErrInval, holder.getLockStatus(held, nfs4.LockRead, 2, nfs4.LengthToEOF-1))
	})
	t.Run("FREE_STATEID frees only a lock stateid without locks", func(t *testing.T) {
		held := holder.createFile("freed")
		locked := lockWholeFile(held)
		lockStateID := nfs4.StateID{Other: locked.StateID.Other}
		free := func(stateID nfs4.StateID) nfs4.Status {
			return holder.call(newOperation(&nfs4.FreeStateIDArgs{StateID: stateID}, nil))
		}
		require.Equal(t, nfs4.ErrLocksHeld, free(held.stateID))
		require.Equal(t, nfs4.ErrLocksHeld, free(lockStateID))
		holder.mustCall(putFile(held.file), newOperation(&nfs4.UnlockArgs{StateID: lockStateID, Length: nfs4.LengthToEOF}, new(nfs4.UnlockResult)))
		require.Equal(t, nfs4.OK, free(lockStateID))
		require.Equal(t, nfs4.ErrBadStateID, free(lockStateID))
	})
	t.Run("CLOSE releases the locks", func(t *testing.T) {
		held, requested := holder.createFile("closed"), contender.createFile("closed")
		lockWholeFile(held)
		holder.closeFile(held)
		require.Equal(t, nfs4.OK, contender.getLockStatus(requested, nfs4.LockWrite, 0, 1))
	})
	t.Run("lease expiry releases the locks", func(t *testing.T) {
		held, requested := holder.createFile("expired"), contender.createFile("expired")
		lockWholeFile(held)
		server.advanceTime(server.sessions.GetLeasePeriod(), contender)
		require.Equal(t, nfs4.ErrDenied, contender.getLockStatus(requested, nfs4.LockWrite, 0, 1))
		server.advanceTime(server.sessions.GetLeasePeriod()/10, contender)
		require.Equal(t, nfs4.OK, contender.getLockStatus(requested, nfs4.LockWrite, 0, 1))
	})
}

func TestLockTestWaitsForTheReclaimOfItsOwnClient(t *testing.T) {
	_, holder, _, opened := restartWithLock(t)
	holder.reconnect()
	test := newOperation(&nfs4.LockTestArgs{Type: nfs4.LockWrite, Length: nfs4.LengthToEOF}, new(nfs4.LockTestResult))
	require.Equal(t, nfs4.ErrGrace, holder.call(putFile(opened.file), test))
	holder.completeReclaim()
	holder.mustCall(putFile(opened.file), test)
}
