package metastore

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	// leaderProbeTicks is the silence after which a follower probes the leader's host: two heartbeats.
	leaderProbeTicks = 2 * heartbeatTicks
	// The host is silent once the handshake is incomplete at handshakeCheckCount checks, which takes at least 100 ms.
	handshakeCheckInterval = 10 * time.Millisecond
	handshakeCheckCount    = 10
)

var errSilentHost = errors.New("no reply to the TCP handshake")

// leaderProbe tells a leader whose host has failed from one that is slow.
//
// A power loss closes no connection, and the election timeout must be long enough for a
// process that is short of CPU. But the kernel of a running host completes a TCP handshake
// without that process. If it does not, the follower need not wait for the timeout.
type leaderProbe struct {
	// silentTicks is the time since the leader's latest message or the end of the latest probe.
	silentTicks int
}

func (n *node) tickLeaderProbe() {
	leaderID := n.raft.BasicStatus().Lead
	if leaderID == raft.None || leaderID == n.config.MemberID {
		n.leaderProbe.silentTicks = 0
		return
	}
	if n.leaderProbe.silentTicks++; n.leaderProbe.silentTicks != leaderProbeTicks {
		return
	}
	n.supervisor.startTask(func(ctx context.Context) error {
		err := n.probeHost(ctx, n.getPeerAddress(leaderID))
		n.postEvent(func() {
			if err != nil && n.leaderProbe.silentTicks >= leaderProbeTicks {
				n.logger.Info("the leader's host does not answer", "leader", leaderID, "error", err)
				// This starts an early election, whose winner excludes the old leader without a further delay.
				n.transport.closeLink(leaderID)
			}
			n.leaderProbe.silentTicks = 0
		})
		return nil
	})
}

// probeHost returns nil if the host of address completes a TCP handshake. It asks this host's kernel
// for the state of the socket, because a timeout would also expire while this process is short of CPU.
func (n *node) probeHost(ctx context.Context, address string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	dialer := &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		go func() {
			for count := 0; count < handshakeCheckCount && contexttime.Sleep(ctx, handshakeCheckInterval); {
				if isHandshakePending(socket) {
					count++
				}
			}
			cancel(errSilentHost)
		}()
		return nil
	}}
	connection, err := n.config.tuning.dial(ctx, dialer, address)
	if err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	_ = connection.Close() // The handshake was the whole probe.
	return nil
}

func isHandshakePending(socket syscall.RawConn) (isPending bool) {
	return socket.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isPending = err == nil && info.State == unix.BPF_TCP_SYN_SENT
	}) == nil && isPending
}
