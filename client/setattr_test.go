package client_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
)

var explicitTime = time.Unix(1_000_000_000, 7)

func TestAttributeChangeSharesTheRequestOfTheLastCommit(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	for name, update := range map[string]client.AttributeUpdate{
		"mtime": {ModifyTime: &explicitTime}, "mode": {Mode: new(uint32(0o600))}, "size": {Size: new(uint64(6))},
	} {
		// After a stall of a second, the client saves in the background or replaces its connection. Only a faster call is counted.
		var attributes client.Attributes
		for isCounted, startTime := false, time.Now(); !isCounted; {
			require.Less(t, time.Since(startTime), waitTimeout, name)
			file := openFile(t, f.files, name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
			writeTime := time.Now()
			writeAt(t, file, []byte("data"), 0)
			require.NoError(t, file.Sync())
			initialCount := f.network.countRequests(f.cluster.MDSAddresses()...)
			writeAt(t, file, []byte("tail"), 4)
			var err error
			attributes, err = file.SetAttributes(ctx, update)
			require.NoError(t, err)
			requestCount := f.network.countRequests(f.cluster.MDSAddresses()...) - initialCount
			if isCounted = requestCount == 1 || time.Since(writeTime) < time.Second; isCounted {
				require.Equal(t, 1, requestCount, name)
			}
			require.NoError(t, file.Close())
		}
		requireIdenticalMirrors(t, f.cluster)
		expectedContent := "datatail"
		if update.Size != nil {
			expectedContent = expectedContent[:*update.Size]
		}
		requireContents(t, f.peer, name, []byte(expectedContent))
		info, err := f.peer.Stat(ctx, name)
		require.NoError(t, err)
		require.Equal(t, update.ModifyTime != nil, info.ModTime().Equal(explicitTime), name)
		require.Equal(t, update.Mode != nil, info.Mode() == 0o600, name)
		require.Equal(t, info.ModTime(), attributes.ModifyTime, name)
		require.EqualValues(t, info.Size(), attributes.Size, name)
	}
}

func TestInterruptedTruncateOfUnsavedWritesSparesLaterWrites(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	file := createFile(t, f.files, "file")
	writeAt(t, file, []byte("data"), 0)
	require.NoError(t, file.Sync())
	writeAt(t, file, []byte("a long tail"), 4)
	f.loseReply("", func() error { return f.peer.WriteFile(ctx, "file", []byte("saved"), 0o644) })
	require.NoError(t, errors.Join(file.Truncate(2), file.Close()))
	requireContents(t, f.peer, "file", []byte("saved"))
	requireContents(t, f.files, "file", []byte("saved"))
}

func TestRefusedAttributeChangeSavesTheWritesAndClearsSetIDBits(t *testing.T) {
	f, ctx := newLostReplyFixture(t), t.Context()
	require.NoError(t, errors.Join(f.peer.WriteFile(ctx, "file", nil, 0o644), f.peer.Chmod(ctx, "file", fs.ModeSetuid|0o777)))
	user := client.WithCredentials(ctx, client.Credentials{UID: 54321, GID: 54321})
	file, err := f.files.OpenFile(user, "file", os.O_WRONLY, 0)
	require.NoError(t, err)
	writeAt(t, file, []byte("data"), 0)
	_, err = file.SetAttributes(user, client.AttributeUpdate{ModifyTime: &explicitTime})
	require.ErrorIs(t, err, syscall.EPERM)
	requireContents(t, f.peer, "file", []byte("data"))
	info, err := f.peer.Stat(ctx, "file")
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o777), info.Mode())
}

func TestAttributeChangesBesideOtherWritersLoseNoWrite(t *testing.T) {
	const writerCount, writeCount = 4, 20
	f, ctx := newLostReplyFixture(t), t.Context()
	expected := makeData(1, writerCount*writeCount)
	var writers errgroup.Group
	for writerIndex, files := range [writerCount]*client.Client{f.files, f.files, f.peer, f.peer} {
		writers.Go(func() error {
			for offset := writerIndex; offset < len(expected); offset += writerCount {
				file, err := files.OpenFile(ctx, "file", os.O_CREATE|os.O_WRONLY, 0o644)
				if err != nil {
					return err
				}
				_, writeErr := file.WriteAt(expected[offset:offset+1], int64(offset))
				_, changeErr := file.SetAttributes(ctx, client.AttributeUpdate{ModifyTime: &explicitTime})
				if err := errors.Join(writeErr, changeErr, file.Close()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	requireIdenticalMirrors(t, f.cluster)
	requireContents(t, f.peer, "file", expected)
	info, err := f.peer.Stat(ctx, "file")
	require.NoError(t, err)
	require.Equal(t, explicitTime, info.ModTime())
	status, err := f.cluster.Admin().GetStatus(ctx)
	require.NoError(t, err)
	require.Zero(t, status.CompletedRepairCount)
}

func TestAttributeChangeCachesItsResultUntilTheNextChange(t *testing.T) {
	h, ctx := startCachingHost(t), t.Context()
	directory, err := h.MkdirAt(ctx, h.Root(), "directory", 0o755)
	require.NoError(t, err)
	setMode := func(files *client.Client, mode uint32) {
		_, err := files.SetAttributes(ctx, directory.Handle, client.AttributeUpdate{Mode: &mode})
		require.NoError(t, err)
	}
	requireMode := func(ctx context.Context, expectedMode uint32) {
		attributes, err := h.GetAttributes(ctx, directory.Handle)
		require.NoError(t, err)
		require.Equal(t, syscall.S_IFDIR|expectedMode, attributes.Mode)
	}
	h.repeatUntilCached(func() { setMode(h.Client, 0o700) }, func(ctx context.Context) { requireMode(ctx, 0o700) })
	setMode(h.other, 0o750)
	requireMode(ctx, 0o750)
}
