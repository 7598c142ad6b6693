package nfs4client

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Destroy releases the lease at the server if it is reachable within a second.
// Otherwise the lease expires. Only Close may follow.
func (s *Session) Destroy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	table, err := s.awaitTable(ctx)
	s.isEnding.Store(true)
	if err == nil {
		err = s.destroyClient(ctx, table.sessionID, table.clientID)
	}
	if errors.Is(err, nfs4.ErrClientIDBusy) {
		err = s.discardState(ctx)
	}
	if err != nil {
		s.config.Logger.Info("leaving the lease to expire", "error", err)
	}
}

func (s *Session) destroyClient(ctx context.Context, sessionID nfs4.SessionID, clientID nfs4.ClientID) error {
	if err := s.callAlone(ctx, &nfs4.DestroySessionArgs{SessionID: sessionID}, nil); err != nil {
		return err
	}
	return s.callAlone(ctx, &nfs4.DestroyClientIDArgs{ClientID: clientID}, nil)
}

// discardState releases the state that abandoned requests have left at the server.
// It acts as the same client after a restart (RFC 8881 section 8.4.1).
func (s *Session) discardState(ctx context.Context) error {
	var restarted identity
	restarted.initialize()
	var client nfs4.ExchangeIDResult
	if err := s.callAlone(ctx, s.newExchangeArgs(restarted.verifier), &client); err != nil {
		return err
	}
	var created nfs4.CreateSessionResult
	if err := s.callAlone(ctx, &nfs4.CreateSessionArgs{
		ClientID: client.ClientID, SequenceID: client.SequenceID, ForeChannel: foreChannelLimits, BackChannel: backChannelLimits,
	}, &created); err != nil {
		return err
	}
	return s.destroyClient(ctx, created.SessionID, client.ClientID)
}
