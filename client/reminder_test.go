package client_test

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// slowKernel is an fsclient.KernelCache that calls handleFirstPush, and keeps every push pending until isApplied is set.
type slowKernel struct {
	pushHandler
	handleFirstPush func()
	isApplied       atomic.Bool
}

func (k *slowKernel) HandlePush(context.Context, coherence.FileVersion) bool {
	k.handleFirstPush()
	return !k.isApplied.Load()
}

func TestSaveOfEvictedWriterWaitsForPendingPush(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	writer := createFile(t, cluster.NewClient(client.Options{Name: "writer"}), "file")
	var evictionErr error
	kernel := new(slowKernel)
	kernel.handleFirstPush = sync.OnceFunc(func() {
		evictionErr = cluster.Admin().EvictClient(t.Context(), "writer")
		time.AfterFunc(time.Second, func() { kernel.isApplied.Store(true) })
	})
	receiver := cluster.NewClient(client.Options{CachesDirectories: true})
	(*fsclient.Client)(receiver).SetKernelCache(kernel)
	openFile(t, receiver, "file", os.O_RDONLY)
	// Under load, the eviction can outlast the callback, after which only the lease makes a writer wait.
	require.NoError(t, (*fsclient.Client)(receiver).ExtendPushLease(t.Context(), coherence.MaxPushLeaseExtension))

	writeAt(t, writer, []byte("data"), 0)
	err := writer.Sync()
	require.True(t, err != nil || kernel.isApplied.Load(), "Sync has succeeded while its push was pending")
	kernel.handleFirstPush()
	require.NoError(t, evictionErr)
}

// The server releases the state of an evicted client only after its requests have ended.
func TestRestartKeepsPushLeaseOfEvictedMountWithRunningRequest(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	writer := createFile(t, cluster.NewClient(client.Options{}), "file")
	busyKernel := new(announcedKernel)
	busyKernel.isBusy.Store(true)
	defer busyKernel.isBusy.Store(false)
	busy, evicted := cluster.NewClient(client.Options{CachesDirectories: true}), cluster.NewClient(client.Options{CachesDirectories: true, Name: "evicted"})
	(*fsclient.Client)(busy).SetKernelCache(busyKernel)
	(*fsclient.Client)(evicted).SetKernelCache(new(announcedKernel))
	createFile(t, busy, "truncated")
	openFile(t, evicted, "file", os.O_RDONLY)
	renewalTime := time.Now()
	require.NoError(t, (*fsclient.Client)(evicted).RenewLease(t.Context()))
	go func() { _ = evicted.Truncate(t.Context(), "truncated", 1) }() // The end of the test cancels it.
	require.Eventually(t, busyKernel.hasAnnouncement.Load, waitTimeout, pollInterval)

	require.NoError(t, cluster.Admin().EvictClient(t.Context(), "evicted"))
	cluster.RestartNode("mds0")
	writeAt(t, writer, []byte("data"), 0)
	require.NoError(t, writer.Sync())
	require.GreaterOrEqual(t, time.Since(renewalTime), coherence.PushLeaseDuration)
}
