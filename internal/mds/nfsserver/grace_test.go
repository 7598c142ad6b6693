package nfsserver

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const afterGrace = clientstate.DefaultGracePeriod + time.Second

var reclaimedLock = nfs4.LockArgs{Type: nfs4.LockWrite, Length: 10, Reclaim: true}

func (c *testClient) reclaimOpen(file object.FileID) testOpen {
	c.t.Helper()
	return c.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimPrevious, ShareAccess: nfs4.ShareAccessBoth})
}

func (c *testClient) getReclaimStatus(file object.FileID) nfs4.Status {
	return c.getOpenStatus(file, nfs4.ClaimPrevious, nfs4.ShareAccessBoth, 0)
}

// restartWithLock restarts a server on which holder has locked bytes 0 to 9 of
// a file. Afterwards contender has completed its reclaim and has the file open, and
// holder has not reconnected.
func restartWithLock(t *testing.T) (server *testServer, holder, contender *testClient, opened testOpen) {
	server = newTestServer(t)
	holder, contender = server.connect("holder"), server.connect("contender")
	require.Equal(t, nfs4.OK, holder.getLockStatus(holder.createFile("file"), nfs4.LockWrite, 0, 10))
	server.restart()
	contender.reconnect()
	contender.completeReclaim()
	return server, holder, contender, contender.createFile("file")
}

func TestPerClientGrace(t *testing.T) {
	t.Run("a client resumes at its own RECLAIM_COMPLETE", func(t *testing.T) {
		server, holder, contender, opened := restartWithLock(t)
		contender.createFile("new")
		require.Equal(t, []string{"holder"}, server.sessions.GetStatus().MissingClients)
		require.Equal(t, nfs4.ErrNoGrace, contender.getReclaimStatus(opened.file))

		holder.reconnect()
		require.Equal(t, nfs4.ErrGrace, holder.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
		holder.completeReclaim()
		require.False(t, server.sessions.IsGraceActive())
		require.Equal(t, nfs4.ErrCompleteAlready, holder.call(newOperation(&nfs4.ReclaimCompleteArgs{}, nil)))
	})

	t.Run("a client that starts late may finish its reclaims", func(t *testing.T) {
		server, holder, _, opened := restartWithLock(t)
		server.advanceTime(server.sessions.GetStatus().GraceRemaining - 2*time.Second)
		holder.reconnect()
		for range 10 {
			require.Equal(t, nfs4.OK, holder.getReclaimStatus(opened.file))
			server.advanceTime(time.Second)
		}
		// Lease renewals alone do not extend the grace period.
		server.advanceTime(10*time.Second, holder)
		require.False(t, server.sessions.IsGraceActive())
	})

	t.Run("only a lock that conflicts with an unreclaimed one waits", func(t *testing.T) {
		_, holder, contender, opened := restartWithLock(t)
		require.Equal(t, nfs4.OK, contender.getLockStatus(opened, nfs4.LockWrite, 10, 10))
		require.Equal(t, nfs4.ErrGrace, contender.getLockStatus(opened, nfs4.LockRead, 9, 1))

		holder.reconnect()
		_, status := holder.tryLock(holder.reclaimOpen(opened.file), reclaimedLock)
		require.Equal(t, nfs4.OK, status)
		holder.completeReclaim()
		require.Equal(t, nfs4.ErrDenied, contender.getLockStatus(opened, nfs4.LockRead, 9, 1))
	})

	t.Run("a reclaim cannot take another client's lock", func(t *testing.T) {
		_, holder, contender, opened := restartWithLock(t)
		require.Equal(t, nfs4.OK, contender.getLockStatus(opened, nfs4.LockWrite, 10, 10))
		holder.reconnect()
		_, status := holder.tryLock(holder.reclaimOpen(opened.file), nfs4.LockArgs{Type: nfs4.LockWrite, Length: 20, Reclaim: true})
		require.Equal(t, nfs4.ErrReclaimConflict, status)
	})

	t.Run("RECLAIM_COMPLETE durably frees an unreclaimed lock", func(t *testing.T) {
		server, holder, contender, _ := restartWithLock(t)
		holder.reconnect()
		holder.completeReclaim()
		server.restart()
		contender.reconnect()
		contender.completeReclaim()
		require.Equal(t, nfs4.OK, contender.getLockStatus(contender.createFile("file"), nfs4.LockWrite, 0, 10))
	})

	t.Run("a second restart requires a fresh reclaim and keeps unreclaimed locks", func(t *testing.T) {
		server, holder, contender, opened := restartWithLock(t)
		holder.reconnect()
		holder.reclaimOpen(opened.file)
		key := server.fake.getCalls("ReclaimOpen")[0].client
		server.restart()
		require.Equal(t, []string{"contender", "holder"}, server.sessions.GetStatus().MissingClients)
		contender.reconnect()
		opened = contender.reclaimOpen(opened.file)
		contender.completeReclaim()
		require.Equal(t, nfs4.ErrGrace, contender.getLockStatus(opened, nfs4.LockWrite, 0, 1))
		holder.reconnect()
		holder.reclaimOpen(opened.file)
		require.Equal(t, key, server.fake.getCalls("ReclaimOpen")[1].client)
	})

	t.Run("a client that missed its grace cannot reclaim, even after another restart", func(t *testing.T) {
		server, holder, contender, opened := restartWithLock(t)
		server.advanceTime(afterGrace, contender)
		require.Len(t, server.fake.getCalls("ReleaseClient"), 1)
		require.Equal(t, nfs4.OK, contender.getLockStatus(opened, nfs4.LockWrite, 0, 10))
		for range 2 {
			holder.reconnect()
			require.Equal(t, nfs4.ErrNoGrace, holder.getReclaimStatus(opened.file))
			server.restart()
		}
	})

	t.Run("a client that lost its lease cannot reclaim", func(t *testing.T) {
		server := newTestServer(t)
		client := server.connect("client")
		opened := client.createFile("file")
		server.advanceTime(clientstate.DefaultLeasePeriod + time.Second)
		require.Equal(t, nfs4.ErrBadSession, client.call())
		server.restart()
		client.reconnect()
		require.Equal(t, nfs4.ErrNoGrace, client.getReclaimStatus(opened.file))
	})

	t.Run("a new verifier ends the grace of the old incarnation", func(t *testing.T) {
		_, holder, contender, opened := restartWithLock(t)
		holder.verifier = nfs4.Verifier{1}
		holder.reconnect()
		require.Equal(t, nfs4.ErrNoGrace, holder.getReclaimStatus(opened.file))
		require.Equal(t, nfs4.OK, contender.getLockStatus(opened, nfs4.LockWrite, 0, 10))
	})

	t.Run("eviction ends the grace of a dead client", func(t *testing.T) {
		server, _, contender, opened := restartWithLock(t)
		require.ErrorIs(t, server.sessions.EvictClient("unknown"), session.ErrUnknownClient)
		require.NoError(t, server.sessions.EvictClient("holder"))
		require.Equal(t, nfs4.OK, contender.getLockStatus(opened, nfs4.LockWrite, 0, 10))
	})

	t.Run("a new denial of an old file waits for every client", func(t *testing.T) {
		server, _, contender, opened := restartWithLock(t)
		created := contender.createFile("new")
		contender.closeFile(created)
		contender.closeFile(opened)
		require.Equal(t, nfs4.OK, contender.getOpenStatus(created.file, nfs4.ClaimFH, nfs4.ShareAccessRead, nfs4.ShareDenyWrite))
		require.Equal(t, nfs4.ErrGrace, contender.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessRead, nfs4.ShareDenyWrite))
		server.advanceTime(afterGrace, contender)
		require.Equal(t, nfs4.OK, contender.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessRead, nfs4.ShareDenyWrite))
	})

	t.Run("an unreclaimed denial delays only the opens that it denies", func(t *testing.T) {
		server := newTestServer(t)
		args := newCreateArgs("file", nfs4.CreateGuarded, 0o644)
		args.ShareDeny = nfs4.ShareDenyWrite
		opened := server.connect("holder").mustOpen(namespace.RootID, args)
		server.restart()
		contender := server.connect("contender")
		require.Equal(t, nfs4.OK, contender.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
		require.Equal(t, nfs4.ErrGrace, contender.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessWrite, 0))
	})

	t.Run("only a reclaim with write access continues a write intent", func(t *testing.T) {
		server, holder, _, opened := restartWithLock(t)
		holder.reconnect()
		require.Equal(t, nfs4.OK, holder.getOpenStatus(opened.file, nfs4.ClaimPrevious, nfs4.ShareAccessRead, 0))
		require.Empty(t, server.fake.getFiles("ReclaimOpen"))
		holder.reclaimOpen(opened.file)
		require.Equal(t, []object.FileID{opened.file}, server.fake.getFiles("ReclaimOpen"))
	})
}

func TestUnlinkedFileIsKeptDuringGrace(t *testing.T) {
	server := newTestServer(t)
	client, root := server.connect("client"), putFile(namespace.RootID)
	reclaimed, abandoned := client.createFile("reclaimed"), client.createFile("abandoned")
	client.mustCall(root, newRemoveOperation("abandoned"))
	server.restart()
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx) })
	defer running.Wait()
	defer cancel()

	remover := server.connect("remover")
	recent := remover.createFile("recent")
	remover.closeFile(recent)
	remover.mustCall(root, newRemoveOperation("reclaimed"), newRemoveOperation("recent"))
	require.Equal(t, []object.FileID{recent.file}, server.fake.getFiles("DeleteFile"))
	require.NoError(t, server.namespace.Destroy(recent.file, nil))

	client.reconnect()
	client.reclaimOpen(reclaimed.file)
	client.completeReclaim()
	require.Eventually(t, func() bool { return len(server.fake.getFiles("DeleteFile")) > 1 }, time.Minute, time.Millisecond)
	require.Equal(t, []object.FileID{recent.file, abandoned.file}, server.fake.getFiles("DeleteFile"))
}
