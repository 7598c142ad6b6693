package client_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// grantHidingConnection lowers the seqid of a file's second layout grant to 1, so
// that the client is in the state that follows a discarded LAYOUTGET reply.
type grantHidingConnection struct {
	net.Conn
	hiddenCount, sentCount *atomic.Int32
}

// secondGrantPrefix is the start of a layout stateid with seqid 2.
var secondGrantPrefix = []byte{0, 0, 0, 2, 'L', 0, 0, 0}

func (c grantHidingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if index := bytes.Index(buffer[:count], secondGrantPrefix); index >= 0 {
		buffer[index+3] = 1
		c.hiddenCount.Add(1)
	}
	return count, err
}

func (c grantHidingConnection) Write(data []byte) (int, error) {
	c.sentCount.Add(int32(bytes.Count(data, secondGrantPrefix)))
	return c.Conn.Write(data)
}

// The server refuses a LAYOUTRETURN that predates a grant, and the client repeats it.
func TestReturnOlderThanAGrantIsRefusedAndRepeated(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	data := makeData(1, 1000)
	original := createFile(t, cluster.NewClient(client.Options{}), "file")
	writeAt(t, original, data, 0)
	require.NoError(t, original.Close())

	var hiddenCount, sentCount atomic.Int32
	files := cluster.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		transport, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return grantHidingConnection{Conn: transport, hiddenCount: &hiddenCount, sentCount: &sentCount}, nil
	}})
	file := openFile(t, files, "file", os.O_RDWR)
	_, err := file.ReadAt(make([]byte, len(data)), 0)
	require.NoError(t, err)
	writeAt(t, file, data, len(data))
	require.NoError(t, file.Close())

	require.EqualValues(t, 1, hiddenCount.Load(), "grants with seqid 2")
	require.NotZero(t, sentCount.Load(), "requests with seqid 2")
	requireContents(t, files, "file", bytes.Repeat(data, 2))
	require.Zero(t, cluster.WaitUntilVerified().CompletedRepairCount)
}
