package client_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestAbandonedChangeIsNotSentAgain(t *testing.T) {
	truncate := func(ctx context.Context, files *client.Client, file *client.File) error {
		_, err := file.SetAttributes(ctx, client.AttributeUpdate{Size: new(uint64(1))})
		return err
	}
	for name, test := range map[string]struct {
		hasWriteLayout bool
		change         func(context.Context, *client.Client, *client.File) error
	}{
		"truncate":                      {false, truncate},
		"truncate with a layout return": {true, truncate},
		"unlink": {false, func(ctx context.Context, files *client.Client, _ *client.File) error {
			return files.UnlinkAt(ctx, files.Root(), "output")
		}},
		"rename": {false, func(ctx context.Context, files *client.Client, _ *client.File) error {
			return files.Rename(ctx, "output", "renamed")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, dialer := clustertest.Start(t, clustertest.Options{}), new(harness.Dialer)
			address := cluster.MDSAddresses()[0]
			files, peer := cluster.NewClient(client.Options{DialContext: dialer.DialContext}), cluster.NewClient(client.Options{})
			require.NoError(t, peer.WriteFile(t.Context(), "output", nil, 0o644))
			file := openFile(t, files, "output", os.O_RDWR)
			if test.hasWriteLayout {
				writeAt(t, file, []byte("first"), 0)
				require.NoError(t, file.Sync())
			}

			dialer.Delay(address)
			ctx, cancel := context.WithCancel(t.Context())
			result := make(chan error)
			go func() { result <- test.change(ctx, files, file) }()
			const minChangeSize = 140
			require.Eventually(t, func() bool { return dialer.CountDelayedBytes(address) >= minChangeSize }, waitTimeout, pollInterval)
			dialer.Block(address)
			cancel()
			require.ErrorIs(t, <-result, context.Canceled)

			require.NoError(t, peer.WriteFile(t.Context(), "output", []byte("retried"), 0o644))
			dialer.Restore(address)
			require.NoError(t, errors.Join(file.Close(), files.Shutdown(t.Context())))
			requireContents(t, peer, "output", []byte("retried"))
		})
	}
}

func TestChangeThatIsAbandonedAfterItsArrivalKeepsTheSessionUsable(t *testing.T) {
	f := newLostReplyFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	hasReturned := make(chan struct{})
	f.network.getConnection(f.cluster.MDSAddresses()[0]).loseReplyTo("marker", func() {
		cancel()
		<-hasReturned
	})
	_, err := f.files.OpenFile(ctx, "marker", os.O_CREATE|os.O_WRONLY, 0o644)
	close(hasReturned)
	require.ErrorIs(t, err, context.Canceled)

	require.NoError(t, f.peer.WriteFile(t.Context(), "marker", []byte("saved"), 0o644))
	requireContents(t, f.files, "marker", []byte("saved"))
	status, err := f.cluster.Admin().GetStatus(t.Context())
	require.NoError(t, err)
	require.Zero(t, status.UnreclaimedIntentCount)
}
