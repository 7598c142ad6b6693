package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newRegrownNode returns a file with a reader that has shrunk from 9000 bytes to 18, and has then grown to 8000.
func newRegrownNode() *node {
	n := new(node)
	n.readerCount.Store(1)
	n.pages.sizes = newSizeBounds(9000)
	n.pages.recordObservation(18)
	n.pages.recordObservation(8000)
	return n
}

func newUnsentReply() *watchedReply { return new(watchedReply) }

func TestChildKeepsLoweredSizeUntilRaiseIsAnnounced(t *testing.T) {
	n := newRegrownNode()
	require.EqualValues(t, 8000, n.pages.sizes.getChildSize())

	require.False(t, n.recordReportedSize(18, true, false, newUnsentReply))
	blocking := n.pages.tryAnnounceSize(n.pages.getSizes(), false)
	require.Len(t, blocking, 1)
	require.EqualValues(t, 18, n.pages.sizes.getChildSize())

	n.pages.replaceLoweringReplies(blocking)
	require.Empty(t, n.pages.tryAnnounceSize(n.pages.getSizes(), false))
	require.EqualValues(t, 8000, n.pages.sizes.getChildSize())
}

func TestReplyBelowAnnouncedSizeIsOutdated(t *testing.T) {
	n := newRegrownNode()
	require.Empty(t, n.pages.tryAnnounceSize(n.pages.getSizes(), false))
	require.True(t, n.recordReportedSize(18, true, false, newUnsentReply))
}

func TestMergedRepliesStillBlockRaise(t *testing.T) {
	n := newRegrownNode()
	for index := range uint64(maxLoweringReplyCount + 1) {
		n.pages.loweringReplies = append(n.pages.loweringReplies, &loweringReply{size: 8010 - index})
	}
	n.pages.mergeFinishedReplies()
	require.Len(t, n.pages.loweringReplies, 1)
	require.Len(t, n.pages.tryAnnounceSize(n.pages.getSizes(), false), 1)
}
