package operations

import (
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func (c *testCluster) waitForMembers(expectedStates ...admin.MemberState) admin.Status {
	c.t.Helper()
	slices.Sort(expectedStates)
	return c.waitForStatus(fmt.Sprint("member states ", expectedStates), func(status admin.Status) bool {
		var states []admin.MemberState
		for _, member := range status.Members {
			states = append(states, member.State)
		}
		slices.Sort(states)
		return slices.Equal(expectedStates, states)
	})
}

func (c *testCluster) waitForAllMembers() admin.Status {
	return c.waitForMembers(admin.MemberLeader, admin.MemberFollower, admin.MemberFollower)
}

func TestEveryMemberCanBeReplacedInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	members := c.NodesOfKind(localcluster.KindMDS)
	for _, member := range members {
		c.waitForAllMembers()
		c.destroyNode(member.Name)
		c.waitForMembers(admin.MemberLeader, admin.MemberFollower, admin.MemberUnreachable)
		c.writeFile("/"+member.Name, 0, []byte(member.Name))
		require.NoError(t, c.StartNode(member.Name))
	}
	c.waitForAllMembers()
	require.Regexp(t, `Member 3: +\S+, (follower|leader)`, c.runCommand("status"))
	for _, member := range members {
		c.requireContent("/"+member.Name, []byte(member.Name))
	}
}

func TestTwoMembersServeAfterEachRestartsWhileTheThirdAndAWitnessAreLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	c.waitForAllMembers()
	c.destroyNode("mds2")
	c.destroyNode("ds0")
	for index, names := range [][]string{{"mds0"}, {"mds1"}, {"mds0", "mds1"}} {
		path := fmt.Sprint("/", index)
		c.writeFile(path, 0, []byte(path))
		for _, name := range names {
			c.runCommand("node", "kill", name)
		}
		for _, name := range names {
			require.NoError(t, c.StartNode(name))
		}
		c.requireContent(path, []byte(path))
	}
}

func TestStatusNamesMemberThatOthersWaitFor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	// mds1 lacks this file, so only the witnesses could prove that the disk of mds0 is current.
	c.runCommand("node", "kill", "mds1")
	c.writeFile("/file", 0, []byte("content"))
	for _, name := range []string{"mds0", "mds2", "ds0", "ds1"} {
		c.runCommand("node", "kill", name)
	}
	require.NoError(t, c.StartNode("mds0"))
	c.waitForFailure("members [2 3] must be reachable", "status", "--connect-timeout", "100ms")
	require.NoError(t, c.StartNode("mds1"))
	require.Regexp(t, `(?s)\[ds0, ds1\] do not answer; start them, or the third member.*unreachable, name mds2`, c.runCommand("status", "--connect-timeout", "1m"))
}

// startMember runs members[index] as an operator does, and returns the function that kills it.
func (c *testCluster) startMember(members []localcluster.Node, index int) (kill func()) {
	own := members[index]
	arguments := []string{
		"mds", "--directory", own.Directory, "--key-file", c.KeyPath(), "--member-id", fmt.Sprint(index + 1),
		"--nfs-listen", own.NFSAddress, "--admin-listen", own.AdminAddress, "--raft-listen", own.RaftAddress,
	}
	for index, member := range members {
		arguments = append(arguments, "--member", fmt.Sprintf("%d=%s,%s,%s", index+1, member.NFSAddress, member.AdminAddress, member.RaftAddress))
	}
	return c.startProcess(append(arguments, "--export", "127.0.0.0/8,no-root-squash")...)
}

func (c *testCluster) startProcess(arguments ...string) (kill func()) {
	process := exec.Command(clustertest.GetExecutable(c.t), arguments...)
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, process.Start())
	kill = func() {
		// Both calls fail for a process that was killed before.
		_ = process.Process.Kill()
		_ = process.Wait()
	}
	c.t.Cleanup(kill)
	return kill
}

func TestMemberCanBeReplacedAtNewAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	c.writeFile("/before", 0, []byte("before"))
	c.waitForAllMembers()
	c.destroyNode("mds2")
	members := c.NodesOfKind(localcluster.KindMDS)
	members[2] = reserveMembers(t)[2]

	c.startMember(members, 2)
	var killMember func()
	for index := range 2 {
		c.runCommand("node", "kill", members[index].Name)
		killMember = c.startMember(members, index)
		c.waitForStatus("a leader", func(admin.Status) bool { return true })
	}
	require.Equal(t, members[2].NFSAddress, c.waitForAllMembers().Members[2].NFSAddress)

	killMember()
	c.writeFile("/after", 0, []byte("after"))
	c.requireContent("/before", []byte("before"))
}

func TestWaitFailsWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	c.waitForAllMembers()
	c.runCommand("node", "kill", "mds2")
	c.waitForMembers(admin.MemberLeader, admin.MemberFollower, admin.MemberUnreachable)
	_, err := c.RunCommand("wait", "--timeout=1s")
	require.ErrorContains(t, err, "metadata member 3 is unreachable")
	require.NoError(t, c.StartNode("mds2"))
	c.runCommand("wait", "--timeout=60s")
}
