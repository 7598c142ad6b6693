package nfsserver

import (
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// resolveLock returns the current file and the lock that the arguments describe.
func (c *compound) resolveLock(lockType nfs4.LockType, offset, length uint64) (object.FileID, rangelock.Lock, error) {
	inode, err := c.getCurrentRegularFile()
	if err != nil {
		return 0, rangelock.Lock{}, err
	}
	if lockType < nfs4.LockRead || lockType > nfs4.LockWriteBlocking {
		return 0, rangelock.Lock{}, nfs4.ErrInval
	}
	byteRange, err := rangelock.NewRange(offset, length)
	isExclusive := lockType == nfs4.LockWrite || lockType == nfs4.LockWriteBlocking
	return inode.ID, rangelock.Lock{Range: byteRange, IsExclusive: isExclusive}, err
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
	file, lock, err := c.resolveLock(args.Type, args.Offset, args.Length)
	if err != nil {
		return nil, err
	}
	if err := c.checkGrace(args.Reclaim); err != nil {
		return nil, err
	}
	isBlocking := args.Type == nfs4.LockReadBlocking || args.Type == nfs4.LockWriteBlocking
	c.current.stateID, err = c.opens.Lock(openstate.LockRequest{
		Client:     c.client,
		File:       file,
		Lock:       lock,
		StateID:    c.resolveLatestStateID(args.StateID),
		IsNewOwner: args.IsNewOwner,
		Owner:      args.Owner.Owner,
		IsReclaim:  args.Reclaim,
		IsBlocking: isBlocking,

		RepeatsDowngrade: args.Reclaim && c.profile.Has(clientstate.RecoversLazily),
	})
	denied, err := c.describeConflict(err)
	if !isBlocking && !args.Reclaim && (err == nil || errors.Is(err, nfs4.ErrDenied)) {
		c.layouts.RecordLockAttempt(c.client, file)
	}
	return &nfs4.LockResult{StateID: c.current.stateID, Denied: denied}, err
}

func (c *compound) testLock(args *nfs4.LockTestArgs) (*nfs4.LockTestResult, error) {
	file, lock, err := c.resolveLock(args.Type, args.Offset, args.Length)
	if err != nil {
		return nil, err
	}
	if err := c.checkGrace(false); err != nil {
		return nil, err
	}
	denied, err := c.describeConflict(c.opens.TestLock(c.client, file, args.Owner.Owner, lock))
	return &nfs4.LockTestResult{Denied: denied}, err
}

// unlockRange ignores the lock type (RFC 8881 section 18.12.3).
func (c *compound) unlockRange(args *nfs4.UnlockArgs) (*nfs4.UnlockResult, error) {
	file, lock, err := c.resolveLock(nfs4.LockRead, args.Offset, args.Length)
	if err != nil {
		return nil, err
	}
	c.current.stateID, err = c.opens.Unlock(c.client, file, c.resolveLatestStateID(args.StateID), lock.Range)
	return &nfs4.UnlockResult{StateID: c.current.stateID}, err
}
