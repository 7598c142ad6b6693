package fsclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

func TestSlowRequestIsNotFollowedByABackgroundRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newMetadataCache(new(Client))
		request := &cacheRequest{cache: cache}
		request.first.Invalidations.End.StreamID = 1
		request.beginRenewal()
		time.Sleep(coherence.LeaseDuration * 2 / 5)
		request.updateCache(new(nfs4client.Compound))
		require.True(t, cache.records.IsRenewalDue(time.Now()))
		require.False(t, cache.needsBackgroundRenewal(time.Now()), "directly after the reply")

		time.Sleep(renewalDelayAfterReply + time.Millisecond)
		require.True(t, cache.needsBackgroundRenewal(time.Now()), "without a further request")

		request.beginRenewal()
		require.False(t, cache.needsBackgroundRenewal(time.Now()), "with a request in flight")

		time.Sleep(renewalDelayAfterRequest + time.Millisecond)
		require.True(t, cache.needsBackgroundRenewal(time.Now()), "with a blocked request")
		require.True(t, cache.records.HasLease(time.Now()))
	})
}
