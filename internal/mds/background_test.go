package mds

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

func TestBackgroundTaskRunsAgainUntilTheTermEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := []error{syscall.EIO, syscall.EIO, metastore.ErrNotLeader}
		runBackgroundTask(t.Context(), slog.New(slog.DiscardHandler), "collection", func(context.Context) (err error) {
			err, results = results[0], results[1:]
			return err
		})
		require.Empty(t, results)
	})
}
