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
