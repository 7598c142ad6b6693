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
		{"b", Announcement{Term: 4, AdminAddress: "a"}, "a"},
		{"a", Announcement{Term: 4, AdminAddress: "a"}, "a"},
		{"b", Announcement{}, "a"},
		{"b", Announcement{Term: 5, AdminAddress: "c"}, "c"},
		{"a", Announcement{Term: 4, AdminAddress: "a"}, "c"}, // A deposed leader.
		{"b", Announcement{}, "c"},
		{"a", Announcement{}, "c"},
		{"b", Announcement{Term: 1, AdminAddress: ""}, "b"}, // A single member with other metadata.
	} {
		previousAddress, changed := tracker.watchAddress()
		tracker.recordAnnouncement(step.member, step.received)
		address, next := tracker.watchAddress()
		require.Equal(t, step.expectedAddress, address, "step %d", index)
		require.Equal(t, address != previousAddress, next != changed, "step %d", index)
	}
}
