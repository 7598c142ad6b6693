package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestPauseCanBePostponedUntilNewEvidence(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.resumeWriter()
	f.TakeEffects()
	_, isDue := f.FindDuePause()
	require.False(t, isDue)

	f.now = f.now.Add(DefaultTiming.WriteInterval)
	source, isDue := f.FindDuePause()
	require.True(t, isDue)
	require.Equal(t, storeA, source)
	f.PostponePause(time.Minute)
	require.Equal(t, Action{Kind: ActionWait, Until: f.now.Add(time.Minute)}, f.Plan())
	require.Zero(t, f.TakeEffects().RecalledWriter)

	f.setState(storeC, ServerDown)
	f.ObserveServers()
	_, isDue = f.FindDuePause()
	require.False(t, isDue)
	f.Plan()
	require.Equal(t, writer, f.TakeEffects().RecalledWriter)
}

func TestWaitingWriterRaisesCopyPriority(t *testing.T) {
	f := newFileWithPartialMirror(t)
	require.Equal(t, object.CopyInBackground, f.planPastFences().Copy.GetPriority())
	f.AddWaiter(writer)
	require.Equal(t, object.CopyInPause, f.planPastFences().Copy.GetPriority())
}

func TestWithheldReplyExtendsReservation(t *testing.T) {
	f := newFileRestartedInReservedGrant(t)
	f.Plan()
	f.now = f.now.Add(time.Minute)
	timing, delayTime := *f.timing, f.now
	timing.GetReplyDelayTime = func(clientstate.Key) time.Time { return delayTime }
	f.timing = &timing
	require.Equal(t, delayTime.Add(timing.ReservationTimeout), f.Plan().Until)
	f.requireNoGrant(otherWriter)
	f.requireGrant(writer)
}
