package client_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// writeHandlePrefix is the encoded length of a filehandle, and the first byte of a read-write one.
var writeHandlePrefix = []byte{0, 0, 0, filehandle.Size, 0x12}

// expiringConnection invalidates the signature of its first read-write filehandle.
// A data server answers that like an expired one, with NFS3ERR_STALE.
type expiringConnection struct {
	net.Conn
	hasExpired   atomic.Bool
	expiredCount *atomic.Int32
}

func (c *expiringConnection) Write(data []byte) (int, error) {
	index := bytes.Index(data, writeHandlePrefix)
	if lastIndex := index + 4 + filehandle.Size - 1; index >= 0 && lastIndex < len(data) && !c.hasExpired.Swap(true) {
		data = bytes.Clone(data)
		data[lastIndex]++
		c.expiredCount.Add(1)
	}
	return c.Conn.Write(data)
}

func TestExpiredFilehandleCausesNoReport(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	recorder := new(traceRecorder)
	var expiredCount atomic.Int32
	files := cluster.NewClient(client.Options{
		Trace: recorder.newTrace(),
		DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, protocol, address)
			if err != nil {
				return nil, err
			}
			return &expiringConnection{Conn: connection, expiredCount: &expiredCount}, nil
		},
	})
	require.NoError(t, files.WriteFile(t.Context(), "file", []byte("data"), 0o644))
	require.EqualValues(t, 2, expiredCount.Load())
	require.Empty(t, recorder.getEvents().createdReports)
	requireContents(t, files, "file", []byte("data"))
}
