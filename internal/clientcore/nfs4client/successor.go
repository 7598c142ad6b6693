package nfs4client

import (
	"context"
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// ErrReplaced is the cause that ends the shutdown of a client with a successor.
var ErrReplaced = errors.New("a new client with the same name has replaced this one")

// BeginShutdown makes a later recovery close the session and call cancel with ErrReplaced, if a successor has taken its owner ID.
func (s *Session) BeginShutdown(cancel context.CancelCauseFunc) { s.cancelShutdown.Store(&cancel) }

// getOwnerID returns a unique ID once a successor has the configured one.
func (s *Session) getOwnerID() string {
	if s.hasSuccessor.Load() {
		return fmt.Sprintf("%.200s-replaced-%x", s.config.OwnerID, s.identity.verifier[:])
	}
	return s.config.OwnerID
}

// checkNoSuccessor returns ErrReplaced if another verifier has the owner ID.
//
// It belongs between EXCHANGE_ID and CREATE_SESSION. The EXCHANGE_ID of a later successor
// removes the unconfirmed client ID, so that CREATE_SESSION fails instead of discarding its state.
func (s *Session) checkNoSuccessor(ctx context.Context) error {
	if s.config.HasUniqueOwnerID || s.hasSuccessor.Load() {
		return nil
	}
	args := s.newExchangeArgs(s.identity.verifier)
	args.Flags |= nfs4.ExchangeUpdateConfirmed // It changes no record of another verifier (RFC 8881 section 18.35.4).
	switch err := s.callAlone(ctx, args, new(nfs4.ExchangeIDResult)); {
	case errors.Is(err, nfs4.ErrNoEnt):
		return nil
	case errors.Is(err, nfs4.ErrNotSame):
		return ErrReplaced
	default:
		return err
	}
}

// yieldToSuccessor is checkNoSuccessor for a recovery, whose next attempt then has a unique owner ID.
// During a shutdown it closes the session instead.
func (s *Session) yieldToSuccessor(ctx context.Context) error {
	if s.identity.reclaimedClientID == 0 {
		return nil // A starting client replaces its predecessor.
	}
	err := s.checkNoSuccessor(ctx)
	if errors.Is(err, ErrReplaced) {
		if cancelShutdown := s.cancelShutdown.Load(); cancelShutdown != nil {
			(*cancelShutdown)(err)
			s.Close()
		} else {
			s.hasSuccessor.Store(true)
			s.config.Logger.Warn("continuing under a new name", "name", s.getOwnerID(), "error", err)
		}
	}
	return err
}
