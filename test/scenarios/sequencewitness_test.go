package scenarios

import (
	"slices"
	"testing"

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

func (c *cluster) flushAsLinux(mirrors []harness.Mirror, content string) {
	for _, mirror := range mirrors {
		c.WriteAsLinux(mirror, 0, []byte(content))
		c.CommitAsLinux(mirror)
	}
}

// The old disk has more writes than the other, and no probe has seen the one that it lacks.
func TestOldDiskOverwritesNoSyncedWriteInSmallCluster(t *testing.T) {
	t.Parallel()
	for name, serverCount := range map[string]int{"two data servers": 2, "three data servers": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: serverCount})
			file, servers := c.createWitnessedLinuxFile()
			c.applyToNodes(c.KillNode, "mds0")
			c.flushAsLinux(file.Mirrors[:1], "one")
			c.flushAsLinux(file.Mirrors[:1], "two")
			image := c.copyDisk(servers[0])
			c.flushAsLinux(file.Mirrors, "saved")

			c.applyToNodes(c.KillNode, servers...)
			c.restoreDisk(servers[0], image)
			c.startNodes(append(servers, "mds0")...)
			require.NoError(t, c.Admin().EvictClient(c.newContext(), "Linux NFSv4.2 writer"))
			c.requireIntact(contentByPath{"file": []byte("saved")})
		})
	}
}

// restartOnlyOneMirrorOfLinuxWriter saves "saved" in "file", and returns the server that stays down.
func (c *cluster) restartOnlyOneMirrorOfLinuxWriter() (stoppedServer string) {
	file, servers := c.createWitnessedLinuxFile()
	c.flushAsLinux(file.Mirrors, "saved")
	c.setServerState(servers[0], admin.ServerMaintenance)
	c.applyToNodes(c.KillNode, servers...)
	file.ReturnLayoutWithStatistics(5, 5)
	file.Close()
	c.startNodes(servers[1])
	return servers[0]
}

func TestLinuxFlushNeedsOnlyOneOfTwoWitnesses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	file, servers := c.createWitnessedLinuxFile()
	c.applyToNodes(c.KillNode, "mds0", servers[1])
	c.flushAsLinux(file.Mirrors[:1], "saved")
}
