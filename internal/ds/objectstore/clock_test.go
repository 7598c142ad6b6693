package objectstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockCountsSuspensionsButNoStepOfTheWallClock(t *testing.T) {
	suspendedDuration := time.Hour
	clock := newRunClock(func() time.Duration { return suspendedDuration })
	require.Equal(t, time.Second, clock.convertElapsed(time.Second, 24*time.Hour).Sub(clock.startTime))
	suspendedDuration += time.Minute
	require.Equal(t, time.Second+time.Minute, clock.convertElapsed(time.Second, 24*time.Hour+time.Minute).Sub(clock.startTime))
}

func TestClockDoesNotDecreaseAfterAnOverestimatedSuspension(t *testing.T) {
	var suspendedDuration time.Duration
	clock := newRunClock(func() time.Duration { return suspendedDuration })
	suspendedDuration = time.Millisecond
	earlier := clock.convertElapsed(time.Second, time.Second-minClockStep)
	suspendedDuration = 0
	require.GreaterOrEqual(t, clock.convertElapsed(time.Second, time.Second), earlier)
}

func TestClockStartsAtTheWallTimeAndAdvancesWithTheMonotonicClock(t *testing.T) {
	beforeStart := time.Now()
	store := &Store{clock: newRunClock(func() time.Duration { return 0 })}
	beforeRead := time.Now()
	clockTime := store.ReadClock()
	afterRead := time.Now()

	// time.Now reads its two clocks separately, so each comparison uses only one of them.
	startTime := store.clock.startTime
	require.WithinRange(t, startTime.Round(0), beforeStart, beforeRead)
	elapsed := clockTime.Round(0).Sub(startTime)
	require.GreaterOrEqual(t, elapsed, beforeRead.Sub(startTime))
	require.LessOrEqual(t, elapsed, afterRead.Sub(startTime))
}
