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
