package client_test

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// pushHandler is an fsclient.KernelCache that takes only the changes. An error leaves one pending.
type pushHandler func(context.Context, coherence.FileVersion) error

func (h pushHandler) HandlePush(ctx context.Context, version coherence.FileVersion) bool {
	return version.Kind == coherence.PushChange && h(ctx, version) != nil
}

func (pushHandler) ExtendLease(time.Duration) {}

func (pushHandler) HandleLostState(object.FileID) {}

func newPushReceiver(cluster *clustertest.Cluster, handler pushHandler) *client.Client {
	files := cluster.NewClient(client.Options{CachesDirectories: true})
	(*fsclient.Client)(files).SetKernelCache(handler)
	return files
}

func TestOnlyOtherOpenersReceivePushes(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	var writerPushCount, readerPushCount atomic.Uint64
	var readFile atomic.Pointer[fsclient.File]
	writer := newPushReceiver(cluster, func(context.Context, coherence.FileVersion) error {
		writerPushCount.Add(1)
		return nil
	})
	reader := newPushReceiver(cluster, func(ctx context.Context, version coherence.FileVersion) error {
		readerPushCount.Add(1)
		return readFile.Load().ApplyPush(ctx, version)
	})
	file := createFile(t, writer, "file")
	writeAt(t, file, []byte("unshared"), 0)
	require.NoError(t, file.Sync())
	readFile.Store((*fsclient.File)(openFile(t, reader, "file", os.O_RDONLY)))
	require.Zero(t, readerPushCount.Load())

	requirePushedSize := func(expected uint64) {
		t.Helper()
		require.Eventually(t, func() bool { return readFile.Load().GetKnownSize() == expected }, waitTimeout, pollInterval, "push of size %d", expected)
	}
	writeAt(t, file, []byte("shared"), 8)
	require.NoError(t, file.Sync())
	requirePushedSize(14)
	require.NoError(t, file.Truncate(3))
	requirePushedSize(3)
	require.NoError(t, file.Allocate(t.Context(), 0, 100))
	requirePushedSize(100)
	require.Zero(t, writerPushCount.Load())
}

func TestTruncateThatOvertakesCommitReplyKeepsItsSize(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	var reader atomic.Pointer[client.File]
	var isTruncatePushed, isCommitPushed atomic.Bool
	files := newPushReceiver(cluster, func(ctx context.Context, version coherence.FileVersion) error {
		defer isTruncatePushed.Store(true)
		return (*fsclient.File)(reader.Load()).ApplyPush(ctx, version)
	})
	// This client delays the reply to the commit.
	delayCtx, endDelay := context.WithCancel(t.Context())
	defer endDelay()
	slowClient := newPushReceiver(cluster, func(context.Context, coherence.FileVersion) error {
		isCommitPushed.Store(true)
		<-delayCtx.Done()
		return nil
	})
	truncater := cluster.NewClient(client.Options{})
	writer := createFile(t, files, "file")
	reader.Store(openFile(t, files, "file", os.O_RDONLY))
	openFile(t, slowClient, "file", os.O_RDONLY)

	writeAt(t, writer, []byte("truncated data"), 0)
	var changes errgroup.Group
	changes.Go(writer.Close)
	require.Eventually(t, isCommitPushed.Load, waitTimeout, pollInterval)
	changes.Go(func() error { return truncater.Truncate(t.Context(), "file", 0) })
	require.Eventually(t, isTruncatePushed.Load, waitTimeout, pollInterval)
	endDelay()
	require.NoError(t, changes.Wait())
	require.Zero(t, (*fsclient.File)(reader.Load()).GetKnownSize())
}

// allocatingKernel is an fsclient.KernelCache whose own fallocate keeps every push pending.
type allocatingKernel struct{ pushHandler }

func (allocatingKernel) HandlePush(_ context.Context, version coherence.FileVersion) bool {
	return version.Kind == coherence.PushChange || version.Kind == coherence.PushConfirmation || version.Kind == coherence.PushStrictConfirmation
}

func TestAllocationDoesNotWaitForAnotherHostsAllocation(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	writer := (*fsclient.File)(createFile(t, cluster.NewClient(client.Options{}), "file"))
	other := cluster.NewClient(client.Options{CachesDirectories: true})
	(*fsclient.Client)(other).SetKernelCache(allocatingKernel{})
	reader := openFile(t, other, "file", os.O_RDONLY)
	defer reader.Close() // The writer's close waits for the pushes.
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()

	writeAt(t, (*client.File)(writer), []byte("data"), 0)
	require.NoError(t, writer.Allocate(ctx, 0, 100))
	writeAt(t, (*client.File)(writer), []byte("data"), 0)
	holeOffset, err := writer.FindHole(ctx, 0)
	require.NoError(t, err)
	require.GreaterOrEqual(t, holeOffset, int64(len("data")))
}

// BenchmarkSyncBesideReaders measures a saved append to a file that other mounts have open.
func BenchmarkSyncBesideReaders(b *testing.B) {
	for _, readerCount := range []int{0, 1, 1200} {
		b.Run(fmt.Sprint(readerCount), func(b *testing.B) {
			cluster := clustertest.Start(b, clustertest.Options{})
			writer := openFile(b, cluster.NewClient(client.Options{}), "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC)
			var pushCount, fetchCount atomic.Int64
			for range readerCount {
				openFile(b, newPushReceiver(cluster, func(_ context.Context, version coherence.FileVersion) error {
					if pushCount.Add(1); version.Change == 0 {
						fetchCount.Add(1)
					}
					return nil
				}), "log", os.O_RDONLY)
			}
			for b.Loop() {
				_, err := writer.Write([]byte("line\n"))
				require.NoError(b, err)
			}
			b.ReportMetric(float64(pushCount.Load())/float64(b.N), "pushes/op")
			b.ReportMetric(float64(fetchCount.Load())/float64(b.N), "fetches/op")
		})
	}
}

func TestSaveWaitsForExtendedPushLease(t *testing.T) {
	const extension = 4 * time.Second
	for name, test := range map[string]struct{ isEvicted, isRestarted bool }{
		"same term": {}, "after a restart": {isRestarted: true}, "after an eviction": {isEvicted: true}, "after both": {isEvicted: true, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{})
			writer := createFile(t, cluster.NewClient(client.Options{}), "file")
			receiver := cluster.NewClient(client.Options{Name: "receiver", CachesDirectories: true})
			(*fsclient.Client)(receiver).SetKernelCache(pushHandler(func(context.Context, coherence.FileVersion) error { return nil }))
			openFile(t, receiver, "file", os.O_RDONLY)
			require.NoError(t, (*fsclient.Client)(receiver).ExtendPushLease(t.Context(), extension))
			renewalTime := time.Now()
			require.NoError(t, (*fsclient.Client)(receiver).RenewLease(t.Context()))
			(*fsclient.Client)(receiver).Abort()
			if test.isEvicted {
				require.NoError(t, cluster.Admin().EvictClient(t.Context(), "receiver"))
			}
			if test.isRestarted {
				cluster.RestartNode("mds0")
			}
			writeAt(t, writer, []byte("data"), 0)
			require.NoError(t, writer.Sync())
			require.GreaterOrEqual(t, time.Since(renewalTime), coherence.PushLeaseDuration+extension)
		})
	}
}
