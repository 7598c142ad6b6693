package nfsserver

import (
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sizerefresh"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// acquireLock is openstate.Table.Lock, but first makes a Linux host fetch the size if it must. See package sizerefresh.
func (c *compound) acquireLock(inode *namespace.Inode, request openstate.LockRequest) (nfs4.StateID, error) {
	if request.NeedsCurrentSize = !request.IsReclaim && c.isCachedByLinux(inode); request.NeedsCurrentSize {
		request.Barriers = c.getBarriers(inode)
	}
	for {
		stateID, err := c.opens.Lock(request)
		unconfirmed, isUnconfirmed := errors.AsType[*openstate.UnconfirmedSizeError](err)
		if err == nil && request.NeedsCurrentSize {
			c.opens.SetOwnSize(c.client, inode.ID, inode.Size) // Linux discards its pages after each lock.
		}
		if !isUnconfirmed {
			return stateID, err
		}
		version, err := c.confirmSize(request, &unconfirmed.Refresh)
		if err != nil {
			return stateID, err
		}
		request.ConfirmedSize = &version
	}
}

func (c *compound) getBarriers(inode *namespace.Inode) sizerefresh.Barriers {
	return sizerefresh.Barriers{OperationTime: c.sizeRefreshes.GetOperationTime(c.client, inode.ID), MayHaveTemporaryLink: mayHaveTemporaryLink(inode)}
}

// confirmSize returns the size that the host is known to have, or the status that makes it repeat request.
func (c *compound) confirmSize(request openstate.LockRequest, refresh *sizerefresh.Refresh) (version sizerefresh.Version, err error) {
	file := request.File
	if version, isFound := refresh.FindAcceptedVersion(request.Barriers); isFound {
		c.sizeRefreshes.EndRecovery(time.Now(), c.client, file, c.sequence.HighestSlotID)
		return version, nil
	}
	if version, err = c.awaitCurrentSize(file); err != nil {
		return version, err
	}
	isOwnSize := func() bool {
		return c.opens.IsSoleWriteOpen(c.client, file, request.StateID) && c.layouts.HasWrittenUpTo(c.client, file, version.Size)
	}
	switch {
	case refresh.IsUnnecessary(request.Barriers, version, isOwnSize):
		return version, nil
	case !c.sizeRefreshes.AdmitRecovery(time.Now(), c.client, file):
		return version, errRetryAtOnce
	case c.skipsFlushInRecovery():
		c.protectDirtyPages()
	}
	c.opens.RequestReopen(c.client, file, request.StateID)
	return version, nfs4.ErrBadStateID
}

// errRetryAtOnce is a status after which Linux repeats a request without the backoff of NFS4ERR_DELAY, which could starve it.
const errRetryAtOnce = nfs4.ErrRetryUncachedRep

// awaitCurrentSize takes over the waits of a reopen's GETATTR, for which all mounts of the host would wait.
func (c *compound) awaitCurrentSize(file object.FileID) (sizerefresh.Version, error) {
	minimumSize, err := c.layouts.RefreshAttributes(c.ctx, c.client, file)
	if err != nil {
		return sizerefresh.Version{}, err
	}
	inode, err := c.namespace.GetInode(file)
	if err != nil {
		return sizerefresh.Version{}, err
	}
	size := max(c.layouts.LimitSize(c.client, file, inode.Size), minimumSize)
	return sizerefresh.Version{Size: size, Change: inode.Change}, c.layouts.CheckAttributeAccess(c.client, file)
}

// recordRevealedSize follows a GETATTR whose result has inode.Size.
func (c *compound) recordRevealedSize(inode *namespace.Inode) {
	version := sizerefresh.Version{Size: inode.Size, Change: inode.Change}
	reply := openstate.ReplyBesideReads
	if c.current.openCause == openedOnRequest {
		reply = openstate.ReplyToReopen
	} else if c.hasExecuted(nfs4.OpSetAttr) {
		reply = openstate.ReplyToSetAttr
	}
	c.opens.RecordRevealedSize(c.client, inode.ID, version, reply)
	switch c.current.openCause {
	case openedByCreation:
		c.opens.RecordOpenSize(c.client, inode.ID, c.current.stateID, time.Time{}, version)
		c.opens.InitializeOwnSize(c.client, inode.ID, inode.Size)
	case openedByCall:
		c.opens.RecordOpenSize(c.client, inode.ID, c.current.stateID, c.startTime, version)
		c.opens.InitializeOwnSize(c.client, inode.ID, inode.Size)
	case openedOnRequest:
		c.opens.RecordReopen(c.client, inode.ID, c.current.stateID, c.getBarriers(inode), sizerefresh.Reopen{ArrivalTime: c.startTime, Version: version})
		c.sizeRefreshes.RecordReopen(time.Now(), c.client, inode.ID)
	}
}

// skipsFlushInRecovery reports whether a process on the compound's host gives up its flush if it exits during a state recovery.
func (c *compound) skipsFlushInRecovery() bool {
	return c.profile.Has(clientstate.UsesKernelLayoutDriver) && !c.isRelayed()
}

// getDelayScope selects the calls that wait for a flush that the compound's host skips during a size refresh.
func (c *compound) getDelayScope() openstate.DelayScope {
	if c.sessions.GetDataPath(c.client) == clientstate.PathDirect {
		return openstate.DelayReaders
	}
	return openstate.DelayAll
}

// protectDirtyPages precedes the recovery for a LOCK.
func (c *compound) protectDirtyPages() {
	scope := c.getDelayScope()
	c.opens.DelayAccessAfterRecovery(c.client, scope, time.Now().Add(flushbarrier.WriteBackTimeout))
	if scope != openstate.DelayAll {
		return
	}
	// Without sync, the dirty pages can also extend a file, so its attributes must wait too.
	for _, file := range c.opens.ListFilesWithoutLocks(c.client) {
		c.layouts.RecordStateRecovery(c.client, file)
	}
}

// protectKilledWrites follows any other recovery of client, for the files that recordStateRecovery omits.
func (c *compound) protectKilledWrites(client clientstate.Key) {
	hasSyncMounts := c.sessions.GetProfile(client).Has(clientstate.UsesKernelLayoutDriver) && c.sessions.GetDataPath(client) == clientstate.PathDirect
	if hasSyncMounts && len(c.opens.ListWriteOpens(client)) > 0 {
		c.sizeRefreshes.RecordOtherRecovery(time.Now(), client)
		c.opens.DelayAccessAfterRecovery(client, openstate.DelayNewWriters, time.Now().Add(flushbarrier.WriteBackTimeout))
	}
}

// ProtectKilledWrite follows the return of a layout of file, for which a write of client may have waited.
func (s *Server) ProtectKilledWrite(client clientstate.Key, file object.FileID) {
	s.opens.GuardWriteOnlyFile(client, file, time.Now().Add(flushbarrier.WriteBackTimeout))
}

// examineUnlock precedes a LOCKU. An exit releases its locks with one for the whole file, even if it has skipped its flush.
func (c *compound) examineUnlock(file object.FileID, stateID nfs4.StateID, byteRange rangelock.Range) {
	isWholeFile := byteRange.First == 0 && byteRange.GetLength() == nfs4.LengthToEOF
	if isWholeFile && c.mayFollowSkippedFlush {
		if !c.opens.DelayAccessAfterUnlock(c.client, file, stateID, c.getDelayScope(), time.Now().Add(flushbarrier.WriteBackTimeout)) {
			return
		}
		// The lock may have guarded other files, whose next writer has them open already.
		for _, guarded := range c.opens.ListWriteOpens(c.client) {
			switch {
			case guarded == file || !c.opens.IsSharedWithoutLocks(c.client, guarded):
			case c.mayKeepDirtyPages(c.client, guarded):
				c.layouts.RecordReconnect(c.client, guarded)
			default:
				c.opens.GuardWriteOnlyFile(c.client, guarded, time.Now().Add(flushbarrier.WriteBackTimeout))
			}
		}
	}
}
