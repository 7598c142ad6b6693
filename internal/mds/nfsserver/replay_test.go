package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func newMakeDirectoryOperation(name string) nfs4.Operation {
	return newOperation(&nfs4.CreateArgs{Type: nfs4.TypeDirectory, Name: name}, new(nfs4.CreateResult))
}

func newRemoveOperation(name string) nfs4.Operation {
	return newOperation(&nfs4.RemoveArgs{Name: name}, new(nfs4.RemoveResult))
}

func TestRetransmissionExecutesOnce(t *testing.T) {
	root := putFile(namespace.RootID)

	t.Run("a live session answers from its reply cache", func(t *testing.T) {
		client := newTestServer(t).connect("client")
		client.mustCall(root, newMakeDirectoryOperation("directory"))
		client.dial()
		require.Equal(t, nfs4.OK, client.retry(root, newMakeDirectoryOperation("directory")))
		require.Equal(t, nfs4.ErrExist, client.call(root, newMakeDirectoryOperation("directory")))
	})

	t.Run("CREATE returns the same filehandle after a restart", func(t *testing.T) {
		server := newTestServer(t)
		client := server.connect("client")
		var first, second nfs4.GetFHResult
		client.mustCall(root, newMakeDirectoryOperation("directory"), newOperation(&nfs4.GetFHArgs{}, &first))
		server.restart()
		client.dial()
		require.Equal(t, nfs4.OK, client.retry(root, newMakeDirectoryOperation("directory"), newOperation(&nfs4.GetFHArgs{}, &second)))
		require.Equal(t, first, second)
	})

	t.Run("REMOVE spares a file that took the name after a restart", func(t *testing.T) {
		server := newTestServer(t)
		client := server.connect("client")
		client.createFile("name")
		client.mustCall(root, newRemoveOperation("name"))
		server.restart()
		successor := server.connect("other").createFile("name")
		client.dial()
		require.Equal(t, nfs4.OK, client.retry(root, newRemoveOperation("name")))
		inode, err := server.namespace.ResolvePath("/name")
		require.NoError(t, err)
		require.Equal(t, successor.file, inode.ID)
	})

	t.Run("SETATTR spares a later change after a restart", func(t *testing.T) {
		for _, attribute := range []nfs4.Bitmap{nfs4.NewBitmap(nfs4.AttrSize), nfs4.NewBitmap(nfs4.AttrMode)} {
			server := newTestServer(t)
			client := server.connect("client")
			file := client.createFile("name")
			setAttribute := func(value uint32) nfs4.Operation {
				attributes := nfs4.Attributes{Mask: attribute, Size: uint64(value), Mode: value}
				return newOperation(&nfs4.SetAttrArgs{StateID: file.stateID, Attributes: attributes}, new(nfs4.SetAttrResult))
			}
			client.mustCall(putFile(file.file), setAttribute(0o600))
			server.restart()
			expected, err := server.namespace.Update(file.file, nil, func(inode *namespace.Inode) error {
				inode.Size, inode.Mode = 5000, 0o640
				return nil
			})
			require.NoError(t, err)
			client.dial()
			require.Equal(t, nfs4.OK, client.retry(putFile(file.file), setAttribute(0o600)))
			actual, err := server.namespace.GetInode(file.file)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})

	t.Run("an OPEN truncates an existing file once", func(t *testing.T) {
		server := newTestServer(t)
		client := server.connect("client")
		file := client.createFile("name").file
		args := newCreateArgs("name", nfs4.CreateUnchecked, 0o644)
		args.Attributes.Mask.Set(nfs4.AttrSize)
		args.Owner.Owner = "truncating"
		open := newOperation(args, new(nfs4.OpenResult))
		client.mustCall(root, open)
		server.restart()
		_, err := server.namespace.Update(file, nil, func(inode *namespace.Inode) error {
			inode.Size = 5000
			return nil
		})
		require.NoError(t, err)
		client.dial()
		require.Equal(t, nfs4.ErrBadSession, client.retry(root, open))
		client.reconnect()
		client.completeReclaim()
		client.mustCall(root, open)
		inode, err := server.namespace.GetInode(file)
		require.NoError(t, err)
		require.EqualValues(t, 5000, inode.Size)
	})

	t.Run("a request that did not execute gets BADSESSION", func(t *testing.T) {
		server := newTestServer(t)
		client := server.connect("client")
		client.mustCall(root, newMakeDirectoryOperation("first"))
		server.restart()
		client.dial()
		require.Equal(t, nfs4.ErrBadSession, client.retry(root, newRemoveOperation("first")), "other operations")
		require.Equal(t, nfs4.ErrBadSession, client.call(root, newMakeDirectoryOperation("second")), "next sequence ID")
		_, err := server.namespace.ResolvePath("/second")
		require.Error(t, err)
	})

	t.Run("a compound with two changes is not replayed", func(t *testing.T) {
		server := newTestServer(t)
		client := server.connect("client")
		operations := []nfs4.Operation{root, newMakeDirectoryOperation("parent"), newMakeDirectoryOperation("child")}
		client.mustCall(operations...)
		server.restart()
		client.dial()
		require.Equal(t, nfs4.ErrBadSession, client.retry(operations...))
	})

	t.Run("a record lasts until the second sweep after its session ended", func(t *testing.T) {
		server := newTestServer(t)
		client := server.connect("client")
		client.mustCall(root, newMakeDirectoryOperation("directory"))
		var sweeper replaySweeper
		for range 3 {
			require.NoError(t, sweeper.sweepRecords(server.Server))
		}
		require.NoError(t, server.sessions.EvictClient("client"))
		for _, expected := range []nfs4.Status{nfs4.OK, nfs4.ErrBadSession} {
			require.NoError(t, sweeper.sweepRecords(server.Server))
			require.Equal(t, expected, client.retry(root, newMakeDirectoryOperation("directory")))
		}
	})
}

func TestReplayRecordOfALinuxHostLastsUntilItsReturn(t *testing.T) {
	const name = "Linux NFSv4.2 host"
	server := newTestServer(t)
	client := server.connect(name)
	root := putFile(namespace.RootID)
	client.mustCall(root, newMakeDirectoryOperation("first"))
	require.NoError(t, server.sessions.EvictClient(name))
	var sweeper replaySweeper
	for range 3 {
		require.NoError(t, sweeper.sweepRecords(server.Server))
		require.Equal(t, nfs4.OK, client.retry(root, newMakeDirectoryOperation("first")))
	}
	server.connect(name).mustCall(root, newMakeDirectoryOperation("second"))
	require.NoError(t, sweeper.sweepRecords(server.Server))
	require.Equal(t, nfs4.ErrBadSession, client.retry(root, newMakeDirectoryOperation("first")))
}
