package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileRestartedInReservedTurn returns a file whose writer reported an error, got
// the next turn and lost that layout to a restart, and for which otherWriter waits.
func newFileRestartedInReservedTurn(t *testing.T) *fixture {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA)
	require.True(t, f.ReportWriteErrors(writer, []object.StoreID{storeB}))
	f.ReturnIntent(writer)
	f.runToEnd(true)
	f.requireGrant(writer)

	f.restartMetadataServer()
	f.AddWaiter(otherWriter)
	f.ReclaimOpen(writer)
	require.True(t, f.CompleteReclaim(writer))
	for f.HasIntent() {
		if action := f.Plan(); action.Kind == ActionSync {
			f.ApplySync(action)
		} else if f.HasIntent() {
			require.Equal(t, ActionFence, action.Kind)
			f.applyFences(action)
		}
	}
	return f
}

func TestWriterKeepsItsTurnAcrossRestart(t *testing.T) {
	f := newFileRestartedInReservedTurn(t)
	f.requireNoGrant(otherWriter)
	f.requireGrant(writer)
	f.ReturnIntent(writer)
	f.requireGrant(otherWriter)
}

func TestUnclaimedTurnEndsAfterTurnTimeout(t *testing.T) {
	f := newFileRestartedInReservedTurn(t)
	start := f.now
	f.runToEnd(true)
	require.Equal(t, DefaultTiming.TurnTimeout, f.now.Sub(start))
	f.requireGrant(otherWriter)
}

// The server evicts a file without a waiter or a plan, which would restart the timeout.
func TestTurnTimeoutContinuesBetweenRequestsOfWaiter(t *testing.T) {
	f := newFileRestartedInReservedTurn(t)
	require.Equal(t, ActionWait, f.Plan().Kind)
	f.RemoveWaiter(otherWriter)
	require.True(t, f.NeedsPlan())
	f.runToEnd(true)
	f.requireGrant(otherWriter)
}

// An eviction between two retries would restart maxReservedDuration.
func TestFileNeedsPlanBetweenConsecutiveReservedTurns(t *testing.T) {
	f := newVerifiedFile(t, 2)
	for range 2 {
		f.requireGrant(writer)
		require.True(t, f.ReportWriteErrors(writer, []object.StoreID{storeB}))
		f.ReturnIntent(writer)
		for action := f.Plan(); !f.IsVerified(); action = f.Plan() {
			if action.Kind == ActionSync {
				f.ApplySync(action)
			} else {
				f.applyFences(action)
			}
		}
	}
	require.True(t, f.NeedsPlan())
}
