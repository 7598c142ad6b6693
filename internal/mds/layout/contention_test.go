package layout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
)

func TestHoldGrowsOnlyWhileAClientSavesNothing(t *testing.T) {
	const slowClient, fastClient clientstate.Key = 100, 101
	entry, lastLevel := &filestate.Entry{}, len(holdDurations)-1
	for grantIndex := range 2 * lastLevel {
		require.Equal(t, holdDurations[min(grantIndex, lastLevel)], beginFlushGrant(entry, slowClient))
		require.Zero(t, beginFlushGrant(entry, fastClient))
		recordFlushProgress(entry, fastClient)
	}
	for level := lastLevel - 1; level >= 0; level-- {
		recordFlushProgress(entry, slowClient)
		require.Equal(t, holdDurations[level], beginFlushGrant(entry, slowClient))
	}
	recordFlushProgress(entry, slowClient)
	require.Empty(t, entry.BackoffLevels)
}
