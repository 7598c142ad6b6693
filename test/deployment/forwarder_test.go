package deployment

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/privilege/privilegetest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// startForwarders starts data servers on separate addresses, and enough clients for the leader to advise them.
func (s *site) startForwarders() (serverByAddress map[string]*server) {
	serverByAddress = map[string]*server{}
	for index := range proxy.MinForwarderCount + 1 {
		host := fmt.Sprint("127.0.1.", 11+index)
		address := net.JoinHostPort(host, reservePort(s.t))
		serverByAddress[address] = s.startDataServer(host, "--directory", filepath.Join(s.directory, host), "--nfs-listen", address)
	}
	s.waitForOnlineCount(len(serverByAddress))
	for range proxy.MinClientCount {
		s.connectAsRoot(squashedHost, s.nfsAddresses...)
	}
	return serverByAddress
}

// markerName is a name whose lookup shows which connection carries the metadata requests.
const markerName = "route-marker"

// routedClient is a client whose route to the metadata server can be observed.
type routedClient struct {
	*client.Client
	site          *site
	markerAddress atomic.Pointer[string]
}

type markedConnection struct {
	net.Conn
	owner *routedClient
}

func (c markedConnection) Write(data []byte) (int, error) {
	if strings.Contains(string(data), markerName) {
		c.owner.markerAddress.Store(new(c.RemoteAddr().String()))
	}
	return c.Conn.Write(data)
}

// connectThroughForwarder returns an idle client once it has moved to a data server.
func (s *site) connectThroughForwarder(sourceHost string) *routedClient {
	c := &routedClient{site: s}
	var hasDialedDataServer atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if !slices.Contains(s.nfsAddresses, address) {
			hasDialedDataServer.Store(true)
		}
		connection, err := newDialer(sourceHost).DialContext(ctx, network, address)
		return markedConnection{connection, c}, err
	}
	var err error
	c.Client, err = client.Dial(s.newContext(), s.nfsAddresses, client.Options{Credentials: &client.Credentials{}, DialContext: dial})
	require.NoError(s.t, err)
	s.t.Cleanup(c.Abort)
	waitUntil(s.t, "the client uses a forwarder", func() bool {
		return hasDialedDataServer.Load() && !slices.Contains(s.nfsAddresses, c.findEndpoint())
	})
	return c
}

func (c *routedClient) findEndpoint() string {
	_, err := c.Lookup(c.site.newContext(), c.Root(), markerName)
	require.ErrorIs(c.site.t, err, syscall.ENOENT)
	return *c.markerAddress.Load()
}

// callThroughForwarder returns the error of an NFS call that follows a route query.
func (s *site) callThroughForwarder(dial privilegetest.DialFunc, address string) error {
	ctx := s.newContext()
	transport, err := dial(ctx, "tcp", address)
	require.NoError(s.t, err)
	connection := rpc.Start(transport, rpc.Config{})
	defer connection.Close()
	_ = connection.Call(ctx, rpc.Call{Program: route.Program, Version: route.Version}) // A refused client gets no advice.
	compound := nfs4.Compound{MinorVersion: 1}
	return connection.Call(ctx, rpc.Call{
		Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureCompound, Args: compound.Request(), Result: compound.Reply(),
	})
}

func TestAccessRulesHoldThroughADataServer(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.startForwarders()
	ctx := s.newContext()
	administrator := s.connectThroughForwarder(trustedHost)
	address := administrator.findEndpoint()
	require.NoError(t, administrator.WriteFile(ctx, "/private", []byte("content"), 0o600))
	_, err := s.connectThroughForwarder(squashedHost).ReadFile(ctx, "/private")
	require.ErrorIs(t, err, syscall.EACCES)
	require.ErrorIs(t, s.connectThroughForwarder(readOnlyHost).Mkdir(ctx, "/directory", 0o755), syscall.EROFS)
	require.ErrorIs(t, s.callThroughForwarder(newDialer(unlistedHost).DialContext, address), rpc.ErrAuthTooWeak)
	require.Error(t, s.callThroughForwarder(newDialer(insecureHost).DialContext, address), "the host has not reached a member")
	s.connectAsRoot(insecureHost, s.nfsAddresses...)
	t.Run("ordinary user needs the option insecure", func(t *testing.T) {
		for host, expected := range map[string]error{trustedHost: rpc.ErrAuthTooWeak, insecureHost: nil} {
			dial := privilegetest.WrapAsOrdinaryUser(t, newDialer(host).DialContext)
			require.ErrorIs(t, s.callThroughForwarder(dial, address), expected, host)
		}
	})
}

func TestClientSavesPastAPausedForwarderAndAPausedLeader(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	serverByAddress := s.startForwarders()
	for _, path := range []string{"/forwarder", "/leader"} {
		paused := s.servers[s.waitForOnlineCount(len(serverByAddress)).LeaderID-1]
		files := s.connectThroughForwarder(trustedHost)
		if path == "/forwarder" {
			paused = serverByAddress[files.findEndpoint()]
		}
		require.NoError(t, paused.Process.Signal(syscall.SIGSTOP))
		err := files.WriteFile(s.newContext(), path, []byte(path), 0o600)
		require.NoError(t, paused.Process.Signal(syscall.SIGCONT))
		require.NoError(t, err)
		requireContent(t, s.connectAsRoot(trustedHost, s.nfsAddresses...), path, []byte(path))
	}
}

func TestOnlyActiveClientMovesFromItsForwarderToTheLeader(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	serverCount := len(s.startForwarders())
	files := s.connectThroughForwarder(trustedHost)
	waitUntil(t, "the client is connected to the leader", func() bool {
		for range 20 {
			files.findEndpoint()
		}
		return files.findEndpoint() == s.nfsAddresses[s.waitForOnlineCount(serverCount).LeaderID-1]
	})
}
