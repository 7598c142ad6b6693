package nfsserver

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestInterruptedCreateIsRetainedAsLongAsAReplayRecord(t *testing.T) {
	s := newTestServer(t)
	key, file := createKey{1, 2}, s.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	isFoundAfterExpiry := func(age time.Duration) bool {
		s.interruptedCreates.byKey[key] = interruptedCreate{file: file, expiry: time.Now().Add(-age)}
		s.removeExpiredCreates()
		require.False(t, s.interruptedCreates.hasFile(file))
		_, found := s.interruptedCreates.findFile(key)
		return found
	}
	require.True(t, isFoundAfterExpiry(replayRetention/2))
	require.False(t, isFoundAfterExpiry(2*replayRetention))
}

func TestCreateOfLinuxIsAnsweredOnItsLostSession(t *testing.T) {
	root := putFile(namespace.RootID)
	newOpen := func(mode nfs4.CreateMode, verifier byte) nfs4.Operation {
		args := newCreateArgs("lock", mode, 0o644)
		args.Verifier = nfs4.Verifier{verifier}
		return newOperation(args, new(nfs4.OpenResult))
	}
	interruptCreate := func(t *testing.T, mode nfs4.CreateMode, isRemoved bool) (*testServer, *testClient) {
		server := newTestServer(t)
		client := server.connect("Linux NFSv4.2 host")
		var created, replayed nfs4.GetFHResult
		open := newOpen(mode, 1)
		client.mustCall(root, open, newOperation(&nfs4.GetFHArgs{}, &created))
		if isRemoved {
			server.connect("other").mustCall(root, newRemoveOperation("lock"))
		}
		server.restart()
		client.dial()
		require.Equal(t, nfs4.OK, client.retry(root, open, newOperation(&nfs4.GetFHArgs{}, &replayed)))
		require.Equal(t, created, replayed)
		change := open.Result.(*nfs4.OpenResult).ChangeInfo
		require.NotEqual(t, change.Before, change.After)
		client.reconnect()
		client.completeReclaim()
		return server, client
	}

	t.Run("only a new call creates a removed file again", func(t *testing.T) {
		for _, mode := range []nfs4.CreateMode{nfs4.CreateUnchecked, nfs4.CreateExclusive41} {
			server, client := interruptCreate(t, mode, true)
			_, err := server.namespace.ResolvePath("/lock")
			require.ErrorIs(t, err, syscall.ENOENT)
			client.mustCall(root, newOpen(mode, 2))
			_, err = server.namespace.ResolvePath("/lock")
			require.NoError(t, err)
		}
	})

	t.Run("another call of the same open-owner does not get the file", func(t *testing.T) {
		_, client := interruptCreate(t, nfs4.CreateExclusive41, false)
		require.Equal(t, nfs4.ErrExist, client.call(root, newOpen(nfs4.CreateExclusive41, 2)))
	})
}
