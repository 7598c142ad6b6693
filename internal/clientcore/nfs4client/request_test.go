package nfs4client

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// badSessionReply is a compound reply with a status, an empty tag and the result of SEQUENCE.
type badSessionReply struct{}

func (badSessionReply) CodeXDR(c *xdr.Codec) {
	for _, word := range []uint32{uint32(nfs4.ErrBadSession), 0, 1, uint32(nfs4.OpSequence), uint32(nfs4.ErrBadSession)} {
		xdr.Uint32(c, &word)
	}
}

// startSession connects to a server that answers every call with reply.
func startSession(t *testing.T, reply xdr.Value) *Session {
	dialServer := func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		handler := func(_ context.Context, request *rpc.Request) { request.Reply(reply) }
		rpc.Start(remote, rpc.Config{Programs: []rpc.Program{{Number: nfs4.Program, Version: nfs4.Version, Handler: handler}}})
		return local, nil
	}
	s := NewSession(Config{
		Addresses: []string{"mds"}, Credential: &rpc.Credential{Flavor: rpc.AuthSys}, DialContext: dialServer, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() {
		s.Close()
		time.Sleep(time.Minute) // Idle RPC workers end.
	})
	go s.connector.maintain(s.lifetime)
	installTable(s)
	return s
}

func installTable(s *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.Store(newSlotTable(s.lifetime, 1, &nfs4.CreateSessionResult{ForeChannel: foreChannelLimits}))
	close(s.established)
	s.established = make(chan struct{})
}

func TestChangeIsNotRepeatedOnceTheServerMayHaveForgottenIt(t *testing.T) {
	for name, test := range map[string]struct {
		args       nfs4.Args
		outage     time.Duration
		isRepeated bool
	}{
		"create after a short outage": {&nfs4.OpenArgs{Create: true}, nfs4.ReplayRetention - time.Minute, true},
		"create after a long outage":  {&nfs4.OpenArgs{Create: true}, nfs4.ReplayRetention + time.Minute, false},
		"remove after a long outage":  {&nfs4.RemoveArgs{}, nfs4.ReplayRetention + time.Minute, false},
		"open after a long outage":    {&nfs4.OpenArgs{}, nfs4.ReplayRetention + time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startSession(t, badSessionReply{})
				time.AfterFunc(test.outage, func() { installTable(s) })

				ctx, cancel := context.WithTimeout(t.Context(), test.outage+time.Second)
				defer cancel()
				attemptCount := 0
				err := s.Send(ctx, Request{Build: func(compound *Compound) {
					attemptCount++
					compound.Add(test.args, nil)
				}})
				if test.isRepeated {
					require.Equal(t, 2, attemptCount)
				} else {
					require.Equal(t, 1, attemptCount)
					require.ErrorIs(t, err, ErrOutcomeUnknown)
				}
			})
		})
	}
}

func TestRefusedChangeWaitsBeyondReplayRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t, xdr.Func(func(c *xdr.Codec) {
			reply := nfs4.BeginReply(c, "")
			reply.AppendResult(nfs4.OpSequence, nfs4.OK, new(nfs4.SequenceResult))
			reply.AppendResult(nfs4.OpRemove, nfs4.ErrDelay, nil)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), nfs4.ReplayRetention+time.Minute)
		defer cancel()
		err := s.Call(ctx, Request{Build: func(compound *Compound) { compound.Add(&nfs4.RemoveArgs{}, nil) }})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
