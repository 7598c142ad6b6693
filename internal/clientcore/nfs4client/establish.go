package nfs4client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	requestedSlotCount = 128
	callbackSlotCount  = 32
	// minOperationCount is the smallest compound limit that the client can work with.
	minOperationCount = 32
)

var (
	foreChannelLimits = nfs4.ChannelAttributes{
		MaxRequestSize: rpc.DefaultMaxMessageSize, MaxResponseSize: rpc.DefaultMaxMessageSize,
		MaxResponseSizeCached: 64 << 10, MaxOperations: 512, MaxRequests: requestedSlotCount,
	}
	backChannelLimits = nfs4.ChannelAttributes{
		MaxRequestSize: 4096, MaxResponseSize: 4096, MaxOperations: 2, MaxRequests: callbackSlotCount,
	}
)

// identity is what the client and the server have agreed on so far.
type identity struct {
	verifier    nfs4.Verifier
	serverScope string
	// reclaimedClientID is the client ID under which RECLAIM_COMPLETE last succeeded.
	reclaimedClientID nfs4.ClientID
}

func (i *identity) initialize() { binary.BigEndian.PutUint64(i.verifier[:], rand.Uint64()) }

// establish returns a session with all state restored, or nil once ctx has ended. lost is the previous session, or nil.
func (s *Session) establish(ctx context.Context, lost *slotTable) *slotTable {
	for attempt := 0; ; attempt++ {
		table, needsReclaim, err := s.createSession(ctx, lost)
		// Every reply of the old session must be applied before its state is reclaimed.
		if lost != nil && lost.awaitIdle(ctx) != nil {
			return nil
		}
		lost = nil
		if err == nil {
			if err = s.restoreState(ctx, table, needsReclaim); err == nil {
				return table
			}
			table.markLost()
		}
		s.recordFailure(err)
		if WaitBeforeRetry(ctx, attempt) != nil {
			return nil
		}
	}
}

func (s *Session) newExchangeArgs(verifier nfs4.Verifier) *nfs4.ExchangeIDArgs {
	return &nfs4.ExchangeIDArgs{Verifier: verifier, OwnerID: s.getOwnerID(), Flags: nfs4.ExchangeUsePNFSMDS}
}

// prefetchClientID sets dialed.newClient if the server has lost the session of table.
// After a failure, createSession makes the call again and reports the error.
func (s *Session) prefetchClientID(ctx context.Context, dialed *connection, table *slotTable) {
	result := new(nfs4.ExchangeIDResult)
	compound := &nfs4.Compound{MinorVersion: minorVersion}
	compound.Add(s.newExchangeArgs(s.identity.verifier), result)
	if dialed.Call(ctx, newCompoundCall(s.config.Credential, compound)) == nil && compound.Err() == nil && result.Flags&nfs4.ExchangeConfirmed == 0 {
		dialed.lostTable = table
		dialed.newClient = result
	}
}

var (
	errOlderServer = errors.New("the metadata server is older than this client; upgrade the servers first")
	errNoRoot      = errors.New("the path in the export rule of this host leads to no directory")
)

func (s *Session) createSession(ctx context.Context, lost *slotTable) (table *slotTable, needsReclaim bool, err error) {
	client := new(nfs4.ExchangeIDResult)
	if current := s.connector.current.Load(); lost != nil && current.lostTable == lost {
		client = current.newClient
	} else if err := s.callAlone(ctx, s.newExchangeArgs(s.identity.verifier), client); err != nil {
		return nil, false, fmt.Errorf("EXCHANGE_ID: %w", err)
	}
	if expected := s.identity.serverScope; expected != "" && expected != client.ServerScope {
		// The filehandles that the client holds would name other files.
		return nil, false, fmt.Errorf("server belongs to cluster %q, expected %q", client.ServerScope, expected)
	}
	if client.Implementation == nil || client.Implementation.Date.Seconds < nfs4.ProtocolRevision {
		return nil, false, errOlderServer
	}
	s.identity.serverScope = client.ServerScope
	if client.Flags&nfs4.ExchangeConfirmed == 0 {
		if err := s.yieldToSuccessor(ctx); err != nil {
			return nil, false, fmt.Errorf("EXCHANGE_ID: %w", err)
		}
	}

	select {
	case <-s.needsBinding: // CREATE_SESSION binds the connection.
	default:
	}
	var created nfs4.CreateSessionResult
	if err := s.callAlone(ctx, &nfs4.CreateSessionArgs{
		ClientID: client.ClientID, SequenceID: client.SequenceID, Flags: nfs4.SessionBackchannel,
		ForeChannel: foreChannelLimits, BackChannel: backChannelLimits,
		CallbackProgram: nfs4.CallbackProgram, CallbackCredentials: []rpc.Credential{{Flavor: rpc.AuthSys}},
	}, &created); err != nil {
		return nil, false, fmt.Errorf("CREATE_SESSION: %w", err)
	}
	if limits := created.ForeChannel; limits.MaxRequests <= reservedSlotCount || limits.MaxOperations < minOperationCount {
		return nil, false, fmt.Errorf("session has %d slots and %d operations, expected at least %d and %d",
			limits.MaxRequests, limits.MaxOperations, reservedSlotCount+1, minOperationCount)
	}
	isSameLease := client.Flags&nfs4.ExchangeConfirmed != 0 && client.ClientID == s.identity.reclaimedClientID
	return newSlotTable(ctx, client.ClientID, &created), !isSameLease, nil
}

func (s *Session) restoreState(ctx context.Context, table *slotTable, needsReclaim bool) error {
	recovery := &Recovery{session: s, table: table}
	if needsReclaim {
		if err := s.config.State.Reclaim(ctx, recovery); err != nil {
			return fmt.Errorf("reclaim: %w", err)
		}
	}
	if !recovery.isComplete {
		if err := recovery.completeReclaim(ctx, nil, new(batch)); err != nil {
			return fmt.Errorf("RECLAIM_COMPLETE: %w", err)
		}
	}
	return s.config.State.Reopen(ctx, recovery)
}
