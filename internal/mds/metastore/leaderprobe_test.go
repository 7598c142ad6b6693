package metastore

import (
	"bytes"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// probeFailureCounter counts the log lines about a leader's silent host.
type probeFailureCounter struct{ atomic.Int32 }

func (c *probeFailureCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("host does not answer")) {
		c.Add(1)
	}
	return len(line), nil
}

func TestSilentHostOfTheLeaderIsDetectedBeforeTheElectionTimeout(t *testing.T) {
	c := newTestCluster(t, 1)
	var failures probeFailureCounter
	c.logger = slog.New(slog.NewTextHandler(&failures, nil))
	oldID, _ := c.startAll()
	c.members[oldID].isIsolated.Store(true)
	newID, _ := c.awaitNewLeader()
	require.NotEqual(t, oldID, newID)
	require.Positive(t, failures.Load())
}

func TestSlowFollowerDoesNotTakeTheHostOfASlowLeaderForSilent(t *testing.T) {
	c := newTestCluster(t, 1)
	var failures probeFailureCounter
	c.logger = slog.New(slog.NewTextHandler(&failures, nil))
	id, _ := c.startAll()
	c.dialDelay.Store(int64(2 * handshakeCheckCount * handshakeCheckInterval))
	c.pauseMember(id)
	time.Sleep(electionTicks * tickInterval)
	require.Zero(t, failures.Load())
}

func TestHostThatDropsTheHandshakeIsSilent(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.SyscallConn()
	require.NoError(t, err)
	// The kernel drops each handshake while one connection waits in this backlog.
	require.NoError(t, socket.Control(func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), 0)) }))
	n := &node{config: new(Config)}
	n.config.applyDefaults()
	require.NoError(t, n.probeHost(newTestContext(t), listener.Addr().String()))
	require.ErrorIs(t, n.probeHost(newTestContext(t), listener.Addr().String()), errSilentHost)
}
