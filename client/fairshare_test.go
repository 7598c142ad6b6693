package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestStreamsLeaveMemoryToASmallWrite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	network := newFaultyNetwork()
	files := cluster.NewClient(client.Options{MaxUnsavedBytes: 16 * mebibyte, DialContext: network.dial})
	small := createFile(t, files, "small")
	streams := make([]*client.File, 3)
	for index := range streams {
		streams[index] = createFile(t, files, fmt.Sprint("stream", index))
	}

	// Without commits, the streams take all the memory that they can get.
	network.setBlocked(true, cluster.MDSAddresses()...)
	for _, stream := range streams {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := stream.WriteContext(ctx, makeData(1, 16*mebibyte))
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	expected := makeData(2, 4096)
	_, err := small.WriteContext(ctx, expected)
	network.setBlocked(false, cluster.MDSAddresses()...)
	require.NoError(t, err)
	require.NoError(t, small.Close())
	requireContents(t, cluster.NewClient(client.Options{}), "small", expected)
}
