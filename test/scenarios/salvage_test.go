package scenarios

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestCopiedBlocksSurviveLossOfCompleteMirror(t *testing.T) {
	t.Parallel()
	t.Run("idle", func(t *testing.T) { checkCopiedBlocks(t, nil) })
	t.Run("overwritten", func(t *testing.T) { checkCopiedBlocks(t, []byte("new\x00bytes")) })
}

// startSlowCopy saves content as "log", and returns once a repair has copied its first block from ds1, the only complete mirror.
func startSlowCopy(t *testing.T, content []byte) (*cluster, *faultyDisk) {
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.saveFiles(contentByPath{"log": content})
	c.WaitUntilVerified()
	disk := c.attachFaultyDisk(c.addDataServer())
	disk.limitWriteRate(slowCopyBytesPerSecond)
	c.destroyDataServer("ds0")
	waitForStoredBytes(t, disk.backingDirectory, content[:kibibyte])
	return c, disk
}

// waitForStoredBytes waits until a segment of the store in directory contains data.
func waitForStoredBytes(t *testing.T, directory string, data []byte) {
	harness.WaitUntil(t, "a segment has the bytes", func() bool {
		paths, err := filepath.Glob(filepath.Join(directory, "segments", "*"))
		require.NoError(t, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			segment, _ := os.ReadFile(path) // A segment that has been renamed is found in the next poll.
			return bytes.Contains(segment, data)
		})
	})
}

func checkCopiedBlocks(t *testing.T, overwrite []byte) {
	t.Parallel()
	content := generateData(1, 128*mebibyte)
	c, disk := startSlowCopy(t, content)
	if overwrite != nil {
		file, err := c.client.OpenFile(c.newContext(), "log", os.O_WRONLY, 0)
		require.NoError(t, err)
		// The second write is in a block that has not been copied.
		for _, offset := range []int{10, len(content) - mebibyte + 10} {
			copy(content[offset:], overwrite)
			_, err = file.WriteAt(overwrite, int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
	c.destroyDataServer("ds1")
	disk.removeLimits()

	_, err := c.client.ReadFile(c.newContext(), "log")
	require.ErrorIs(t, err, syscall.EIO, "the copy has ended before the loss of its source")
	reader, err := c.client.Open(c.newContext(), "log")
	require.NoError(t, err)
	readableCount, block := 0, make([]byte, 4*kibibyte)
	for offset := 0; offset < len(content); offset += mebibyte / 2 {
		if _, err = reader.ReadAtContext(c.newContext(), block, int64(offset)); err != nil {
			require.ErrorIs(t, err, syscall.EIO)
			require.NotZero(t, offset, "offset of a lost block")
			continue
		}
		readableCount++
		require.Equal(t, content[offset:][:len(block)], block, "offset %d", offset)
	}
	t.Logf("%d blocks were readable", readableCount)
}

// generateDataWithHole returns content whose second block has only zeros.
func generateDataWithHole() []byte {
	content := generateData(1, 128*mebibyte)
	clear(content[object.BlockSize : 2*object.BlockSize])
	return content
}

// requireCopiedPrefix requires that "log" has the first two blocks of content, and has lost its end. No sampled block may be wrong.
func (c *cluster) requireCopiedPrefix(content []byte) {
	reader, err := c.client.Open(c.newContext(), "log")
	require.NoError(c.t, err)
	blocks := make([]byte, 2*object.BlockSize)
	for offset := 0; offset < len(content); offset += mebibyte {
		if _, err = reader.ReadAtContext(c.newContext(), blocks, int64(offset)); offset > 0 && err != nil {
			require.ErrorIs(c.t, err, syscall.EIO)
			continue
		}
		require.NoError(c.t, err)
		require.Equal(c.t, content[offset:][:len(blocks)], blocks, "offset %d", offset)
	}
	require.Error(c.t, err, "the copy has ended before the loss of its source")
}

func TestCopiedZerosSurviveLossOfCompleteMirror(t *testing.T) {
	t.Parallel()
	content := generateDataWithHole()
	c, disk := startSlowCopy(t, content)
	c.destroyDataServer("ds1")
	disk.removeLimits()
	c.requireCopiedPrefix(content)
	c.RestartMDS()
	c.requireCopiedPrefix(content)
}

func TestCopyIntoFormerMirrorSurvivesLossOfCompleteMirrors(t *testing.T) {
	t.Parallel()
	content := generateDataWithHole()[:64*mebibyte]
	c := startCluster(t, clustertest.Options{DataServerCount: 3, MirrorCount: 3})
	disk := c.attachFaultyDisk("ds2")
	c.saveFiles(contentByPath{"log": generateData(2, len(content))})
	c.WaitUntilVerified()
	c.applyToNodes(c.KillNode, "ds2")
	c.overwriteLog(c.client, string(content), 0)
	disk.limitWriteRate(slowCopyBytesPerSecond)
	c.startNodes("ds2")
	waitForStoredBytes(t, disk.backingDirectory, content[:kibibyte])
	c.applyToNodes(c.KillNode, "ds0", "ds1")
	disk.removeLimits()
	c.addDataServer()
	c.setServerState("ds0", admin.ServerDead)
	c.setServerState("ds1", admin.ServerDead)
	c.requireCopiedPrefix(content)
}
