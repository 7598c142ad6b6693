package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

func (f *fixture) pauseServer(duration time.Duration) {
	timing := *f.timing
	total := timing.GetPausedDuration() + duration
	timing.GetPausedDuration = func() time.Duration { return total }
	f.timing = &timing
	f.now = f.now.Add(duration)
}

// newFileWithRecalledWriter also returns the deadline of the recall.
func newFileWithRecalledWriter(t *testing.T) (*fixture, time.Time) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.AddWaiter(otherWriter)
	f.now = f.now.Add(DefaultTiming.MinimumHold)
	action := f.Plan()
	require.Equal(t, BlockedByRecall, action.Blocker.Cause)
	return f, action.Until
}

func TestRecallTimeoutReservesNextGrantOnlyAfterAnswer(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		f, deadline := newFileWithRecalledWriter(t)
		if isAnswered {
			f.RecordRecallAnswer(writer)
		}
		f.now = deadline
		f.Plan()
		require.Equal(t, EvidenceRecallTimeout, f.Evidence)
		require.Equal(t, isAnswered, f.InterruptedWriter == writer)
	}
}

func TestServerPauseExtendsRecallTimeout(t *testing.T) {
	f, deadline := newFileWithRecalledWriter(t)
	f.pauseServer(time.Minute)
	for range 2 {
		require.Equal(t, deadline.Add(time.Minute), f.Plan().Until)
	}
	require.Zero(t, f.Evidence)
}

func TestServerPauseExtendsReservationTimeout(t *testing.T) {
	f := newFileRestartedInReservedGrant(t)
	deadline := f.Plan().Until
	f.pauseServer(time.Minute)
	require.Equal(t, deadline.Add(time.Minute), f.Plan().Until)
	f.requireNoGrant(otherWriter)
	f.requireGrant(writer)
}

func TestMessagesExtendRecallTimeoutOfGoClientUpToLimit(t *testing.T) {
	for usesWriteBack, expectedExtension := range map[bool]time.Duration{false: 0, true: maxActivityExtension} {
		f, deadline := newFileWithRecalledWriter(t)
		timing := *f.timing
		timing.GetReceiveTime = func(clientstate.Key) time.Time { return f.now }
		f.timing, f.Intent.UsesWriteBack = &timing, usesWriteBack
		for action := f.Plan(); f.Evidence == 0 && f.now.Sub(deadline) < time.Hour; action = f.Plan() {
			f.now = action.Until
		}
		require.Equal(t, expectedExtension, f.now.Sub(deadline))
	}
}

func TestLateHandoversOfOtherFilesExtendRecallTimeout(t *testing.T) {
	const backlogDuration = 3 * maxActivityExtension
	for handoverDelay, isExtended := range map[time.Duration]bool{time.Second: false, 10 * time.Second: true} {
		f, deadline := newFileWithRecalledWriter(t)
		var lateHandoverTime time.Time
		timing := *f.timing
		timing.GetReceiveTime = func(clientstate.Key) time.Time { return f.now }
		timing.RecordLateHandover = func(clientstate.Key) { lateHandoverTime = f.now }
		timing.GetLateHandoverTime = func(clientstate.Key) time.Time { return lateHandoverTime }
		f.timing, f.Intent.UsesWriteBack = &timing, true
		for f.now.Sub(deadline) < backlogDuration {
			other, _ := newFileWithRecalledWriter(t)
			other.timing, other.Intent.UsesWriteBack = &timing, true
			other.holder.recallDeadline = f.now.Add(timing.RecallTimeout)
			f.now = f.now.Add(handoverDelay)
			other.now = f.now
			other.Plan()
			other.ReturnIntent(writer)
			f.Plan()
		}
		require.Equal(t, isExtended, f.Evidence == 0, "handovers after %v", handoverDelay)

		f.now = f.now.Add(maxActivityExtension)
		f.Plan()
		require.Equal(t, EvidenceRecallTimeout, f.Evidence, "the backlog has ended")
	}
}
