package kernel

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// relayPeersPath lists the address of each connection that the relay has accepted.
const relayPeersPath = "/run/relay-peers"

// StartRelay forwards connections to the address request.Path, and returns its own in reply.Data. QEMU replaces the source port
// of a connection to the host, so the relay is the server whose kernel sees that port. It closes a connection when the target does.
func (SystemCalls) StartRelay(request Request, reply *Reply) error {
	peers, err := os.Create(relayPeersPath)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", guestAddress+":0")
	if err != nil {
		return err
	}
	reply.Data = []byte(listener.Addr().String())
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			fmt.Fprintln(peers, connection.RemoteAddr())
			go forwardConnection(connection, request.Path)
		}
	}()
	return nil
}

func forwardConnection(connection net.Conn, targetAddress string) {
	defer connection.Close()
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	go func() {
		defer target.Close()
		_, _ = io.Copy(target, connection) // Any error ends both connections.
	}()
	_, _ = io.Copy(connection, target)
}

// The guest has a single privileged port, so each new connection has the addresses
// of the previous one, which the server's kernel may still hold in TIME_WAIT.
func TestMountReconnectsFromPrivilegedPort(t *testing.T) {
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		const sourcePort = "700"
		for _, name := range []string{"min_resvport", "max_resvport"} {
			g.writeFile(t, "/proc/sys/sunrpc/"+name, []byte(sourcePort))
		}
		cluster := g.startCluster(t, clustertest.Options{MDSMemberCount: 3})
		findLeader := func() string {
			leader, err := cluster.FindLeader(t.Context())
			require.NoError(t, err)
			return leader.Name
		}
		members, firstLeader := cluster.NodesOfKind(localcluster.KindMDS), findLeader()
		follower := members[slices.IndexFunc(members, func(member localcluster.Node) bool { return member.Name != firstLeader })]
		relay, err := g.call("StartRelay", Request{Path: follower.NFSAddress})
		require.NoError(t, err)
		m := g.mountCluster(t, cluster, string(relay.Data))
		m.runScript("mkdir first")

		listPeers := func() []string { return strings.Fields(string(g.readFile(t, relayPeersPath))) }
		for _, fault := range []struct {
			name       string
			findVictim func() string
		}{{"restart", func() string { return follower.Name }}, {"failover", findLeader}} {
			cluster.WaitUntilVerified() // A starting member needs both others, so each fault follows its return.
			connectionCount := len(listPeers())
			victim := fault.findVictim()
			require.NoError(t, cluster.KillNode(victim))
			// The mount needs its member, which may have become the leader.
			if victim == follower.Name {
				require.NoError(t, cluster.StartNode(victim))
			}
			t.Log(fault.name, "stall in seconds:", m.runScript("TIMEFORMAT=%R; time timeout -s KILL 60 mkdir "+fault.name))
			require.Greater(t, len(listPeers()), connectionCount, "connections after the "+fault.name)
		}
		require.Equal(t, []string{guestAddress + ":" + sourcePort}, slices.Compact(listPeers()))
		require.Equal(t, "failover first restart", m.runScript("ls | xargs"))
	})
}
