package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func newLayoutGetOperation(stateID nfs4.StateID, mode nfs4.IOMode) nfs4.Operation {
	args := &nfs4.LayoutGetArgs{LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: mode, Length: nfs4.LengthToEOF, StateID: stateID}
	return newOperation(args, new(nfs4.LayoutGetResult))
}

func newLayoutReturnOperation(stateID nfs4.StateID, deviceErrors ...nfs4.DeviceError) nfs4.Operation {
	return newOperation(&nfs4.LayoutReturnArgs{
		LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeAny, ReturnType: nfs4.ReturnFile, StateID: stateID,
		FlexFiles: nfs4.FlexFilesReturn{IOErrors: []nfs4.IOError{{Errors: deviceErrors}}},
	}, new(nfs4.LayoutReturnResult))
}

func TestLayoutOperations(t *testing.T) {
	t.Run("the current stateid passes from OPEN through LAYOUTGET to LAYOUTCOMMIT", func(t *testing.T) {
		server := newTestServer(t)
		var opened nfs4.OpenResult
		commit := &nfs4.LayoutCommitArgs{LastWriteOffset: new(uint64), LayoutType: nfs4.LayoutTypeFlexFiles, StateID: nfs4.CurrentStateID}
		server.connect("client").mustCall(putFile(namespace.RootID),
			newOperation(newCreateArgs("file", nfs4.CreateGuarded, 0o644), &opened),
			newLayoutGetOperation(nfs4.CurrentStateID, nfs4.IOModeReadWrite),
			newOperation(commit, new(nfs4.LayoutCommitResult)))
		require.Equal(t, opened.StateID, server.fake.getCalls("GetLayout")[0].stateID)
		require.Equal(t, fakeLayoutStateID, server.fake.getCalls("CommitLayout")[0].stateID)
	})

	t.Run("the last LAYOUTRETURN clears the current stateid", func(t *testing.T) {
		server := newTestServer(t)
		server.connect("client").mustCall(putFile(namespace.RootID),
			newOperation(newCreateArgs("file", nfs4.CreateGuarded, 0o644), new(nfs4.OpenResult)),
			newLayoutReturnOperation(fakeLayoutStateID), newLayoutReturnOperation(nfs4.CurrentStateID))
		require.Equal(t, nfs4.InvalidStateID, server.fake.getCalls("ReturnLayout")[1].stateID)
	})

	t.Run("a read-write layout needs an open for writing", func(t *testing.T) {
		server := newTestServer(t)
		file, reader := server.connect("writer").createFile("file").file, server.connect("reader")
		opened := reader.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead})
		reader.mustCall(putFile(file), newLayoutGetOperation(opened.stateID, nfs4.IOModeRead))
		require.Equal(t, nfs4.ErrOpenMode, reader.call(putFile(file), newLayoutGetOperation(fakeLayoutStateID, nfs4.IOModeReadWrite)))
		require.Equal(t, nfs4.ErrBadStateID, reader.call(putFile(file), newLayoutGetOperation(nfs4.AnonymousStateID, nfs4.IOModeRead)))
		require.Equal(t, nfs4.ErrBadIOMode, reader.call(putFile(file), newLayoutGetOperation(opened.stateID, nfs4.IOModeAny)))
	})

	t.Run("a client in grace may report errors but gets no layout", func(t *testing.T) {
		server, holder, _, opened := restartWithLock(t)
		holder.reconnect()
		opened = holder.reclaimOpen(opened.file)
		require.Equal(t, nfs4.ErrGrace, holder.call(putFile(opened.file), newLayoutGetOperation(opened.stateID, nfs4.IOModeReadWrite)))
		holder.mustCall(putFile(opened.file), newLayoutReturnOperation(nfs4.AnonymousStateID))
		require.Empty(t, server.fake.getCalls("GetLayout"))
		require.Len(t, server.fake.getCalls("ReturnLayout"), 1)
	})

	t.Run("write errors in a compound that gets BADSESSION are recorded", func(t *testing.T) {
		server := newTestServer(t)
		client := server.connect("client")
		first, second := client.createFile("first").file, client.createFile("second").file
		server.restart()
		client.dial()
		writeError := nfs4.DeviceError{DeviceID: nfs4.DeviceID{1}, Status: nfs4.ErrIO, Opcode: nfs4.OpWrite}
		readError := nfs4.DeviceError{DeviceID: nfs4.DeviceID{2}, Status: nfs4.ErrIO, Opcode: nfs4.OpRead}
		require.Equal(t, nfs4.ErrBadSession, client.call(
			putFile(first), newOperation(&nfs4.LayoutErrorArgs{Errors: []nfs4.DeviceError{readError, writeError}}, nil),
			putFile(second), newLayoutReturnOperation(fakeLayoutStateID, writeError)))
		require.Equal(t, []layoutCall{
			{method: "RecordLostReports", file: first, deviceErrors: []nfs4.DeviceError{writeError}},
			{method: "RecordLostReports", file: second, deviceErrors: []nfs4.DeviceError{writeError}},
		}, server.fake.getCalls("RecordLostReports"))
	})
}

func TestRecallUsesTheReboundConnection(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	key := server.fake.getCalls("CompleteReclaim")[0].client
	client.dial()
	for client.statusFlags&nfs4.SequenceCallbackPathDown == 0 {
		client.mustCall() // The server notices the end of the old connection asynchronously.
	}
	require.ErrorIs(t, server.sessions.RecallLayout(t.Context(), key, 2, testHandles.Encode(2), fakeLayoutStateID), session.ErrNoBackchannel)

	bind := &nfs4.BindConnToSessionArgs{SessionID: client.sessionID, Direction: nfs4.ChannelBoth}
	require.Equal(t, nfs4.OK, client.send(newOperation(bind, new(nfs4.BindConnToSessionResult))))
	client.mustCall()
	require.Zero(t, client.statusFlags)
	require.ErrorIs(t, server.sessions.RecallLayout(t.Context(), key, 2, testHandles.Encode(2), fakeLayoutStateID), nfs4.ErrNoMatchingLayout)
	require.Equal(t, fakeLayoutStateID, <-client.recalls)
}

func TestWriteUnderLayoutClearsSetIDBits(t *testing.T) {
	server := newTestServer(t)
	owner, otherUser := server.connectUser("owner", 1000), server.connectUser("stranger", 1001)
	directory := server.createInode(namespace.RootID, "directory", namespace.TypeDirectory, 0o777)
	var handle nfs4.GetFHResult
	owner.mustCall(putFile(directory), newOperation(newCreateArgs("file", nfs4.CreateGuarded, 0o4755), new(nfs4.OpenResult)),
		newOperation(&nfs4.GetFHArgs{}, &handle))
	file, err := testHandles.Decode(handle.FileHandle)
	require.NoError(t, err)
	write := &nfs4.WriteArgs{StateID: fakeLayoutStateID, Data: []byte("data")}
	require.Equal(t, nfs4.ErrOpenMode, otherUser.callOnFile(file, write, new(nfs4.WriteResult)))
	require.EqualValues(t, 0o4755, owner.readAttributes(file, nfs4.AttrMode).Mode)
	// The fake refuses every relayed write, so the bits must be cleared before it.
	require.Equal(t, nfs4.ErrBadStateID, owner.callOnFile(file, write, new(nfs4.WriteResult)))
	require.EqualValues(t, 0o755, owner.readAttributes(file, nfs4.AttrMode).Mode)
}
