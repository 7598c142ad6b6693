package proxy

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrackerFollowsTheHighestOpenTerm(t *testing.T) {
	tracker := newLeaderTracker(slog.New(slog.DiscardHandler))
	for index, step := range []struct {
		member          string
		received        Announcement
		expectedAddress string
	}{
		{"b", Announcement{4, "a"}, "a"},
		{"a", Announcement{4, "a"}, "a"},
		{"b", Announcement{}, "a"},
		{"b", Announcement{5, "c"}, "c"},
		{"a", Announcement{4, "a"}, "c"}, // A deposed leader.
		{"b", Announcement{}, "c"},
		{"a", Announcement{}, "c"},
		{"b", Announcement{1, ""}, "b"}, // A single member with other metadata.
	} {
		previousAddress, changed := tracker.watchAddress()
		tracker.recordAnnouncement(step.member, step.received)
		address, next := tracker.watchAddress()
		require.Equal(t, step.expectedAddress, address, "step %d", index)
		require.Equal(t, address != previousAddress, next != changed, "step %d", index)
	}
}
