package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
	waitUntil(t, "the lost disk stays stopped", func() bool { return strings.Contains(host.readLog(), "stays stopped") })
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
