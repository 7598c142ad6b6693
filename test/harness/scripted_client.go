package harness

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	leaseRenewalInterval = 100 * time.Millisecond
	// Requests of the test use slot 0, and lease renewals this slot.
	leaseRenewalSlot = 1
)

// ScriptedClient is an NFSv4.2 client that only renews its lease unasked. It
// has no backchannel, so it ignores recalls, and it recovers nothing by itself.
// It is not safe for concurrent use.
type ScriptedClient struct {
	cluster *Cluster
	name    string
	// implementation selects the profile of a client whose name is not that of a Linux host.
	implementation *nfs4.ImplementationID
	conn           *rpc.Conn
	clientID       nfs4.ClientID
	sessionID      nfs4.SessionID
	sequenceID     uint32
}

// NewScriptedClient returns a client that has a session and has sent RECLAIM_COMPLETE.
func (c *Cluster) NewScriptedClient(name string) *ScriptedClient {
	c.t.Helper()
	return c.startScriptedClient(name, &nfs4.ImplementationID{Name: "scripted"})
}

// NewScriptedNativeClient is NewScriptedClient for a client with the profile of the Go client.
func (c *Cluster) NewScriptedNativeClient(name string) *ScriptedClient {
	c.t.Helper()
	return c.startScriptedClient(name, nil)
}

func (c *Cluster) startScriptedClient(name string, implementation *nfs4.ImplementationID) *ScriptedClient {
	c.t.Helper()
	client := &ScriptedClient{cluster: c, name: name, implementation: implementation}
	client.Connect()
	c.t.Cleanup(client.Disconnect)
	client.CompleteReclaim()
	return client
}

// Connect creates a session with the active MDS member under the same identity.
// After an MDS restart, the client is then in grace.
func (c *ScriptedClient) Connect() {
	t := c.cluster.t
	t.Helper()
	c.Disconnect()
	ctx := NewContext(t)
	conn := c.cluster.dialMDS(rpc.Config{})
	c.conn = conn
	var exchanged nfs4.ExchangeIDResult
	require.NoError(t, sendCompound(ctx, conn, newOperation(&nfs4.ExchangeIDArgs{
		OwnerID: c.name, Flags: nfs4.ExchangeUsePNFSMDS, Implementation: c.implementation,
	}, &exchanged)))
	limits := nfs4.ChannelAttributes{
		MaxRequestSize: 64 << 10, MaxResponseSize: 64 << 10, MaxResponseSizeCached: 4096,
		MaxOperations: 16, MaxRequests: leaseRenewalSlot + 1,
	}
	var created nfs4.CreateSessionResult
	require.NoError(t, sendCompound(ctx, conn, newOperation(&nfs4.CreateSessionArgs{
		ClientID: exchanged.ClientID, SequenceID: exchanged.SequenceID, ForeChannel: limits, BackChannel: limits,
	}, &created)))
	c.clientID, c.sessionID, c.sequenceID = exchanged.ClientID, created.SessionID, 0
	go renewLease(t.Context(), conn, created.SessionID)
}

// dialMDS connects to the active member, over TLS if the cluster requires it.
func (c *Cluster) dialMDS(config rpc.Config) *rpc.Conn {
	c.t.Helper()
	ctx := NewContext(c.t)
	getTLSConfig, err := hostcert.LoadClientConfig(c.CertificatePath(), slog.Default())
	require.NoError(c.t, err)
	transport, err := new(net.Dialer).DialContext(ctx, "tcp", c.GetStatus().MDSAddress)
	if err == nil && getTLSConfig != nil {
		transport, err = rpc.StartTLS(ctx, transport, getTLSConfig(), nfs4.Program, nfs4.Version)
	}
	require.NoError(c.t, err)
	return rpc.Start(transport, config)
}

// Disconnect closes the connection, as a crash of the client does.
func (c *ScriptedClient) Disconnect() {
	if c.conn != nil {
		c.conn.Close()
	}
}

// renewLease returns at the first failure.
func renewLease(ctx context.Context, conn *rpc.Conn, sessionID nfs4.SessionID) {
	args := &nfs4.SequenceArgs{SessionID: sessionID, SequenceID: 1, SlotID: leaseRenewalSlot, HighestSlotID: leaseRenewalSlot}
	for ; sendCompound(ctx, conn, newOperation(args, new(nfs4.SequenceResult))) == nil; args.SequenceID++ {
		time.Sleep(leaseRenewalInterval)
	}
}

// CompleteReclaim sends RECLAIM_COMPLETE.
func (c *ScriptedClient) CompleteReclaim() {
	c.cluster.t.Helper()
	c.mustCall(newOperation(&nfs4.ReclaimCompleteArgs{}, nil))
}

// Call sends SEQUENCE and operations once. If the server replied, the error is
// nil or an nfs4.Status.
func (c *ScriptedClient) Call(ctx context.Context, operations ...nfs4.Operation) error {
	c.sequenceID++
	sequence := &nfs4.SequenceArgs{SessionID: c.sessionID, SequenceID: c.sequenceID, HighestSlotID: leaseRenewalSlot}
	return sendCompound(ctx, c.conn, append([]nfs4.Operation{newOperation(sequence, new(nfs4.SequenceResult))}, operations...)...)
}

func (c *ScriptedClient) mustCall(operations ...nfs4.Operation) {
	c.cluster.t.Helper()
	require.NoError(c.cluster.t, c.Call(NewContext(c.cluster.t), operations...), "client %s", c.name)
}

// IsTemporary reports whether err asks the client to repeat its request later.
func IsTemporary(err error) bool {
	return errors.Is(err, nfs4.ErrDelay) || errors.Is(err, nfs4.ErrGrace) || errors.Is(err, nfs4.ErrLayoutTryLater)
}

func newOperation(args nfs4.Args, result xdr.Value) nfs4.Operation {
	return nfs4.Operation{Args: args, Result: result}
}

func sendCompound(ctx context.Context, conn *rpc.Conn, operations ...nfs4.Operation) error {
	compound := nfs4.Compound{MinorVersion: 2, Operations: operations}
	if err := conn.Call(ctx, rpc.Call{
		Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureCompound,
		Credential: rpc.Credential{Flavor: rpc.AuthSys, UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())},
		Args:       compound.Request(), Result: compound.Reply(),
	}); err != nil {
		return err
	}
	return compound.Err()
}
