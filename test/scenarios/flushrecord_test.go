package scenarios

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// createLinuxFile returns "file" with the content "first", and the servers of its two mirrors.
func (c *cluster) createLinuxFile() (file *harness.ScriptedFile, servers []string) {
	file = c.NewScriptedLinuxClient("writer").CreateFile("file", []byte("first"))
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

// The old disk has more writes than the other.
func TestOldDiskOverwritesNoSyncedWriteInSmallCluster(t *testing.T) {
	runWithFewServers(t, func(c *cluster) {
		file, servers := c.createLinuxFile()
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

// Both mirrors lose power twice, all other servers are lost, and a write has reached only one mirror.
func TestIntactDisksNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 4})
	file, servers := c.createLinuxFile()
	others := c.listOtherServers(servers)
	c.flushAsLinux(file.Mirrors, "saved")
	c.flushAsLinux(file.Mirrors[:1], "saved, and more")
	c.applyToNodes(c.PauseNode, "mds0")
	c.applyToNodes(c.KillNode, slices.Concat(others, servers)...)
	c.applyToNodes(c.ResumeNode, "mds0")
	c.startNodes(servers...)
	c.applyToNodes(c.KillNode, servers...)
	c.startNodes(servers...)
	for _, name := range others {
		c.setServerState(name, admin.ServerDead)
	}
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
		c.requireOnlyRestartedMirrorIsServed(c.createLinuxFile())
	})
}

func TestOnlyMirrorOfLinuxWriterIsNotServedFromOldDisk(t *testing.T) {
	runWithFewServers(t, func(c *cluster) {
		file, servers := c.createLinuxFile()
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

func TestLinuxFlushWaitsThroughMDSRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 4})
	file, _ := c.createLinuxFile()
	c.applyToNodes(c.KillNode, "mds0")
	var isMDSStarting atomic.Bool
	startResult := make(chan error, 1)
	time.AfterFunc(observationPeriod, func() {
		isMDSStarting.Store(true)
		startResult <- c.StartNode("mds0")
	})
	c.flushAsLinux(file.Mirrors, "saved")
	hasWaited := isMDSStarting.Load()
	require.NoError(t, <-startResult)
	require.True(t, hasWaited, "the flush ended while the MDS was down")
}

// The other servers are down throughout the second run, whose flush the old disk lacks.
func TestOldDiskIsDetectedAfterSecondRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 4})
	file, servers := c.createLinuxFile()
	file.ReturnLayoutWithStatistics(5, 5)
	file.Close()
	others := c.listOtherServers(servers)
	c.applyToNodes(c.PauseNode, "mds0")
	c.applyToNodes(c.KillNode, slices.Concat(others, servers)...)
	c.applyToNodes(c.ResumeNode, "mds0")
	c.startNodes(servers...)
	harness.WaitUntil(t, "only the restarted servers are online", func() bool {
		return !slices.ContainsFunc(c.GetStatus().DataServers, func(server admin.DataServer) bool {
			return server.IsOnline != slices.Contains(servers, server.Name)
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

// At its restart, the repaired disk has not reached the sequence number of the replaced one.
func TestRepairedOldDiskIsConfirmedAfterNextRestart(t *testing.T) {
	t.Parallel()
	const lostFlushCount = 100
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	file, servers := c.createLinuxFile()
	// The third server cannot become the target of the repair.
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
	require.ElementsMatch(t, servers, c.listMirrorServers("file"))

	file.GetLayout()
	c.requireOnlyRestartedMirrorIsServed(file, servers)
}

// All other servers stay down beyond the dead server timeout.
func TestOnlyIntactDiskServesAfterTimeoutOfOtherServers(t *testing.T) {
	t.Parallel()
	for name, isDiskOld := range map[string]bool{"intact disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 4, DeadServerTimeout: time.Second})
			file, servers := c.createLinuxFile()
			others := c.listOtherServers(servers)
			image := c.copyDisk(servers[0])
			c.flushAsLinux(file.Mirrors, "saved")
			c.applyToNodes(c.PauseNode, "mds0")
			c.applyToNodes(c.KillNode, slices.Concat(others, servers)...)
			if isDiskOld {
				c.restoreDisk(servers[0], image)
			}
			c.applyToNodes(c.ResumeNode, "mds0")
			c.startNodes(servers[0])
			require.NoError(t, c.Admin().EvictClient(c.newContext(), "Linux NFSv4.2 writer"))
			harness.WaitUntil(t, "the other mirror has timed out", func() bool { return c.getServerStatus(servers[1]).IsTimedOut })
			c.startNodes(others...)
			files := contentByPath{"file": []byte("saved")}
			if isDiskOld {
				c.requireUnavailable(files)
				c.startNodes(servers[1])
			}
			c.requireReadable(files)
		})
	}
}
