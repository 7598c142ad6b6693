package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// createWitnessedLinuxFile returns "file" with the content "first", and the servers of its two mirrors.
func (c *cluster) createWitnessedLinuxFile() (file *harness.ScriptedFile, servers []string) {
	file = c.NewScriptedLinuxClient("writer").CreateFile("file", []byte("first"))
	harness.WaitUntil(c.t, "every data server has sequence witnesses", func() bool {
		return !slices.ContainsFunc(c.GetStatus().DataServers, func(server admin.DataServer) bool { return !server.IsWitnessed })
	})
	for _, mirror := range file.Mirrors {
		servers = append(servers, c.FindDataServer(mirror.Address).Name)
	}
	return file, servers
}

func (c *cluster) listOtherServers(excluded []string) (names []string) {
	for index := range c.Config().DataServerCount {
		if name := fmt.Sprintf("ds%d", index); !slices.Contains(excluded, name) {
			names = append(names, name)
		}
	}
	return names
}

func (c *cluster) flushAsLinux(mirrors []harness.Mirror, content string) {
	for _, mirror := range mirrors {
		c.WriteAsLinux(mirror, 0, []byte(content))
		c.CommitAsLinux(mirror)
	}
}

func runWithFewServers(t *testing.T, test func(*cluster)) {
	t.Parallel()
	for name, serverCount := range map[string]int{"two data servers": 2, "three data servers": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(startCluster(t, clustertest.Options{DataServerCount: serverCount}))
		})
	}
}

// The old disk has more writes than the other. With two servers, the flushes need the MDS.
func TestOldDiskOverwritesNoSyncedWriteInSmallCluster(t *testing.T) {
	runWithFewServers(t, func(c *cluster) {
		file, servers := c.createWitnessedLinuxFile()
		if len(c.GetStatus().DataServers) > 2 {
			c.applyToNodes(c.PauseNode, "mds0")
		}
		c.flushAsLinux(file.Mirrors[:1], "one")
		c.flushAsLinux(file.Mirrors[:1], "two")
		image := c.copyDisk(servers[0])
		c.flushAsLinux(file.Mirrors, "saved")

		c.applyToNodes(c.KillNode, "mds0", servers[0], servers[1])
		c.restoreDisk(servers[0], image)
		c.startNodes(append(servers, "mds0")...)
		require.NoError(c.t, c.Admin().EvictClient(c.newContext(), "Linux NFSv4.2 writer"))
		c.requireIntact(contentByPath{"file": []byte("saved")})
	})
}

// Both mirrors lose power again before their witnesses have returned, and a write has reached only one.
func TestIntactDisksNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 4})
	file, servers := c.createWitnessedLinuxFile()
	others := c.listOtherServers(servers)
	c.flushAsLinux(file.Mirrors, "saved")
	c.flushAsLinux(file.Mirrors[:1], "saved, and more")
	c.applyToNodes(c.PauseNode, "mds0")
	c.applyToNodes(c.KillNode, slices.Concat(others, servers)...)
	c.applyToNodes(c.ResumeNode, "mds0")
	c.startNodes(servers...)
	c.applyToNodes(c.KillNode, servers...)
	c.startNodes(servers...)
	c.startNodes(others...)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "Linux NFSv4.2 writer"))
	content, err := c.client.ReadFile(c.newContext(), "file")
	require.NoError(t, err)
	require.Contains(t, []string{"saved", "saved, and more"}, string(content))
}

func (c *cluster) requireOnlyRestartedMirrorIsServed(file *harness.ScriptedFile, servers []string) {
	c.flushAsLinux(file.Mirrors, "saved")
	c.setServerState(servers[0], admin.ServerMaintenance)
	c.applyToNodes(c.KillNode, servers...)
	file.ReturnLayoutWithStatistics(5, 5)
	file.Close()
	c.startNodes(servers[1])
	c.requireReadable(contentByPath{"file": []byte("saved")})
}

func TestOnlyRestartedMirrorOfLinuxWriterIsServed(t *testing.T) {
	runWithFewServers(t, func(c *cluster) {
		c.requireOnlyRestartedMirrorIsServed(c.createWitnessedLinuxFile())
	})
}

func TestOnlyMirrorOfLinuxWriterIsNotServedFromOldDisk(t *testing.T) {
	runWithFewServers(t, func(c *cluster) {
		file, servers := c.createWitnessedLinuxFile()
		image := c.copyDisk(servers[1])
		c.flushAsLinux(file.Mirrors, "saved")
		c.applyToNodes(c.KillNode, servers[1], servers[0])
		c.restoreDisk(servers[1], image)
		c.startNodes(servers[1])
		require.NoError(c.t, c.Admin().EvictClient(c.newContext(), "Linux NFSv4.2 writer"))
		files := contentByPath{"file": []byte("saved")}
		c.requireUnavailable(files)
		c.startNodes(servers[0])
		c.requireIntact(files)
	})
}

func TestLinuxFlushNeedsTheMDSOrTwoWitnesses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	file, servers := c.createWitnessedLinuxFile()
	c.applyToNodes(c.PauseNode, "mds0")
	c.flushAsLinux(file.Mirrors, "saved")
	c.applyToNodes(c.KillNode, c.listOtherServers(servers)...)
	c.applyToNodes(c.ResumeNode, "mds0")
	c.flushAsLinux(file.Mirrors, "again")
}

// The witnesses of the first run are down throughout the second, whose flush the old disk lacks.
func TestOldDiskIsDetectedWhileEarlierRunIsUnchecked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 4})
	file, servers := c.createWitnessedLinuxFile()
	file.ReturnLayoutWithStatistics(5, 5)
	file.Close()
	others := c.listOtherServers(servers)
	c.applyToNodes(c.PauseNode, "mds0")
	c.applyToNodes(c.KillNode, slices.Concat(others, servers)...)
	c.applyToNodes(c.ResumeNode, "mds0")
	c.startNodes(servers...)
	harness.WaitUntil(t, "only the restarted servers are online, and they are unchecked", func() bool {
		return !slices.ContainsFunc(c.GetStatus().DataServers, func(server admin.DataServer) bool {
			return server.IsOnline != slices.Contains(servers, server.Name) || server.IsOnline && server.IsWitnessed
		})
	})

	second := c.NewScriptedLinuxClient("second writer").CreateFile("second", []byte("first"))
	image := c.copyDisk(servers[1])
	c.flushAsLinux(second.Mirrors, "saved")
	c.applyToNodes(c.KillNode, servers[1], servers[0])
	c.restoreDisk(servers[1], image)
	c.startNodes(append(others, servers[1])...)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "Linux NFSv4.2 second writer"))
	files := contentByPath{"second": []byte("saved")}
	c.requireUnavailable(files)
	c.startNodes(servers[0])
	c.requireReadable(files)
}

// The witnesses keep the sequence number of the replaced disk, which the repaired one has not reached at its restart.
func TestRepairedOldDiskIsConfirmedAfterNextRestart(t *testing.T) {
	t.Parallel()
	const lostFlushCount = 100
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	file, servers := c.createWitnessedLinuxFile()
	// The third server stays a witness, but cannot become the target of the repair.
	c.setServerState(c.listOtherServers(servers)[0], admin.ServerDraining)
	image := c.copyDisk(servers[1])
	for index := range lostFlushCount {
		c.flushAsLinux(file.Mirrors, fmt.Sprintf("%5d", index))
	}
	file.ReturnLayoutWithStatistics(5, 5)
	c.WaitUntilVerified()
	c.applyToNodes(c.KillNode, servers[1])
	c.restoreDisk(servers[1], image)
	c.startNodes(servers[1])
	c.requireIntact(contentByPath{"file": fmt.Appendf(nil, "%5d", lostFlushCount-1)})
	harness.WaitUntil(t, "the old disk is checked", func() bool { return c.getServerStatus(servers[1]).IsWitnessed })
	require.ElementsMatch(t, servers, c.listMirrorServers("file"))

	file.GetLayout()
	c.requireOnlyRestartedMirrorIsServed(file, servers)
}

// The witnesses record the flush, and return after the dead server timeout.
func TestLateWitnessesConfirmOnlyIntactDisk(t *testing.T) {
	t.Parallel()
	for name, isDiskOld := range map[string]bool{"intact disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 4, DeadServerTimeout: time.Second})
			file, servers := c.createWitnessedLinuxFile()
			others := c.listOtherServers(servers)
			c.applyToNodes(c.PauseNode, "mds0")
			image := c.copyDisk(servers[0])
			c.flushAsLinux(file.Mirrors, "saved")
			c.applyToNodes(c.KillNode, slices.Concat(others, servers)...)
			if isDiskOld {
				c.restoreDisk(servers[0], image)
			}
			c.applyToNodes(c.ResumeNode, "mds0")
			c.startNodes(servers[0])
			require.NoError(t, c.Admin().EvictClient(c.newContext(), "Linux NFSv4.2 writer"))
			harness.WaitUntil(t, "status offers accept-unsaved and names the missing witnesses", func() bool {
				reasons := fmt.Sprint(c.GetStatus().BlockedRepairs)
				// A slow flush also sends its sequence number to the paused MDS, which then detects the old disk itself.
				isMirrorLost := isDiskOld && strings.Contains(reasons, "no reachable mirror")
				return isMirrorLost || strings.Contains(reasons, "accept-unsaved") && strings.Contains(reasons, "sequence witnesses")
			})

			c.startNodes(others...)
			files := contentByPath{"file": []byte("saved")}
			if isDiskOld {
				harness.WaitUntil(t, "the old disk is checked", func() bool { return c.getServerStatus(servers[0]).IsWitnessed })
				c.requireUnavailable(files)
				c.startNodes(servers[1])
			}
			c.requireReadable(files)
		})
	}
}
