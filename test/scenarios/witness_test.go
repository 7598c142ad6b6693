package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// startDirectoryLoad creates directories until stop, which then requires them all.
func (c *cluster) startDirectoryLoad(prefix string) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	files, createdCount := c.NewClient(client.Options{}), 0
	var load errgroup.Group
	load.Go(func() error {
		for ; contexttime.Sleep(ctx, time.Millisecond); createdCount++ {
			if err := files.Mkdir(c.t.Context(), fmt.Sprint(prefix, createdCount), 0o755); err != nil {
				return err
			}
		}
		return nil
	})
	return func() {
		cancel()
		require.NoError(c.t, load.Wait())
		for index := range createdCount {
			_, err := c.client.Resolve(c.newContext(), fmt.Sprint(prefix, index))
			require.NoError(c.t, err)
		}
	}
}

// drawLostNodes returns one member, and all servers in domainCount of the failure domains that have a witness.
func drawLostNodes(random *rand.Rand, status admin.Status, domainCount int) (names []string, remainingDataDomainCount int) {
	isLost, isRemaining := map[string]bool{}, map[string]bool{}
	for len(isLost) < domainCount {
		witness := status.Witnesses[random.IntN(len(status.Witnesses))]
		if isLost[witness.FailureDomain] = true; witness.IsDedicated {
			names = append(names, witness.Name)
		}
	}
	for _, server := range status.DataServers {
		if isLost[server.FailureDomain] {
			names = append(names, server.Name)
		} else {
			isRemaining[server.FailureDomain] = true
		}
	}
	return append(names, fmt.Sprint("mds", (status.LeaderID-1+random.Uint64N(2))%3)), len(isRemaining)
}

func TestMajorityOfMembersAndWitnessesServesWithoutOperator(t *testing.T) {
	t.Parallel()
	for seed, shape := range []struct {
		options         clustertest.Options
		lostDomainCount int
	}{
		{clustertest.Options{DataServerCount: 4, FailureDomainCount: 2}, 1},
		{clustertest.Options{DataServerCount: 4, FailureDomainCount: 2, HasWitness: true}, 1},
		{clustertest.Options{DataServerCount: 6, FailureDomainCount: 3}, 1},
		{clustertest.Options{DataServerCount: 9, FailureDomainCount: 9, MirrorCount: 3}, 2},
	} {
		t.Run(fmt.Sprintf("domains=%d/dedicated=%t", shape.options.FailureDomainCount, shape.options.HasWitness), func(t *testing.T) {
			t.Parallel()
			shape.options.MDSMemberCount = 3
			c, random := startCluster(t, shape.options), rand.New(rand.NewPCG(uint64(seed), 0))
			expected := generateFiles("file", 1, 20, kibibyte)
			c.saveFiles(expected)
			for round, isPowerCut := range []bool{false, true, false, true} {
				status, err := c.Admin().WaitUntilSafe(c.newContext())
				require.NoError(t, err)
				stopLoad := c.startDirectoryLoad(fmt.Sprintf("/load%d-", round))
				lostNames, dataDomainCount := drawLostNodes(random, status, shape.lostDomainCount)
				hasWitnessMajority := dataDomainCount > 1 || shape.options.HasWitness
				if isPowerCut && !hasWitnessMajority {
					lostNames = lostNames[:len(lostNames)-1] // With half of the witnesses, a start needs all members.
				}
				t.Logf("round %d loses %v, power cut: %t, witnesses: %s", round, lostNames, isPowerCut, status.FormatWitnesses())
				if isPowerCut {
					c.cutPowerAndRestartOthers(random, lostNames)
				} else {
					c.applyToNodes(c.KillNode, lostNames...)
				}
				c.requireReadable(expected)
				if hasWitnessMajority {
					require.NoError(t, c.client.Mkdir(c.newContext(), fmt.Sprint("/directory", round), 0o755))
				}
				if dataDomainCount > 1 {
					c.saveFiles(contentByPath{fmt.Sprint("/written", round): generateData(2, 100)})
				}
				c.startNodes(lostNames...)
				stopLoad()
			}
			c.requireIntact(expected)
		})
	}
}

func (c *cluster) cutPowerAndRestartOthers(random *rand.Rand, lostNames []string) {
	var names []string
	for _, node := range c.Nodes() {
		names = append(names, node.Name)
	}
	c.applyToNodes(c.KillNode, slices.DeleteFunc(slices.Clone(names), c.isStopped)...)
	for _, index := range random.Perm(len(names)) {
		if !slices.Contains(lostNames, names[index]) {
			c.applyToNodes(c.StartNode, names[index])
		}
	}
}

func TestStatusNamesMissingServersWhileStartWaitsForWitnesses(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"start", "new address", "declare dead"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 5, DeadServerTimeout: time.Second})
			missingNames := []string{"ds2", "ds3", "ds4"}
			c.cutPowerAndRestartOthers(rand.New(rand.NewPCG(1, 0)), missingNames)
			harness.WaitUntil(t, "all members wait", func() bool {
				return !slices.ContainsFunc(c.GetDiagnosticStatus().Members, func(member admin.Member) bool { return member.State != admin.MemberWaiting })
			})
			status := c.GetDiagnosticStatus()
			require.Equal(t, "Unavailable", status.Health.State)
			require.Equal(t, "ds0, ds1, ds2 (offline), ds3 (offline), ds4 (offline)", status.FormatWitnesses())
			require.Len(t, status.DataServers, 5)
			for _, server := range status.DataServers {
				require.Equal(t, slices.Contains(missingNames, server.Name), !server.IsOnline, server.Name)
				require.Equal(t, admin.ServerActive, server.State, server.Name)
			}
			switch remedy {
			case "new address":
				c.OverrideFlag("ds2", "control-listen", "127.0.0.1:0")
				fallthrough
			case "start":
				c.applyToNodes(c.StartNode, "ds2")
			default:
				c.setServerState("ds3", admin.ServerDead)
				c.setServerState("ds4", admin.ServerDead)
			}
			c.saveFiles(contentByPath{"/file": generateData(1, 100)})
		})
	}
}

func TestDedicatedWitnessIsReplacedAndRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, HasWitness: true})
	waitForWitnesses := func(expected string) {
		harness.WaitUntil(t, "the witnesses are "+expected, func() bool { return c.GetStatus().FormatWitnesses() == expected })
	}
	c.applyToNodes(c.KillNode, "witness0")
	waitForWitnesses("ds0, ds1, witness0 (offline)")
	require.Equal(t, "Degraded: 1 witness host offline", c.GetStatus().Health.String())
	c.OverrideFlag("witness0", "directory", t.TempDir())
	c.startNodes("witness0")
	waitForWitnesses("ds0, ds1, witness0")
	c.applyToNodes(c.KillNode, "ds0")
	require.NoError(t, c.client.Mkdir(c.newContext(), "/directory", 0o755))
	c.startNodes("ds0")

	_, err := c.RunCommand("set-server-state", "witness0", "dead")
	require.Error(t, err, "the witness is online")
	_, err = c.RunCommand("ok-to-stop", "witness0")
	require.NoError(t, err)
	c.applyToNodes(c.KillNode, "witness0")
	waitForWitnesses("ds0, ds1, witness0 (offline)")
	_, err = c.RunCommand("set-server-state", "witness0", "dead")
	require.NoError(t, err)
	waitForWitnesses("ds0, ds1")
	require.Equal(t, "Healthy", c.GetStatus().Health.String())
}

func TestOldHostIsNotServedWhileOnlyTheDedicatedWitnessIsCurrent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, HasWitness: true})
	metadataImage, dataImage := c.copyDisk("mds0"), c.copyDisk("ds0")
	for _, path := range []string{"/first", "/second"} {
		require.NoError(t, c.client.Mkdir(c.newContext(), path, 0o755))
	}
	// Only ds0 and the dedicated witness get the last changes.
	c.applyToNodes(c.KillNode, "ds1")
	require.NoError(t, c.client.Mkdir(c.newContext(), "/third", 0o755))
	c.applyToNodes(c.KillNode, "mds0", "ds0")
	c.client.Abort()
	c.restoreDisk("mds0", metadataImage)
	c.restoreDisk("ds0", dataImage)
	c.applyToNodes(c.StartNode, "ds0")
	_ = c.StartNode("mds0") // It may exit before it counts as started.
	harness.WaitUntil(t, "the MDS stops", func() bool { return c.isStopped("mds0") })
	require.Contains(t, c.getNode("mds0").ReadLogTail(5), "older than the data servers")
}

func TestStopOfMostWitnessesNeedsMaintenance(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 6})
	var names []string
	for _, witness := range c.GetStatus().Witnesses[:3] {
		names = append(names, witness.Name)
	}
	verdict, err := c.Admin().CheckStop(c.newContext(), names)
	require.NoError(t, err)
	require.Regexp(t, "too few witnesses would remain", verdict.Reasons)
	for _, name := range names {
		c.setServerState(name, admin.ServerMaintenance)
	}
	harness.WaitUntil(t, "the stop is approved", func() bool {
		verdict, err = c.Admin().CheckStop(c.newContext(), names)
		return err == nil && verdict.IsSafe
	})
	c.applyToNodes(c.KillNode, names...)
	c.saveFiles(contentByPath{"/file": generateData(1, 100)})
}

func TestTwoMembersServeAfterCommitWithoutSpareWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 3})
	c.WaitUntilVerified()
	c.applyToNodes(c.KillNode, "ds2")
	harness.WaitUntil(t, "ds2 is offline", func() bool { return !c.GetStatus().DataServers[2].IsOnline })
	c.applyToNodes(c.KillNode, "mds1")
	require.NoError(t, c.client.Mkdir(c.newContext(), "saved", 0o755))
	for index := range 20 {
		require.NoError(t, c.client.Mkdir(c.newContext(), fmt.Sprint("saved/", index), 0o755))
	}
	c.applyToNodes(c.KillNode, "mds2", "mds0")
	c.applyToNodes(c.StartNode, "ds2", "mds0", "mds1")
	require.NoError(t, c.client.Mkdir(c.newContext(), "saved/19/child", 0o755))
}

// No rule lets two members commit beside less than half of the witnesses; see journal/absent-member.md.
func TestLastServerOfTwoDomainsServesReadsOnceAnEmptyThirdMemberRuns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 4, FailureDomainCount: 2})
	require.NoError(t, c.client.Mkdir(c.newContext(), "/directory", 0o755))
	status, err := c.Admin().WaitUntilSafe(c.newContext())
	require.NoError(t, err)
	lostMember := fmt.Sprint("mds", status.LeaderID%3)
	c.DestroyNode(lostMember)
	c.applyToNodes(c.KillNode, "ds1", "ds3", "ds0")
	c.waitUntilElectionIsBlocked()
	c.applyToNodes(c.StartNode, lostMember)
	_, err = c.NewClient(client.Options{}).Resolve(c.newContext(), "/directory")
	require.NoError(t, err)
}

func (c *cluster) waitUntilElectionIsBlocked() {
	c.t.Helper()
	harness.WaitUntil(c.t, "the status names a wait for witnesses", func() bool { return c.GetDiagnosticStatus().WaitReason != "" })
}

func TestTwoMembersKeepSavingWhileTheWitnessesFailInTurn(t *testing.T) {
	t.Parallel()
	for _, isLeaderLast := range []bool{false, true} {
		t.Run(fmt.Sprint("leader last=", isLeaderLast), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 5})
			status, err := c.Admin().WaitUntilSafe(c.newContext())
			require.NoError(t, err)
			firstNames, lastNames := []string{status.GetLeaderName(), "ds2", "ds3"}, []string{"ds4"}
			if isLeaderLast {
				firstNames, lastNames = firstNames[1:], append(lastNames, firstNames[0])
			}
			c.applyToNodes(c.KillNode, firstNames...)
			c.saveFiles(contentByPath{"/first": generateData(1, 100)})
			harness.WaitUntil(t, "the witnesses are replaced", func() bool { return c.GetStatus().FormatWitnesses() == "ds0, ds1, ds4" })
			// The log frames of this file tell the followers that the replacement is committed.
			c.saveFiles(contentByPath{"/second": generateData(2, 100)})
			c.applyToNodes(c.KillNode, lastNames...)
			c.saveFiles(contentByPath{"/third": generateData(3, 100)})
		})
	}
}

func TestFailoverWithoutMostWitnessesEndsWhenOneReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 5})
	status, err := c.Admin().WaitUntilSafe(c.newContext())
	require.NoError(t, err)
	// A running leader would replace the witnesses between two slow kills.
	followers := []string{fmt.Sprint("mds", status.LeaderID%3), fmt.Sprint("mds", (status.LeaderID+1)%3)}
	c.applyToNodes(c.PauseNode, followers...)
	c.applyToNodes(c.KillNode, status.GetLeaderName(), "ds2", "ds3", "ds4")
	c.applyToNodes(c.ResumeNode, followers...)
	c.waitUntilElectionIsBlocked()
	c.applyToNodes(c.StartNode, "ds4")
	c.saveFiles(contentByPath{"/file": generateData(1, 100)})
}
