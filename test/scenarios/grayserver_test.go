package scenarios

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// newClientWithoutServer returns a client on the host 127.0.0.hostNumber that cannot reach a data server, and counts its attempts.
func (c *cluster) newClientWithoutServer(hostNumber byte, name string) (*client.Client, *atomic.Int32) {
	var attemptCount atomic.Int32
	blockedAddress := c.getServerStatus(name).NFSAddress
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, hostNumber)}}
	return c.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == blockedAddress {
			attemptCount.Add(1)
			return nil, syscall.EHOSTUNREACH
		}
		return dialer.DialContext(ctx, network, address)
	}}), &attemptCount
}

// requireAvoided checks that a data server gets neither new files nor the reads of existing ones.
func (c *cluster) requireAvoided(name string, existing contentByPath) {
	reader, attemptCount := c.newClientWithoutServer(9, name)
	hasMirror := false
	for path, expected := range existing {
		actual, err := reader.ReadFile(c.newContext(), path)
		require.NoError(c.t, err)
		harness.RequireEqualBytes(c.t, expected, actual, path)
		hasMirror = hasMirror || slices.Contains(c.listMirrorServers(path), name)
	}
	require.True(c.t, hasMirror, "no existing file has a mirror on %s", name)
	require.Zero(c.t, attemptCount.Load(), "connections of a reader to %s", name)
	created := generateFiles("new", 2, 20, kibibyte)
	c.saveFiles(created)
	for path := range created {
		require.NotContains(c.t, c.listMirrorServers(path), name)
	}
}

func TestServerWithSlowLinkIsAvoidedUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	listener := c.runPartitionableServer("ds0")
	listener.bytesPerSecond.Store(mebibyte)
	existing := contentByPath{}
	for mirrorCount := 0; mirrorCount < 5; {
		path, content := fmt.Sprint("old", len(existing)), generateData(uint64(len(existing)), 4*mebibyte)
		existing[path] = content
		if c.saveFiles(contentByPath{path: content}); slices.Contains(c.listMirrorServers(path), "ds0") {
			mirrorCount++
		}
	}
	// One noisy sample or one late probe ends the sampling, and only further traffic resumes it.
	const trafficInterval = 5 * time.Second
	trafficTime := time.Now()
	harness.WaitUntil(t, "ds0 has a slow link", func() bool {
		if time.Since(trafficTime) > trafficInterval {
			c.saveFiles(generateFiles(fmt.Sprint("traffic", trafficTime.UnixNano()), 3, 4, 4*mebibyte))
			trafficTime = time.Now()
		}
		return strings.Contains(c.GetStatus().Health.String(), "data server ds0 has a slow link")
	})
	c.WaitUntilVerified()
	c.requireAvoided("ds0", existing)
	listener.bytesPerSecond.Store(0)
	c.waitForHealthText("Healthy")
}

func TestServerThatClientsCannotReachIsAvoided(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	existing := generateFiles("old", 1, 20, kibibyte)
	c.saveFiles(existing)
	for _, hostNumber := range []byte{2, 3} {
		writer, attemptCount := c.newClientWithoutServer(hostNumber, "ds0")
		for index := 0; attemptCount.Load() == 0; index++ {
			require.NoError(t, writer.WriteFile(c.newContext(), fmt.Sprint(hostNumber, "-", index), []byte("saved"), 0o644))
		}
	}
	c.waitForHealthText("data server ds0 has a blocked link")
	c.WaitUntilVerified()
	c.requireAvoided("ds0", existing)
}
