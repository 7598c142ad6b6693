package clockhistory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
)

func TestAgeIgnoresTheClockOfOtherTerms(t *testing.T) {
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	_, leader := metastoretest.OpenLeader(t, t.TempDir())
	wallTime := time.Unix(1_800_000_000, 0)
	// runTerm returns a timestamp from the start of a term that begins after gap.
	runTerm := func(gap, duration time.Duration) (*History, int64) {
		wallTime = wallTime.Add(gap)
		history, err := Load(leader, func() time.Time { return wallTime })
		require.NoError(t, err)
		timestamp := history.ReadClock().UnixNano()
		wallTime = wallTime.Add(duration)
		history.ReadClock()
		return history, timestamp
	}
	_, first := runTerm(0, day)
	history, _ := runTerm(time.Minute, day-time.Minute)
	require.Equal(t, 2*day, history.GetAge(first), "a short outage counts")

	history, ahead := runTerm(year, day)
	require.Equal(t, 3*day, history.GetAge(first))
	require.Equal(t, 43*day, history.GetAge(first-int64(40*day)), "an imported mtime")

	_, behind := runTerm(-2*year, day)
	history, latest := runTerm(year, day)
	for timestamp, expected := range map[int64]time.Duration{first: 5 * day, ahead: 3 * day, behind: 2 * day, latest: day, latest + int64(2*day): -day} {
		require.Equal(t, expected, history.GetAge(timestamp))
	}

	history, _ = runTerm(-day, time.Hour)
	require.Equal(t, time.Hour, history.GetAge(latest), "a time that the clock has shown twice")
}

// This is a documented limit: that clock cannot be told from a short outage. See journal/wall-clock-steps.md.
func TestAgeIncludesSmallLeadOfNextLeadersClock(t *testing.T) {
	_, leader := metastoretest.OpenLeader(t, t.TempDir())
	const lead = 90 * time.Second
	wallTime := time.Unix(1_800_000_000, 0)
	previous, err := Load(leader, func() time.Time { return wallTime })
	require.NoError(t, err)
	timestamp := previous.ReadClock().UnixNano()
	next, err := Load(leader, func() time.Time { return wallTime.Add(lead) })
	require.NoError(t, err)
	require.Equal(t, lead, next.GetAge(timestamp))
}
