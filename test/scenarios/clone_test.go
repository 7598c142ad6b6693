package scenarios

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func (c *cluster) cloneFile(files *client.Client, sourcePath, targetPath string) error {
	c.t.Helper()
	ctx := c.newContext()
	source, err := files.OpenFile(ctx, sourcePath, os.O_RDONLY, 0)
	require.NoError(c.t, err)
	target, err := files.OpenFile(ctx, targetPath, os.O_CREATE|os.O_WRONLY, 0o644)
	require.NoError(c.t, err)
	_, err = target.CloneFrom(ctx, source)
	require.NoError(c.t, source.Close())
	require.NoError(c.t, target.Close())
	return err
}

func (c *cluster) waitForLiveBytes(expected int, names ...string) {
	c.t.Helper()
	for _, name := range names {
		harness.WaitUntil(c.t, name+" has the expected live bytes", func() bool { return c.getServerStatus(name).LiveBytes == uint64(expected) })
	}
}

func TestClonesShareBlocksThroughARepair(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	content, patch := generateData(1, 8*mebibyte), generateData(2, object.BlockSize)
	c.saveFiles(contentByPath{"source": content})
	require.NoError(t, c.cloneFile(c.client, "source", "first"))
	require.NoError(t, c.cloneFile(c.client, "first", "second"))
	file, err := c.client.OpenFile(c.newContext(), "source", os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.Write(patch)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	files := contentByPath{"source": slices.Concat(patch, content[len(patch):]), "first": content, "second": content}
	c.requireIntact(files)
	require.Zero(t, c.ReadEvents().SumCopiedBytes())
	c.waitForLiveBytes(len(content)+len(patch), "ds0", "ds1")

	c.addDataServer()
	c.addDataServer()
	c.destroyDataServer("ds0")
	c.applyToNodes(c.KillNode, "mds0")
	c.applyToNodes(c.StartNode, "mds0")
	c.requireIntact(files)
	servers := c.listMirrorServers("source")
	for path := range files {
		require.Equal(t, servers, c.listMirrorServers(path))
	}
	c.waitForLiveBytes(len(content)+len(patch), servers...)
	c.saveFiles(contentByPath{"source": nil, "first": nil, "second": nil})
	c.waitForLiveBytes(0, servers...)
}

func TestCloneOfAnOpenFileHasOnlyItsSavedSize(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	saved, tail := generateData(1, 10_000), generateData(2, 5000)
	file := c.NewScriptedClient("writer").OpenFile("source")
	file.GetLayout()
	file.SaveData(0, saved)
	c.WriteMirrors(file.Mirrors[1:], uint64(len(saved)), tail)
	require.NoError(t, c.cloneFile(c.client, "source", "clone"))
	require.ErrorIs(t, c.cloneFile(c.client, "source", "clone"), syscall.EXDEV, "the target is not empty")

	c.WriteMirrors(file.Mirrors[1:], 0, tail)
	require.ErrorIs(t, c.cloneFile(c.client, "source", "refused"), syscall.EXDEV, "the mirrors differ")
	// The writer has been neither recalled nor fenced.
	file.SaveData(0, slices.Concat(tail, saved))
	file.ReturnLayout()
	c.requireIntact(contentByPath{"source": slices.Concat(tail, saved), "clone": saved, "refused": nil})
}

func TestCloneWithOneMirrorLeavesTheTargetEmpty(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	content := generateData(1, mebibyte)
	c.saveFiles(contentByPath{"source": content})
	c.WaitUntilVerified()
	offline := c.listMirrorServers("source")[0]
	c.applyToNodes(c.KillNode, offline)
	require.ErrorIs(t, c.cloneFile(c.client, "source", "clone"), syscall.EXDEV)
	c.startNodes(offline)
	c.requireIntact(contentByPath{"source": content, "clone": nil})
	c.saveFiles(contentByPath{"source": nil})
	c.waitForLiveBytes(0, "ds0", "ds1", "ds2")
}
