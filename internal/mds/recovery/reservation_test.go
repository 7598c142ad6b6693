package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileRestartedInReservedGrant returns a file whose writer reported an error, got
// the next write grant and lost that layout to a restart, and for which otherWriter waits.
func newFileRestartedInReservedGrant(t *testing.T) *fixture {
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
	f.runUntilIntentEnds()
	return f
}

func (f *fixture) runUntilIntentEnds() {
	for f.HasIntent() {
		if action := f.Plan(); action.Kind == ActionSync {
			f.ApplySync(action)
		} else if f.HasIntent() {
			require.Equal(f.t, ActionFence, action.Kind)
			f.applyFences(action)
		}
	}
}

func TestWriterKeepsNextGrantAcrossRestart(t *testing.T) {
	f := newFileRestartedInReservedGrant(t)
	f.requireNoGrant(otherWriter)
	f.requireGrant(writer)
	f.ReturnIntent(writer)
	f.requireGrant(otherWriter)
}

func TestUnclaimedReservationEndsAfterReservationTimeout(t *testing.T) {
	f := newFileRestartedInReservedGrant(t)
	start := f.now
	f.runToEnd(true)
	require.Equal(t, DefaultTiming.ReservationTimeout, f.now.Sub(start))
	f.requireGrant(otherWriter)
}

// The server evicts a file without a waiter or a plan, which would restart the timeout.
func TestReservationTimeoutContinuesBetweenRequestsOfWaiter(t *testing.T) {
	f := newFileRestartedInReservedGrant(t)
	require.Equal(t, ActionWait, f.Plan().Kind)
	f.RemoveWaiter(otherWriter)
	require.True(t, f.NeedsPlan())
	f.runToEnd(true)
	f.requireGrant(otherWriter)
}

// An eviction between two retries would restart maxReservedDuration.
func TestFileNeedsPlanBetweenConsecutiveReservedGrants(t *testing.T) {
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

func TestUnfinishedReturnHoldsBackWritersAndTruncatesWithoutEvidence(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.ReturnUnfinished(writer)
	f.restartMetadataServer()
	require.Zero(t, f.Evidence)
	require.False(t, f.CanSetAttributes())
	f.requireNoGrant(otherWriter)
	f.resumeWriter()
	f.ReturnIntent(writer)
	require.True(t, f.CanSetAttributes())
}

func TestOnlyAWriterThatSavesNothingLosesItsReservation(t *testing.T) {
	f := newVerifiedFile(t, 2)
	runGrant := func(duration time.Duration, hasCommit bool) (isReserved bool) {
		f.requireGrant(writer)
		f.now = f.now.Add(duration)
		if hasCommit {
			f.RecordCommit(1)
		}
		f.ReturnUnfinished(writer)
		return f.InterruptedWriter == writer
	}
	for range 3 {
		require.True(t, runGrant(time.Hour, false), "after an outage")
	}
	for range 100 {
		require.True(t, runGrant(time.Second, true), "after a commit")
	}
	start := f.now
	for runGrant(time.Second, false) {
		require.LessOrEqual(t, f.now.Sub(start), maxReservedDuration)
	}
	f.requireNoGrant(otherWriter)
	f.runToEnd(true)
	f.requireGrant(otherWriter)
}

func TestSizeOfUnfinishedWritesIsRecoveredBeforeTheNextWriter(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.size--
	f.ReturnUnfinished(writer)
	f.LoseClient(writer)
	f.requireNoGrant(otherWriter)
	f.runToEnd(true)
	require.Equal(t, f.size+1, f.TakeEffects().MinimumSize)
	f.requireGrant(otherWriter)
}

func TestConnectedGoClientNeverLosesItsReservation(t *testing.T) {
	f := newVerifiedFile(t, 2)
	var longestHold time.Duration
	for start := f.now; f.now.Sub(start) < 3*maxReservedDuration; {
		_, err := f.GrantWrite(Intent{Client: writer, UsesWriteBack: true}, nil)
		require.NoError(t, err)
		f.AddWaiter(otherWriter)
		longestHold = max(longestHold, f.Plan().Until.Sub(f.now))
		f.now = f.now.Add(time.Second)
		f.ReturnUnfinished(writer)
		require.Equal(t, writer, f.InterruptedWriter)
	}
	require.GreaterOrEqual(t, longestHold, maxReservedDuration)
}

func TestInterruptedWriterKeepsSizeLimitAfterRepair(t *testing.T) {
	const sizeLimit = 1 << 20
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.SetSizeLimit(sizeLimit)
	require.True(t, f.ReportWriteErrors(writer, []object.StoreID{storeB}))
	f.ReturnUnfinished(writer)
	f.AddWaiter(writer)
	f.runToEnd(true)
	require.True(t, f.IsVerified())
	f.restartMetadataServer()
	require.EqualValues(t, sizeLimit, f.GetSizeLimit())
	f.LoseClient(writer)
	require.Zero(t, f.GetSizeLimit())
}

func TestReservationTimeoutStartsAfterGraceOfItsWriter(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.ReturnUnfinished(writer)
	f.AddWaiter(writer)
	f.runToEnd(true)
	f.restartMetadataServer()
	isInGrace := true
	timing := *f.timing
	timing.IsInGrace = func(client clientstate.Key) bool { return isInGrace && client == writer }
	f.timing = &timing
	f.AddWaiter(otherWriter)
	for index := range 3 {
		isInGrace = index < 2
		action := f.Plan()
		require.Equal(t, f.now.Add(timing.RecallTimeout), action.Until, "the timeout of a writer with unsaved writes")
		f.requireNoGrant(otherWriter)
		f.now = action.Until
	}
	f.Plan()
	f.requireGrant(otherWriter)
}

// canResumeAfterReservationTimeout reports whether writer may repeat its overwrite at offset 0 after otherWriter
// has written the byte at otherOffset. beforeTimeout runs between the return of the layout and the timeout.
func canResumeAfterReservationTimeout(t *testing.T, otherOffset uint64, beforeTimeout func(*fixture)) bool {
	f := newVerifiedFile(t, 2)
	requireWriteBackGrant := func(client clientstate.Key) Grant {
		grant, err := f.GrantWrite(Intent{Client: client, UsesWriteBack: true}, nil)
		require.NoError(t, err)
		return grant
	}
	firstGrant := requireWriteBackGrant(writer)
	f.ReturnUnfinished(writer)
	beforeTimeout(f)
	f.AddWaiter(otherWriter)
	f.runToEnd(true)
	f.RemoveWaiter(otherWriter)

	requireWriteBackGrant(otherWriter)
	f.RecordChangedRange(otherOffset, otherOffset+1)
	f.ReturnIntent(otherWriter)
	f.restartMetadataServer()

	grant := f.ResumeOverwrites(requireWriteBackGrant(writer), object.Range{Length: 1})
	return grant.GetEpochs().OtherWriter <= firstGrant.Epoch
}

func TestWriterResumesOnlyDisjointOverwriteAfterReservationTimeout(t *testing.T) {
	require.True(t, canResumeAfterReservationTimeout(t, 1, func(*fixture) {}))
	require.False(t, canResumeAfterReservationTimeout(t, 0, func(*fixture) {}))
	require.False(t, canResumeAfterReservationTimeout(t, 1, func(f *fixture) { f.ReleaseReservation(writer) }))
}

func TestAbsentWriterResumesOnlyDisjointOverwriteAfterErrorReport(t *testing.T) {
	repeatWriteAt := func(offset uint64) func(*fixture) {
		return func(f *fixture) {
			f.ReturnUnfinished(otherWriter)
			f.AddWaiter(otherWriter)
			f.runToEnd(true)
			_, err := f.GrantWrite(Intent{Client: otherWriter, UsesWriteBack: true}, nil)
			require.NoError(f.t, err)
			f.RemoveWaiter(otherWriter)
			f.RecordChangedRange(offset, offset+1)
			f.ReturnIntent(otherWriter)
		}
	}
	for name, test := range map[string]struct {
		afterReport func(*fixture)
		canResume   bool
	}{
		"repeated write of another byte":  {repeatWriteAt(1), true},
		"repeated write of the same byte": {repeatWriteAt(0), false},
		"discarded write":                 {func(f *fixture) { f.ReturnIntent(otherWriter); repeatWriteAt(1)(f) }, false},
		"expired reservation":             {func(f *fixture) { f.ReturnUnfinished(otherWriter) }, false},
		"lost client":                     {func(f *fixture) { f.LoseClient(otherWriter) }, false},
		"ignored recall":                  {func(f *fixture) { f.Plan(); f.now = f.now.Add(time.Minute) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVerifiedFile(t, 2)
			awaitGrant := func(client clientstate.Key) Grant {
				f.AddWaiter(client)
				f.runToEnd(true)
				f.RemoveWaiter(client)
				grant, err := f.GrantWrite(Intent{Client: client, UsesWriteBack: true}, nil)
				require.NoError(t, err)
				return grant
			}
			firstGrant := awaitGrant(writer)
			f.ReturnUnfinished(writer)
			otherGrant := awaitGrant(otherWriter)
			// The mirrors' write count differs from this one, as it does after an uncommitted write.
			f.RecordCommittedWrite(object.WritePosition{Epoch: otherGrant.Epoch, Count: 1})
			require.True(t, f.ReportWriteErrors(otherWriter, []object.StoreID{otherGrant.Mirrors[0].Store}))
			test.afterReport(f)

			grant := f.ResumeOverwrites(awaitGrant(writer), object.Range{Length: 1})
			require.Equal(t, test.canResume, grant.GetEpochs().OtherWriter <= firstGrant.Epoch)
		})
	}
}

func TestWriterResumesOnlyDisjointOverwriteAfterRestartOrLeaseExpiry(t *testing.T) {
	for name, beforeTimeout := range map[string]func(*fixture){
		"restart":                    (*fixture).restartMetadataServer,
		"lease expiry":               func(f *fixture) { f.LoseClient(writer) },
		"restart, then missed grace": func(f *fixture) { f.restartMetadataServer(); f.LoseClient(writer) },
	} {
		t.Run(name, func(t *testing.T) {
			require.True(t, canResumeAfterReservationTimeout(t, 1, beforeTimeout))
			require.False(t, canResumeAfterReservationTimeout(t, 0, beforeTimeout))
		})
	}
}

// This is a documented limit; see journal/cutoff-after-layout-return-discards-overwrite.md.
func TestUnsavedOverwriteFailsBesideIncompleteAppend(t *testing.T) {
	require.False(t, canResumeAfterReservationTimeout(t, 1, func(f *fixture) {
		f.AnnounceAppend(1, 4, f.size)
		f.appendTo(storeA, storeB)
		f.size = 1
		f.setState(storeB, ServerDown)
		f.Plan()
		f.LoseClient(writer)
	}))
}
