package scenarios

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Scenario 10: a disk slows down or hangs while its server answers probes.
func TestClientsLeaveASlowDisk(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*faultyDisk){
		"10 IOPS": func(disk *faultyDisk) { disk.limitOperationRate(10) },
		"hung":    func(disk *faultyDisk) { disk.isHung.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			disk := c.attachFaultyDisk("ds0")
			files := generateFiles("idle", 1, 8, mebibyte)
			c.saveFiles(files)
			c.WaitUntilVerified()
			slowAddress := c.getNode("ds0").NFSAddress
			var isWritingToSlowDisk, isReadingSlowDisk atomic.Bool
			traced := c.NewClient(client.Options{Trace: client.Trace{LayoutGranted: func(layout client.LayoutEvent) {
				if isListed := slices.Contains(layout.MirrorAddresses, slowAddress); layout.IsWritable {
					isWritingToSlowDisk.Store(isListed)
				} else {
					isReadingSlowDisk.Store(isListed)
				}
			}}})
			w := startWriter(t, traced, workload{path: "open"})
			c.addDataServer()

			slowDown(disk)
			c.requireReadable(files)
			harness.WaitUntil(t, "the writer has a layout without the slow disk", func() bool { return !isWritingToSlowDisk.Load() })
			w.waitForSaves(50)
			_, err := traced.ReadFile(c.newContext(), "idle00000")
			require.NoError(t, err)
			require.False(t, isReadingSlowDisk.Load(), "a read layout lists the slow disk")
			server := c.getServerStatus("ds0")
			require.True(t, server.IsSlow || !server.IsOnline, "status of the slow disk: %+v", server)
			require.Regexp(t, `WARN.*ds0.*sync`, c.getNode("mds0").ReadLogTail(10), "the alert")

			disk.removeLimits()
			require.NoError(t, c.WaitUntilReady(c.newContext()))
			c.requireIntact(writerGroup{w}.finish(files))
		})
	}
}

// Scenario 13: one sync fails and loses its writes, which the page cache still holds.
func TestFailedSyncIsNotTrusted(t *testing.T) {
	t.Parallel()
	for _, server := range []string{"ds0", "mds0"} {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			disk := c.attachFaultyDisk(server)
			writers := c.startWriters(3)
			for range 3 {
				disk.isNextSyncFailing.Store(true)
				harness.WaitUntil(t, server+" stops after the failed sync", func() bool { return c.isStopped(server) })
				require.Contains(t, c.getNode(server).ReadLogTail(20), syscall.EIO.Error())
				c.startNodes(server)
				writers.waitForSaves(5)
			}
			files := writers.finish(contentByPath{})
			c.WaitUntilVerified()

			c.applyToNodes(c.KillNode, server)
			disk.cutPower()
			c.startNodes(server)
			c.requireIntact(files)
		})
	}
}

func TestPowerLossOfEveryNodeLosesNoSavedWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	var disks []*faultyDisk
	for _, node := range c.Nodes() {
		disks = append(disks, c.attachFaultyDisk(node.Name))
	}
	writers, files := c.startWriters(6), contentByPath{}
	for round := range uint64(3) {
		saved := generateFiles(fmt.Sprintf("round%d-", round), round, 20, 50*kibibyte)
		c.saveFiles(saved)
		require.NoError(t, c.Kill())
		maps.Copy(files, saved)
		for _, disk := range disks {
			disk.cutPower()
		}
		require.NoError(t, c.Start(c.newContext()))
		c.requireReadable(files)
		writers.waitForSaves(5)
	}
	c.requireIntact(writers.finish(files))
}

// A disk accepts writes and fails every read. It may hold the source of an open file.
func TestUnreadableDiskCausesNoReadError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	disk := c.attachFaultyDisk("ds0")
	files := generateFiles("closed", 1, 8, mebibyte)
	c.saveFiles(files)
	scripted := c.NewScriptedClient("writer")
	var openFiles []*harness.ScriptedFile
	for path, content := range generateFiles("open", 2, 8, mebibyte) {
		files[path], openFiles = content, append(openFiles, scripted.CreateFile(path, content))
	}
	c.addDataServer()

	disk.isUnreadable.Store(true)
	c.requireReadable(files)
	c.requireReadable(files)
	for _, file := range openFiles {
		file.Close()
	}
	c.setServerState("ds0", admin.ServerDraining)
	// The server may stop at any time, because it cannot read its index either.
	c.WaitUntilVerified()
	for path := range files {
		require.NotContains(t, c.listMirrorServers(path), "ds0", path)
	}
	if err := c.KillNode("ds0"); err != nil {
		require.ErrorIs(t, err, localcluster.ErrNotRunning)
		require.Contains(t, c.getNode("ds0").ReadLogTail(50), syscall.EIO.Error(), "the reason for the stop")
	}
	disk.isUnreadable.Store(false)
	c.startNodes("ds0")
	c.waitForObjectCount("ds0", 0)
	c.requireIntact(files)
}
