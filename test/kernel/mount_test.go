package kernel

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/verify"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20

	// defaultMountOptions adds nothing to the version and the port.
	defaultMountOptions = "defaults"
	// mountOptions shows another host's new names at once.
	mountOptions = "lookupcache=positive"

	waitTimeout           = 2 * time.Minute
	pollInterval          = 50 * time.Millisecond
	failureTraceLineCount = 60
)

// mount is a cluster that a guest has mounted. A method without an error result
// fails the test instead, so it must be called from the test's goroutine.
type mount struct {
	t         *testing.T
	guest     *guest
	cluster   *clustertest.Cluster
	directory string
}

// startCluster starts a cluster with the export rule for the guest's data path.
func (g *guest) startCluster(t *testing.T, options clustertest.Options) *clustertest.Cluster {
	t.Helper()
	options.DeclaresLinuxSync = !g.version.isRelayed
	return clustertest.Start(t, options)
}

// mountNewCluster starts a cluster and mounts it.
func (g *guest) mountNewCluster(t *testing.T, options clustertest.Options) *mount {
	t.Helper()
	cluster := g.startCluster(t, options)
	return g.mountCluster(t, cluster, cluster.MDSAddresses()[0])
}

func (g *guest) mountCluster(t *testing.T, cluster *clustertest.Cluster, address string) *mount {
	t.Helper()
	return g.mountWithOptions(t, cluster, address, mountOptions)
}

// mountWithOptions mounts cluster through the member at address until the test ends, and clears the trace.
func (g *guest) mountWithOptions(t *testing.T, cluster *clustertest.Cluster, address, options string) *mount {
	t.Helper()
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	m := &mount{t: t, guest: g, cluster: cluster, directory: "/run/mount-" + port}
	_, err = g.runScript("/", fmt.Sprintf("mkdir -p %[1]s; mount -t nfs -o vers=%s,port=%s,%s %s:/ %[1]s",
		m.directory, g.version.protocol, port, options, host))
	require.NoError(t, err)
	g.clearTrace(t)
	t.Cleanup(m.unmount)
	return m
}

func (m *mount) unmount() {
	switch {
	case m.guest.stopped.Err() != nil:
	case m.t.Failed():
		// An open file on a hard mount without a server would block the later subtests.
		defer m.guest.kill()
		events := m.guest.readTrace(m.t)
		m.t.Logf("end of the trace:\n%s", strings.Join(events[max(0, len(events)-failureTraceLineCount):], "\n"))
		stacks, err := m.guest.call("ReadStacks", Request{})
		m.t.Logf("kernel stacks inside NFS (error: %v):\n%s", err, stacks.Data)
	default:
		_, err := m.guest.runScript("/", "umount "+m.directory)
		require.NoError(m.t, err)
	}
}

// runScript runs script in the root of the mount and returns its output.
func (m *mount) runScript(script string) string {
	m.t.Helper()
	output, err := m.guest.runScript(m.directory, script)
	require.NoError(m.t, err, "script:\n%s", script)
	return output
}

func (m *mount) openFile(name string, flags int) guestFile {
	m.t.Helper()
	if flags&unix.O_ACCMODE == unix.O_RDWR && !m.guest.version.isRelayed {
		// Such a descriptor uses layouts only if a write-only one has preceded it.
		first := m.openFile(name, flags&^unix.O_ACCMODE|unix.O_WRONLY)
		defer func() { require.NoError(m.t, first.Close()) }()
		flags &^= unix.O_CREAT | unix.O_EXCL | unix.O_TRUNC
	}
	reply, err := m.guest.call("Open", Request{Path: path.Join(m.directory, name), Flags: flags})
	require.NoError(m.t, err, "open %s", name)
	return guestFile{guest: m.guest, descriptor: reply.Descriptor}
}

// createFile returns an open file in which data is saved.
func (m *mount) createFile(name string, data []byte) guestFile {
	m.t.Helper()
	file := m.openFile(name, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL)
	require.NoError(m.t, file.WriteAndSync(0, data))
	return file
}

func (m *mount) explainFile(name string) admin.Explanation {
	m.t.Helper()
	explanation, err := m.cluster.Admin().ExplainFile(m.t.Context(), "/"+name)
	require.NoError(m.t, err)
	return explanation
}

// waitUntilVerified returns once no write intent, verification or repair remains.
func (m *mount) waitUntilVerified() admin.Status {
	m.t.Helper()
	m.waitForStatus("every write intent has ended", func(status admin.Status) bool { return status.WriteIntentCount == 0 })
	return m.cluster.WaitUntilVerified()
}

func (m *mount) waitForStatus(description string, isExpected func(admin.Status) bool) {
	m.t.Helper()
	waitUntil(m.t, description, func() bool {
		status, err := m.cluster.Admin().GetStatus(m.t.Context())
		return err == nil && isExpected(status)
	})
}

// readMirrors returns the content of a file after checking that all its mirrors are identical.
func (m *mount) readMirrors(name string) []byte {
	m.t.Helper()
	m.waitUntilVerified()
	verifier := verify.New(nil, m.cluster.Admin())
	defer verifier.Close()
	var content []byte
	result, err := verifier.CheckFile(m.t.Context(), m.explainFile(name).File, func(offset uint64, data []byte) {
		content = append(append(content, make([]byte, int(offset)-len(content))...), data...)
	})
	require.NoError(m.t, err)
	require.Empty(m.t, result.Problems, "mirrors of %s", name)
	return append(content, make([]byte, int(result.Size)-len(content))...)
}

// requireContent checks a file on every mirror, then through the mount with an empty page cache.
func (m *mount) requireContent(name string, expected []byte) {
	m.t.Helper()
	requireEqualBytes(m.t, expected, m.readMirrors(name), "mirrors of "+name)
	m.guest.dropPageCache(m.t)
	requireEqualBytes(m.t, expected, m.guest.readFile(m.t, path.Join(m.directory, name)), name+" on the mount")
}

// verifyAllFiles requires that `mirrorfs verify` accepts the whole cluster.
func (m *mount) verifyAllFiles() {
	m.t.Helper()
	m.waitUntilVerified()
	output, err := m.cluster.RunCommand("verify", "/")
	require.NoError(m.t, err, output)
}

func requireEqualBytes(t *testing.T, expected, actual []byte, description string) {
	t.Helper()
	if bytes.Equal(expected, actual) {
		return
	}
	offset := 0
	for offset < min(len(expected), len(actual)) && expected[offset] == actual[offset] {
		offset++
	}
	t.Fatalf("%s: length %d, expected %d; first difference at offset %d", description, len(actual), len(expected), offset)
}

func generateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}

// overwriteBytes returns a copy of content with data at offset.
func overwriteBytes(content []byte, offset int, data []byte) []byte {
	result := slices.Concat(content, make([]byte, max(0, offset+len(data)-len(content))))
	copy(result[offset:], data)
	return result
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout after %s, expected that %s", waitTimeout, description)
	}
}

// startCall runs call concurrently and returns the channel of its result.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}
