package deployment

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	testTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

// Source addresses of clients. Members connect to each other from trustedHost,
// so a forwarded client that lost its address would gain root.
const (
	trustedHost  = "127.0.0.1"
	squashedHost = "127.0.2.1"
	readOnlyHost = "127.0.3.1"
	unlistedHost = "127.0.4.1"
	insecureHost = "127.0.5.1"
)

// site is a cluster that mirrorfs init has configured.
type site struct {
	t                  *testing.T
	executable         string
	directory, keyPath string
	nfsAddresses       []string
	adminAddresses     []string
	servers            []*server
	// host runs the servers and the operator's commands.
	host networkNamespace
}

type server struct {
	*exec.Cmd
	logPath string
	// stop ends the server, if it still runs.
	stop func()
}

// reservePort holds a port on 127.0.0.1, so no other test takes it on the members' addresses.
func reservePort(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout after %v: %s", testTimeout, description)
	}
}

// startSite runs mirrorfs init and starts the metadata server members.
func startSite(t *testing.T, memberCount int, initArguments ...string) *site {
	clustertest.AcquireSlot(t)
	s := &site{t: t, executable: clustertest.GetExecutable(t), directory: t.TempDir()}
	s.keyPath = filepath.Join(s.directory, "cluster.key")
	nfsPort, adminPort := reservePort(t), reservePort(t)
	arguments := append([]string{
		"init", s.directory, "--state-directory", s.directory, "--nfs-port", nfsPort, "--admin-port", adminPort, "--raft-port", reservePort(t),
		"--export", trustedHost + ",no-root-squash", "--export", "127.0.2.0/24", "--export", "127.0.3.0/24,ro",
		"--export", insecureHost + ",insecure",
	}, initArguments...)
	for index := range memberCount {
		host := fmt.Sprint("127.0.1.", index+1)
		arguments = append(arguments, "--mds", host)
		s.nfsAddresses = append(s.nfsAddresses, net.JoinHostPort(host, nfsPort))
		s.adminAddresses = append(s.adminAddresses, net.JoinHostPort(host, adminPort))
	}
	s.startMembers(memberCount, arguments...)
	return s
}

// startMembers runs mirrorfs with initArguments and starts the members that it has configured.
func (s *site) startMembers(memberCount int, initArguments ...string) {
	s.host.mustRun(s.t, s.executable, initArguments...)
	for index := range memberCount {
		id := strconv.Itoa(index + 1)
		s.startServer("mds", "--member-id", id, "--directory", filepath.Join(s.directory, "mds"+id))
	}
}

func (s *site) newCommand(arguments ...string) *exec.Cmd {
	return s.host.newCommand(s.executable, append(arguments, "--config", filepath.Join(s.directory, "mirrorfs.toml"))...)
}

func (s *site) runCommand(arguments ...string) (string, error) {
	output, err := s.newCommand(arguments...).CombinedOutput()
	return string(output), err
}

func (s *site) mustRunCommand(arguments ...string) {
	s.t.Helper()
	output, err := s.runCommand(arguments...)
	require.NoError(s.t, err, output)
}

func (s *site) startServer(arguments ...string) *server {
	started := &server{Cmd: s.newCommand(arguments...), logPath: filepath.Join(s.directory, fmt.Sprint(len(s.servers), ".log"))}
	log, err := os.Create(started.logPath)
	require.NoError(s.t, err)
	defer log.Close()
	started.Stderr, started.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(s.t, started.Start())
	s.servers = append(s.servers, started)
	started.stop = sync.OnceFunc(func() {
		_ = started.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
		if err := started.Wait(); err != nil || s.t.Failed() {
			s.t.Errorf("mirrorfs %v ended with %v:\n%s", arguments, err, started.readLog())
		}
	})
	s.t.Cleanup(started.stop)
	return started
}

func (s *server) readLog() string {
	content, _ := os.ReadFile(s.logPath) // The checks of the content fail without it.
	return string(content)
}

// startDataServer needs flags only because all servers of the test share one host.
func (s *site) startDataServer(name string, arguments ...string) *server {
	return s.startServer(append([]string{"ds", "--name", name, "--nfs-listen", "auto:0", "--control-listen", "auto:0"}, arguments...)...)
}

func (s *site) startTwoDataServers() {
	for _, name := range []string{"first", "second"} {
		s.startDataServer(name, "--directory", filepath.Join(s.directory, name))
	}
	s.waitForOnlineCount(2)
}

func (s *site) waitForOnlineCount(expectedCount int) (status admin.Status) {
	s.t.Helper()
	waitUntil(s.t, fmt.Sprint(expectedCount, " data servers are online"), func() bool {
		output, err := s.newCommand("status", "--json").Output()
		return err == nil && json.Unmarshal(output, &status) == nil && status.CountOnlineServers() == expectedCount
	})
	return status
}

// reloadServers returns once every server has loaded the key file again.
func (s *site) reloadServers() {
	for _, server := range s.servers {
		const message = "cluster key reloaded"
		previousCount := strings.Count(server.readLog(), message)
		require.NoError(s.t, server.Process.Signal(syscall.SIGHUP))
		waitUntil(s.t, message, func() bool { return strings.Count(server.readLog(), message) > previousCount })
	}
}

func newDialer(sourceHost string) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceHost)}}
}

func (s *site) newContext() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	s.t.Cleanup(cancel)
	return ctx
}

// connectAsRoot returns a client that connects from sourceHost with user ID 0.
func (s *site) connectAsRoot(sourceHost string, addresses ...string) *client.Client {
	files, err := client.Dial(s.newContext(), addresses, client.Options{Credentials: &client.Credentials{}, DialContext: newDialer(sourceHost).DialContext})
	require.NoError(s.t, err)
	s.t.Cleanup(files.Abort)
	return files
}

func requireContent(t *testing.T, files *client.Client, path string, expected []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	actual, err := files.ReadFile(ctx, path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "%s has %d bytes that differ from the %d expected", path, len(actual), len(expected))
}

func findDataServer(t *testing.T, status admin.Status, name string) admin.DataServer {
	index := slices.IndexFunc(status.DataServers, func(server admin.DataServer) bool { return server.Name == name })
	require.GreaterOrEqual(t, index, 0, "no data server is named %s", name)
	return status.DataServers[index]
}
