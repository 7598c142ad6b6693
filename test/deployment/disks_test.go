package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

func TestLostDiskStopsNoOtherAndIsReplacedWithoutRestart(t *testing.T) {
	t.Parallel()
	const fileCount = 20
	root := t.TempDir()
	disks := []string{filepath.Join(root, "a1"), filepath.Join(root, "a2"), filepath.Join(root, "b1")}
	for _, disk := range disks {
		require.NoError(t, os.Mkdir(disk, 0o700))
	}
	s := startSite(t, 1, "--disk", disks[0], "--disk", disks[1])
	host := s.startDataServer("a")
	s.startDataServer("b", "--disk", disks[2])
	status := s.waitForOnlineCount(3)
	lostName, intactName := "a:"+disks[0], "a:"+disks[1]
	require.Equal(t, "a", findDataServer(t, status, lostName).FailureDomain)
	intact := findDataServer(t, status, intactName)
	require.Equal(t, "a", intact.FailureDomain)
	ctx, files := s.newContext(), s.connectAsRoot(trustedHost, s.nfsAddresses...)
	for index := range fileCount {
		require.NoError(t, files.WriteFile(ctx, fmt.Sprint("/file", index), fmt.Append(nil, index), 0o644))
	}

	// The disk disappears, and its process ends as after a fatal disk error.
	match := regexp.MustCompile(`name=` + regexp.QuoteMeta(disks[0]) + ` pid=(\d+)`).FindStringSubmatch(host.readLog())
	require.NotNil(t, match)
	pid, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	require.NoError(t, os.Rename(disks[0], filepath.Join(root, "removed")))
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	waitUntil(t, "the lost disk is reported", func() bool { return strings.Contains(host.readLog(), "mount the disk") })
	require.NoDirExists(t, disks[0], "a missing disk must not be replaced by an empty directory")
	s.waitForOnlineCount(2)
	require.NoError(t, files.WriteFile(ctx, "/new", []byte("new"), 0o644))

	require.NoError(t, os.Mkdir(disks[0], 0o700))
	require.NoError(t, host.Process.Signal(syscall.SIGHUP))
	status = s.waitForOnlineCount(3)
	require.Equal(t, intact.NFSAddress, findDataServer(t, status, intactName).NFSAddress, "a restart would have changed the port")
	waitUntil(t, "every file is fully redundant", func() bool {
		_, err := s.runCommand("verify", "/")
		return err == nil
	})
	for index := range fileCount {
		requireContent(t, files, fmt.Sprint("/file", index), fmt.Append(nil, index))
	}
}

func TestOneDiskStopsAloneAndHostNameSelectsAllDisks(t *testing.T) {
	t.Parallel()
	const fileCount = 20
	disks := []string{t.TempDir(), t.TempDir()}
	s := startSite(t, 3, "--disk", disks[0], "--disk", disks[1])
	host := s.startDataServer("a")
	s.startDataServer("ab", "--disk", t.TempDir())
	s.waitForOnlineCount(3)
	files := s.connectAsRoot(trustedHost, s.nfsAddresses...)
	for index := range fileCount {
		require.NoError(t, files.WriteFile(s.newContext(), fmt.Sprint("/file", index), fmt.Append(nil, index), 0o644))
	}
	output, err := s.runCommand("ok-to-stop", "a", "--wait", "1 min")
	require.NoError(t, err, output)
	require.Contains(t, output, "Writes will wait")

	s.mustRunCommand("stop-disk", disks[0])
	require.False(t, findDataServer(t, s.waitForOnlineCount(2), "a:"+disks[0]).IsOnline)
	time.Sleep(1500 * time.Millisecond) // A failed disk would have restarted by now.
	output, err = s.runCommand("stop-disk", disks[0])
	require.Error(t, err)
	require.Contains(t, output, "no process holds")
	require.NoError(t, host.Process.Signal(syscall.SIGHUP))
	s.startDataServer("c", "--disk", t.TempDir())
	s.waitForOnlineCount(4)

	s.mustRunCommand("set-server-state", "a", "maintenance")
	for _, server := range s.waitForOnlineCount(4).DataServers {
		require.Equal(t, server.FailureDomain == "a", server.State == admin.ServerMaintenance, server.Name)
	}
	s.mustRunCommand("drain", "a", "--timeout", "1 min")
	s.mustRunCommand("ok-to-stop", "a", "ab", "--wait", "1 min")
	host.stop()
	s.waitForOnlineCount(2)
	s.mustRunCommand("remove-server", "a")
	require.Len(t, s.waitForOnlineCount(2).DataServers, 2)
	s.mustRunCommand("verify", "/")
}

func TestLateDiskStartsByItselfAndFailingDiskStaysStopped(t *testing.T) {
	t.Parallel()
	const maxFailureCount = 3
	lateDisk, failingDisk := filepath.Join(t.TempDir(), "late"), t.TempDir()
	s := startSite(t, 1, "--disk", lateDisk, "--disk", failingDisk)
	host := s.startDataServer("a")
	listProcessIDs := func(disk string) [][]string {
		return regexp.MustCompile(`name=`+regexp.QuoteMeta(disk)+` pid=(\d+)`).FindAllStringSubmatch(host.readLog(), -1)
	}
	for index := range maxFailureCount {
		waitUntil(t, "the failing disk has started", func() bool { return len(listProcessIDs(failingDisk)) > index })
		pid, err := strconv.Atoi(listProcessIDs(failingDisk)[index][1])
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	waitUntil(t, "the failing disk stays stopped", func() bool { return strings.Contains(host.readLog(), `SIGHUP" name=`+failingDisk) })
	waitUntil(t, "the late disk is tried beyond the failure limit", func() bool { return len(listProcessIDs(lateDisk)) > maxFailureCount })

	require.NoError(t, os.Mkdir(lateDisk, 0o700))
	waitUntil(t, "the late disk is online", func() bool {
		return slices.ContainsFunc(s.waitForOnlineCount(1).DataServers, func(server admin.DataServer) bool { return server.IsOnline && server.Name == "a:"+lateDisk })
	})
	require.Len(t, listProcessIDs(failingDisk), maxFailureCount)
	require.NoError(t, host.Process.Signal(syscall.SIGHUP))
	s.waitForOnlineCount(2)
}
