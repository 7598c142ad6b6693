package nfs4client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestLeaseAgesWhileTheHostIsSuspended(t *testing.T) {
	s := NewSession(Config{})
	s.leasePeriod.Store(int64(time.Hour))
	renewal := &exchange{session: s, table: newSlotTable(t.Context(), 1, &nfs4.CreateSessionResult{ForeChannel: foreChannelLimits}), slot: new(slot)}
	renewal.request.Build = func(*Compound) {}
	renewal.build()
	renewal.apply()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, s.AwaitLease(ctx))

	// A suspension advances only the wall clock.
	s.renewedWallTime.Add(-int64(2 * time.Hour))
	require.ErrorIs(t, s.AwaitLease(ctx), context.Canceled, "the lease was not renewed")
}
