package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// A restart discards the pushes that the server has not delivered.
func TestSyncRepeatsUnconfirmedPushAfterRestart(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	var isRestarted, isRepeated atomic.Bool
	receiver := newPushReceiver(cluster, func(_ context.Context, version coherence.FileVersion) error {
		if !isRestarted.Load() {
			return syscall.EAGAIN
		}
		if version.StartOffset == 0 && version.EndOffset >= 4 {
			isRepeated.Store(true)
		}
		return nil
	})
	file := createFile(t, cluster.NewClient(client.Options{}), "file")
	reader := openFile(t, receiver, "file", os.O_RDONLY)
	writeAt(t, file, []byte("data"), 0)
	require.NoError(t, (*fsclient.File)(file).SaveWrites(t.Context()))

	cluster.RestartNode("mds0")
	isRestarted.Store(true)
	_, err := (*fsclient.File)(reader).GetAttributes(t.Context())
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.Eventually(t, isRepeated.Load, waitTimeout, pollInterval)
}

// A restart can fall between a commit and its push, and a writer can commit before a receiver has reclaimed its open.
func TestSyncFollowsItsPushThroughRestarts(t *testing.T) {
	const fileCount, writerCount, receiverCount, restartCount = 8, 2, 3, 8
	cluster := clustertest.Start(t, clustertest.Options{})
	// Each writer overwrites the byte at its index. A push stands for the write that has started last.
	type byteState struct {
		startedCount atomic.Int64
		pushedCounts [receiverCount]atomic.Int64
	}
	var states [fileCount][writerCount]byteState
	var files [fileCount][writerCount]*client.File
	indexByFile := make(map[uint64]int)
	for writerIndex := range writerCount {
		writer := cluster.NewClient(client.Options{})
		for fileIndex := range fileCount {
			file := openFile(t, writer, fmt.Sprint(fileIndex), os.O_RDWR|os.O_CREATE)
			writeAt(t, file, make([]byte, writerCount), 0)
			require.NoError(t, file.Sync())
			files[fileIndex][writerIndex], indexByFile[(*fsclient.File)(file).AttributesAtOpen().FileID] = file, fileIndex
		}
	}
	var leaseStart atomic.Pointer[time.Time]
	leaseStart.Store(new(time.Now()))
	for receiverIndex := range receiverCount {
		receiver := newPushReceiver(cluster, func(_ context.Context, version coherence.FileVersion) error {
			for offset := version.StartOffset; offset < min(version.EndOffset, writerCount); offset++ {
				state := &states[indexByFile[uint64(version.File)]][offset]
				state.pushedCounts[receiverIndex].Store(state.startedCount.Load())
			}
			return nil
		})
		for fileIndex := range fileCount {
			openFile(t, receiver, fmt.Sprint(fileIndex), os.O_RDONLY)
		}
	}

	var syncCount atomic.Int64
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	writers, ctx := errgroup.WithContext(ctx)
	for index := range fileCount * writerCount {
		fileIndex, writerIndex := index/writerCount, index%writerCount
		file, state := files[fileIndex][writerIndex], &states[fileIndex][writerIndex]
		writers.Go(func() error {
			for ; ctx.Err() == nil; syncCount.Add(1) {
				leaseEnd, count := leaseStart.Load().Add(coherence.PushLeaseDuration), state.startedCount.Add(1)
				_, err := file.WriteAt([]byte{byte(count)}, int64(writerIndex))
				if err = errors.Join(err, file.Sync()); errors.Is(err, syscall.EIO) {
					return nil // An overload can discard an unsaved overwrite; see docs/known-issues.md.
				} else if err != nil {
					return err
				}
				for receiverIndex := range receiverCount {
					if pushedCount := state.pushedCounts[receiverIndex].Load(); pushedCount < count && time.Now().Before(leaseEnd) {
						return fmt.Errorf("file %d, writer %d: write %d is saved, but receiver %d has write %d", fileIndex, writerIndex, count, receiverIndex, pushedCount)
					}
				}
			}
			return nil
		})
	}
	for restartIndex := 0; ctx.Err() == nil; restartIndex++ {
		expectedCount := syncCount.Load() + 2*fileCount*writerCount
		require.Eventually(t, func() bool { return syncCount.Load() >= expectedCount || ctx.Err() != nil }, waitTimeout, pollInterval)
		if restartIndex == restartCount {
			break
		}
		leaseStart.Store(new(time.Now()))
		cluster.RestartNode("mds0")
	}
	stopWriters()
	require.NoError(t, writers.Wait())
}
