package kernel

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// capture records the loopback traffic of some ports of one cluster.
type capture struct {
	t     *testing.T
	path  string
	ports []string
	// stop returns once the file is complete.
	stop func()
}

// startCapture records the NFS ports.
func startCapture(t *testing.T, cluster *clustertest.Cluster) *capture {
	var addresses []string
	for _, node := range cluster.Nodes() {
		addresses = append(addresses, node.NFSAddress)
	}
	return captureAddresses(t, addresses)
}

func captureAddresses(t *testing.T, addresses []string) *capture {
	c := &capture{t: t, path: filepath.Join(t.TempDir(), "nfs.pcapng")}
	var conditions []string
	for _, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		require.NoError(t, err)
		c.ports = append(c.ports, port)
		conditions = append(conditions, fmt.Sprintf("(host %s and tcp port %s)", host, port))
	}
	var messages bytes.Buffer
	command := exec.CommandContext(t.Context(), "dumpcap", "-q", "-i", "lo", "-B", "64", "-f", strings.Join(conditions, " or "), "-w", c.path)
	command.Stderr = &messages
	require.NoError(t, command.Start())
	exited := startCall(command.Wait)
	c.stop = func() {
		require.NoError(t, command.Process.Signal(syscall.SIGINT))
		require.NoError(t, <-exited, "%s", &messages)
	}
	waitUntil(t, "dumpcap has created "+c.path, func() bool {
		if len(exited) > 0 {
			t.Fatalf("dumpcap, which needs CAP_NET_RAW: %v: %s", <-exited, &messages)
		}
		_, err := os.Stat(c.path)
		return err == nil
	})
	return c
}

// selectPackets returns a summary line for each packet that matches a display filter.
func (c *capture) selectPackets(filter string) (string, error) {
	arguments := []string{"-n", "-2", "-r", c.path, "-o", "tcp.reassemble_out_of_order:TRUE", "-Y", filter}
	for _, port := range c.ports {
		arguments = append(arguments, "-d", "tcp.port=="+port+",rpc")
	}
	output, err := exec.CommandContext(c.t.Context(), "tshark", arguments...).Output()
	return string(output), err
}

// TestWiresharkDecodesEveryPacket checks the Go client and the servers against a third implementation of the protocols.
func TestWiresharkDecodesEveryPacket(t *testing.T) {
	requireKernelTests(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	packets := startCapture(t, cluster)
	first, second := cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{})
	exerciseNamespace(t, first)
	exerciseRecallAndRecovery(t, cluster, first, second)
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	waitUntil(t, "the capture holds both replies to DESTROY_CLIENTID", func() bool {
		// tshark fails while the last packet of the file is incomplete.
		output, _ := packets.selectPackets("nfs.opcode == 57 && rpc.msgtyp == 1")
		return strings.Count(output, "\n") >= 2
	})
	packets.stop()

	for _, expectation := range []struct {
		description, filter string
		isExpected          bool
	}{
		{"malformed packets", "_ws.malformed || _ws.expert.group == Malformed || _ws.expert.group == Undecoded", false},
		{"RPC messages with bytes left over", "rpc && data", false},
		{"RPC messages that are not NFS", "rpc.msgtyp && !nfs && !nfs.cb", false},
		{"a flexible file layout", "nfs.opcode == 50 && nfs.ff.synthetic_owner", true},
		{"a device address", "nfs.opcode == 47 && nfs.ff.rsize", true},
		{"a layout commit", "nfs.opcode == 49", true},
		{"an NFSv3 READ", "nfs.procedure_v3 == 6", true},
		{"an NFSv3 WRITE", "nfs.procedure_v3 == 7", true},
		{"a recall", "nfs.cb.operation == 5", true},
		{"an error report", "nfs.opcode == 51 && nfs.ff.ioerrs_count > 0", true},
		{"a reclaim", "nfs.open.claim_type == 1", true},
	} {
		output, err := packets.selectPackets(expectation.filter)
		require.NoError(t, err, expectation.filter)
		require.Equal(t, expectation.isExpected, output != "", "%s:\n%s", expectation.description, output)
	}
}

func exerciseNamespace(t *testing.T, files *client.Client) {
	ctx := t.Context()
	require.NoError(t, files.Mkdir(ctx, "/run", 0o755))
	require.NoError(t, files.WriteFile(ctx, "/run/large", generateBytes(12, 3*mebibyte), 0o644))
	require.NoError(t, files.Link(ctx, "/run/large", "/run/link"))
	require.NoError(t, files.Symlink(ctx, "large", "/run/symbolic"))
	require.NoError(t, files.Rename(ctx, "/run/link", "/run/renamed"))
	require.NoError(t, files.Chmod(ctx, "/run/renamed", 0o600))
	_, err := files.ReadFile(ctx, "/run/symbolic")
	require.NoError(t, err)
	require.NoError(t, files.Truncate(ctx, "/run/large", kibibyte))
	require.NoError(t, files.SetXattr(ctx, files.Root(), "user.run", []byte("1"), 0))
	_, err = files.GetXattr(ctx, files.Root(), "user.run")
	require.NoError(t, err)
	_, err = files.ListXattrs(ctx, files.Root())
	require.NoError(t, err)
	require.NoError(t, files.RemoveXattr(ctx, files.Root(), "user.run"))
	_, err = files.StatFS(ctx)
	require.NoError(t, err)
	require.NoError(t, files.RemoveAll(ctx, "/run"))
}

func exerciseRecallAndRecovery(t *testing.T, cluster *clustertest.Cluster, first, second *client.Client) {
	const name = "/shared"
	ctx, data := t.Context(), generateBytes(13, 4*kibibyte)
	openAndWrite := func(files *client.Client) *client.File {
		file, err := files.OpenFile(ctx, name, os.O_RDWR|os.O_CREATE, 0o644)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		return file
	}
	recalled, file := openAndWrite(first), openAndWrite(second)
	lock := client.Lock{Type: client.WriteLock, Length: 1}
	require.NoError(t, file.TryLock(ctx, lock))
	require.Error(t, recalled.TryLock(ctx, lock))

	status, err := cluster.Admin().GetStatus(ctx)
	require.NoError(t, err)
	explanation, err := cluster.Admin().ExplainFile(ctx, name)
	require.NoError(t, err)
	require.NoError(t, cluster.KillNode("mds0"))
	refuseWrites(t, cluster, status, explanation.Mirrors[0])
	written := startCall(func() error {
		if _, err := file.Write(data); err != nil {
			return err
		}
		return file.Sync()
	})
	require.NoError(t, cluster.StartNode("mds0"))
	require.NoError(t, <-written)
	require.NoError(t, file.Unlock(ctx, lock))
	require.NoError(t, file.Close())
	require.NoError(t, recalled.Close())
}
