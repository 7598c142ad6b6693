package nfsserver

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// testServer is a Server over a real store and a fakeLayouts. Its time advances
// only in advanceTime.
type testServer struct {
	*Server
	t         testing.TB
	directory string
	// fileSystem may be nil.
	fileSystem vfs.FS
	store      *metastore.Store
	fake       *fakeLayouts
	// access applies to new connections.
	access export.Access
	// config applies from the next restart.
	config      session.Config
	now         time.Time
	ctx         context.Context
	cancel      context.CancelFunc
	connections sync.WaitGroup
}

var (
	testHandleKey = namespace.HandleKey{1}
	testHandles   = namespace.NewHandleCodec(testHandleKey)
)

func newTestServer(t testing.TB) *testServer {
	s := &testServer{t: t, directory: t.TempDir(), access: export.Access{TrustsRoot: true}}
	s.start()
	return s
}

func (s *testServer) start() {
	var leader *metastore.Leader
	s.store, leader = metastoretest.OpenLeaderWithConfig(s.t, metastore.Config{Directory: s.directory, FileSystem: s.fileSystem})
	sessions, err := session.New(leader, s.config)
	require.NoError(s.t, err)
	names, err := namespace.New(leader, namespace.Config{DefaultMirrorCount: 2, HandleKey: testHandleKey})
	require.NoError(s.t, err)
	s.fake = &fakeLayouts{namespace: names}
	s.Server, err = New(Config{Leader: leader, Sessions: sessions, Namespace: names, Layouts: s.fake, ServerScope: "test", AwaitFiles: func() error { return nil }})
	require.NoError(s.t, err)
	s.now = time.Now()
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.t.Cleanup(s.stop)
}

func (s *testServer) stop() {
	s.cancel()
	s.connections.Wait()
}

// restart begins a new term with the changes submitted so far.
func (s *testServer) restart() {
	s.stop()
	require.NoError(s.t, s.leader.WaitDurable(s.t.Context()))
	require.NoError(s.t, s.store.Close())
	s.start()
}

// advanceTime ticks through duration while activeClients keep their leases.
func (s *testServer) advanceTime(duration time.Duration, activeClients ...*testClient) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += session.TickInterval {
		if elapsed%(10*time.Second) == 0 {
			for _, client := range activeClients {
				client.mustCall()
			}
		}
		s.now = s.now.Add(session.TickInterval)
		s.sessions.Tick(s.now)
	}
}

// testClient sends compounds on slot 0 of one session, as root unless
// credential is changed. It answers every recall with NFS4ERR_NOMATCHING_LAYOUT.
type testClient struct {
	server       *testServer
	t            testing.TB
	name         string
	verifier     nfs4.Verifier
	credential   rpc.Credential
	minorVersion uint32
	conn         *rpc.Conn
	clientID     nfs4.ClientID
	sessionID    nfs4.SessionID
	sequenceID   uint32
	// statusFlags is from the last SEQUENCE.
	statusFlags uint32
	recalls     chan nfs4.StateID
	// implementation is sent in EXCHANGE_ID, and may be nil.
	implementation *nfs4.ImplementationID
}

// connect returns a new client that has completed its reclaim.
func (s *testServer) connect(name string) *testClient {
	c := s.newClient(name)
	c.createSession()
	c.completeReclaim()
	return c
}

// newClient returns a client with a connection and no session.
func (s *testServer) newClient(name string) *testClient {
	c := &testClient{
		server: s, t: s.t, name: name, minorVersion: 2,
		credential: rpc.Credential{Flavor: rpc.AuthSys}, recalls: make(chan nfs4.StateID, 16),
	}
	c.dial()
	return c
}

// dial replaces the connection.
func (c *testClient) dial() {
	if c.conn != nil {
		c.conn.Close()
	}
	clientEnd, serverEnd := net.Pipe()
	server, ctx, access := c.server.Server, c.server.ctx, c.server.access
	c.server.connections.Go(func() { server.ServeConnection(ctx, serverEnd, access, hostcert.NoCertificate, nil) })
	c.conn = rpc.Start(clientEnd, rpc.Config{
		Programs: []rpc.Program{{Number: nfs4.CallbackProgram, Version: nfs4.CallbackVersion, Handler: c.handleCallback}},
	})
}

func (c *testClient) handleCallback(_ context.Context, request *rpc.Request) {
	decoder, err := nfs4.DecodeCallbackRequest(request.Args)
	if err != nil {
		request.Reject(rpc.ErrGarbageArgs)
		return
	}
	reply := nfs4.BeginReply(request.BeginReply(), decoder.Tag)
	for range decoder.OperationCount {
		switch opcode, args, _ := decoder.DecodeOperation(); args := args.(type) {
		case *nfs4.CallbackSequenceArgs:
			reply.AppendResult(opcode, nfs4.OK, &nfs4.CallbackSequenceResult{SessionID: args.SessionID, SequenceID: args.SequenceID})
		case *nfs4.CallbackLayoutRecallArgs:
			c.recalls <- args.StateID
			reply.AppendResult(opcode, nfs4.ErrNoMatchingLayout, nil)
		}
	}
	request.SendReply()
}

var testChannel = nfs4.ChannelAttributes{
	MaxRequestSize: session.MaxMessageSize, MaxResponseSize: session.MaxMessageSize,
	MaxResponseSizeCached: 8192, MaxOperations: session.MaxOperationCount, MaxRequests: 8,
}

func (c *testClient) createSession() { c.createSessionWithLimits(testChannel) }

func (c *testClient) createSessionWithLimits(limits nfs4.ChannelAttributes) {
	var exchanged nfs4.ExchangeIDResult
	c.requireOK(c.send(newOperation(&nfs4.ExchangeIDArgs{OwnerID: c.name, Verifier: c.verifier, Implementation: c.implementation}, &exchanged)))
	var created nfs4.CreateSessionResult
	c.requireOK(c.send(newOperation(&nfs4.CreateSessionArgs{
		ClientID: exchanged.ClientID, SequenceID: exchanged.SequenceID, Flags: nfs4.SessionBackchannel,
		ForeChannel: limits, BackChannel: testChannel,
		CallbackProgram: nfs4.CallbackProgram, CallbackCredentials: []rpc.Credential{c.credential},
	}, &created)))
	c.clientID, c.sessionID, c.sequenceID = exchanged.ClientID, created.SessionID, 0
}

// reconnect establishes a new session on a new connection, ready to reclaim.
func (c *testClient) reconnect() {
	c.dial()
	c.createSession()
}

func (c *testClient) completeReclaim() { c.mustCall(newOperation(&nfs4.ReclaimCompleteArgs{}, nil)) }

// newOperation pairs args with the destination of their result, which is nil
// if the result is only a status.
func newOperation(args nfs4.Args, result xdr.Value) nfs4.Operation {
	return nfs4.Operation{Args: args, Result: result}
}

func putFile(file object.FileID) nfs4.Operation {
	return newOperation(&nfs4.PutFHArgs{FileHandle: testHandles.Encode(file)}, nil)
}

// trySend sends exactly the given operations.
func (c *testClient) trySend(operations ...nfs4.Operation) (nfs4.Status, error) {
	compound := nfs4.Compound{MinorVersion: c.minorVersion, Operations: operations}
	err := c.conn.Call(c.t.Context(), rpc.Call{
		Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureCompound,
		Credential: c.credential, Args: compound.Request(), Result: compound.Reply(),
	})
	return compound.Status, err
}

func (c *testClient) send(operations ...nfs4.Operation) nfs4.Status {
	status, err := c.trySend(operations...)
	if err != nil { // The checks of package require take a lock, which would distort the benchmarks.
		c.t.Fatal(err)
	}
	return status
}

// call sends SEQUENCE and operations as a new request.
func (c *testClient) call(operations ...nfs4.Operation) nfs4.Status {
	c.sequenceID++
	return c.retry(operations...)
}

// retry is call with the sequence ID of the previous request.
func (c *testClient) retry(operations ...nfs4.Operation) nfs4.Status {
	var result nfs4.SequenceResult
	sequence := newOperation(&nfs4.SequenceArgs{SessionID: c.sessionID, SequenceID: c.sequenceID}, &result)
	status := c.send(append([]nfs4.Operation{sequence}, operations...)...)
	c.statusFlags = result.StatusFlags
	return status
}

func (c *testClient) mustCall(operations ...nfs4.Operation) {
	c.requireOK(c.call(operations...))
}

func (c *testClient) requireOK(status nfs4.Status) {
	if status != nfs4.OK {
		require.NoError(c.t, status)
	}
}

// testOpen is an open file of a testClient.
type testOpen struct {
	file    object.FileID
	stateID nfs4.StateID
}

// tryOpen sends OPEN with file as the current filehandle.
func (c *testClient) tryOpen(file object.FileID, args *nfs4.OpenArgs) (testOpen, nfs4.Status) {
	c.t.Helper()
	var result nfs4.OpenResult
	var handle nfs4.GetFHResult
	status := c.call(putFile(file), newOperation(args, &result), newOperation(&nfs4.GetFHArgs{}, &handle))
	opened, _ := testHandles.Decode(handle.FileHandle)
	return testOpen{file: opened, stateID: result.StateID}, status
}

func (c *testClient) mustOpen(file object.FileID, args *nfs4.OpenArgs) testOpen {
	c.t.Helper()
	opened, status := c.tryOpen(file, args)
	c.requireOK(status)
	return opened
}

// createFile creates or opens name in the root directory, for reading and writing.
func (c *testClient) createFile(name string) testOpen {
	c.t.Helper()
	return c.mustOpen(namespace.RootID, newCreateArgs(name, nfs4.CreateUnchecked, 0o644))
}

func newCreateArgs(name string, createMode nfs4.CreateMode, mode uint32) *nfs4.OpenArgs {
	return &nfs4.OpenArgs{
		ShareAccess: nfs4.ShareAccessBoth, Name: name, Create: true, CreateMode: createMode,
		Attributes: nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrMode), Mode: mode},
	}
}

func (c *testClient) closeFile(opened testOpen) {
	c.t.Helper()
	c.mustCall(putFile(opened.file), newOperation(&nfs4.CloseArgs{StateID: opened.stateID}, new(nfs4.CloseResult)))
}
