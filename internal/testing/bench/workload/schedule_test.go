package workload

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithStall runs 100 operations per second for 10 s of simulated time. The first one takes stall.
func runWithStall(t *testing.T, stall time.Duration) Latencies {
	load := &Load{config: Config{Duration: 10 * time.Second}}
	synctest.Test(t, func(t *testing.T) {
		load.start = time.Now()
		run := func(_ context.Context, scheduledAt time.Time) error {
			time.Sleep(stall)
			stall = 0
			load.recordLatency(&load.latencies.Reads, scheduledAt)
			return nil
		}
		load.runOpenLoop(t.Context(), &stream{arrivals: rand.New(rand.NewPCG(1, 2)), run: run}, 100)
	})
	return load.latencies
}

func TestOpenLoopCountsTheWaitOfOperationsBehindAStall(t *testing.T) {
	steady := runWithStall(t, 0)
	require.InDelta(t, 1000, steady.Reads.GetCount(), 100)
	require.Zero(t, steady.Reads.Maximum)

	stalled := runWithStall(t, 4*time.Second)
	require.Equal(t, steady.Reads.GetCount(), stalled.Reads.GetCount())
	require.InDelta(t, 2, stalled.Reads.GetQuantile(0.8).Seconds(), 0.5)

	blocked := runWithStall(t, 11*time.Second)
	require.Equal(t, steady.Reads.GetCount()-1, blocked.Unissued.GetCount())
}
