package mds

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrackerFollowsTheHighestOpenTerm(t *testing.T) {
	tracker := newLeaderTracker(slog.New(slog.DiscardHandler))
	for index, step := range []struct {
		member          string
		received        announcement
		expectedAddress string
	}{
		{"b", announcement{4, "a"}, "a"},
		{"a", announcement{4, "a"}, "a"},
		{"b", announcement{}, "a"},
		{"b", announcement{5, "c"}, "c"},
		{"a", announcement{4, "a"}, "c"}, // A deposed leader.
		{"b", announcement{}, "c"},
		{"a", announcement{}, "c"},
		{"b", announcement{1, ""}, "b"}, // A single member with other metadata.
	} {
		previousAddress, changed := tracker.watchAddress()
		tracker.recordAnnouncement(step.member, step.received)
		address, next := tracker.watchAddress()
		require.Equal(t, step.expectedAddress, address, "step %d", index)
		require.Equal(t, address != previousAddress, next != changed, "step %d", index)
	}
}
