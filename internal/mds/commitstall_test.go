package mds

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitStallCountsWhileItLastsAndStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallDuration = 4 * time.Second
		var meter commitStallMeter
		resumed := make(chan struct{})
		go meter.measureStalls(t.Context(), func(context.Context) error {
			<-resumed
			return nil
		})
		time.Sleep(commitCheckInterval + stallDuration)
		require.Equal(t, stallDuration-maxCommitLatency, meter.getStalledDuration())
		close(resumed)
		time.Sleep(time.Minute)
		require.Equal(t, stallDuration-maxCommitLatency, meter.getStalledDuration())
	})
}
