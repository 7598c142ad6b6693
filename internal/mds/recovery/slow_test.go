package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileOnSlowDisk returns a file whose source, on storeA, became slow under a writer.
func newFileOnSlowDisk(t *testing.T) *fixture {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.servers[storeA].IsSlow = true
	f.setState(storeA, ServerUp)
	f.ReturnIntent(writer)
	f.sentFences = nil
	return f
}

func TestWriterLeavesSlowDiskWithoutWaitingForItsFence(t *testing.T) {
	f := newFileOnSlowDisk(t)
	require.Equal(t, []object.StoreID{storeB, storeC}, listStores(f.resumeWriter().Mirrors))
	f.ReturnIntent(writer)
	f.runToEnd(true)
	require.True(t, f.IsVerified())
	for _, fence := range f.sentFences {
		require.NotEqual(t, storeA, fence.Store)
	}
}

func TestSlowMirrorSuppliesBlocksThatTheFastOneLacks(t *testing.T) {
	f := newFileOnSlowDisk(t)
	f.statuses[storeB].DamagedBlockCount = 1
	action := f.planPastFences()
	require.Equal(t, ActionCopy, action.Kind)
	require.Equal(t, storeA, action.Copy.Source.Store)
}

func TestSlowMirrorStaysWithoutReplacement(t *testing.T) {
	f := newFileOnSlowDisk(t)
	f.setState(storeC, ServerDown)
	f.setState(storeD, ServerDown)
	require.ElementsMatch(t, []object.StoreID{storeA, storeB}, listStores(f.resumeWriter().Mirrors))
}

func TestWriterThatLeavesSlowDiskHasAShortPause(t *testing.T) {
	f := newFileOnSlowDisk(t)
	f.AddWaiter(writer)
	require.Equal(t, DefaultTiming.PauseBudget/slowDiskPauseDivisor, f.planPastFences().Copy.Budget)
}
