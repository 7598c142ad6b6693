package scenarios

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/ds"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// partitionedListener withholds either direction of its connections, as TCP does during a partition.
type partitionedListener struct {
	net.Listener
	isInboundBlocked, isOutboundBlocked atomic.Bool
	// bytesPerSecond limits what each connection receives, unless it is zero.
	bytesPerSecond atomic.Int64
}

type partitionedConnection struct {
	net.Conn
	listener *partitionedListener
}

func (l *partitionedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return partitionedConnection{connection, l}, err
}

func (l *partitionedListener) setPartition(isInboundBlocked, isOutboundBlocked bool) {
	l.isInboundBlocked.Store(isInboundBlocked)
	l.isOutboundBlocked.Store(isOutboundBlocked)
}

func waitWhileSet(flag *atomic.Bool) {
	for flag.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (c partitionedConnection) Read(buffer []byte) (int, error) {
	defer waitWhileSet(&c.listener.isInboundBlocked)
	count, err := c.Conn.Read(buffer)
	if rate := c.listener.bytesPerSecond.Load(); rate != 0 {
		time.Sleep(time.Duration(int64(count) * int64(time.Second) / rate))
	}
	return count, err
}

func (c partitionedConnection) Write(data []byte) (int, error) {
	waitWhileSet(&c.listener.isOutboundBlocked)
	return c.Conn.Write(data)
}

// runPartitionableServer replaces a data server's process by a server in this
// process, and returns its control listener. Clients can always reach it.
func (c *cluster) runPartitionableServer(name string) *partitionedListener {
	return c.runServerWithClockSkew(name, 0)
}

func (c *cluster) runServerWithClockSkew(name string, clockSkew time.Duration) *partitionedListener {
	c.applyToNodes(c.KillNode, name)
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		return listener
	}
	controlListener := &partitionedListener{Listener: listen()}
	config := ds.Config{
		Name: name, Directory: c.getNode(name).Directory, Key: c.Key(), NFSListener: listen(), ControlListener: controlListener,
		ClockSkew: clockSkew,
		Announce: func(ctx context.Context, identity control.Identity) error {
			if controlListener.isOutboundBlocked.Load() {
				return syscall.EHOSTUNREACH
			}
			return c.Admin().Announce(ctx, identity)
		},
		ConfirmWrites: func(ctx context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
			if controlListener.isOutboundBlocked.Load() {
				return nil, syscall.EHOSTUNREACH
			}
			return c.Admin().ConfirmWrites(ctx, queries)
		},
	}
	ctx, stop := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- ds.Run(ctx, config) }()
	c.t.Cleanup(func() {
		controlListener.setPartition(false, false)
		stop()
		require.NoError(c.t, <-result)
	})
	harness.WaitUntil(c.t, name+" is admitted", func() bool {
		server := c.getServerStatus(name)
		return server.IsOnline && server.NFSAddress == config.NFSListener.Addr().String()
	})
	return controlListener
}

// The MDS loses a data server that still serves the clients' old layouts.
func TestPartitionBetweenMDSAndDataServerLosesNothing(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isInboundBlocked, isOutboundBlocked bool }{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			const size = 100 * kibibyte
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			listener := c.runPartitionableServer("ds0")
			files := generateFiles("idle", 1, 8, size)
			c.saveFiles(files)
			c.WaitUntilVerified()
			readingClient, readerByPath := c.NewClient(client.Options{}), map[string]*client.File{}
			for path := range files {
				reader, err := readingClient.Open(c.newContext(), path)
				require.NoError(t, err)
				readerByPath[path] = reader
			}
			writers := c.startWriters(3)
			c.addDataServer()

			listener.setPartition(test.isInboundBlocked, test.isOutboundBlocked)
			harness.WaitUntil(t, "the MDS has lost ds0", func() bool { return !c.getServerStatus("ds0").IsOnline })
			for index, path := range slices.Sorted(maps.Keys(files)) {
				content := generateData(uint64(index), size+index)
				writer, err := c.client.OpenFile(c.newContext(), path, syscall.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = writer.WriteContext(c.newContext(), content)
				require.NoError(t, err)
				require.NoError(t, writer.CloseContext(c.newContext()))
				files[path] = content

				_, err = readerByPath[path].GetAttributes(c.newContext())
				require.NoError(t, err)
				actual := make([]byte, len(content))
				_, err = readerByPath[path].ReadAtContext(c.newContext(), actual, 0)
				require.NoError(t, err)
				harness.RequireEqualBytes(t, content, actual, "a reader with a layout from before the partition")
			}
			writers.waitForSaves(10)
			c.RestartMDS()
			writers.waitForSaves(10)

			listener.setPartition(false, false)
			harness.WaitUntil(t, "the MDS reaches ds0", func() bool { return c.getServerStatus("ds0").IsOnline })
			writers.waitForSaves(10)
			c.requireIntact(writers.finish(files))
		})
	}
}
