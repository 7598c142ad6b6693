package deployment

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// extractPackage packages the binary under test, and returns the root of its files.
func extractPackage(t *testing.T) string {
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip("dpkg-deb is not installed")
	}
	directory := t.TempDir()
	runProgram(t, "../../packaging/build", "--version", "1.2.3", "--binary", clustertest.GetExecutable(t), "--output", directory)
	packages, err := filepath.Glob(filepath.Join(directory, "mirrorfs_1.2.3_*.deb"))
	require.NoError(t, err)
	require.Len(t, packages, 1)
	root := filepath.Join(directory, "root")
	runProgram(t, "dpkg-deb", "--extract", packages[0], root)
	return root
}

func TestPackagedMountHelperMountsFromFstabArguments(t *testing.T) {
	t.Parallel()
	root := extractPackage(t)
	for _, path := range []string{"lib/systemd/system/mirrorfs-mds.service", "lib/systemd/system/mirrorfs-ds.service", "lib/systemd/system/mirrorfs-gateway.service",
		"lib/systemd/system/mirrorfs-witness.service",
		"share/bash-completion/completions/mirrorfs"} {
		require.FileExists(t, filepath.Join(root, "usr", path))
	}
	s := startSite(t, 1)
	s.startTwoDataServers()
	helper := filepath.Join(root, "usr/sbin/mount.mirrorfs")
	mount := func(options string) string {
		mountPoint := t.TempDir()
		runProgram(t, helper, s.nfsAddresses[0], mountPoint, "-n", "-o", options)
		t.Cleanup(func() { require.NoError(t, mountpoint.Detach(mountPoint)) })
		return mountPoint
	}
	require.NoError(t, os.WriteFile(filepath.Join(mount("rw,_netdev,nofail,max-unsaved=64MiB"), "file"), []byte("content"), 0o644))
	path := filepath.Join(mount("ro"), "file")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.ErrorIs(t, os.Remove(path), syscall.EROFS)

	script := filepath.Join(mount("noexec,exec,default_permissions,nodiratime,dev"), "script")
	require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\n"), 0o755))
	require.NoError(t, unix.Access(script, unix.X_OK))
	require.ErrorIs(t, exec.Command(filepath.Join(mount("noexec,nosuid,user=alice"), "script")).Run(), syscall.EACCES)
	if os.Geteuid() == 0 {
		for options, expectedFlag := range map[string]int64{"defaults": unix.ST_NOSUID, "suid,allow_other": 0} {
			var fileSystem unix.Statfs_t
			require.NoError(t, unix.Statfs(mount(options), &fileSystem))
			require.Equal(t, expectedFlag, fileSystem.Flags&unix.ST_NOSUID, options)
		}
	}

	deadMountPoint := t.TempDir()
	killed := exec.Command(s.executable, "mount", "--mds-address", s.nfsAddresses[0], deadMountPoint)
	require.NoError(t, killed.Start())
	t.Cleanup(func() { require.NoError(t, mountpoint.Detach(deadMountPoint)) })
	isReadable := func() bool {
		_, err := os.ReadFile(filepath.Join(deadMountPoint, "file"))
		return err == nil
	}
	waitUntil(t, "the mount is ready", isReadable)
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())
	runProgram(t, helper, s.nfsAddresses[0], deadMountPoint)
	require.True(t, isReadable(), "the helper must replace a dead mount")

	output, err := exec.Command(helper, s.nfsAddresses[0], t.TempDir(), "-o", "color=red").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "unknown flag: --color")
}

func TestPackageRemovalDisablesServicesWithoutRunningSystemd(t *testing.T) {
	t.Parallel()
	// The mock prints its arguments, and rejects --now as systemctl does without a bus.
	const mock = `systemctl() { echo "$*"; case $* in *--now*) return 1 ;; esac; }; . ../../packaging/debian/prerm`
	require.Contains(t, runProgram(t, "sh", "-c", mock, "prerm", "remove"), "disable mirrorfs-mds.service mirrorfs-ds.service mirrorfs-gateway.service mirrorfs-witness.service\n")
	require.Empty(t, runProgram(t, "sh", "-c", mock, "prerm", "upgrade"))
}

func TestServicesRestartWithoutLimit(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../../packaging/systemd/*.service")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		unitSection, serviceSection, _ := strings.Cut(string(content), "[Service]")
		require.Contains(t, unitSection, "\nStartLimitIntervalSec=0\n", path)
		require.Regexp(t, `\nRestart=(on-failure|always)\n`, serviceSection, path)
	}
}

func TestMountHelperMountsBeforeTheClusterStarts(t *testing.T) {
	t.Parallel()
	helper := filepath.Join(extractPackage(t), "usr/sbin/mount.mirrorfs")
	s := startSite(t, 1)
	s.startTwoDataServers()
	s.mustRunCommand("mkdir", "-p", "/runs, old:/42")
	s.servers[0].stop()
	source, mountPoint, abandonedMountPoint := s.nfsAddresses[0]+":/runs, old:/", t.TempDir(), t.TempDir()
	output, err := exec.Command(helper, source, mountPoint, "-o", "fg,connect-timeout=100ms").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "unreachable")

	abandoned := exec.CommandContext(s.newContext(), s.executable, "mount", "--mds-address", s.nfsAddresses[0], "--wait-for-server", "--connect-timeout=100ms", abandonedMountPoint)
	require.NoError(t, abandoned.Start())
	waitUntil(t, "the mount waits", func() bool { return mountpoint.IsMounted(abandonedMountPoint) })
	require.NoError(t, abandoned.Process.Signal(syscall.SIGTERM))
	require.NoError(t, abandoned.Wait())
	require.False(t, mountpoint.IsMounted(abandonedMountPoint))

	runProgram(t, helper, source, mountPoint, "-o", "_netdev,connect-timeout=100ms")
	t.Cleanup(func() { require.NoError(t, mountpoint.Detach(mountPoint)) })
	var listing strings.Builder
	lister := exec.CommandContext(s.newContext(), "ls", mountPoint)
	lister.Stdout = &listing
	require.NoError(t, lister.Start())
	s.startServer("mds", "--member-id", "1", "--directory", filepath.Join(s.directory, "mds1"))
	require.NoError(t, lister.Wait())
	require.Equal(t, "42\n", listing.String())
}
