package mdsload

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
)

// listDirectory requests one large page of entries with their attributes.
func (c *loadClient) listDirectory(ctx context.Context) error {
	return c.call(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&nfs4.PutFHArgs{FileHandle: c.directory}, nil)
		compound.Add(&nfs4.ReadDirArgs{DirectoryCount: 128 << 10, MaxCount: 128 << 10, Mask: getVersionArgs.Mask}, new(nfs4.ReadDirResult))
	})
}

// BenchmarkFairShare times the creates of one serial client, while each busy client has 120 listings in flight.
func BenchmarkFairShare(b *testing.B) {
	const entryCount, listingCount = 1500, 120
	for _, busyCount := range []int{1, 8} {
		b.Run(fmt.Sprint("busy-clients=", busyCount), func(b *testing.B) {
			_, leader, _ := startServer(b)
			clients := startClients(b, 1+busyCount, []member{leader}, nil)
			ctx, cancel := context.WithCancel(b.Context())
			var listings errgroup.Group
			var listedCount atomic.Int64
			createFile := func(client *loadClient) error { return client.createFiles(ctx, 1) }
			runLoad(b, clients[1:], int64(busyCount*entryCount), createFile)
			for index := range busyCount * listingCount {
				listings.Go(func() (err error) {
					for ; err == nil; listedCount.Add(1) {
						err = clients[1+index%busyCount].listDirectory(ctx)
					}
					return err
				})
			}
			b.ResetTimer()
			latencies := runLoad(b, clients[:1], int64(b.N), createFile)
			b.StopTimer()
			b.ReportMetric(float64(listedCount.Load())/b.Elapsed().Seconds(), "listings/s")
			b.ReportMetric(histogram.ToMilliseconds(latencies.GetQuantile(1)), "max-ms")
			cancel()
			require.ErrorIs(b, listings.Wait(), context.Canceled)
		})
	}
}
