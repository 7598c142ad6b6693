package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestMoveWaitsForItsOnlyTargetUntilThatIsDead(t *testing.T) {
	for _, finalState := range []ServerState{ServerUp, ServerDead} {
		f := newVerifiedFile(t, 2)
		f.setState(storeD, ServerDead)
		require.True(t, f.Relocate(storeB))
		f.setState(storeC, ServerDown)
		require.Equal(t, BlockedByNoTarget, f.planPastFences().Blocker.Cause)

		require.Len(t, f.resumeWriter().Mirrors, 2)
		f.appendTo(storeA, storeB)
		f.ReturnIntent(writer)
		f.setState(storeC, finalState)
		f.runToEnd(true)
		require.True(t, f.IsVerified())
		require.Equal(t, finalState == ServerUp, f.findMirrorOnStore(storeB) == nil)
	}
}

func TestMirrorStaysOnSlowDiskIfEveryTargetIsSlow(t *testing.T) {
	f := newVerifiedFile(t, 2)
	for _, store := range []object.StoreID{storeA, storeC, storeD} {
		f.servers[store].IsSlow = true
	}
	f.requireGrant(writer)
	f.ObserveServers()
	require.Zero(t, f.Evidence)
}
