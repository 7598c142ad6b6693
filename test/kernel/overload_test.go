package kernel

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// stalledConn reads nothing until ctx ends.
type stalledConn struct {
	net.Conn
	ctx context.Context
}

func (c stalledConn) Read([]byte) (int, error) {
	<-c.ctx.Done()
	return 0, c.ctx.Err()
}

// exhaustReplyMemory starts clients that request size bytes of a file and receive none of them.
func exhaustReplyMemory(t *testing.T, cluster *clustertest.Cluster, path string, size int) (stopClients func()) {
	const clientCount = 80
	ctx, cancel := context.WithCancel(t.Context())
	dial := func(dialCtx context.Context, network, address string) (net.Conn, error) {
		transport, err := new(net.Dialer).DialContext(dialCtx, network, address)
		if err != nil || slices.Contains(cluster.MDSAddresses(), address) {
			return transport, err
		}
		return stalledConn{transport, ctx}, nil
	}
	var readers sync.WaitGroup
	for range clientCount {
		file, err := cluster.NewClient(client.Options{DialContext: dial}).Open(ctx, path)
		require.NoError(t, err)
		readers.Go(func() { _, _ = file.ReadAtContext(ctx, make([]byte, size), 0) }) // It ends with ctx.
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

func TestKeepalivesOfAnOverloadedServerDisturbNoIO(t *testing.T) {
	runOnVersions(t, []clientVersion{linux612V42, linux61V41}, func(t *testing.T, g *guest) {
		const name, size, keepaliveCount = "reference.fa", 8 * mebibyte, 3
		m := g.mountNewCluster(t, clustertest.Options{DataServerCount: 2})
		content := generateBytes(1, size)
		require.NoError(t, m.createFile(name, content).Close())
		m.waitUntilVerified()
		input := m.openFile(name, unix.O_RDONLY|unix.O_DIRECT)
		output := m.createFile("output.bam", content[:kibibyte])

		stopClients := exhaustReplyMemory(t, m.cluster, "/"+name, size)
		waitUntil(t, "the guest has received keepalives", func() bool {
			written := startCall(func() error { return output.WriteAndSync(0, content) })
			data, err := input.Read(0, mebibyte)
			require.NoError(t, err)
			requireEqualBytes(t, content[:mebibyte], data, name)
			require.NoError(t, <-written)
			return len(g.readTrace(t).selectEvents(unknownXIDPattern)) >= keepaliveCount
		})
		stopClients()

		events := g.readTrace(t)
		t.Logf("%d keepalives", len(events.selectEvents(unknownXIDPattern)))
		require.Empty(t, events.selectEvents(dataServerErrorPattern+"|"+fallbackPattern+"|"+disconnectionPattern))
		require.NoError(t, input.Close())
		require.NoError(t, output.Close())
		m.requireContent("output.bam", content)
		require.Zero(t, m.waitUntilVerified().CompletedRepairCount)
	})
}
