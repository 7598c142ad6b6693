package mirrorio

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// fakeServer stores one object. Its settings must not change during a call.
type fakeServer struct {
	status   nfs3.Status
	delay    time.Duration
	isSilent bool
	// maxWriteSize, unless it is zero, makes longer writes short.
	maxWriteSize int

	mutex      sync.Mutex
	data       []byte
	writeCount int
}

func (s *fakeServer) serveCall(ctx context.Context, request *rpc.Request) {
	select {
	case <-time.After(s.delay):
	case <-ctx.Done():
		request.Drop()
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch request.Procedure {
	case nfs3.ProcedureWrite:
		var args nfs3.WriteArgs
		if request.Decode(&args) {
			if s.maxWriteSize > 0 {
				args.Data = args.Data[:min(len(args.Data), s.maxWriteSize)]
			}
			s.data, s.writeCount = append(s.data[:args.Offset], args.Data...), s.writeCount+1
			request.Reply(&nfs3.WriteResult{Status: s.status, Count: uint32(len(args.Data)), Stability: args.Stability})
		}
	case nfs3.ProcedureRead:
		var args nfs3.ReadArgs
		if request.Decode(&args) {
			end := min(int(args.Offset)+int(args.Count), len(s.data))
			request.Reply(&nfs3.ReadResult{Status: s.status, Data: s.data[args.Offset:end], EOF: end == len(s.data)})
		}
	default:
		request.Reject(rpc.ErrProcedureUnavailable)
	}
}

// runWithMirrors runs test on a simulated clock, with two mirrors behind in-memory connections.
func runWithMirrors(t *testing.T, first, second *fakeServer, test func(*testing.T, *Pool, []Mirror)) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(func(_ context.Context, _, address string) (net.Conn, error) {
			server := map[string]*fakeServer{"first": first, "second": second}[address]
			clientEnd, serverEnd := net.Pipe()
			if server.isSilent {
				go func() { _, _ = io.Copy(io.Discard, serverEnd) }()
			} else {
				rpc.Start(serverEnd, rpc.Config{Programs: []rpc.Program{{Number: nfs3.Program, Version: nfs3.Version, Handler: server.serveCall}}})
			}
			return clientEnd, nil
		})
		defer time.Sleep(time.Minute) // Idle RPC workers end.
		defer pool.Close()
		test(t, pool, []Mirror{{Address: "first"}, {Address: "second"}})
	})
}

func requireOnlyFailure(t *testing.T, err error, expectedIndex int, expectedCause error) {
	t.Helper()
	var failed *Error
	require.ErrorAs(t, err, &failed)
	require.Len(t, failed.Failures, 1)
	require.Equal(t, expectedIndex, failed.Failures[0].MirrorIndex)
	require.ErrorIs(t, err, expectedCause)
}

func TestLongWriteReachesEveryMirrorAndReadsBack(t *testing.T) {
	first, second := new(fakeServer), new(fakeServer)
	runWithMirrors(t, first, second, func(t *testing.T, pool *Pool, mirrors []Mirror) {
		data := bytes.Repeat([]byte("abc"), MaxTransferSize)
		require.NoError(t, pool.WriteStable(t.Context(), mirrors, 0, data))
		for _, mirror := range mirrors {
			buffer := bytes.Repeat([]byte{1}, len(data)+2)
			count, err := pool.ReadMirror(t.Context(), mirror, 0, buffer)
			require.NoError(t, err)
			require.Equal(t, len(data), count)
			require.True(t, bytes.Equal(append(data, 0, 0), buffer))
		}
	})
}

func TestCanceledWriteReportsOnlyTheMirrorThatFailed(t *testing.T) {
	second := &fakeServer{status: nfs3.ErrAccess}
	runWithMirrors(t, &fakeServer{isSilent: true}, second, func(t *testing.T, pool *Pool, mirrors []Mirror) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireOnlyFailure(t, pool.WriteStable(ctx, mirrors, 0, []byte("data")), 1, nfs3.ErrAccess)
		require.Equal(t, 1, second.writeCount)
	})
}

// The second write finds the connections established, and so starts without a goroutine.
func TestShortWritesAreContinued(t *testing.T) {
	first := &fakeServer{maxWriteSize: 3}
	runWithMirrors(t, first, new(fakeServer), func(t *testing.T, pool *Pool, mirrors []Mirror) {
		require.NoError(t, pool.WriteStable(t.Context(), mirrors, 0, []byte("first ")))
		require.NoError(t, pool.WriteStable(t.Context(), mirrors, 6, []byte("and second")))
		require.Equal(t, "first and second", string(first.data))
	})
}

func TestPendingWriteCanBeCanceledAndReused(t *testing.T) {
	runWithMirrors(t, &fakeServer{delay: time.Second}, new(fakeServer), func(t *testing.T, pool *Pool, mirrors []Mirror) {
		var write PendingWrite
		// Without a buffer, a completion on the stack of StartWrite or Cancel would deadlock.
		outcome := make(blockingWrite)
		for _, expectedErr := range []error{nil, context.Canceled, nil} {
			ctx, cancel := context.WithCancel(t.Context())
			pool.StartWrite(ctx, &write, mirrors, 0, []byte("data"), outcome)
			if expectedErr != nil {
				synctest.Wait()
				cancel()
				write.Cancel()
			}
			require.Equal(t, expectedErr, <-outcome)
			cancel()
			write.Cancel()
			require.Zero(t, pool.findConnection("first").pendingCount.Load())
		}
	})
}

func TestSilentServerFailsAndBusyServerDoesNot(t *testing.T) {
	runWithMirrors(t, &fakeServer{isSilent: true}, &fakeServer{delay: 30 * time.Second}, func(t *testing.T, pool *Pool, mirrors []Mirror) {
		requireOnlyFailure(t, pool.WriteStable(t.Context(), mirrors, 0, []byte("data")), 0, ErrNoProgress)
	})
}

func TestSilentServerFailsSoonerTheSecondTimeAndCanReturn(t *testing.T) {
	first := &fakeServer{isSilent: true}
	runWithMirrors(t, first, new(fakeServer), func(t *testing.T, pool *Pool, mirrors []Mirror) {
		requireOnlyFailure(t, pool.WriteStable(t.Context(), mirrors, 0, []byte("data")), 0, ErrNoProgress)
		for range 2 {
			startTime := time.Now()
			requireOnlyFailure(t, pool.WriteStable(t.Context(), mirrors, 0, []byte("data")), 0, ErrNoProgress)
			require.Equal(t, redialTimeout, time.Since(startTime), "simulated time")
		}
		first.isSilent = false
		require.NoError(t, pool.WriteStable(t.Context(), mirrors, 0, []byte("data")))
	})
}

func TestReadFallsBackToTheNextMirror(t *testing.T) {
	for name, test := range map[string]struct {
		first                *fakeServer
		expectedFailureCount int
	}{
		"damaged": {&fakeServer{status: nfs3.ErrIO}, 1},
		"slow":    {&fakeServer{isSilent: true}, 0},
	} {
		runWithMirrors(t, test.first, &fakeServer{data: []byte("data")}, func(t *testing.T, pool *Pool, mirrors []Mirror) {
			buffer := make([]byte, 4)
			result, err := pool.Read(t.Context(), mirrors, 0, buffer)
			require.NoError(t, err, name)
			require.Len(t, result.Failures, test.expectedFailureCount, name)
			require.Equal(t, "data", string(buffer), name)
		})
	}
}

func TestSlowMirrorServesAReadThatTheOtherFails(t *testing.T) {
	first := &fakeServer{delay: 3 * time.Second, data: []byte("data")}
	runWithMirrors(t, first, &fakeServer{status: nfs3.ErrIO}, func(t *testing.T, pool *Pool, mirrors []Mirror) {
		result, err := pool.Read(t.Context(), mirrors, 0, make([]byte, 4))
		require.NoError(t, err)
		require.Equal(t, 4, result.Count)
		require.Len(t, result.Failures, 1)
	})
}
