package deployment

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func (s *site) addHost(name string) (certificatePath string) {
	certificatePath = filepath.Join(s.directory, name+".pem")
	s.mustRunCommand("host", "add", name, "--output", certificatePath)
	return certificatePath
}

func (s *site) dialWithCertificate(address, certificatePath string) (*client.Client, error) {
	files, err := client.Dial(s.newContext(), []string{address}, client.Options{
		Credentials: &client.Credentials{}, CertificateFile: certificatePath, DialContext: newDialer(trustedHost).DialContext,
	})
	if err == nil {
		s.t.Cleanup(files.Abort)
	}
	return files, err
}

// startMetadataSession opens a TLS connection that a data server also forwards. Its result makes one call on it.
func (s *site) startMetadataSession(address, certificatePath string) (sendCall func() error) {
	file, err := hostcert.LoadFile(certificatePath, slog.Default())
	require.NoError(s.t, err)
	transport, err := newDialer(trustedHost).DialContext(s.newContext(), "tcp", address)
	require.NoError(s.t, err)
	transport, err = rpc.StartTLS(s.newContext(), transport, file.GetClientConfig(), route.Program, route.Version)
	require.NoError(s.t, err)
	connection := rpc.Start(transport, rpc.Config{})
	s.t.Cleanup(func() { connection.Close() })
	return func() error {
		compound := nfs4.Compound{MinorVersion: 1}
		return connection.Call(s.newContext(), rpc.Call{
			Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureCompound, Args: compound.Request(), Result: compound.Reply(),
		})
	}
}

func TestTLSRuleAndRevocationApplyOnEveryRoute(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	s.startTwoDataServers()
	gatewayAddress := net.JoinHostPort("127.0.1.9", reservePort(t))
	s.startServer("gateway", "--nfs-listen", gatewayAddress, "--export", trustedHost+",no-root-squash,tls")
	require.ErrorIs(t, s.dialFrom(trustedHost, gatewayAddress), client.ErrNotAdmitted, "the gateway's own rule")

	ctx, certificatePath := s.newContext(), s.addHost("node1")
	early, err := s.dialWithCertificate(s.nfsAddresses[0], certificatePath)
	require.NoError(t, err)
	locked, err := early.Create(ctx, "/locked")
	require.NoError(t, err)
	require.NoError(t, locked.TryLock(ctx, client.Lock{Type: client.WriteLock}))
	s.mustRunCommand("export", "add", trustedHost+",no-root-squash,tls")
	_, err = locked.Write([]byte("content"))
	require.NoError(t, errors.Join(err, locked.Close()), "a client that uses TLS already keeps its lock")

	addresses := append(slices.Clone(s.nfsAddresses), gatewayAddress)
	for _, address := range addresses {
		require.ErrorIs(t, s.dialFrom(trustedHost, address), client.ErrNotAdmitted)
		files, err := s.dialWithCertificate(address, certificatePath)
		require.NoError(t, err)
		require.NoError(t, files.WriteFile(ctx, "/file", []byte(address), 0o644))
		requireContent(t, early, "/file", []byte(address))
	}

	addresses = append(addresses, s.waitForOnlineCount(2).DataServers[0].NFSAddress)
	var sendCalls []func() error
	for _, address := range addresses {
		sendCall := s.startMetadataSession(address, certificatePath)
		require.NoError(t, sendCall(), address)
		sendCalls = append(sendCalls, sendCall)
	}
	s.mustRunCommand("host", "revoke", "node1")
	for index, address := range addresses {
		require.ErrorIs(t, sendCalls[index](), rpc.ErrClosed)
		require.ErrorIs(t, s.startMetadataSession(address, certificatePath)(), rpc.ErrAuthTooWeak)
	}
}

func TestHostCertificatesFollowARotationOfTheClusterKey(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.startTwoDataServers()
	s.mustRunCommand("export", "add", trustedHost+",no-root-squash,tls")
	address, forgottenPath := s.nfsAddresses[0], s.addHost("forgotten")
	files, err := s.dialWithCertificate(address, s.addHost("renewed"))
	require.NoError(t, err)
	sendCall := s.startMetadataSession(address, forgottenPath)
	for _, step := range []string{"add", "activate", "retire"} {
		require.NoError(t, sendCall())
		sendCall = s.startMetadataSession(address, forgottenPath)
		require.NoError(t, sendCall())
		s.mustRunCommand("rotate-key", step)
		if step == "activate" {
			// The servers are still one step behind.
			require.NoError(t, s.startMetadataSession(address, s.addHost("renewed"))())
		}
		s.reloadServers()
		require.NoError(t, files.WriteFile(s.newContext(), "/"+step, []byte(step), 0o644))
		requireContent(t, files, "/"+step, []byte(step))
	}
	require.ErrorIs(t, sendCall(), rpc.ErrClosed)
	_, err = s.dialWithCertificate(address, forgottenPath)
	require.ErrorContains(t, err, "belongs to another cluster or to a retired cluster key")
	output, err := s.runCommand("host", "list")
	require.NoError(t, err)
	require.Regexp(t, "forgotten .* key-retired\nrenewed .* key-retired\nrenewed .* valid\n", output)
}

func TestHostCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.waitForOnlineCount(0)
	existingPath := s.addHost("node1")
	key, err := os.ReadFile(s.keyPath)
	require.NoError(t, err)
	for expected, arguments := range map[string][]string{
		"--output FILE is required":    {"host", "add", "node2"},
		"host name":                    {"host", "add", "node 2", "--output", existingPath},
		"the certificate of host":      {"host", "add", "node2", "--output", existingPath},
		"cannot replace the existing":  {"host", "add", "node2", "--output", s.keyPath},
		"no such file or directory":    {"host", "add", "node2", "--output", filepath.Join(s.directory, "missing", "node2.pem")},
		"no certificate has this name": {"host", "revoke", "node2"},
		"is malformed":                 {"ls", "/", "--certificate-file", s.keyPath},
	} {
		output, err := s.runCommand(arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	unchanged, err := os.ReadFile(s.keyPath)
	require.NoError(t, err)
	require.Equal(t, key, unchanged)
}
