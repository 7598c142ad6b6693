package metastore

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// leaderProbeTicks is the silence after which a follower probes the leader's host: two heartbeats.
	leaderProbeTicks = 2 * heartbeatTicks
	// leaderProbeTimeout limits the TCP handshake of that probe.
	leaderProbeTimeout = 100 * time.Millisecond
)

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
		ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
		defer cancel()
		connection, err := n.config.tuning.dial(ctx, "tcp", n.config.Peers[leaderID])
		if err == nil {
			_ = connection.Close() // The handshake was the whole probe.
		}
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
