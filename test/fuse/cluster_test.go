// Package fuse_test runs programs on FUSE mounts of a local cluster. Each mount
// is a separate client, and stands for a host.
//
// A child process flushes every file that it inherits before it starts. So a test
// that restarts the metadata server must keep unsaved writes out of its own process.
package fuse_test

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

type mountedCluster struct {
	*clustertest.Cluster
	t *testing.T
}

// skipOrFail skips a test that lacks a prerequisite, except in CI.
func skipOrFail(t *testing.T, err error) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("missing prerequisite: %v", err)
	}
	t.Skipf("missing prerequisite: %v", err)
}

func requireTools(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			skipOrFail(t, err)
		}
	}
}

// startCluster marks the test as parallel. The default is two mounts.
func startCluster(t *testing.T, options clustertest.Options) *mountedCluster {
	t.Helper()
	t.Parallel()
	return startSerialCluster(t, options)
}

// startSerialCluster is startCluster for a test beside which no other may run.
func startSerialCluster(t *testing.T, options clustertest.Options) *mountedCluster {
	t.Helper()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		skipOrFail(t, err)
	}
	require.NoError(t, device.Close())
	if os.Geteuid() != 0 {
		requireTools(t, "fusermount3")
	}
	options.MountCount = max(options.MountCount, 2)
	return &mountedCluster{clustertest.Start(t, options), t}
}

// startMultiUserCluster starts a cluster whose mounts every user can reach.
func startMultiUserCluster(t *testing.T) *mountedCluster {
	t.Helper()
	cluster := startCluster(t, clustertest.Options{})
	cluster.admitAllUsers()
	return cluster
}

func (c *mountedCluster) admitAllUsers() {
	c.t.Helper()
	if os.Geteuid() != 0 {
		c.t.Skip("only root can run programs as other users")
	}
	require.NoError(c.t, os.Chmod(filepath.Dir(c.Directory()), 0o755))
	require.NoError(c.t, os.Chmod(c.Directory(), 0o755))
}

func (c *mountedCluster) getPath(mountIndex int, names ...string) string {
	return filepath.Join(c.NodesOfKind(localcluster.KindMount)[mountIndex].Directory, filepath.Join(names...))
}

func (c *mountedCluster) verifyMirrors() {
	c.t.Helper()
	c.WaitUntilVerified()
	output, err := c.RunCommand("verify", "/")
	require.NoError(c.t, err, output)
}

func (c *mountedCluster) getFirstMirrorServer(path string) string {
	c.t.Helper()
	explanation, err := c.Admin().ExplainFile(c.t.Context(), path)
	require.NoError(c.t, err)
	require.NotEmpty(c.t, explanation.Mirrors)
	return explanation.Mirrors[0].ServerName
}

// replaceMirror puts the server of one of path's mirrors into state, and waits
// until its files are mirrored elsewhere. A dead server is killed first.
func (c *mountedCluster) replaceMirror(path string, state admin.ServerState) {
	c.t.Helper()
	c.WaitUntilVerified()
	serverName := c.getFirstMirrorServer(path)
	if state == admin.ServerDead {
		require.NoError(c.t, c.KillNode(serverName))
	}
	require.NoError(c.t, c.Admin().SetServerState(c.t.Context(), serverName, state))
	waitUntil(c.t, "the mirror on "+serverName+" is replaced", func() bool {
		explanation, err := c.Admin().ExplainFile(c.t.Context(), path)
		require.NoError(c.t, err)
		for _, mirror := range explanation.Mirrors {
			if mirror.ServerName == serverName {
				return false
			}
		}
		return true
	})
	c.verifyMirrors()
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func generateData(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func openFile(t *testing.T, path string, flag int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flag, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func statFile(t *testing.T, path string) *syscall.Stat_t {
	t.Helper()
	var status syscall.Stat_t
	require.NoError(t, syscall.Lstat(path, &status), path)
	return &status
}

func mapFile(t *testing.T, file *os.File, size, protection int) []byte {
	t.Helper()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, size, protection, syscall.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Munmap(mapping) })
	return mapping
}

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v:\n%s", name, arguments, output)
	return string(output)
}

// program is a running process group. It is killed at the end of the test.
type program struct {
	*exec.Cmd
	t             *testing.T
	output        *bufio.Scanner
	standardError strings.Builder
}

func startProgram(t *testing.T, name string, arguments ...string) *program {
	t.Helper()
	started := &program{Cmd: exec.Command(name, arguments...), t: t}
	started.SysProcAttr, started.Stderr = &syscall.SysProcAttr{Setpgid: true}, &started.standardError
	pipe, err := started.StdoutPipe()
	require.NoError(t, err)
	started.output = bufio.NewScanner(pipe)
	require.NoError(t, started.Start())
	t.Cleanup(started.kill)
	return started
}

func (p *program) sendSignal(signal syscall.Signal) {
	require.NoError(p.t, syscall.Kill(-p.Process.Pid, signal))
}

func (p *program) kill() {
	if p.ProcessState == nil {
		p.sendSignal(syscall.SIGKILL)
		_ = p.Wait()
	}
}

func (p *program) waitForLine(expected string) {
	p.t.Helper()
	for p.output.Scan() {
		if p.output.Text() == expected {
			return
		}
	}
	p.t.Fatalf("%s ended without the line %q: %v", p.Path, expected, p.waitForExit())
}

func (p *program) waitForExit() error {
	if err := p.Wait(); err != nil {
		return fmt.Errorf("%w: %s", err, p.standardError.String())
	}
	return nil
}
