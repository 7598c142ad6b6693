package fuse_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestTerminatedMountUnmountsAndSavesOpenFiles(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writer := startProgram(t, "bash", "-c", `cd "$0"; exec 3>&1 >file; printf unsaved; read -t 600 <> <(:) & echo written >&3; wait`, cluster.getPath(0))
	writer.waitForLine("written")
	status, err := cluster.GetNodeStatus("mount0")
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(status.PID, syscall.SIGTERM))
	waitUntil(t, "the mount process has exited", func() bool {
		status, err = cluster.GetNodeStatus("mount0")
		return err == nil && status.State == localcluster.NodeStopped
	})
	require.NotContains(t, readFile(t, "/proc/self/mounts"), " "+cluster.getPath(0)+" ")
	require.Equal(t, "unsaved", readFile(t, cluster.getPath(1, "file")))
	require.Zero(t, cluster.WaitUntilVerified().WriteIntentCount)
}

func TestMountOutlastsHangup(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	mountPoint := t.TempDir()
	mount := startProgram(t, "env", "--default-signal=HUP", clustertest.GetExecutable(t), "mount", "--cluster", cluster.Directory(), mountPoint)
	t.Cleanup(func() { _ = mountpoint.Detach(mountPoint) }) // Only a failure leaves the mount.
	waitUntil(t, "the mount is ready", func() bool { return mountpoint.IsMounted(mountPoint) })
	mount.sendSignal(syscall.SIGHUP)
	writeFile(t, mountPoint+"/file", "content")
	require.Equal(t, "content", readFile(t, cluster.getPath(0, "file")))
	mount.sendSignal(syscall.SIGHUP)
	mount.sendSignal(syscall.SIGTERM)
	require.NoError(t, mount.waitForExit())
}

func TestHangupEndsCopyWithoutTemporaryFile(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	source := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(source, 0o600))
	defer openFile(t, source, os.O_RDWR).Close()
	copier := startProgram(t, "env", "--default-signal=HUP", clustertest.GetExecutable(t), "cp", "--cluster", cluster.Directory(), source, "mirrorfs:/copy")
	countEntries := func() int {
		entries, err := os.ReadDir(cluster.getPath(0))
		require.NoError(t, err)
		return len(entries)
	}
	waitUntil(t, "the copy has a temporary file", func() bool { return countEntries() == 1 })
	copier.sendSignal(syscall.SIGHUP)
	require.ErrorContains(t, copier.waitForExit(), "exit status 1")
	require.Zero(t, countEntries())
}

func TestOnlyFatalSignalEndsWaitForMetadataServer(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	require.NoError(t, cluster.KillNode("mds0"))
	startCreator := func(name string) *program {
		creator := startProgram(t, "bash", "-c", `trap : USR1; echo started; : >"$0"`, cluster.getPath(0, name))
		creator.waitForLine("started")
		return creator
	}
	terminated, survivor := startCreator("terminated"), startCreator("survivor")
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		survivor.sendSignal(syscall.SIGUSR1)
	}
	terminated.sendSignal(syscall.SIGTERM)
	require.ErrorContains(t, terminated.waitForExit(), "terminated")

	require.NoError(t, cluster.StartNode("mds0"))
	require.NoError(t, survivor.waitForExit())
	require.FileExists(t, cluster.getPath(1, "survivor"))
}

// A process that exits ignores further signals, so the first one must end its wait.
func TestTerminatedWriterExitsDuringOutage(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writer := startProgram(t, "bash", "-c", `exec 3>&1 >"$0"; printf data; echo started >&3; while :; do printf data; done`, cluster.getPath(0, "file"))
	writer.waitForLine("started")
	require.NoError(t, cluster.KillNode("mds0"))
	writer.sendSignal(syscall.SIGTERM)
	restartTimer := time.AfterFunc(waitTimeout, func() { _ = cluster.StartNode("mds0") })
	require.ErrorContains(t, writer.waitForExit(), "terminated")
	require.True(t, restartTimer.Stop(), "the writer exited only after the MDS had restarted")
	require.NoError(t, cluster.StartNode("mds0"))
}

func TestFullStoreFailsWriteOrClose(t *testing.T) {
	const capacity = 64 << 20
	cluster := startCluster(t, clustertest.Options{DataServerCount: 2, DataServerCapacityBytes: capacity})
	file, block := openFile(t, cluster.getPath(0, "file"), os.O_CREATE|os.O_WRONLY), generateData(1, 1<<20)
	var err error
	for size := 0; size < 2*capacity && err == nil; size += len(block) {
		_, err = file.Write(block)
	}
	require.ErrorIs(t, file.Close(), syscall.ENOSPC)
	require.NoError(t, os.Remove(file.Name()))
}

func TestMountNamesUnusableMountPoint(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for path, expected := range map[string]string{cluster.KeyPath(): "not a directory", cluster.Directory() + "/missing": "no such file"} {
		_, err := cluster.RunCommand("mount", path)
		require.ErrorContains(t, err, expected)
		require.Greater(t, strings.Count(err.Error(), path), 1, "the message names the path")
	}
}

func TestMountCanBeKilledWhileItInvalidatesLockedPage(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can abort a FUSE connection")
	}
	cluster := startCluster(t, clustertest.Options{DataServerCount: 4}) // The chmod needs two log witnesses.
	writeFile(t, cluster.getPath(0, "file"), "content")
	explanation, err := cluster.Admin().ExplainFile(t.Context(), "/file")
	require.NoError(t, err)
	for _, mirror := range explanation.Mirrors {
		require.NoError(t, cluster.PauseNode(mirror.ServerName))
	}
	// The first cat keeps a page locked. After the chmod, the open of the second waits for that page.
	startProgram(t, "sh", "-c", `cat "$0" & sleep 0.3; chmod 600 "$0"; cat "$0" & sleep 0.3; echo blocked; wait`,
		cluster.getPath(1, "file")).waitForLine("blocked")
	require.NoError(t, cluster.KillNode("mount1"))
}
