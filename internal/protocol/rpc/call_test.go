package rpc

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func callEcho(ctx context.Context, conn *Conn, data []byte, usePayloadBuffer bool) error {
	var result payload
	call := newCall(&payload{data: data}, &result)
	if usePayloadBuffer {
		call.PayloadBuffer = make([]byte, len(data)+1)
	}
	if err := conn.Call(ctx, call); err != nil {
		return err
	}
	if !bytes.Equal(data, result.data) || (usePayloadBuffer && !bytes.Equal(data, call.PayloadBuffer[:len(data)])) {
		return fmt.Errorf("echo of %d bytes differs, result has %d bytes", len(data), len(result.data))
	}
	return nil
}

func TestEveryLengthAroundBufferBoundariesIsEchoed(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		client, _ := startPair(t, newPair, Config{}, newConfig(handleEcho))
		ctx, data := newContext(t), generateBytes(1, 1<<20)
		for _, boundary := range []int{64, replyPrefixSize, idleBufferSize, directReadSize, idleBufferSize + directReadSize} {
			for length := boundary - 64; length < boundary+8; length++ {
				require.NoError(t, callEcho(ctx, client, data[:length], false))
				require.NoError(t, callEcho(ctx, client, data[:length], true))
			}
		}
	})
}

func TestBothEndsCallConcurrently(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		config := newConfig(handleEcho)
		config.MaxInFlightCalls = 4
		client, server := startPair(t, newPair, config, config)
		data := generateBytes(2, 2<<20)
		group, ctx := errgroup.WithContext(newContext(t))
		for seed := range uint64(32) {
			group.Go(func() error {
				random, conn := rand.New(rand.NewPCG(seed, 0)), []*Conn{client, server}[seed%2]
				for range 40 {
					content := data[random.IntN(1<<20):][:random.IntN(1<<random.IntN(21))]
					if err := callEcho(ctx, conn, content, random.IntN(2) == 0); err != nil {
						return fmt.Errorf("seed %d: %w", seed, err)
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestCredentialIsPerCall(t *testing.T) {
	received := make(chan Credential, 1)
	client, _ := startPair(t, newSocketPair, Config{}, newConfig(func(_ context.Context, request *Request) {
		received <- request.Credential
		request.Reply(nil)
	}))
	for _, expected := range []Credential{
		{Flavor: AuthSys, Stamp: 1, MachineName: "host1", UID: 2, GID: 3, Groups: []uint32{4, 5}},
		{Flavor: AuthSys, Groups: make([]uint32, MaxLongGroupCount)},
		{},
	} {
		call := newCall(nil, nil)
		call.Credential = expected
		require.NoError(t, client.Call(newContext(t), call))
		require.Equal(t, expected, <-received)
	}
}

func TestFailedCallsReportTheirCauseAndKeepTheConnection(t *testing.T) {
	client, _ := startPair(t, newSocketPair, Config{}, newConfig(func(ctx context.Context, request *Request) {
		switch request.Procedure {
		case 1:
			handleEcho(ctx, request)
		case 2:
			request.Reply(xdr.Func(func(c *xdr.Codec) { c.FailInvalid("test value", 1) }))
		default:
			request.Reject(ErrProcedureUnavailable)
		}
	}))
	for name, testCase := range map[string]struct {
		modify   func(*Call)
		expected error
	}{
		"NULL":               {func(call *Call) { call.Procedure, call.Result = 0, nil }, nil},
		"program":            {func(call *Call) { call.Program++ }, ErrProgramUnavailable},
		"version":            {func(call *Call) { call.Version++ }, ErrProgramMismatch},
		"procedure":          {func(call *Call) { call.Procedure = 9 }, ErrProcedureUnavailable},
		"arguments":          {func(call *Call) { call.Args = nil }, ErrGarbageArgs},
		"unencodable result": {func(call *Call) { call.Procedure = 2 }, ErrSystem},
		"missing result":     {func(call *Call) { call.Procedure = 0 }, ErrMalformed},
		"flavor":             {func(call *Call) { call.Credential.Flavor = AuthGSS }, ErrBadCredential},
		"payload buffer":     {func(call *Call) { call.PayloadBuffer = make([]byte, 4095) }, xdr.ErrLimitExceeded},
		"group count": {func(call *Call) {
			call.Credential = Credential{Flavor: AuthSys, Groups: make([]uint32, MaxLongGroupCount+1)}
		}, xdr.ErrLimitExceeded},
	} {
		call := newCall(&payload{data: make([]byte, 4096)}, new(payload))
		testCase.modify(&call)
		require.ErrorIs(t, client.Call(newContext(t), call), testCase.expected, name)
		require.NoError(t, callEcho(newContext(t), client, []byte(name), true), name)
	}
}

func TestPayloadFollowedByOtherFieldsReachesPayloadBuffer(t *testing.T) {
	expected := payload{data: generateBytes(3, 10001)}
	codeResult := func(data *payload, trailer *uint32) xdr.Func {
		return func(c *xdr.Codec) {
			data.CodeXDR(c)
			xdr.Uint32(c, trailer)
		}
	}
	client, _ := startPair(t, newSocketPair, Config{}, newConfig(func(_ context.Context, request *Request) {
		request.Reply(codeResult(&expected, new(uint32(7))))
	}))
	var trailer uint32
	call := newCall(nil, codeResult(new(payload), &trailer))
	call.PayloadBuffer = make([]byte, len(expected.data))
	require.NoError(t, client.Call(newContext(t), call))
	require.Equal(t, expected.data, call.PayloadBuffer)
	require.EqualValues(t, 7, trailer)
}

func TestRepliesMayBeSentLaterAndOutOfOrder(t *testing.T) {
	const callCount = 600
	requests := make(chan *Request, callCount)
	client, _ := startPair(t, newSocketPair, Config{}, newConfig(func(_ context.Context, request *Request) {
		requests <- request
	}))
	group, ctx := errgroup.WithContext(newContext(t))
	for seed := range uint64(callCount) {
		group.Go(func() error { return callEcho(ctx, client, generateBytes(seed, 2049), true) })
	}
	var deferred []*Request
	for range callCount {
		deferred = append(deferred, <-requests)
	}
	for _, request := range slices.Backward(deferred) {
		handleEcho(ctx, request)
	}
	require.NoError(t, group.Wait())
}

func TestEndOfServeFailsCallsAndWaitsForHandlers(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		first, second := newPair(t)
		serveContext, stopServing := context.WithCancel(newContext(t))
		handlerReturned := false
		client, server := Start(first, Config{}), NewConn(second, newConfig(func(ctx context.Context, request *Request) {
			stopServing()
			<-ctx.Done()
			<-request.Conn().Done()
			request.Drop()
			handlerReturned = true
		}))
		result := startCall(newContext(t), client, newCall(nil, nil))
		require.ErrorIs(t, server.Serve(serveContext), ErrClosed)
		require.True(t, handlerReturned)
		require.ErrorIs(t, <-result, ErrClosed)
		require.ErrorIs(t, client.Call(newContext(t), newCall(nil, nil)), ErrClosed)
	})
}
