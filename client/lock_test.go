package client_test

import (
	"context"
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func incrementUnderLock(ctx context.Context, file *client.File) error {
	lock, counter := client.Lock{Type: client.WriteLock}, []byte{0}
	if err := file.Lock(ctx, lock); err != nil {
		return err
	}
	if _, err := file.ReadAt(counter, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if _, err := file.WriteAt([]byte{counter[0] + 1}, 0); err != nil {
		return err
	}
	return file.Unlock(ctx, lock)
}

func TestLocks(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	first, second := cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{})
	ctx := t.Context()

	t.Run("SplitRangesSurviveARestart", func(t *testing.T) {
		holder, contender := createFile(t, first, "ranges"), createFile(t, second, "ranges")
		require.NoError(t, holder.TryLock(ctx, client.Lock{Owner: 1, Type: client.WriteLock}))
		require.NoError(t, holder.Unlock(ctx, client.Lock{Owner: 1, Offset: 10, Length: 10}))
		require.NoError(t, holder.TryLock(ctx, client.Lock{Owner: 1, Type: client.ReadLock, Offset: 30}))
		cluster.RestartNode("mds0")

		for offset, expected := range map[uint64]client.Lock{
			5:  {Type: client.WriteLock, Length: 10},
			25: {Type: client.WriteLock, Offset: 20, Length: 10},
			99: {Type: client.ReadLock, Offset: 30},
		} {
			conflict, hasConflict, err := contender.TestLock(ctx, client.Lock{Type: client.WriteLock, Offset: offset, Length: 1})
			require.NoError(t, err)
			require.True(t, hasConflict)
			require.Equal(t, expected, conflict)
		}
		require.NoError(t, contender.TryLock(ctx, client.Lock{Type: client.WriteLock, Offset: 10, Length: 10}))
		require.ErrorIs(t, holder.TryLock(ctx, client.Lock{Owner: 2, Length: 1}), syscall.EAGAIN)
		require.NoError(t, holder.Unlock(ctx, client.Lock{Owner: 1}))
		require.NoError(t, contender.TryLock(ctx, client.Lock{Type: client.WriteLock}))
	})

	t.Run("BlockedLockEndsWithItsContextOrTheHoldersClose", func(t *testing.T) {
		holder, contender, lock := createFile(t, first, "blocking"), createFile(t, second, "blocking"), client.Lock{Type: client.WriteLock}
		require.NoError(t, holder.Lock(ctx, lock))
		shortCtx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, contender.Lock(shortCtx, lock), context.DeadlineExceeded)
		require.NoError(t, holder.Close())
		require.NoError(t, contender.Lock(ctx, lock))
	})

	t.Run("LockOrdersReadsAndWritesThroughARestart", func(t *testing.T) {
		const incrementCount = 60
		var workers errgroup.Group
		for _, files := range []*client.Client{first, second} {
			file := createFile(t, files, "counter")
			workers.Go(func() error {
				for range incrementCount {
					if err := incrementUnderLock(ctx, file); err != nil {
						return err
					}
				}
				return file.Close()
			})
		}
		cluster.RestartNode("mds0")
		require.NoError(t, workers.Wait())
		requireContents(t, first, "counter", []byte{2 * incrementCount})
	})
}

func TestInterruptedLockLeavesTheEarlierLocks(t *testing.T) {
	f := newLostReplyFixture(t)
	holder, contender := createFile(t, f.files, "file"), createFile(t, f.peer, "file")
	earlier := []client.Lock{{Type: client.ReadLock, Offset: 10, Length: 10}, {Type: client.WriteLock, Offset: 30, Length: 10}}
	for _, lock := range earlier {
		require.NoError(t, holder.TryLock(t.Context(), lock))
	}
	ctx, cancel := context.WithCancel(t.Context())
	hasReturned := make(chan struct{})
	f.network.getConnection(f.cluster.MDSAddresses()[0]).loseReplyTo("", func() {
		cancel()
		<-hasReturned
	})
	err := holder.Lock(ctx, client.Lock{Type: client.WriteLock})
	close(hasReturned)
	require.ErrorIs(t, err, context.Canceled)
	// The next request for the file follows the end of the interrupted one.
	require.NoError(t, holder.Unlock(t.Context(), client.Lock{Owner: 1}))

	for offset, expected := range map[uint64]client.Lock{0: {}, 10: earlier[0], 20: {}, 30: earlier[1], 40: {}} {
		conflict, _, err := contender.TestLock(t.Context(), client.Lock{Type: client.WriteLock, Offset: offset, Length: 10})
		require.NoError(t, err)
		require.Equal(t, expected, conflict, "offset %d", offset)
	}
}

func TestWaiterPrecedesAHolderThatLocksAgain(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	holder, waiter := createFile(t, f.peer, "file"), createFile(t, f.files, "file")
	lock := client.Lock{Type: client.WriteLock}
	require.NoError(t, holder.Lock(ctx, lock))
	var waiting errgroup.Group
	// A repeated request proves that the first one was denied.
	requestCount := f.network.countRequests(f.cluster.MDSAddresses()...) + 3
	waiting.Go(func() error { return incrementUnderLock(ctx, waiter) })
	require.Eventually(t, func() bool { return f.network.countRequests(f.cluster.MDSAddresses()...) >= requestCount }, waitTimeout, pollInterval)
	require.NoError(t, holder.Unlock(ctx, lock))
	require.NoError(t, holder.Lock(ctx, lock))
	requireContents(t, f.peer, "file", []byte{1})
	require.NoError(t, waiting.Wait())
}

func TestLockReturnsTheAttributesOfEarlierSaves(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	file := createFile(t, f.files, "file")
	require.NoError(t, f.peer.WriteFile(ctx, "file", []byte("saved"), 0o644))
	require.NoError(t, file.TryLock(ctx, client.Lock{}))
	recorder := &waitRecorder{Context: ctx}
	attributes, err := toCoreFile(file).GetAttributesAtLock(recorder)
	require.NoError(t, err)
	require.EqualValues(t, len("saved"), attributes.Size)
	require.False(t, recorder.hasWaited.Load())
}

func TestLockAfterCloseInBackgroundInheritsNoRanges(t *testing.T) {
	f := newLostReplyFixture(t)
	first, second, contender := createFile(t, f.files, "file"), createFile(t, f.files, "file"), createFile(t, f.peer, "file")
	closedLock := client.Lock{Type: client.WriteLock, Length: 10}
	require.NoError(t, first.TryLock(t.Context(), closedLock))
	// The CLOSE waits for this write.
	_, err := first.Write(make([]byte, 4<<20))
	require.NoError(t, err)
	toCoreFile(first).CloseInBackground()
	require.NoError(t, second.TryLock(t.Context(), client.Lock{Offset: 100, Length: 10}))
	require.NoError(t, contender.TryLock(t.Context(), closedLock))
}

func TestUnlockAndCloseReleasesOnlyTheRangesOfItsFile(t *testing.T) {
	f := newLostReplyFixture(t)
	first, second, contender := createFile(t, f.files, "file"), createFile(t, f.files, "file"), createFile(t, f.peer, "file")
	require.NoError(t, first.TryLock(t.Context(), client.Lock{Length: 30}))
	require.NoError(t, second.TryLock(t.Context(), client.Lock{Offset: 10, Length: 10}))
	require.True(t, toCoreFile(first).HoldsLocks())
	require.NoError(t, toCoreFile(first).UnlockAndClose())

	for offset, expected := range map[uint64]bool{0: false, 10: true, 20: false} {
		lock := client.Lock{Type: client.WriteLock, Offset: offset, Length: 10}
		_, hasConflict, err := contender.TestLock(t.Context(), lock)
		require.NoError(t, err)
		require.Equal(t, expected, hasConflict, "offset %d", offset)
		require.Equal(t, expected, toCoreFile(second).IsLocked(lock), "offset %d", offset)
	}
	require.NoError(t, second.Unlock(t.Context(), client.Lock{}))
	require.False(t, toCoreFile(second).HoldsLocks())
}
