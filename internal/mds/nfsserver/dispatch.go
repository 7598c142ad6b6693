package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// executeOperation is dispatchOperation with the steps that precede every operation.
func (c *compound) executeOperation(args nfs4.Args) (xdr.Value, error) {
	if c.sequence != nil && c.awaitFiles() != nil {
		return nil, nfs4.ErrDelay
	}
	if err := c.checkSkippedReclaim(args); err != nil {
		return nil, err
	}
	if err := c.checkReadOnly(args); err != nil {
		return nil, err
	}
	if err := c.checkConfinement(args); err != nil {
		return nil, err
	}
	if err := c.checkLogWitnesses(args); err != nil {
		return nil, err
	}
	if c.hasRequest && nfs4.NeedsReplayRecord(args) && c.request.IsExpired(c.decoder.Tag) {
		return nil, nfs4.ErrDelay
	}
	if err := c.checkMetadataSpace(args); err != nil {
		return nil, err
	}
	if err := c.checkChangeByName(args); err != nil {
		return nil, err
	}
	if err := c.admitBarrierOperation(args); err != nil {
		return nil, err
	}
	c.watchSubjects(args)
	return c.dispatchOperation(args)
}

// dispatchOperation executes one operation. The result is nil if the operation
// has none, and may be a nil pointer after a failure.
func (c *compound) dispatchOperation(arguments nfs4.Args) (xdr.Value, error) {
	switch args := arguments.(type) {
	case *nfs4.SequenceArgs:
		return nil, nfs4.ErrSequencePos
	case *nfs4.ExchangeIDArgs:
		return c.exchangeID(args)
	case *nfs4.CreateSessionArgs:
		return c.createSession(args)
	case *nfs4.BindConnToSessionArgs:
		return c.bindConnection(args)
	case *nfs4.BackchannelControlArgs:
		return nil, c.request.ControlBackchannel(args)
	case *nfs4.DestroySessionArgs:
		return nil, c.destroySession(args)
	case *nfs4.DestroyClientIDArgs:
		return nil, c.sessions.DestroyClientID(args.ClientID)
	case *nfs4.ReclaimCompleteArgs:
		return nil, c.completeReclaim(args)

	case *nfs4.OpenArgs:
		if c.replayed != nil {
			return c.replayOpen(args), nil
		}
		return c.openFile(args)
	case *nfs4.OpenDowngradeArgs:
		return c.downgradeOpen(args)
	case *nfs4.CloseArgs:
		return c.closeFile(args)
	case *nfs4.LockArgs:
		return c.lockRange(args)
	case *nfs4.LockTestArgs:
		return c.testLock(args)
	case *nfs4.UnlockArgs:
		return c.unlockRange(args)
	case *nfs4.TestStateIDArgs:
		return c.testStateIDs(args), nil
	case *nfs4.FreeStateIDArgs:
		return nil, c.freeStateID(args)

	case *nfs4.RenewCacheArgs:
		return c.renewCache(args), nil
	case *nfs4.AwaitPushesArgs:
		return nil, c.confirmPushes(args)
	case *nfs4.ExtendPushLeaseArgs:
		return nil, c.extendPushLease(args)

	case *nfs4.ReadArgs:
		return c.readData(args)
	case *nfs4.WriteArgs:
		return c.writeData(args)
	case *nfs4.CommitArgs:
		return c.commitData(args)
	case *nfs4.AllocateArgs:
		return nil, c.allocateRange(args)
	case *nfs4.CloneArgs:
		return nil, c.cloneFile(args)
	case *nfs4.SeekArgs:
		return c.seekContent(args)

	case *nfs4.LayoutGetArgs:
		return c.getLayout(args)
	case *nfs4.ReclaimLayoutArgs:
		return c.reclaimLayout(args)
	case *nfs4.LayoutCommitArgs:
		return c.reportWrites(c.translateLayoutCommit(args))
	case *nfs4.AnnounceAppendArgs, *nfs4.CommitSupersededArgs:
		_, err := c.reportWrites(args)
		return nil, err
	case *nfs4.LayoutReturnArgs:
		return c.returnLayout(args)
	case *nfs4.LayoutErrorArgs:
		return nil, c.reportLayoutError(args)
	case *nfs4.LayoutStatsArgs:
		_, err := c.getCurrentFile() // The statistics are not used.
		return nil, err
	case *nfs4.GetDeviceInfoArgs:
		return c.getDeviceInfo(args)
	}
	return c.executeNamespaceOperation(arguments)
}
