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
