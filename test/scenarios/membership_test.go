package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func (c *cluster) waitForObjectCount(name string, expectedCount int) {
	c.t.Helper()
	harness.WaitUntil(c.t, fmt.Sprintf("%s has %d objects", name, expectedCount), func() bool {
		server := c.getServerStatus(name)
		return server.IsOnline && server.ObjectCount == uint64(expectedCount)
	})
}

func (c *cluster) getAttributes(files contentByPath) map[string]client.Attributes {
	attributesByPath := map[string]client.Attributes{}
	for path := range files {
		attributes, err := c.client.Resolve(c.newContext(), path)
		require.NoError(c.t, err)
		attributesByPath[path] = client.Attributes{FileID: attributes.FileID, Size: attributes.Size, ModifyTime: attributes.ModifyTime}
	}
	return attributesByPath
}

func TestEveryServerCanBeReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := generateFiles("idle", 1, 100, 100*kibibyte)
	c.saveFiles(files)
	c.WaitUntilVerified()
	expectedAttributes := c.getAttributes(files)
	writers := c.startWriters(3)

	// A drain with no other server must keep both mirrors.
	c.setServerState("ds0", admin.ServerDraining)
	time.Sleep(observationPeriod)
	require.GreaterOrEqual(t, c.getServerStatus("ds0").ObjectCount, uint64(len(files)))
	writers.waitForSaves(5)
	c.addDataServer()
	c.waitForObjectCount("ds0", 0)
	c.DestroyNode("ds0")

	c.addDataServer()
	c.setServerState("ds1", admin.ServerDraining)
	c.RestartMDS()
	c.waitForObjectCount("ds1", 0)
	c.DestroyNode("ds1")

	require.Equal(t, expectedAttributes, c.getAttributes(files))
	writers.waitForSaves(5)
	c.requireIntact(writers.finish(files))
}

func TestMirrorsStayInDifferentFailureDomains(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 6, FailureDomainCount: 3, DeadServerTimeout: time.Second})
	files := generateFiles("idle", 1, 100, 50*kibibyte)
	c.saveFiles(files)
	writers := c.startWriters(6)
	requireDifferentDomains := func() {
		for path := range files {
			servers := c.listMirrorServers(path)
			require.Len(t, servers, 2, path)
			require.NotEqual(t, c.getServerStatus(servers[0]).FailureDomain, c.getServerStatus(servers[1]).FailureDomain, path)
		}
	}
	requireDifferentDomains()

	// These are all servers of one domain.
	c.destroyDataServer("ds0")
	c.destroyDataServer("ds3")
	c.requireReadable(files)
	c.setServerState("ds1", admin.ServerDraining)
	c.waitForObjectCount("ds1", 0)
	c.requireIntact(writers.finish(files))
	requireDifferentDomains()
}

func TestMirrorCountOfAnOpenFileChanges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 5})
	w := startWriter(t, c.client, workload{path: "file", isTruncating: true})
	setMirrorCount := func(count int) {
		require.NoError(t, c.Admin().SetMirrorCount(c.newContext(), "file", uint32(count)))
		harness.WaitUntil(t, fmt.Sprintf("the file has %d mirrors", count), func() bool {
			explanation := c.ExplainFile("file")
			return len(explanation.Mirrors) == count && explanation.State != "repairing"
		})
		w.waitForSaves(10)
	}
	setMirrorCount(3)
	setMirrorCount(2)
	setMirrorCount(3)

	for _, server := range c.listMirrorServers("file")[:2] {
		c.destroyDataServer(server)
	}
	w.waitForSaves(10)
	c.requireIntact(contentByPath{"file": w.finish()})
}
