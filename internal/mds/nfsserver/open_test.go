package nfsserver

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// getOpenStatus opens file by its handle.
func (c *testClient) getOpenStatus(file object.FileID, claim nfs4.ClaimType, access nfs4.ShareAccess, deny nfs4.ShareDeny) nfs4.Status {
	_, status := c.tryOpen(file, &nfs4.OpenArgs{Claim: claim, ShareAccess: access, ShareDeny: deny})
	return status
}

func newWriteOperation(stateID nfs4.StateID) nfs4.Operation {
	return newOperation(&nfs4.WriteArgs{StateID: stateID, Data: []byte("data")}, new(nfs4.WriteResult))
}

// connectUser returns a client without root privileges that may create files in the root directory.
func (s *testServer) connectUser(name string, uid uint32) *testClient {
	_, err := s.namespace.SetAttributes(namespace.Credentials{}, namespace.RootID, namespace.Attributes{Mode: new(uint32(0o777))}, nil)
	require.NoError(s.t, err)
	client := s.newClient(name)
	client.credential.UID, client.credential.GID = uid, uid
	client.createSession()
	client.completeReclaim()
	return client
}

func TestOpenCreateModes(t *testing.T) {
	server := newTestServer(t)
	client := server.connectUser("client", 1000)
	getStatus := func(args *nfs4.OpenArgs) nfs4.Status {
		_, status := client.tryOpen(namespace.RootID, args)
		return status
	}
	withSize := func(args *nfs4.OpenArgs, size uint64) *nfs4.OpenArgs {
		args.Attributes.Mask.Set(nfs4.AttrSize)
		args.Attributes.Size = size
		return args
	}
	getInode := func(opened testOpen) namespace.Inode {
		inode, err := server.namespace.GetInode(opened.file)
		require.NoError(t, err)
		return inode
	}

	t.Run("a guarded creation refuses an existing name", func(t *testing.T) {
		require.Equal(t, nfs4.OK, getStatus(newCreateArgs("guarded", nfs4.CreateGuarded, 0o644)))
		require.Equal(t, nfs4.ErrExist, getStatus(newCreateArgs("guarded", nfs4.CreateGuarded, 0o644)))
	})
	t.Run("an unchecked creation applies only a size of 0 to an existing file", func(t *testing.T) {
		opened := client.mustOpen(namespace.RootID, withSize(newCreateArgs("sized", nfs4.CreateUnchecked, 0o644), 7))
		client.mustOpen(namespace.RootID, withSize(newCreateArgs("sized", nfs4.CreateUnchecked, 0o600), 3))
		require.EqualValues(t, 7, getInode(opened).Size)
		client.mustOpen(namespace.RootID, withSize(newCreateArgs("sized", nfs4.CreateUnchecked, 0o600), 0))
		require.Zero(t, getInode(opened).Size)
		require.EqualValues(t, 0o644, getInode(opened).Mode)
	})
	t.Run("a denied open does not truncate", func(t *testing.T) {
		args := withSize(newCreateArgs("reserved", nfs4.CreateUnchecked, 0o644), 7)
		args.ShareDeny = nfs4.ShareDenyWrite
		opened := client.mustOpen(namespace.RootID, args)
		require.Equal(t, nfs4.ErrShareDenied, getStatus(withSize(newCreateArgs("reserved", nfs4.CreateUnchecked, 0o644), 0)))
		require.EqualValues(t, 7, getInode(opened).Size)
	})
	t.Run("only the creating open may write a read-only file", func(t *testing.T) {
		opened := client.mustOpen(namespace.RootID, newCreateArgs("read-only", nfs4.CreateUnchecked, 0o444))
		client.mustCall(putFile(opened.file), newWriteOperation(opened.stateID))
		require.Equal(t, nfs4.ErrAccess, client.call(putFile(opened.file), newWriteOperation(nfs4.AnonymousStateID)))
		require.Equal(t, nfs4.ErrAccess, getStatus(newCreateArgs("read-only", nfs4.CreateUnchecked, 0o444)))
	})
	t.Run("execute permission allows only an execution", func(t *testing.T) {
		opened := client.mustOpen(namespace.RootID, newCreateArgs("program", nfs4.CreateUnchecked, 0o111))
		require.Equal(t, nfs4.ErrAccess, client.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
		require.Equal(t, nfs4.OK, client.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessRead|nfs4.ShareAccessExecute, 0))
	})
	t.Run("only regular files open", func(t *testing.T) {
		root := putFile(namespace.RootID)
		fifo := newOperation(&nfs4.CreateArgs{Type: nfs4.TypeFIFO, Name: "fifo"}, new(nfs4.CreateResult))
		client.mustCall(root, fifo, root, newMakeDirectoryOperation("directory"))
		for name, expected := range map[string]nfs4.Status{"fifo": nfs4.ErrSymlink, "directory": nfs4.ErrIsDir, "absent": nfs4.ErrNoEnt} {
			require.Equal(t, expected, getStatus(&nfs4.OpenArgs{ShareAccess: nfs4.ShareAccessRead, Name: name}), name)
		}
	})
	t.Run("EXCLUSIVE4 is refused and creates nothing", func(t *testing.T) {
		require.Equal(t, nfs4.ErrInval, getStatus(newCreateArgs("deprecated", nfs4.CreateExclusive, 0o644)))
		require.Equal(t, nfs4.ErrNoEnt, getStatus(&nfs4.OpenArgs{ShareAccess: nfs4.ShareAccessRead, Name: "deprecated"}))
	})
	t.Run("an equal verifier does not open another user's file", func(t *testing.T) {
		args := newCreateArgs("private", nfs4.CreateExclusive41, 0o600)
		client.mustOpen(namespace.RootID, args)
		_, status := server.connectUser("other", 1001).tryOpen(namespace.RootID, args)
		require.Equal(t, nfs4.ErrExist, status)
	})
	t.Run("an exclusive creation recognizes its verifier after a restart", func(t *testing.T) {
		args := newCreateArgs("exclusive", nfs4.CreateExclusive41, 0o444)
		args.Verifier = nfs4.Verifier{1}
		created := client.mustOpen(namespace.RootID, args)
		server.restart()
		client.reconnect()
		client.completeReclaim()
		require.Equal(t, created.file, client.mustOpen(namespace.RootID, args).file)
		args.Verifier = nfs4.Verifier{2}
		require.Equal(t, nfs4.ErrExist, getStatus(args))
	})
}

func TestOpenStateIDs(t *testing.T) {
	server := newTestServer(t)
	client, other := server.connect("client"), server.connect("other")
	write := func(client *testClient, opened testOpen) nfs4.Status {
		return client.call(putFile(opened.file), newWriteOperation(opened.stateID))
	}

	t.Run("a second open by one owner advances the sequence number", func(t *testing.T) {
		first, second := client.createFile("upgraded"), client.createFile("upgraded")
		require.Equal(t, first.stateID.Other, second.stateID.Other)
		require.Equal(t, nfs4.ErrOldStateID, write(client, first))
		for sequence, expected := range map[uint32]nfs4.Status{0: nfs4.OK, 2: nfs4.OK, 3: nfs4.ErrBadStateID} {
			second.stateID.Sequence = sequence
			require.Equal(t, expected, write(client, second))
		}
	})
	t.Run("a stateid is valid for one client and one file until CLOSE", func(t *testing.T) {
		opened := client.createFile("private")
		require.Equal(t, nfs4.ErrBadStateID, write(other, opened))
		require.Equal(t, nfs4.ErrBadStateID, write(client, testOpen{file: client.createFile("second").file, stateID: opened.stateID}))
		client.closeFile(opened)
		require.Equal(t, nfs4.ErrBadStateID, write(client, opened))
	})
	t.Run("a downgrade can only remove access", func(t *testing.T) {
		opened := client.createFile("downgraded")
		opened.stateID.Sequence = 0
		downgrade := func(access nfs4.ShareAccess) nfs4.Status {
			args := &nfs4.OpenDowngradeArgs{StateID: opened.stateID, ShareAccess: access}
			return client.call(putFile(opened.file), newOperation(args, new(nfs4.OpenDowngradeResult)))
		}
		require.Equal(t, nfs4.OK, downgrade(nfs4.ShareAccessRead))
		require.Equal(t, nfs4.ErrOpenMode, write(client, opened))
		require.Equal(t, nfs4.ErrInval, downgrade(nfs4.ShareAccessBoth))
	})
	t.Run("a denial excludes opens and anonymous I/O until CLOSE", func(t *testing.T) {
		args := newCreateArgs("denied", nfs4.CreateUnchecked, 0o644)
		args.ShareDeny = nfs4.ShareDenyWrite
		opened := client.mustOpen(namespace.RootID, args)
		require.Equal(t, nfs4.ErrShareDenied, other.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessWrite, 0))
		require.Equal(t, nfs4.ErrShareDenied, other.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessRead, nfs4.ShareDenyRead))
		require.Equal(t, nfs4.ErrLocked, write(other, testOpen{file: opened.file}))
		client.closeFile(opened)
		require.Equal(t, nfs4.OK, write(other, testOpen{file: opened.file}))
	})
	t.Run("TEST_STATEID classifies each stateid", func(t *testing.T) {
		args := &nfs4.TestStateIDArgs{StateIDs: []nfs4.StateID{
			client.createFile("tested").stateID, other.createFile("tested").stateID, nfs4.AnonymousStateID, fakeLayoutStateID,
		}}
		var result nfs4.TestStateIDResult
		client.mustCall(newOperation(args, &result))
		require.Equal(t, []nfs4.Status{nfs4.OK, nfs4.ErrBadStateID, nfs4.ErrBadStateID, nfs4.OK}, result.Statuses)
	})
	t.Run("layouts end with the client's last open", func(t *testing.T) {
		first := client.createFile("shared")
		second := client.mustOpen(first.file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead, Owner: nfs4.StateOwner{Owner: "second"}})
		client.closeFile(first)
		require.NotContains(t, server.fake.getFiles("CloseFile"), first.file)
		client.closeFile(second)
		require.Contains(t, server.fake.getFiles("CloseFile"), first.file)
	})
}

func TestUnlinkedFile(t *testing.T) {
	server := newTestServer(t)
	client, remover := server.connect("client"), server.connect("remover")
	root := putFile(namespace.RootID)
	isDeleted := func(opened testOpen) bool { return slices.Contains(server.fake.getFiles("DeleteFile"), opened.file) }

	t.Run("is deleted at once if it is not open, and cannot be opened then", func(t *testing.T) {
		opened := client.createFile("closed")
		client.closeFile(opened)
		require.False(t, isDeleted(opened))
		remover.mustCall(root, newRemoveOperation("closed"))
		require.True(t, isDeleted(opened))
		require.Equal(t, nfs4.ErrStale, client.getOpenStatus(opened.file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
	})
	t.Run("lasts until its last CLOSE", func(t *testing.T) {
		opened := client.createFile("open")
		remover.mustCall(root, newRemoveOperation("open"))
		client.mustCall(putFile(opened.file), newWriteOperation(opened.stateID))
		require.False(t, isDeleted(opened))
		client.closeFile(opened)
		require.True(t, isDeleted(opened))
	})
	t.Run("is deleted when its client is evicted", func(t *testing.T) {
		opened := server.connect("evicted").createFile("abandoned")
		remover.mustCall(root, newRemoveOperation("abandoned"))
		require.NoError(t, server.sessions.EvictClient("evicted"))
		require.True(t, isDeleted(opened))
	})
	t.Run("is never deleted under an OPEN that races the REMOVE", func(t *testing.T) {
		for index := range 100 {
			name := fmt.Sprint("raced-", index)
			client.closeFile(client.createFile(name))
			removal := make(chan nfs4.Status)
			go func() { removal <- remover.call(root, newRemoveOperation(name)) }()
			opened := client.createFile(name)
			require.Equal(t, nfs4.OK, <-removal)
			require.False(t, isDeleted(opened))
		}
	})
}

func TestWriteVerifierChangesOnlyWithARestart(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	file := client.createFile("file").file
	getVerifier := func() nfs4.Verifier {
		var written nfs4.WriteResult
		var committed nfs4.CommitResult
		client.mustCall(putFile(file), newOperation(&nfs4.WriteArgs{Data: []byte("data")}, &written), newOperation(&nfs4.CommitArgs{}, &committed))
		require.Equal(t, written.Verifier, committed.Verifier)
		return written.Verifier
	}
	previous := getVerifier()
	require.Equal(t, previous, getVerifier())
	server.restart()
	client.reconnect()
	client.completeReclaim()
	require.NotEqual(t, previous, getVerifier())
}
