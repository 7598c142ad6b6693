package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestSizeCoversAnnouncedAppendOnlyOnceEveryMirrorHasIt(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.AnnounceAppend(1, 3, f.size)
	f.appendTo(storeA, storeB)
	f.appendTo(storeA)
	f.size = 1
	f.LoseClient(writer)

	planned := f.requireCopy(object.CopyDifferences, storeA, storeB)
	require.Zero(t, f.TakeEffects().MinimumSize)
	f.runCopy(planned, true)
	f.runToEnd(true)
	require.EqualValues(t, 3, f.TakeEffects().MinimumSize)
}

func TestSizeNeverCoversTailThatIsLostWithTheSource(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA)
	f.size = 1
	f.LoseClient(writer)

	f.requireCopy(object.CopyDifferences, storeA, storeB)
	require.True(t, f.HasAbandonedAppend())
	f.setState(storeA, ServerDead)
	f.runToEnd(true)
	require.Zero(t, f.TakeEffects().MinimumSize)
	require.False(t, f.HasAbandonedAppend())
}

func TestSizeCoversDiscardedWritesBeforeTheNextGrant(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.size = 1
	f.ReturnUnfinished(writer)
	f.RecordRefusal(writer)

	f.requireNoGrant(writer)
	f.runToEnd(true)
	require.EqualValues(t, 2, f.TakeEffects().MinimumSize)
	f.requireGrant(writer)
}

// The writer never repeats a write that every mirror has acknowledged, and its next commit covers it.
func TestRemovalOfUnmirroredTailKeepsAcknowledgedWrite(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA)
	f.appendTo(storeA)
	f.size = 1
	require.True(t, f.ReportWriteErrors(writer, []object.StoreID{storeB}))
	f.ReturnUnfinished(writer)
	f.AddWaiter(writer)
	f.runToEnd(false)
	grant, err := f.requestGrant(writer)
	f.RemoveWaiter(writer)
	if err != nil {
		grant = f.resumeWriter()
	}
	f.appendTo(listStores(grant.Mirrors)...)
	f.appendTo(storeA)
	f.size = 1
	f.LoseClient(writer)

	f.planPastFences()
	f.requireNoGrant(otherWriter)
	f.runToEnd(true)
	require.GreaterOrEqual(t, f.Length, uint64(2))
	require.GreaterOrEqual(t, f.TakeEffects().MinimumSize, uint64(2))
}

func TestSizeCoversDiscardedWritesAfterRestart(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.size = 1
	f.ReturnUnfinished(writer)
	f.RecordRefusal(writer)
	f.restartMetadataServer()

	f.requireNoGrant(writer)
	f.resumeWriter()
	require.EqualValues(t, 2, f.TakeEffects().MinimumSize)
}
