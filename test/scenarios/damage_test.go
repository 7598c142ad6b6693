package scenarios

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// requireDamagedBlock reads one block from the file's mirror on the named server, which thereby learns of its damage.
func (c *cluster) requireDamagedBlock(name, path string, offset uint64) {
	c.t.Helper()
	pool := mirrorio.NewPool(nil)
	defer pool.Close()
	set, err := c.Admin().GetMirrors(c.newContext(), c.getFileID(path))
	require.NoError(c.t, err)
	for _, mirror := range set.Mirrors {
		if mirror.ServerName == name {
			_, err = pool.ReadMirror(c.newContext(), harness.Mirror{Address: mirror.NFSAddress, Handle: mirror.Handle}, offset, make([]byte, object.BlockSize))
		}
	}
	require.ErrorIs(c.t, err, nfs3.ErrIO)
}

// zeroSegmentRange zeroes a segment of the named server from firstBlock to lastBlock, frame headers included.
func (c *cluster) zeroSegmentRange(name string, firstBlock, lastBlock []byte) {
	c.t.Helper()
	c.patchSegment(name, func(segment []byte) (offset int, patch []byte) {
		if start, end := bytes.Index(segment, firstBlock), bytes.Index(segment, lastBlock); start >= 0 && end > start {
			return start, make([]byte, end+len(lastBlock)-start)
		}
		return -1, nil
	})
}

// corruptBlock inverts one byte of the first stored copy of block on the named server.
func (c *cluster) corruptBlock(name string, block []byte) {
	c.t.Helper()
	c.patchSegment(name, func(segment []byte) (offset int, patch []byte) {
		return bytes.Index(segment, block), []byte{^block[0]}
	})
}

// patchSegment changes the first segment of the named server for which findPatch returns an offset other than -1.
func (c *cluster) patchSegment(name string, findPatch func(segment []byte) (offset int, patch []byte)) {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(c.getNode(name).Directory, "segments", "*"))
	require.NoError(c.t, err)
	for _, path := range paths {
		segment, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if offset, patch := findPatch(segment); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
			require.NoError(c.t, err)
			_, err = file.WriteAt(patch, int64(offset))
			require.NoError(c.t, errors.Join(err, file.Close()))
			return
		}
	}
	c.t.Fatalf("no segment of %s holds the blocks", name)
}

func TestOneDamagedBlockLeadsToRepairOfItsWholeSegment(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := contentByPath{"read": generateData(1, 3*mebibyte), "neighbor": generateData(2, 100*kibibyte)}
	c.saveFiles(contentByPath{"read": files["read"]})
	c.saveFiles(contentByPath{"neighbor": files["neighbor"]})
	c.WaitUntilVerified()
	c.zeroSegmentRange("ds0", files["read"][:object.BlockSize], files["neighbor"][:object.BlockSize])

	c.requireDamagedBlock("ds0", "read", 0)
	harness.WaitUntil(t, "both files have evidence", func() bool {
		return len(c.ExplainFile("read").History) > 0 && len(c.ExplainFile("neighbor").History) > 0
	})
	c.WaitUntilVerified()
	c.destroyDataServer("ds1")
	c.requireReadable(files)
}

func TestMirrorsWithUnreadDamageInDifferentBlocksRepairEachOther(t *testing.T) {
	t.Parallel()
	// This capacity makes the segments smaller than the file, so no neighbor scrub finds the last blocks.
	c := startCluster(t, clustertest.Options{DataServerCount: 2, DataServerCapacityBytes: 64 * mebibyte})
	content := generateData(1, 16*mebibyte)
	files := contentByPath{"file": content}
	c.saveFiles(files)
	c.WaitUntilVerified()
	for offset := 0; offset < len(content); offset += 4 * mebibyte {
		c.corruptBlock("ds0", content[offset:][:object.BlockSize])
		c.corruptBlock("ds1", content[offset+mebibyte:][:object.BlockSize])
	}
	c.requireDamagedBlock("ds0", "file", 0)
	c.requireDamagedBlock("ds1", "file", mebibyte)
	harness.WaitUntil(t, "all damaged blocks are copied", func() bool { return c.ReadEvents().SumCopiedBytes() == 8*object.BlockSize })
	c.requireIntact(files)
}

func TestRepairResumesOnceLinuxHasOverwrittenDamage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := contentByPath{"file": generateData(1, 64*object.BlockSize)}
	c.saveFiles(files)
	c.WaitUntilVerified()
	for _, server := range []string{"ds0", "ds1"} {
		c.corruptBlock(server, files["file"][:object.BlockSize])
	}
	for _, server := range []string{"ds0", "ds1"} {
		c.requireDamagedBlock(server, "file", 0)
	}
	harness.WaitUntil(t, "the repair is blocked", func() bool { return len(c.GetStatus().BlockedRepairs) > 0 })
	writer := c.NewScriptedLinuxClient("writer").OpenFile("file")
	writer.GetLayout()
	for _, mirror := range writer.Mirrors {
		c.WriteAsLinux(mirror, 0, files["file"][:object.BlockSize])
	}
	finishLinuxFlush(c.Cluster, writer)
	// The queue of blocked repairs is scanned once a minute.
	for deadline := time.Now().Add(4 * time.Minute); !writer.IsLayoutRecalled(); time.Sleep(time.Second) {
		require.True(t, time.Now().Before(deadline), "the repair stays blocked")
	}
	writer.ReturnLayoutWithStatistics(object.BlockSize, object.BlockSize)
	writer.Close()
	c.WaitUntilVerified()
	c.requireIntact(files)
}
