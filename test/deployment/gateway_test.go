package deployment

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// startGateway returns the address of a gateway that would give root to every host but unlistedHost.
func (s *site) startGateway() string {
	address := net.JoinHostPort("127.0.1.9", reservePort(s.t))
	s.startServer("gateway", "--nfs-listen", address, "--export", "127.0.0.0/22,no-root-squash")
	return address
}

func TestGatewayKeepsTheAccessRulesOfBothEnds(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.startTwoDataServers()
	address, ctx, content := s.startGateway(), s.newContext(), []byte("content")
	require.NoError(t, s.connectAsRoot(trustedHost, address).WriteFile(ctx, "/private", content, 0o600))
	requireContent(t, s.connectAsRoot(trustedHost, s.nfsAddresses...), "/private", content)
	_, err := s.connectAsRoot(squashedHost, address).ReadFile(ctx, "/private")
	require.ErrorIs(t, err, syscall.EACCES, "the leader squashes root")
	_, err = client.Dial(ctx, []string{address}, client.Options{DialContext: newDialer(insecureHost).DialContext})
	require.ErrorContains(t, err, "export", "only the leader admits this host")
}

func TestGatewayFollowsTheLeaderPastAPausedOne(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	s.startTwoDataServers()
	files, ctx := s.connectAsRoot(trustedHost, s.startGateway()), s.newContext()
	file, err := files.Create(ctx, "/file")
	require.NoError(t, err)
	var expected []byte
	for round := range byte(3) {
		leader := s.servers[s.waitForOnlineCount(2).LeaderID-1].Process
		require.NoError(t, leader.Signal(syscall.SIGSTOP))
		expected = append(expected, round)
		if _, err = file.WriteAtContext(ctx, []byte{round}, int64(round)); err == nil {
			err = file.SyncContext(ctx)
		}
		require.NoError(t, leader.Signal(syscall.SIGCONT))
		require.NoError(t, err)
	}
	require.NoError(t, file.CloseContext(ctx))
	requireContent(t, s.connectAsRoot(trustedHost, s.nfsAddresses...), "/file", expected)
}
