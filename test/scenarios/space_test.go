package scenarios

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// setCapacity applies to the data servers that start from now on.
func (c *cluster) setCapacity(capacityBytes uint64) {
	config := c.Config()
	config.DataServerCapacityBytes = capacityBytes
	require.NoError(c.t, c.Reconfigure(config))
}

// requireRange requires that every mirror of the file holds expected at offset.
func (c *cluster) requireRange(file object.FileID, offset uint64, expected []byte) {
	c.t.Helper()
	pool := mirrorio.NewPool(nil)
	defer pool.Close()
	set, err := c.Admin().GetMirrors(c.newContext(), file)
	require.NoError(c.t, err)
	require.Len(c.t, set.Mirrors, int(set.RequiredMirrorCount))
	for _, mirror := range set.Mirrors {
		actual := make([]byte, len(expected))
		count, err := pool.ReadMirror(c.newContext(), harness.Mirror{Address: mirror.NFSAddress, Handle: mirror.Handle}, offset, actual)
		require.NoError(c.t, err)
		harness.RequireEqualBytes(c.t, expected, actual[:count], fmt.Sprintf("offset %d on %s", offset, mirror.ServerName))
	}
}

// Scenario 8: a sparse file is repaired onto a disk that is smaller than its size.
func TestRepairKeepsHolesAndErasesTargetDataInThem(t *testing.T) {
	t.Parallel()
	const extentCount, extentSize, stride, holeOffset = 10, mebibyte, 2*gibibyte + 1000, 5 * gibibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2, DataServerCapacityBytes: 128 * mebibyte})
	file := c.NewScriptedClient("writer").OpenFile("sparse")
	file.GetLayout()
	for index := range uint64(extentCount) {
		file.SaveData((index+1)*stride, generateData(index, extentSize))
	}
	requireSparseContent := func() {
		c.WaitUntilVerified()
		for index := range uint64(extentCount) {
			c.requireRange(file.ID, (index+1)*stride-extentSize, append(make([]byte, extentSize), generateData(index, extentSize)...))
		}
		c.requireRange(file.ID, holeOffset, make([]byte, extentSize))
		require.EqualValues(t, extentCount*stride+extentSize, c.ExplainFile("sparse").Size)
	}
	for _, offset := range []uint64{holeOffset, stride - extentSize, 2 * extentCount * stride} {
		c.WriteMirrors(file.Mirrors[1:], offset, generateData(99, extentSize))
	}
	file.ReturnLayout(file.Devices[1])
	requireSparseContent()

	c.addDataServer()
	c.destroyDataServer("ds0")
	requireSparseContent()
	require.InEpsilon(t, extentCount*extentSize, c.ReadEvents().SumCopiedBytes(), 0.05, "bytes copied")
}

// Scenario 9: one mirror's disk fills during a write.
func TestFullMirrorIsReplaced(t *testing.T) {
	t.Parallel()
	const capacity = 32 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2, DataServerCapacityBytes: capacity})
	c.setCapacity(0)
	c.applyToNodes(c.KillNode, "ds1")
	c.startNodes("ds1")
	file, err := c.client.Create(c.newContext(), "file")
	require.NoError(t, err)
	content := generateData(1, 3*capacity)
	_, err = file.Write(content[:mebibyte])
	require.NoError(t, errors.Join(err, file.Sync()))
	c.addDataServer()

	_, err = file.WriteContext(c.newContext(), content[mebibyte:])
	require.NoError(t, errors.Join(err, file.CloseContext(c.newContext())))
	c.requireIntact(contentByPath{"file": content})
	require.Equal(t, []string{"ds1", "ds2"}, c.listMirrorServers("file"))
	c.waitForObjectCount("ds0", 0)
}

// Scenario 9: every disk fills.
func TestFullClusterReturnsENOSPCAndRecoversAfterDeletion(t *testing.T) {
	t.Parallel()
	const capacity = 48 * mebibyte
	for name, fileSize := range map[string]int{"small files": 3 * mebibyte, "one large file": 4 * capacity} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCapacityBytes: capacity})
			kept := generateFiles("kept", 1, 6, 100*kibibyte)
			c.saveFiles(kept)
			saved, failedPath := contentByPath{}, ""
			for index := 0; failedPath == ""; index++ {
				require.Less(t, index*fileSize, 3*capacity, "the cluster accepted more than its capacity")
				path, content := fmt.Sprint("filler", index), generateData(uint64(index), fileSize)
				if err := c.client.WriteFile(c.newContext(), path, content, 0o644); err == nil {
					saved[path] = content
				} else {
					require.ErrorIs(t, err, syscall.ENOSPC)
					failedPath = path
				}
			}
			c.requireReadable(kept)
			c.requireReadable(saved)
			harness.WaitUntil(t, "repair activity ceases", func() bool {
				eventCount := len(c.ReadEvents())
				time.Sleep(observationPeriod)
				return len(c.ReadEvents()) == eventCount
			})

			saved[failedPath] = nil
			c.applyToFiles(saved, func(ctx context.Context, path string, _ []byte) error { return c.client.Remove(ctx, path) })
			kept["after"] = generateData(99, capacity/4)
			harness.WaitUntil(t, "the freed space is usable", func() bool {
				err := c.client.WriteFile(c.newContext(), "after", kept["after"], 0o644)
				require.True(t, err == nil || errors.Is(err, syscall.ENOSPC), "write after the deletions: %v", err)
				return err == nil
			})
			c.requireIntact(kept)
		})
	}
}

// Scenario 9: no remaining server has room for one file. A copy that cannot
// finish must not take the space that other files need.
func TestRepairThatCannotFitFillsNoDisk(t *testing.T) {
	t.Parallel()
	const capacity = 32 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := contentByPath{"large": generateData(1, 2*capacity)}
	c.saveFiles(files)
	c.WaitUntilVerified()
	c.setCapacity(capacity)
	c.addDataServer()
	c.addDataServer()

	c.destroyDataServer("ds0")
	harness.WaitUntil(t, "status names the lack of a target", func() bool {
		blocked := c.GetStatus().BlockedRepairs
		return len(blocked) == 1 && strings.Contains(blocked[0].Reason, "no data server can take")
	})
	require.Zero(t, c.ReadEvents().SumCopiedBytes())
	smallFiles := generateFiles("small", 2, 8, mebibyte)
	c.saveFiles(smallFiles)
	maps.Copy(files, smallFiles)

	c.setCapacity(0)
	c.addDataServer()
	c.requireIntact(files)
}

// Scenario 9: both mirrors fill, and the only other server is too small for the file.
func TestWriterGetsENOSPCIfNoServerCanTakeItsFile(t *testing.T) {
	t.Parallel()
	const capacity = 64 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2, DataServerCapacityBytes: capacity})
	content := generateData(1, 2*capacity)
	c.saveFiles(contentByPath{"file": content[:mebibyte]})
	c.setCapacity(capacity / 2)
	c.addDataServer()
	file, err := c.client.OpenFile(c.newContext(), "file", os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteContext(c.newContext(), content)
	require.ErrorIs(t, errors.Join(err, file.CloseContext(c.newContext())), syscall.ENOSPC)
	require.Zero(t, c.getServerStatus("ds2").ObjectCount)

	require.NoError(t, c.client.Truncate(c.newContext(), "file", mebibyte))
	c.requireIntact(contentByPath{"file": content[:mebibyte]})
	harness.WaitUntil(t, "the truncate frees space", func() bool { return c.getServerStatus("ds0").FreeBytes > capacity/2 })
}
