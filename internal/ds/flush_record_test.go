package ds

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func (s *testServer) callAsLinux(procedure uint32, args, result xdr.Value, status *nfs3.Status) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	credential := rpc.Credential{Flavor: rpc.AuthSys, UID: object.FailNoWrite.GetUser()}
	err := s.nfs.Call(ctx, rpc.Call{Program: nfs3.Program, Version: nfs3.Version, Procedure: procedure, Credential: credential, Args: args, Result: result})
	if err != nil {
		return err
	}
	return status.Err()
}

func (s *testServer) writeAsLinux(stability nfs3.Stability) error {
	var result nfs3.WriteResult
	args := nfs3.WriteArgs{FileHandle: s.signHandle(filehandle.AccessReadWrite, 1), Stability: stability, Data: make([]byte, blockSize)}
	return s.callAsLinux(nfs3.ProcedureWrite, &args, &result, &result.Status)
}

func (s *testServer) commitAsLinux() error {
	var result nfs3.CommitResult
	return s.callAsLinux(nfs3.ProcedureCommit, &nfs3.CommitArgs{FileHandle: s.signHandle(filehandle.AccessReadWrite, 1)}, &result, &result.Status)
}

func TestOnlyLinuxFlushWaitsForItsRecord(t *testing.T) {
	s := startUnrecordedServer(t, Config{})
	recorded := control.RunSequence{Boot: s.identity.Boot}
	for _, sendFlush := range []func() error{func() error { return s.writeAsLinux(nfs3.FileSync) }, s.commitAsLinux} {
		previousSequence := s.sendProbe().Sequence
		require.NoError(t, s.writeAsLinux(nfs3.Unstable))
		result := make(chan error, 1)
		go func() { result <- sendFlush() }()
		require.Never(t, func() bool { return len(result) > 0 }, 20*pollInterval, pollInterval)
		var err error
		recorded, err = s.control.AwaitUnrecordedSequence(t.Context(), recorded)
		require.NoError(t, err)
		require.Greater(t, recorded.Sequence, previousSequence)
		require.NoError(t, s.writeStable(s.signHandle(filehandle.AccessReadWrite, 1), 0, []byte{1}))
		require.Empty(t, result)
		require.NoError(t, s.control.ConfirmSequence(t.Context(), recorded))
		require.NoError(t, <-result)
	}
}

func TestAwaitPollEndsThePendingPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newFlushRecorder()
		result := make(chan error, 1)
		time.AfterFunc(time.Second, func() {
			recorder.addConnection(1)
			result <- recorder.awaitPoll(t.Context(), 1)
		})
		_, err := recorder.answerPoll(t.Context())
		require.NoError(t, err)
		synctest.Wait()
		require.Empty(t, result, "the poll had arrived before the connection")

		go func() { _, _ = recorder.answerPoll(t.Context()) }()
		require.NoError(t, <-result)
	})
}

func TestLinuxReadOnNewConnectionWaitsForTheMDSOnce(t *testing.T) {
	s := startUnrecordedServer(t, Config{})
	require.NoError(t, s.writeAsLinux(nfs3.Unstable))
	recorded := control.RunSequence{Boot: s.identity.Boot}
	require.NoError(t, s.control.ConfirmSequence(t.Context(), recorded))
	readAsLinux := func() error {
		var result nfs3.ReadResult
		return s.callAsLinux(nfs3.ProcedureRead, &nfs3.ReadArgs{FileHandle: s.signHandle(filehandle.AccessReadWrite, 1), Count: 1}, &result, &result.Status)
	}
	require.ErrorIs(t, readAsLinux(), nfs3.ErrStale, "ConfirmSequence precedes the check of an admission")

	go func() { _, _ = s.control.AwaitUnrecordedSequence(t.Context(), recorded) }() // It ends with the test.
	require.NoError(t, readAsLinux())
	require.NoError(t, readAsLinux(), "without another call of the MDS")
}

func TestFlushFromBeforeAnOutageNeedsACurrentWriter(t *testing.T) {
	var isRevoked atomic.Bool
	isRevoked.Store(true)
	s := startServer(t, Config{ConfirmWrites: func(_ context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
		if isRevoked.Load() {
			return make([]object.WritePosition, 1), nil
		}
		return []object.WritePosition{queries[0].LastWrite}, nil
	}})
	require.NoError(t, s.writeAsLinux(nfs3.FileSync), "without an outage, the server need not ask")
	require.NoError(t, s.control.ReportOutage(t.Context(), control.OutageNotice{Header: s.getHeader(), Epoch: 2}))
	require.ErrorIs(t, s.writeAsLinux(nfs3.FileSync), nfs3.ErrJukebox)
	require.ErrorIs(t, s.commitAsLinux(), nfs3.ErrJukebox)
	isRevoked.Store(false)
	require.NoError(t, s.writeAsLinux(nfs3.FileSync))
}
