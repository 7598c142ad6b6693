package nfsserver

import (
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// resolveLock returns the current file and the lock that the arguments describe.
func (c *compound) resolveLock(lockType nfs4.LockType, offset, length uint64) (namespace.Inode, rangelock.Lock, error) {
	inode, err := c.getCurrentRegularFile()
	if err != nil {
		return inode, rangelock.Lock{}, err
	}
	if lockType < nfs4.LockRead || lockType > nfs4.LockWriteBlocking {
		return inode, rangelock.Lock{}, nfs4.ErrInval
	}
	byteRange, err := rangelock.NewRange(offset, length)
	isExclusive := lockType == nfs4.LockWrite || lockType == nfs4.LockWriteBlocking
	return inode, rangelock.Lock{Range: byteRange, IsExclusive: isExclusive}, err
}

// describeConflict converts an *openstate.ConflictError to NFS4ERR_DENIED and
// its description, and passes on any other err.
func (c *compound) describeConflict(err error) (nfs4.LockDenied, error) {
	conflict, isConflict := errors.AsType[*openstate.ConflictError](err)
	if !isConflict {
		return nfs4.LockDenied{}, err
	}
	denied := nfs4.LockDenied{
		Offset: conflict.Lock.First,
		Length: conflict.Lock.GetLength(),
		Type:   nfs4.LockRead,
		Owner:  nfs4.StateOwner{ClientID: c.sessions.GetClientID(conflict.Client), Owner: conflict.Owner},
	}
	if conflict.Lock.IsExclusive {
		denied.Type = nfs4.LockWrite
	}
	return denied, nfs4.ErrDenied
}

func (c *compound) lockRange(args *nfs4.LockArgs) (*nfs4.LockResult, error) {
	inode, lock, err := c.resolveLock(args.Type, args.Offset, args.Length)
	if err != nil {
		return nil, err
	}
	if err := c.checkGrace(args.Reclaim); err != nil {
		return nil, err
	}
	isBlocking := args.Type == nfs4.LockReadBlocking || args.Type == nfs4.LockWriteBlocking
	c.current.stateID, err = c.acquireLock(&inode, openstate.LockRequest{
		Client:     c.client,
		File:       inode.ID,
		Lock:       lock,
		StateID:    c.resolveLatestStateID(args.StateID),
		IsNewOwner: args.IsNewOwner,
		Owner:      args.Owner.Owner,
		IsReclaim:  args.Reclaim,
		IsBlocking: isBlocking,

		LateReclaimer:    c.getLateReclaimer(args.Reclaim),
		RepeatsDowngrade: args.Reclaim && c.profile.Has(clientstate.RecoversLazily),
	})
	denied, err := c.describeConflict(err)
	if !isBlocking && !args.Reclaim && (err == nil || errors.Is(err, nfs4.ErrDenied)) {
		c.layouts.RecordLockAttempt(c.client, inode.ID)
	}
	return &nfs4.LockResult{StateID: c.current.stateID, Denied: denied}, err
}

func (c *compound) testLock(args *nfs4.LockTestArgs) (*nfs4.LockTestResult, error) {
	inode, lock, err := c.resolveLock(args.Type, args.Offset, args.Length)
	if err != nil {
		return nil, err
	}
	if err := c.checkGrace(false); err != nil {
		return nil, err
	}
	denied, err := c.describeConflict(c.opens.TestLock(c.client, inode.ID, args.Owner.Owner, lock))
	return &nfs4.LockTestResult{Denied: denied}, err
}

// unlockRange ignores the lock type (RFC 8881 section 18.12.3).
func (c *compound) unlockRange(args *nfs4.UnlockArgs) (*nfs4.UnlockResult, error) {
	inode, lock, err := c.resolveLock(nfs4.LockRead, args.Offset, args.Length)
	if err != nil {
		return nil, err
	}
	stateID := c.resolveLatestStateID(args.StateID)
	c.examineUnlock(inode.ID, stateID, lock.Range)
	c.current.stateID, err = c.opens.Unlock(c.client, inode.ID, stateID, lock.Range)
	return &nfs4.UnlockResult{StateID: c.current.stateID}, err
}
