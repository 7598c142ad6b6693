package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestCreatorOfReadOnlyFileWritesAfterLeaseExpiry(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{LeasePeriod: 2 * time.Second})
	network := newFaultyNetwork()
	isolated := cluster.NewClient(client.Options{DialContext: network.dial, Credentials: new(client.Credentials)})
	other := cluster.NewClient(client.Options{Credentials: new(client.Credentials)})
	userCtx := client.WithCredentials(t.Context(), client.Credentials{UID: 1001, GID: 1001})
	file, err := isolated.OpenFile(userCtx, "object", os.O_CREATE|os.O_WRONLY, 0o444)
	require.NoError(t, err)
	lock := client.Lock{Type: client.WriteLock}
	require.NoError(t, createFile(t, isolated, "locked").TryLock(t.Context(), lock))

	for _, node := range cluster.Nodes() {
		network.setBlocked(true, node.NFSAddress)
	}
	// The lock becomes free when the lease expires.
	require.NoError(t, createFile(t, other, "locked").Lock(t.Context(), lock))
	for _, node := range cluster.Nodes() {
		network.setBlocked(false, node.NFSAddress)
	}

	writeAt(t, file, []byte("content"), 0)
	require.NoError(t, file.Close())
	requireContents(t, other, "object", []byte("content"))
}
