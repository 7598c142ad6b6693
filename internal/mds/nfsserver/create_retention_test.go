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
	isFoundAfterExpiry := func(age time.Duration, isKeyReused bool) bool {
		s.interruptedCreates.byKey[key] = interruptedCreate{file: file, expiry: time.Now().Add(-age)}
		s.removeExpiredCreates()
		require.False(t, s.interruptedCreates.hasFile(file))
		_, found := s.interruptedCreates.findFile(key, isKeyReused)
		return found
	}
	require.True(t, isFoundAfterExpiry(replayRetention/2, false))
	require.False(t, isFoundAfterExpiry(replayRetention/2, true))
	require.False(t, isFoundAfterExpiry(2*replayRetention, false))
}

func TestVerifierIdentifiesAnInterruptedCreateOfLinux(t *testing.T) {
	root := putFile(namespace.RootID)
	newExclusiveOpen := func(verifier byte) nfs4.Operation {
		args := newCreateArgs("lock", nfs4.CreateExclusive41, 0o644)
		args.Verifier = nfs4.Verifier{verifier}
		return newOperation(args, new(nfs4.OpenResult))
	}
	interruptCreate := func(t *testing.T) (*testServer, *testClient) {
		server := newTestServer(t)
		client := server.connect("Linux NFSv4.2 host")
		client.mustCall(root, newExclusiveOpen(1))
		server.restart()
		client.dial()
		require.Equal(t, nfs4.ErrBadSession, client.retry(root, newExclusiveOpen(1)))
		client.reconnect()
		client.completeReclaim()
		return server, client
	}

	t.Run("a repetition after the expiry creates no second file", func(t *testing.T) {
		server, client := interruptCreate(t)
		for key, create := range server.interruptedCreates.byKey {
			create.expiry = time.Now().Add(-time.Minute)
			server.interruptedCreates.byKey[key] = create
		}
		server.connect("other").mustCall(root, newRemoveOperation("lock"))
		client.mustCall(root, newExclusiveOpen(1))
		_, err := server.namespace.ResolvePath("/lock")
		require.ErrorIs(t, err, syscall.ENOENT)
	})

	t.Run("another call of the same open-owner does not get the file", func(t *testing.T) {
		_, client := interruptCreate(t)
		require.Equal(t, nfs4.ErrExist, client.call(root, newExclusiveOpen(2)))
	})
}
