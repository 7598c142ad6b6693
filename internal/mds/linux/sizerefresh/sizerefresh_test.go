package sizerefresh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefreshNeedsOneMoreReopenThanBarriersCanDiscard(t *testing.T) {
	startTime := time.Unix(1000, 0)
	for _, test := range []struct {
		name                string
		barriers            Barriers
		expectedReopenCount int
	}{
		{"no operation", Barriers{}, 1},
		{"old operation", Barriers{OperationTime: startTime.Add(-ReplyTimeout)}, 1},
		{"recent operation", Barriers{OperationTime: startTime.Add(-time.Millisecond)}, 2},
		{"operation after the first reopen", Barriers{OperationTime: startTime.Add(time.Millisecond)}, 3},
		{"temporary link", Barriers{MayHaveTemporaryLink: true}, 2},
	} {
		var refresh Refresh
		for index := range test.expectedReopenCount {
			refresh.Reopens = append(refresh.Reopens, Reopen{ArrivalTime: startTime.Add(time.Duration(index) * time.Second)})
			_, isFound := refresh.FindAcceptedVersion(test.barriers)
			require.Equal(t, index == test.expectedReopenCount-1, isFound, "%s, reopen %d", test.name, index)
		}
	}
}

func TestSizeOfAnOpenBesideABarrierIsNotTrusted(t *testing.T) {
	openTime, version := time.Unix(1000, 0), Version{Size: 10, Change: 1}
	var refresh Refresh
	refresh.Cached.RecordOpen(openTime, version)
	require.True(t, refresh.IsUnnecessary(Barriers{}, version, nil))
	require.False(t, refresh.IsUnnecessary(Barriers{OperationTime: openTime.Add(-time.Millisecond)}, version, nil))
}

func TestHostRecoversOneFileAtATime(t *testing.T) {
	hosts, now := NewHosts(), time.Unix(1000, 0)
	const client, otherClient, file, otherFile = 1, 2, 10, 20
	require.True(t, hosts.AdmitRecovery(now, client, file))
	require.False(t, hosts.AdmitRecovery(now, client, otherFile))
	require.True(t, hosts.AdmitRecovery(now, otherClient, otherFile))
	require.False(t, hosts.AdmitBarrierOperation(now, client, file))
	require.True(t, hosts.AdmitBarrierOperation(now, client, otherFile))
	hosts.EndRecovery(now, client, file, 0)
	require.True(t, hosts.AdmitRecovery(now, client, otherFile))
	require.True(t, hosts.AdmitRecovery(now.Add(stepTimeout), client, file), "the process behind the earlier recovery is gone")
}

func TestRequestThatTheLockHasOvertakenMayHaveWaited(t *testing.T) {
	hosts, now := NewHosts(), time.Unix(1000, 0)
	const client, file, queuedSlot, lockSlot, freeSlot = 1, 10, 0, 1, 2
	hosts.AdmitRecovery(now, client, file)
	hosts.RecordReopen(now, client, file)
	require.True(t, hosts.RecordRequest(now, client, lockSlot))
	hosts.EndRecovery(now, client, file, lockSlot)
	now = now.Add(time.Minute)
	require.True(t, hosts.RecordRequest(now, client, queuedSlot))
	for _, slot := range []uint32{queuedSlot, lockSlot, freeSlot} {
		require.False(t, hosts.RecordRequest(now, client, slot), "slot %d", slot)
	}
}
