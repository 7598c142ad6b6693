package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func (c *compound) describeCaller() session.Caller {
	return session.Caller{
		Connection: c.connection, Host: c.peer.host, Principal: c.principal, MinorVersion: c.minorVersion,
		DeclaresLinuxSync: c.peer.access.DeclaresLinuxSync, Certificate: c.peer.certificate,
	}
}

func (c *compound) exchangeID(args *nfs4.ExchangeIDArgs) (*nfs4.ExchangeIDResult, error) {
	result, err := c.sessions.ExchangeID(c.describeCaller(), args)
	if err == nil {
		result.ServerMajorID, result.ServerScope = c.scope, c.scope
		c.skipCommitWait() // A client ID is not durable, and gives no right before CREATE_SESSION.
	}
	return result, err
}

func (c *compound) createSession(args *nfs4.CreateSessionArgs) (*nfs4.CreateSessionResult, error) {
	result, err := c.sessions.CreateSession(c.describeCaller(), args)
	if err != nil {
		return nil, err
	}
	c.connection.conn.MarkAuthenticated()
	if c.opens.GetReclaimPhase(session.GetSessionOwner(result.SessionID)) == openstate.ReclaimRepeating {
		c.sessions.DestroyOtherSessions(result.SessionID) // Linux would refuse their callbacks.
	}
	if c.sessions.HasUnchangedRecord(result.SessionID) {
		c.skipCommitWait()
	}
	return result, nil
}

func (c *compound) bindConnection(args *nfs4.BindConnToSessionArgs) (*nfs4.BindConnToSessionResult, error) {
	if c.sequence != nil {
		return nil, nfs4.ErrNotOnlyOp
	}
	c.skipCommitWait()
	result, err := c.sessions.BindConnection(c.connection, args)
	if err == nil {
		c.connection.conn.MarkAuthenticated()
		c.sessions.ReplaceCertificate(session.GetSessionOwner(args.SessionID), c.peer.certificate)
		c.recordStateRecovery(session.GetSessionOwner(args.SessionID), c.layouts.RecordReconnect)
		c.protectKilledWrites(session.GetSessionOwner(args.SessionID))
	}
	return result, err
}

func (c *compound) destroySession(args *nfs4.DestroySessionArgs) error {
	isLast := c.operations[len(c.operations)-1].args == args
	if c.sequence != nil && c.sequence.SessionID == args.SessionID && !isLast {
		return nfs4.ErrNotOnlyOp
	}
	return c.sessions.DestroySession(c.connection, args.SessionID)
}

func (c *compound) completeReclaim(args *nfs4.ReclaimCompleteArgs) error {
	if args.OneFileSystem {
		// This form concerns only a migrated file system (RFC 8881 section 18.51.3).
		_, err := c.getCurrentFile()
		return err
	}
	if c.isRepeatingReclaim() {
		c.protectKilledWrites(c.client)
		c.completeOpenReclaim()
		return nil
	}
	if err := c.sessions.CompleteReclaim(&c.request); err != nil {
		return err
	}
	c.returnUndeliveredGrants()
	c.layouts.CompleteReclaim(c.client)
	c.protectKilledWrites(c.client)
	c.completeOpenReclaim()
	c.opens.DiscardExpiredLocks(c.getLateReclaimer(true))
	return nil
}

// checkGrace permits a reclaim only during the client's own grace or for its expired locks, and other
// uses of state only after its RECLAIM_COMPLETE.
func (c *compound) checkGrace(isReclaim bool) error {
	switch {
	case isReclaim && c.isRepeatingReclaim():
	case isReclaim && !c.sessions.IsInGrace(c.client):
		return c.checkLateReclaim()
	case isReclaim:
		c.request.RecordReclaim(c.opens.CountState(c.client))
	case !c.request.HasCompletedReclaim():
		return nfs4.ErrGrace
	}
	return nil
}
