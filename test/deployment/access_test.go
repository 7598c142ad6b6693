package deployment

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/privilege/privilegetest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/multiplex"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// exchangeClientID returns the error of the first call that a mount makes.
func (s *site) exchangeClientID(transport net.Conn) error {
	connection := rpc.Start(transport, rpc.Config{})
	defer connection.Close()
	compound := nfs4.Compound{MinorVersion: 1, Operations: []nfs4.Operation{
		{Args: &nfs4.ExchangeIDArgs{OwnerID: "test"}, Result: new(nfs4.ExchangeIDResult)},
	}}
	return connection.Call(s.newContext(), rpc.Call{
		Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureCompound, Args: compound.Request(), Result: compound.Reply(),
	})
}

// forwardClient does what a follower does for a client at clientHost.
func (s *site) forwardClient(config *tls.Config, adminAddress, clientHost string) error {
	const isPrivileged = 1
	config.NextProtos = []string{"mirrorfs-nfs-forward/2"}
	stream, err := new(multiplex.Dialer).OpenStream(s.newContext(), adminAddress, func(ctx context.Context) (net.Conn, error) {
		return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", adminAddress)
	})
	if err != nil {
		return err
	}
	defer stream.Close()
	if _, err := stream.Write(append(binary.BigEndian.AppendUint16(net.ParseIP(clientHost).To16(), 700), isPrivileged)); err != nil {
		return err
	}
	return s.exchangeClientID(stream)
}

func TestEveryMemberEnforcesAccessRules(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	s.startTwoDataServers()
	ctx, content := s.newContext(), []byte("content")
	administrator := s.connectAsRoot(trustedHost, s.nfsAddresses...)
	require.NoError(t, administrator.WriteFile(ctx, "/private", content, 0o600))
	require.NoError(t, administrator.WriteFile(ctx, "/public", content, 0o666))
	key, err := clusterkey.Load(s.keyPath)
	require.NoError(t, err)
	// These clients accept the server, so that the server's own check decides.
	newWrongKeyConfig := func() *tls.Config {
		config := clusterkey.Generate().ClientTLSConfig()
		config.VerifyConnection = nil
		return config
	}

	for index, address := range s.nfsAddresses {
		adminAddress := s.adminAddresses[index]
		t.Run("trusted root reads a private file", func(t *testing.T) {
			requireContent(t, s.connectAsRoot(trustedHost, address), "/private", content)
		})
		t.Run("squashed root is refused", func(t *testing.T) {
			files := s.connectAsRoot(squashedHost, address)
			_, err := files.ReadFile(ctx, "/private")
			require.ErrorIs(t, err, syscall.EACCES)
			require.ErrorIs(t, files.Chown(ctx, "/public", 7, 7), syscall.EPERM)
			require.NoError(t, files.WriteFile(ctx, "/public", content, 0))
		})
		t.Run("read-only client cannot write", func(t *testing.T) {
			files := s.connectAsRoot(readOnlyHost, address)
			requireContent(t, files, "/public", content)
			require.ErrorIs(t, files.WriteFile(ctx, "/public", nil, 0), syscall.EROFS)
			require.ErrorIs(t, files.Mkdir(ctx, "/directory", 0o755), syscall.EROFS)
		})
		t.Run("client outside the rules is refused", func(t *testing.T) {
			transport, err := newDialer(unlistedHost).Dial("tcp", address)
			require.NoError(t, err)
			require.ErrorIs(t, s.exchangeClientID(transport), rpc.ErrAuthTooWeak)
		})
		t.Run("ordinary user needs the option insecure", func(t *testing.T) {
			for host, expected := range map[string]error{trustedHost: rpc.ErrAuthTooWeak, insecureHost: nil} {
				transport, err := privilegetest.WrapAsOrdinaryUser(t, newDialer(host).DialContext)(ctx, "tcp", address)
				require.NoError(t, err)
				require.ErrorIs(t, s.exchangeClientID(transport), expected, host)
			}
		})
		t.Run("forwarded address needs the key and meets the rules", func(t *testing.T) {
			require.NoError(t, s.forwardClient(key.ClientTLSConfig(), adminAddress, trustedHost))
			require.ErrorIs(t, s.forwardClient(key.ClientTLSConfig(), adminAddress, unlistedHost), rpc.ErrAuthTooWeak)
			require.Error(t, s.forwardClient(newWrongKeyConfig(), adminAddress, trustedHost))
		})
		t.Run("operator call needs the key", func(t *testing.T) {
			require.NoError(t, callOperatorAPI("https://"+adminAddress, key.ClientTLSConfig()))
			require.Error(t, callOperatorAPI("https://"+adminAddress, newWrongKeyConfig()))
			require.Error(t, callOperatorAPI("https://"+adminAddress, &tls.Config{InsecureSkipVerify: true}))
			require.Error(t, callOperatorAPI("http://"+adminAddress, nil))
		})
	}
}

func callOperatorAPI(baseURL string, config *tls.Config) error {
	caller := http.Client{Timeout: testTimeout, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := caller.Post(baseURL+"/v1/get-status", "application/json", strings.NewReader("{}"))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

func TestDataServerWithWrongKeyCannotJoin(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.waitForOnlineCount(0)
	wrongKeyPath := filepath.Join(s.directory, "wrong.key")
	require.NoError(t, clusterkey.Generate().Save(wrongKeyPath))
	foreign := s.startDataServer("foreign", "--key-file", wrongKeyPath)
	waitUntil(t, "the data server logs the cause", func() bool { return strings.Contains(foreign.readLog(), "does not have this cluster key") })
	require.Empty(t, s.waitForOnlineCount(0).DataServers)
}

func requireClosedByServer(t *testing.T, connection net.Conn) {
	t.Helper()
	// This is shorter than the authentication timeout, which would close any connection.
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err := io.Copy(io.Discard, connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestOversizedInputAndExcessConnectionsAreRefused(t *testing.T) {
	t.Parallel()
	const maxHostConnectionCount = 4
	s := startSite(t, 1)
	s.startDataServer("limited", "--max-host-connections=4")
	s.startDataServer("other", "--directory", filepath.Join(s.directory, "other"))
	dataAddress := findDataServer(t, s.waitForOnlineCount(2), "limited").NFSAddress
	dial := func(sourceHost, address string) net.Conn {
		connection, err := newDialer(sourceHost).Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	for _, address := range []string{s.nfsAddresses[0], dataAddress} {
		connection := dial(squashedHost, address)
		_, err := connection.Write([]byte{0xff, 0xff, 0xff, 0xff})
		require.NoError(t, err)
		requireClosedByServer(t, connection)
	}
	for range maxHostConnectionCount {
		_, err := dial(unlistedHost, dataAddress).Write([]byte{0x80, 0x10, 0, 0}) // A 1 MiB message that never arrives.
		require.NoError(t, err)
	}
	requireClosedByServer(t, dial(unlistedHost, dataAddress))
	require.NoError(t, s.connectAsRoot(squashedHost, s.nfsAddresses...).WriteFile(s.newContext(), "/file", make([]byte, 1<<20), 0o644))
}
