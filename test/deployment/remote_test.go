package deployment

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// networkNamespace is the ID of a process in that namespace, or zero for the test's own.
type networkNamespace int

// createNetworkNamespace returns a namespace that has only its loopback interface.
func createNetworkNamespace(t *testing.T) networkNamespace {
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	err := holder.Start()
	if os.IsPermission(err) {
		t.Skip("cannot create a network namespace:", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, holder.Process.Kill())
		_ = holder.Wait() // It reports the signal.
	})
	namespace := networkNamespace(holder.Process.Pid)
	namespace.mustRun(t, "ip", "link", "set", "lo", "up")
	return namespace
}

func (n networkNamespace) newCommand(program string, arguments ...string) *exec.Cmd {
	if n == 0 {
		return exec.Command(program, arguments...)
	}
	return exec.Command("nsenter", append([]string{"--net", "--target", fmt.Sprint(n), program}, arguments...)...)
}

func (n networkNamespace) mustRun(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	output, err := n.newCommand(program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", program, arguments, output)
	return string(output)
}

// addHost creates a namespace with the address subnet.2, and connects it to n at subnet.1.
func (n networkNamespace) addHost(t *testing.T, name, subnet string) networkNamespace {
	host := createNetworkNamespace(t)
	n.mustRun(t, "ip", "link", "add", name, "type", "veth", "peer", "name", name, "netns", fmt.Sprint(host))
	for index, end := range []networkNamespace{n, host} {
		end.mustRun(t, "ip", "address", "add", fmt.Sprintf("%s.%d/30", subnet, index+1), "dev", name)
		end.mustRun(t, "ip", "link", "set", name, "up")
	}
	host.mustRun(t, "ip", "route", "add", "default", "via", subnet+".1")
	return host
}

// runAsOrdinaryUser passes the executable as a descriptor, because that user may be unable to reach its path.
func (s *site) runAsOrdinaryUser(host networkNamespace, arguments ...string) (string, error) {
	executable, err := os.Open(s.executable)
	require.NoError(s.t, err)
	defer executable.Close()
	command := host.newCommand("setpriv", append([]string{"--reuid=4711", "--regid=4711", "--clear-groups", "/proc/self/fd/3"}, arguments...)...)
	command.ExtraFiles = []*os.File{executable}
	output, err := command.CombinedOutput()
	return string(output), err
}

// mountOnHost returns the mount point of a FUSE mount by root, which ends with t.
func (s *site) mountOnHost(t *testing.T, host networkNamespace, address string) string {
	mountPoint := t.TempDir()
	mount := host.newCommand(s.executable, "mount", "--mds-address", address, mountPoint)
	mount.Stderr, mount.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, mount.Start())
	t.Cleanup(func() {
		require.NoError(t, mount.Process.Signal(syscall.SIGTERM))
		require.NoError(t, mount.Wait())
	})
	waitUntil(t, "the store is mounted", func() bool {
		mounts, err := os.ReadFile("/proc/self/mounts")
		return err == nil && strings.Contains(string(mounts), mountPoint)
	})
	return mountPoint
}

// The servers cannot find the owner of a socket in another namespace, so only the source port admits a client.
func TestEveryMemberAdmitsOtherHostsByTheirSourcePort(t *testing.T) {
	t.Parallel()
	clustertest.AcquireSlot(t)
	s := &site{t: t, host: createNetworkNamespace(t), executable: clustertest.GetExecutable(t), directory: t.TempDir()}
	secure, insecure := s.host.addHost(t, "secure", "10.0.1"), s.host.addHost(t, "insecure", "10.0.2")
	unlisted := s.host.addHost(t, "unlisted", "10.0.3")
	members := []string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}
	arguments := []string{"init", s.directory, "--state-directory", s.directory, "--export", "10.0.1.2", "--export", "10.0.2.2,insecure"}
	for _, member := range members {
		s.host.mustRun(t, "ip", "address", "add", member, "dev", "lo")
		arguments = append(arguments, "--mds", member)
	}
	s.startMembers(len(members), arguments...)
	s.startTwoDataServers()
	source := filepath.Join(t.TempDir(), "source")
	require.NoError(t, os.WriteFile(source, []byte("content"), 0o644))

	for index, member := range members {
		address, name := member+":2049", "file"+strconv.Itoa(index)
		t.Run("root writes with the Go client and reads with a mount", func(t *testing.T) {
			secure.mustRun(t, s.executable, "cp", "--mds-address", address, source, "mirrorfs:/"+name)
			content, err := os.ReadFile(filepath.Join(s.mountOnHost(t, secure, address), name))
			require.NoError(t, err)
			require.Equal(t, "content", string(content))
		})
		// A refusal must not wait for this timeout.
		list := []string{"ls", "--mds-address", address, "--connect-timeout=1h", "/"}
		t.Run("ordinary user needs the option insecure", func(t *testing.T) {
			output, err := s.runAsOrdinaryUser(secure, list...)
			require.Error(t, err)
			require.Contains(t, output, client.ErrNotAdmitted.Error())
			output, err = s.runAsOrdinaryUser(insecure, list...)
			require.NoError(t, err, output)
			require.Contains(t, output, name)
		})
		t.Run("root needs an export rule", func(t *testing.T) {
			output, err := unlisted.newCommand(s.executable, list...).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), client.ErrNotAdmitted.Error())
		})
	}
}
