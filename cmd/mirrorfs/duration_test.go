package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDurationFlagsAcceptDaysAndUnitNames(t *testing.T) {
	command, _, err := newRootCommand().Find([]string{"ds"})
	require.NoError(t, err)
	flags := command.Flags()
	for text, expected := range map[string]time.Duration{
		"0": 0, "250ms": 250 * time.Millisecond, "90 s": 90 * time.Second, "10 min": 10 * time.Minute, "1h30m": 90 * time.Minute,
		"14d": 336 * time.Hour, "1.5 days": 36 * time.Hour, "1 week 2 hours": 170 * time.Hour,
	} {
		require.NoError(t, flags.Set("scrub-period", text))
		actual, err := flags.GetDuration("scrub-period")
		require.NoError(t, err)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "10", "d", "1 0s", "3 months", "1..5d", "9999999d"} {
		require.ErrorContains(t, flags.Set("scrub-period", text), "expected a duration", text)
	}
}
