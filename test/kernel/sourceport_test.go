package kernel

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// guestClusterScript defines a cluster on the guest's own address, because QEMU
// replaces the source port of a connection to the host. Member N serves NFS on port 2000N.
const guestClusterScript = `
	host=127.255.255.15
	for id in 1 2 3; do
		members+=(--member "$id=$host:2000$id,$host:2001$id,$host:2002$id")
		operator+=(--admin-address "$host:2001$id")
	done
	start_member() {
		./mirrorfs mds --directory "mds$1" --key-file cluster.key --member-id "$1" "${members[@]}" &>>"mds$1.log" &
		echo $! >"mds$1.pid"
	}
	kill_member() {
		kill -KILL "$(<"mds$1.pid")"
		while ss -Hlnt "sport = :2000$1" | grep -q .; do sleep 0.01; done
	}
	# A follower that misses heartbeats closes its connections, and an idle mount opens no new one.
	print_connection() {
		until stat -f mount >/dev/null && ss -Hnt state established "dport = :2000$1" | grep .; do ((SECONDS < 60)); done
	}
	# A member also answers before the first election, without an address.
	find_leader() {
		until ./mirrorfs status --json --connect-timeout 1m --key-file cluster.key "${operator[@]}" |
			sed -n 's/.*"mds_address": *"[^"]*\(.\)".*/\1/p' | grep .; do ((SECONDS < 60)); done
	}
`

// The guest has a single privileged port, so each new connection has the addresses
// of the previous one, which the server's kernel may still hold in TIME_WAIT.
func TestMountReconnectsFromPrivilegedPort(t *testing.T) {
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		const directory, sourcePort = "/run/cluster", "700"
		runScript := func(script string) string {
			t.Helper()
			output, err := g.runScript("/", fmt.Sprintf("mkdir -p %[1]s/mount; cd %[1]s\n%s\n%s", directory, guestClusterScript, script))
			if err != nil {
				logs, _ := g.runScript(directory, "tail *.log") // The script may have failed before any log.
				t.Fatalf("script:\n%s\n%v\n%s", script, err, logs)
			}
			return output
		}
		runScript(fmt.Sprintf(`
			echo %[1]s | tee /proc/sys/sunrpc/{min,max}_resvport
			ln -s %[2]s mirrorfs
			./mirrorfs init "$PWD" --mds $host --state-directory "$PWD"
			for id in 1 2 3; do start_member $id; done
			./mirrorfs ds --directory ds --key-file cluster.key "${operator[@]}" --nfs-listen $host:0 --control-listen $host:0 &>ds.log &`,
			sourcePort, clustertest.GetExecutable(t)))
		leader, err := strconv.Atoi(runScript("find_leader"))
		require.NoError(t, err)
		follower := leader%3 + 1
		runScript(fmt.Sprintf("mount -t nfs -o vers=%s,port=2000%d,%s $host:/ mount; mkdir mount/first", g.version.protocol, follower, mountOptions))

		for _, fault := range []struct{ name, script string }{
			{"restart", fmt.Sprintf("kill_member %[1]d; start_member %[1]d", follower)},
			// A starting member needs both others, so the leader dies only after it has joined.
			{"failover", fmt.Sprintf("until (($(grep -c role=follower mds%d.log) > 1)); do sleep 0.1; done; kill_member %d", follower, leader)},
		} {
			t.Log(fault.name, "stall in seconds:", runScript(fmt.Sprintf("%s; TIMEFORMAT=%%R; time timeout -s KILL 60 mkdir mount/%s", fault.script, fault.name)))
			sockets := strings.Fields(runScript(fmt.Sprintf("print_connection %d", follower)))
			require.Contains(t, sockets, "127.255.255.15:"+sourcePort, fault.name)
		}
		require.Equal(t, "failover first restart", runScript("ls mount | xargs; umount mount"))
	})
}
