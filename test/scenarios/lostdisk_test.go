package scenarios

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Scenario 3: a data server returns at the same address with an empty disk.
func TestWipedDiskIsOnlyARepairTarget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := generateFiles("idle", 1, 20, 100*kibibyte)
	c.saveFiles(files)
	writers := c.startWriters(3)

	c.DestroyNode("ds0")
	c.applyToNodes(c.KillNode, "ds1")
	c.startNodes("ds0")
	c.requireUnavailable(files)
	c.startNodes("ds1")
	writers.waitForSaves(10)
	c.requireIntact(writers.finish(files))
}

// Scenario 3: the directory of a running data server is deleted. Its open
// descriptors keep working, but what it acknowledges is on no disk.
func TestServerWhoseDirectoryIsDeletedStops(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"directory": "", "contents": "*", "segments": "segments/*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2, DeadServerTimeout: time.Second})
			files := generateFiles("idle", 1, 20, 100*kibibyte)
			c.saveFiles(files)
			c.requireIntact(files)
			writers := c.startWriters(1)
			c.addDataServer()

			paths, err := filepath.Glob(filepath.Join(c.getNode("ds0").Directory, pattern))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, os.RemoveAll(path))
			}
			harness.WaitUntil(t, "ds0 stops", func() bool { return c.isStopped("ds0") })
			c.requireReadable(files)
			writers.waitForSaves(10)
			harness.WaitUntil(t, "ds0 counts as dead", func() bool { return c.getServerStatus("ds0").State == admin.ServerDead })
			c.requireIntact(writers.finish(files))
		})
	}
}

// Scenario 3: a data server returns with an old image of its disk.
func TestOldDiskImageIsOnlyARepairTarget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	const size = 100 * kibibyte
	files := contentByPath{}
	for seed, path := range []string{"unchanged", "overwritten", "truncated", "deleted"} {
		files[path] = generateData(uint64(seed), size)
	}
	c.saveFiles(files)
	c.WaitUntilVerified()
	writers := c.startWriters(3)
	image := c.copyDisk("ds0")

	changed := contentByPath{"created": generateData(5, size), "overwritten": generateData(6, size), "truncated": files["truncated"][:1000]}
	c.saveFiles(contentByPath{"created": changed["created"]})
	overwritten, err := c.client.OpenFile(c.newContext(), "overwritten", os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = overwritten.Write(changed["overwritten"])
	require.NoError(t, errors.Join(err, overwritten.Close()))
	require.NoError(t, c.client.Truncate(c.newContext(), "truncated", 1000))
	require.NoError(t, c.client.Remove(c.newContext(), "deleted"))
	delete(files, "deleted")
	maps.Copy(files, changed)
	writers.waitForSaves(20)

	c.applyToNodes(c.KillNode, "ds0", "ds1")
	c.restoreDisk("ds0", image)
	c.startNodes("ds0")
	c.requireUnavailable(contentByPath{"created": nil, "overwritten": nil, writers[0].path: nil})
	c.startNodes("ds1")
	writers.waitForSaves(10)
	c.requireIntact(writers.finish(files))
	c.waitForObjectCount("ds0", len(files))
}

// A rollback by a few writes can come before the MDS has seen their sequence numbers.
func TestRollbackThatTheMDSCannotSeeLosesNoSavedWrite(t *testing.T) {
	t.Parallel()
	for mirrorIndex := range 2 {
		t.Run(fmt.Sprintf("mirror %d", mirrorIndex), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{})
			scripted := c.NewScriptedClient("writer")
			file := scripted.CreateFile("file", generateData(1, 100*kibibyte))
			server := c.FindDataServer(file.Mirrors[mirrorIndex].Address).Name
			c.applyToNodes(c.PauseNode, "mds0")
			image := c.copyDisk(server)
			c.applyToNodes(c.ResumeNode, "mds0")
			saved := generateData(2, 100*kibibyte)
			file.SaveData(0, saved)
			c.applyToNodes(c.KillNode, "mds0", server)
			c.restoreDisk(server, image)
			c.startNodes(server, "mds0")

			c.requireReadable(contentByPath{"file": saved})
			scripted.Connect()
			file.ReclaimOpen()
			scripted.CompleteReclaim()
			file.Close()
			c.requireIntact(contentByPath{"file": saved})
		})
	}
}

func TestSilentCorruptionIsNeverReadAndIsRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := generateFiles("file", 1, 3, 4*mebibyte)
	c.saveFiles(files)
	c.WaitUntilVerified()
	getBlock := func(path string, offset int) []byte { return files[path][offset:][:object.BlockSize] }
	// The mirrors of the first file are damaged in different blocks, and those of the last in the same one.
	c.corruptBlock("ds0", getBlock("file00000", mebibyte))
	c.corruptBlock("ds1", getBlock("file00000", mebibyte+object.BlockSize))
	c.corruptBlock("ds0", getBlock("file00001", 0))
	c.corruptBlock("ds0", getBlock("file00002", 0))
	c.corruptBlock("ds1", getBlock("file00002", 0))

	_, err := c.client.ReadFile(c.newContext(), "file00002")
	require.ErrorIs(t, err, syscall.EIO)
	require.NoError(t, c.client.Remove(c.newContext(), "file00002"))
	delete(files, "file00002")
	c.requireReadable(files)
	harness.WaitUntil(t, "every mirror is readable", func() bool {
		_, err := c.RunCommand("verify", "/")
		return err == nil
	})
	c.requireIntact(files)
}

// Scenario 14: the MDS starts from an old image or an empty directory.
func TestOutdatedMDSRefusesToServeAndDeletesNothing(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                       string
		isEmpty, areServersStopped bool
	}{
		{name: "old image"},
		{name: "old image before the data servers", areServersStopped: true},
		{name: "empty directory", isEmpty: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{})
			dataServers := []string{"ds0", "ds1", "ds2"}
			files := generateFiles("old", 1, 10, 100*kibibyte)
			c.saveFiles(files)
			c.WaitUntilVerified()
			oldImage := t.TempDir()
			if !testCase.isEmpty {
				oldImage = c.copyDisk("mds0")
			}
			newFiles := generateFiles("new", 2, 10, 100*kibibyte)
			c.saveFiles(newFiles)
			maps.Copy(files, newFiles)
			c.requireIntact(files)
			// A data server stores the MDS's log position within a second of each probe.
			time.Sleep(observationPeriod)

			c.applyToNodes(c.KillNode, "mds0")
			currentImage := c.copyDisk("mds0")
			c.restoreDisk("mds0", oldImage)
			if testCase.areServersStopped {
				c.applyToNodes(c.KillNode, dataServers...)
			}
			// The process may exit before or after it listens.
			_ = c.StartNode("mds0")
			ctx, cancel := context.WithTimeout(t.Context(), observationPeriod)
			defer cancel()
			removeError := c.client.Remove(ctx, "old00000")
			c.client.Abort()
			if testCase.areServersStopped {
				c.applyToNodes(c.StartNode, dataServers...)
			}
			require.ErrorIs(t, removeError, context.DeadlineExceeded, "the outdated MDS answered a client")
			harness.WaitUntil(t, "the MDS stops", func() bool { return c.isStopped("mds0") })
			require.Contains(t, c.getNode("mds0").ReadLogTail(5), "older than the data servers")

			c.restoreDisk("mds0", currentImage)
			c.startNodes("mds0")
			c.client = c.NewClient(client.Options{Name: "observer"})
			c.requireIntact(files)
		})
	}
}

func TestFileDamagedOnEveryMirrorIsAtRisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	content := generateData(1, mebibyte)
	c.saveFiles(contentByPath{"file": content})
	c.WaitUntilVerified()
	c.corruptBlock("ds0", content[:object.BlockSize])
	c.corruptBlock("ds1", content[:object.BlockSize])
	_, err := c.client.ReadFile(c.newContext(), "file")
	require.ErrorIs(t, err, syscall.EIO)
	harness.WaitUntil(t, "the file is at risk", func() bool { return c.GetStatus().Repair.AtRiskFileCount == 1 })
}
