package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// BenchmarkChangeOfSharedDirectory times a create in a directory whose attributes 1,200 clients poll.
func BenchmarkChangeOfSharedDirectory(b *testing.B) {
	const clientCount, statInterval = 1200, 25 * time.Millisecond
	cluster := clustertest.Start(b, clustertest.Options{})
	writer := cluster.NewClient(client.Options{})
	ctx, stopPolling := context.WithCancel(b.Context())
	var pollers errgroup.Group
	for range clientCount {
		files := cluster.NewClient(client.Options{CachesDirectories: true})
		pollers.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(statInterval) {
				_, err = files.GetAttributes(b.Context(), files.Root())
			}
			return err
		})
	}
	for _, deadCount := range []int{0, 1} {
		b.Run(fmt.Sprint("dead=", deadCount), func(b *testing.B) {
			var milliseconds []float64
			for b.Loop() {
				time.Sleep(8 * statInterval)
				for range deadCount {
					dead := cluster.NewClient(client.Options{CachesDirectories: true})
					_, err := dead.GetAttributes(ctx, dead.Root())
					require.NoError(b, err)
					dead.Abort()
				}
				start := time.Now()
				require.NoError(b, writer.Mkdir(ctx, fmt.Sprint(start.UnixNano()), 0o755))
				milliseconds = append(milliseconds, time.Since(start).Seconds()*1000)
			}
			slices.Sort(milliseconds)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(milliseconds[len(milliseconds)/2], "median-ms")
			b.ReportMetric(slices.Max(milliseconds), "max-ms")
		})
	}
	stopPolling()
	require.NoError(b, pollers.Wait())
}
