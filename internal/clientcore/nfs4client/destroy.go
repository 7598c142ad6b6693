package nfs4client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	// destroyTimeout limits the wait for a server that is connected, but slow or recovering.
	destroyTimeout = 10 * time.Second
	// disconnectedTickCount is the number of consecutive silenceTicks without a connection that end Destroy.
	disconnectedTickCount = 10
)

var errUnreachable = errors.New("the metadata server is unreachable")

// Destroy releases the lease at the server, unless that takes over destroyTimeout or the server is
// unreachable for a second. The lease then expires. Only Close may follow.
func (s *Session) Destroy(ctx context.Context) {
	ctx, cancelTimeout := context.WithTimeout(ctx, destroyTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go s.cancelWhenDisconnected(ctx, cancel)
	for {
		table, err := s.awaitTable(ctx)
		if err == nil {
			err = s.endSession(ctx, table)
		}
		if !isSessionLost(nfs4.ToStatus(err)) {
			if err != nil {
				s.config.Logger.Info("leaving the lease to expire", "error", cmp.Or(context.Cause(ctx), err))
			}
			return
		}
		table.markLost() // A restarted server still has the client's record.
	}
}

func (s *Session) cancelWhenDisconnected(ctx context.Context, cancel context.CancelCauseFunc) {
	for tickCount := 0; contexttime.Sleep(ctx, silenceTick); {
		if s.connector.findConnection() != nil {
			tickCount = 0
		} else if tickCount++; tickCount >= disconnectedTickCount {
			cancel(errUnreachable)
		}
	}
}

// endSession sets hasEnded, unless the server has lost the session of table.
func (s *Session) endSession(ctx context.Context, table *slotTable) error {
	s.endMutex.Lock()
	defer s.endMutex.Unlock()
	err := s.destroyClient(ctx, table.sessionID, table.clientID)
	if errors.Is(err, nfs4.ErrClientIDBusy) {
		err = s.discardState(ctx)
	}
	s.hasEnded = !isSessionLost(nfs4.ToStatus(err))
	return err
}

// isEnded waits for a running endSession, whose requests also make the session seem lost.
func (s *Session) isEnded() bool {
	s.endMutex.Lock()
	defer s.endMutex.Unlock()
	return s.hasEnded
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
	if err := s.checkNoSuccessor(ctx); err != nil {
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
