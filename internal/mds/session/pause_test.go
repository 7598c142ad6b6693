package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After a pause, the timer of a recall can fire before the next Tick.
func TestPausedDurationIncludesPauseBeforeNextTick(t *testing.T) {
	var m Manager
	start := time.Now()
	m.lastTick.Store(&tick{time: start, pausedDuration: time.Second})
	require.Equal(t, time.Second, m.GetPausedDuration(start.Add(TickInterval)))
	require.Equal(t, time.Second+time.Minute, m.GetPausedDuration(start.Add(maxTickStep+time.Minute)))
}
