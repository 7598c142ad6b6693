package mds

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// The delay before a failed background task runs again doubles between these limits.
const (
	minTaskRetryDelay = time.Second
	maxTaskRetryDelay = time.Minute
)

// runBackgroundTask calls run again after each error, until the term ends.
func runBackgroundTask(ctx context.Context, logger *slog.Logger, name string, run func(context.Context) error) {
	for delay := minTaskRetryDelay; ; delay = min(2*delay, maxTaskRetryDelay) {
		err := run(ctx)
		if ctx.Err() != nil || errors.Is(err, metastore.ErrNotLeader) {
			return
		}
		logger.Error(name+" has failed, and will run again", "error", err, "delay", delay)
		if !contexttime.Sleep(ctx, delay) {
			return
		}
	}
}
