package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// reserveMembers returns three members with reserved ports and empty directories. Their cluster never runs.
func reserveMembers(t *testing.T) []localcluster.Node {
	spare, err := localcluster.Create(t.TempDir(), localcluster.Config{MDSMemberCount: 3, DataServerCount: 2}, localcluster.Options{})
	require.NoError(t, err)
	t.Cleanup(spare.Close)
	return spare.NodesOfKind(localcluster.KindMDS)
}

func formatMember(member localcluster.Node, name string) string {
	return fmt.Sprintf("%d=%s,%s,%s,%s", member.Index+1, member.NFSAddress, member.AdminAddress, member.RaftAddress, name)
}

// addTwoMembers returns the three members, of which only the first runs.
func (c *testCluster) addTwoMembers() []localcluster.Node {
	members, first := reserveMembers(c.t.(*testing.T)), c.getNode("mds0")
	first.RaftAddress = members[0].RaftAddress
	members[0] = first
	c.runCommand("member", "add", "--connect-timeout=1m", formatMember(first, "mds0"), formatMember(members[1], "second"), formatMember(members[2], "third"))
	return members
}

// startAppends appends to one open file, and creates others, until stop. That requires all of it.
func startAppends(t *testing.T, files *client.Client, path string) (stop func()) {
	file, err := files.OpenFile(t.Context(), path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var load errgroup.Group
	var expected []byte
	load.Go(func() (err error) {
		for err == nil && contexttime.Sleep(ctx, 10*time.Millisecond) {
			record := fmt.Appendln(nil, len(expected))
			if _, err = file.Write(record); err == nil {
				err = file.SyncContext(t.Context())
			}
			if expected = append(expected, record...); err == nil {
				err = files.WriteFile(t.Context(), fmt.Sprint(path, len(expected)), record, 0o644)
			}
		}
		return err
	})
	return func() {
		cancel()
		_, err := files.ReadFile(harness.NewContext(t), path) // This fails if the client has lost the cluster.
		require.NoError(t, err)
		require.NoError(t, load.Wait())
		require.NoError(t, file.Close())
		actual, err := files.ReadFile(harness.NewContext(t), path)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
		require.NoError(t, files.Close())
	}
}

func TestClusterGrowsToThreeMembersAndLeavesItsFirstHostUnderLoad(t *testing.T) {
	t.Parallel()
	c, replacement := startCluster(t, clustertest.Options{DataServerCount: 3}), reserveMembers(t)
	gatewayAddress := replacement[1].NFSAddress
	c.startProcess("gateway", "--key-file", c.KeyPath(), "--admin-address", c.AdminAddresses()[0], "--nfs-listen", gatewayAddress)
	gatewayClient, err := client.Dial(harness.NewContext(t), []string{gatewayAddress}, client.Options{})
	require.NoError(t, err)
	t.Cleanup(gatewayClient.Abort)
	stopDirect, stopForwarded := startAppends(t, c.NewClient(client.Options{}), "/direct"), startAppends(t, gatewayClient, "/forwarded")

	members := c.addTwoMembers()
	killSecond := c.startMember(members, 1)
	c.startMember(members, 2)
	c.runCommand("wait", "--timeout=60s")
	c.waitForAllMembers()

	// All clients and servers are configured with only the first member.
	operator := admin.NewClient(admin.ClientConfig{Addresses: []string{members[2].AdminAddress}, TLS: c.Key().ClientTLSConfig(), RetryTimeout: harness.Timeout})
	defer operator.Close()
	require.Regexp(t, `1 +- +vacant`, c.runCommand("member", "remove", "--connect-timeout=1m", "mds0"))
	harness.WaitUntil(t, "the removed member stops", func() bool {
		status, err := c.GetNodeStatus("mds0")
		return err == nil && status.State == localcluster.NodeStopped
	})
	require.ErrorContains(t, operator.RemoveMember(t.Context(), 2), "member 1 is vacant")
	members[0] = replacement[0]
	require.NoError(t, operator.AddMembers(t.Context(), []admin.Member{{
		Name: "moved", NFSAddress: members[0].NFSAddress, AdminAddress: members[0].AdminAddress, RaftAddress: members[0].RaftAddress,
	}}))
	c.startMember(members, 0)
	require.NoError(t, c.KillNode("ds0"))
	require.NoError(t, c.StartNode("ds0"))
	_, err = operator.WaitForStatus(harness.NewContext(t), func(status admin.Status) error {
		if status.Health.State != "Healthy" {
			return fmt.Errorf("health is %s", status.Health)
		}
		return nil
	})
	require.NoError(t, err)
	killSecond()
	stopDirect()
	stopForwarded()
}

func TestEmptiedFirstMemberWithItsFormerSettingsServesNoEmptyStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	c.writeFile("/file", 0, []byte("saved"))
	members := c.addTwoMembers()
	c.startMember(members, 1)
	c.startMember(members, 2)
	c.waitForAllMembers()
	c.destroyNode("mds0")
	operator := admin.NewClient(admin.ClientConfig{Addresses: []string{members[1].AdminAddress}, TLS: c.Key().ClientTLSConfig(), RetryTimeout: harness.Timeout})
	defer operator.Close()
	// A data server does not announce itself while a leader probes it.
	_, err := operator.WaitForStatus(harness.NewContext(t), func(status admin.Status) error {
		if slices.ContainsFunc(status.DataServers, func(server admin.DataServer) bool { return !server.IsOnline }) {
			return fmt.Errorf("health is %s", status.Health)
		}
		return nil
	})
	require.NoError(t, err)

	first := members[0]
	process := exec.CommandContext(harness.NewContext(t), clustertest.GetExecutable(t), "mds", "--directory", first.Directory,
		"--key-file", c.KeyPath(), "--nfs-listen", first.NFSAddress, "--admin-listen", first.AdminAddress)
	output, err := process.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "belongs to cluster")
}

func TestSingleMemberServesAndRestartsWhileOthersHaveNotCaughtUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	stop := startAppends(t, c.NewClient(client.Options{}), "/file")
	c.requireFailure("has the only complete metadata", "member", "remove", "mds0")
	c.requireFailure("add two to a single member at once", "member", "add", "127.0.0.2")
	members := c.addTwoMembers()
	kill := c.startMember(members, 1)
	c.waitForMembers(admin.MemberLeader, admin.MemberCatchingUp, admin.MemberUnreachable)
	c.requireFailure("has the only complete metadata", "member", "remove", "mds0")
	c.requireFailure("member 3 is third; remove it first", "member", "add", formatMember(members[2], "other"))
	kill()
	c.RestartNode("mds0")
	c.writeFile("/alone", 0, []byte("alone"))

	require.Regexp(t, `3 +- +vacant`, c.runCommand("member", "remove", "third"))
	members[2] = reserveMembers(t)[2]
	require.Contains(t, c.runCommand("member", "add", formatMember(members[2], "other")), formatMember(members[2], "other"))
	c.startMember(members, 1)
	c.startMember(members, 2)
	c.waitForAllMembers()
	c.RestartNode("mds0") // Its flags still name only itself.
	c.waitForAllMembers()
	c.requireContent("/alone", []byte("alone"))
	stop()
}

// The first member of a cluster that has grown is in the same state if it has its former settings and reaches no other node.
func TestEmptySingleMemberServesNoClientBeforeItReachesADataServer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.writeFile("/file", 0, []byte("saved"))
	c.destroyMetadata()
	require.NoError(t, errors.Join(c.KillNode("ds0"), c.KillNode("ds1"), c.StartNode("mds0")))
	c.waitForStatus("metadata without data servers", func(status admin.Status) bool { return !status.IsUnconfirmed && len(status.DataServers) == 0 })
	output, err := c.RunCommand("stat", "--connect-timeout=2s", "/file")
	require.Error(t, err)
	require.NotContains(t, fmt.Sprint(output, err), "no such file")
	c.runCommand("export", "add", "192.0.2.0/24")
}
