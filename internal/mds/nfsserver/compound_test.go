package nfsserver

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// bareOperation is an opcode without arguments.
type bareOperation nfs4.Opcode

func (o bareOperation) Opcode() nfs4.Opcode { return nfs4.Opcode(o) }

func (bareOperation) CodeXDR(*xdr.Codec) {}

func newReadOperation(stateID nfs4.StateID, count uint32) nfs4.Operation {
	return newOperation(&nfs4.ReadArgs{StateID: stateID, Count: count}, new(nfs4.ReadResult))
}

func TestCompoundStructure(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	root := putFile(namespace.RootID)

	t.Run("only minor versions 1 and 2 are served", func(t *testing.T) {
		other := server.newClient("other")
		for minorVersion, expected := range []nfs4.Status{nfs4.ErrMinorVersMismatch, nfs4.OK, nfs4.OK, nfs4.ErrMinorVersMismatch} {
			other.minorVersion = uint32(minorVersion)
			require.Equal(t, expected, other.send())
		}
	})
	t.Run("a file operation needs a session", func(t *testing.T) {
		require.Equal(t, nfs4.ErrOpNotInSession, client.send(root))
	})
	t.Run("an operation without a session must be alone", func(t *testing.T) {
		require.Equal(t, nfs4.ErrNotOnlyOp, client.send(newOperation(&nfs4.ExchangeIDArgs{OwnerID: "x"}, nil), root))
	})
	t.Run("SEQUENCE must be first", func(t *testing.T) {
		require.Equal(t, nfs4.ErrSequencePos, client.call(newOperation(&nfs4.SequenceArgs{}, nil)))
	})
	t.Run("BIND_CONN_TO_SESSION must be alone", func(t *testing.T) {
		require.Equal(t, nfs4.ErrNotOnlyOp, client.call(newOperation(&nfs4.BindConnToSessionArgs{}, nil)))
	})
	t.Run("destroying the compound's own session must be last", func(t *testing.T) {
		other := server.connect("destroyer")
		destroy := newOperation(&nfs4.DestroySessionArgs{SessionID: other.sessionID}, nil)
		require.Equal(t, nfs4.ErrNotOnlyOp, other.call(destroy, root))
		other.mustCall(root, destroy)
		require.Equal(t, nfs4.ErrBadSession, other.call())
	})
	t.Run("undecodable operations get their own statuses", func(t *testing.T) {
		const delegationPurge, unassigned = 7, 999
		require.Equal(t, nfs4.ErrNotSupp, client.call(newOperation(bareOperation(delegationPurge), nil)))
		require.Equal(t, nfs4.ErrOpIllegal, client.call(newOperation(bareOperation(unassigned), nil)))
		require.Equal(t, nfs4.ErrBadXDR, client.call(newOperation(bareOperation(nfs4.OpOpen), nil)))
	})
	t.Run("RESTOREFH restores the current stateid and PUTFH clears it", func(t *testing.T) {
		open := newOperation(newCreateArgs("file", nfs4.CreateUnchecked, 0o644), new(nfs4.OpenResult))
		save, restore := newOperation(&nfs4.SaveFHArgs{}, nil), newOperation(&nfs4.RestoreFHArgs{}, nil)
		read := newReadOperation(nfs4.CurrentStateID, 1)
		client.mustCall(root, open, save, root, restore, read)
		file := putFile(client.createFile("file").file)
		require.Equal(t, nfs4.ErrBadStateID, client.call(root, open, file, read))
	})
}

func TestCompoundLimits(t *testing.T) {
	server := newTestServer(t)
	file := putFile(server.connect("creator").createFile("file").file)
	connect := func(name string) *testClient {
		client := server.newClient(name)
		client.createSessionWithLimits(nfs4.ChannelAttributes{
			MaxRequestSize: 512, MaxResponseSize: 8192, MaxResponseSizeCached: 256, MaxOperations: 4, MaxRequests: 1,
		})
		client.completeReclaim()
		return client
	}

	t.Run("too many operations do not consume the sequence ID", func(t *testing.T) {
		client := connect("operations")
		require.Equal(t, nfs4.ErrTooManyOps, client.call(file, file, file, file))
		require.Equal(t, nfs4.OK, client.retry(file, file, file))
	})
	t.Run("a request above the limit is refused", func(t *testing.T) {
		lookup := newOperation(&nfs4.LookupArgs{Name: strings.Repeat("x", 500)}, nil)
		require.Equal(t, nfs4.ErrReqTooBig, connect("request").call(lookup))
	})
	t.Run("a result above the limit is replaced", func(t *testing.T) {
		require.Equal(t, nfs4.ErrRepTooBig, connect("reply").call(file, newReadOperation(nfs4.AnonymousStateID, 8192)))
	})
	t.Run("a reply to be cached has the lower limit", func(t *testing.T) {
		client := connect("cached")
		sequence := &nfs4.SequenceArgs{SessionID: client.sessionID, SequenceID: client.sequenceID + 1, CacheThis: true}
		status := client.send(newOperation(sequence, new(nfs4.SequenceResult)), file, newReadOperation(nfs4.AnonymousStateID, 256))
		require.Equal(t, nfs4.ErrRepTooBigToCache, status)
	})
	t.Run("the retry of a large uncached reply is not executed", func(t *testing.T) {
		client, read := connect("uncached"), newReadOperation(nfs4.AnonymousStateID, 4096)
		client.mustCall(file, read)
		require.Equal(t, nfs4.ErrRetryUncachedRep, client.retry(file, read))
	})
}

func TestNoReplyIsSentAfterTheTermEnds(t *testing.T) {
	server := newTestServer(t)
	fresh, retrying := server.connect("fresh"), server.connect("retrying")
	retrying.mustCall()
	require.NoError(t, server.store.Close())

	fresh.sequenceID++
	for _, client := range []*testClient{fresh, retrying} {
		sequence := &nfs4.SequenceArgs{SessionID: client.sessionID, SequenceID: client.sequenceID}
		_, err := client.trySend(newOperation(sequence, new(nfs4.SequenceResult)))
		require.ErrorIs(t, err, rpc.ErrClosed, client.name)
	}
}
