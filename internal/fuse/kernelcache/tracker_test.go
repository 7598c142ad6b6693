package kernelcache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// test/cachesimulation checks the protocol. These are the cases that it rarely or never reaches.

const (
	directoryID, fileID = 1, 2
	leaseDuration       = 90 * time.Millisecond
)

var (
	fileName      = Name{directoryID, "file"}
	firstRequest  = Request{ID: 1, ThreadID: 1}
	secondRequest = Request{ID: 2, ThreadID: 2}
)

func newMoment(now Time) Moment { return Moment{now, now + leaseDuration} }

// newTrackerWithEntry has confirmed grants of the directory's attributes and of fileName.
func newTrackerWithEntry(t *testing.T) *Tracker {
	tracker := NewTracker(time.Millisecond, func(uint64) bool { return true })
	require.True(t, tracker.GrantAttributes(newMoment(0), firstRequest, directoryID, false))
	tracker.ConfirmReply(0, firstRequest)
	require.True(t, tracker.GrantEntry(newMoment(0), firstRequest, fileName, fileID))
	tracker.ConfirmReply(0, firstRequest)
	return tracker
}

func TestAttributesAndEntriesOfDirectoryAreNeverPendingTogether(t *testing.T) {
	var revokedIDs []uint64
	tracker := NewTracker(time.Millisecond, func(nodeID uint64) bool {
		revokedIDs = append(revokedIDs, nodeID)
		return true
	})
	require.True(t, tracker.GrantAttributes(newMoment(0), firstRequest, directoryID, false))
	require.True(t, tracker.GrantEntry(newMoment(0), secondRequest, fileName, fileID))
	require.Equal(t, []uint64{directoryID}, revokedIDs)
	tracker.ConfirmReply(0, firstRequest)
	require.False(t, tracker.GrantAttributes(newMoment(0), firstRequest, directoryID, false))
	tracker.ConfirmReply(0, secondRequest)
	require.True(t, tracker.GrantAttributes(newMoment(0), firstRequest, directoryID, false))
}

func TestLookupWaitsForAttributesThatOutlastLease(t *testing.T) {
	tracker := newTrackerWithEntry(t)
	require.True(t, tracker.GrantAttributes(newMoment(0), firstRequest, fileID, false))
	const now = 2 * leaseDuration
	require.False(t, tracker.CanReplyToLookup(Moment{now, now}, fileID), "without a lease")
	require.True(t, tracker.InvalidateAttributes(now, fileID))
	require.False(t, tracker.CanReplyToLookup(newMoment(now), fileID), "after the renewal")
	tracker.ConfirmReply(now, firstRequest)
	require.True(t, tracker.CanReplyToLookup(newMoment(now+2*Timeout), fileID))
	require.False(t, tracker.RemoveExpired(now+2*Timeout))
}

func TestOwnRemovalEndsWaitForEntry(t *testing.T) {
	tracker := newTrackerWithEntry(t)
	tracker.InvalidateEntry(0, fileName)
	tracker.RecordRemoval(0, secondRequest, fileName)
	require.False(t, tracker.CanReplyToGetAttr(newMoment(0), directoryID, false))
	tracker.ConfirmReply(0, secondRequest)
	require.True(t, tracker.CanReplyToGetAttr(newMoment(0), directoryID, false))
}

func TestPrivateDirectoryHasNoUsableEntry(t *testing.T) {
	tracker := newTrackerWithEntry(t)
	require.True(t, tracker.InvalidateAttributes(0, directoryID))
	require.False(t, tracker.GrantAttributes(newMoment(0), firstRequest, directoryID, true))
	require.False(t, tracker.CanReplyToGetAttr(newMoment(0), directoryID, true))
	later := newMoment(2 * entryBackoff)
	require.True(t, tracker.CanReplyToGetAttr(later, directoryID, true))
	require.True(t, tracker.GrantAttributes(later, firstRequest, directoryID, true))
	require.False(t, tracker.GrantEntry(later, secondRequest, fileName, fileID))
}

func TestThreadWithoutIDGetsNoGrant(t *testing.T) {
	require.False(t, newTrackerWithEntry(t).GrantAttributes(newMoment(0), Request{ID: 3}, fileID, false))
}
