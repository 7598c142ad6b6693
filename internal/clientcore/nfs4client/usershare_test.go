package nfs4client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestBacklogOfOneUserLeavesSlotsToAnother(t *testing.T) {
	const busyUser, otherUser, requestCount = 1000, 1001, 1000
	synctest.Test(t, func(t *testing.T) {
		var session nfs4.CreateSessionResult
		session.ForeChannel.MaxRequests = requestedSlotCount
		table := newSlotTable(t.Context(), 1, &session)
		var acquiredCount atomic.Int32
		sendRequest := func(user uint32) error {
			acquired, err := table.acquire(t.Context(), false, user)
			if err == nil {
				acquiredCount.Add(1)
				time.Sleep(time.Second)
				table.release(acquired)
			}
			return err
		}
		var backlog errgroup.Group
		for range requestCount {
			backlog.Go(func() error { return sendRequest(busyUser) })
		}
		synctest.Wait()
		require.Greater(t, int(acquiredCount.Load()), requestedSlotCount*3/4, "slots of the only user")

		startTime := time.Now()
		require.NoError(t, sendRequest(otherUser))
		require.Equal(t, time.Second, time.Since(startTime), "simulated duration of the other user's request")
		require.NoError(t, backlog.Wait())
	})
}
