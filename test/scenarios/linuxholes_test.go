package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
)

func TestSizeWaitsForTheHoleBelowASyncedLinuxWrite(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	for _, mirror := range writer.Mirrors {
		c.WriteAsLinux(mirror, 2*flushBytes, generateData(2, flushBytes))
	}
	syncTime := time.Now()
	finishLinuxFlush(c, writer)
	require.NoError(t, writer.TryCommitLayout(t.Context(), 3*flushBytes))
	requireSize(t, 3*flushBytes, other)
	require.GreaterOrEqual(t, time.Since(syncTime), coverage.FillTimeout)
}
