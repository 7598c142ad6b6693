package mdsload

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/gctuning"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
)

// Each client has one compound in flight.
const fullClientCount = 1200

var (
	profilePath   = flag.String("mds-profile", "", "write a CPU profile of the first 3 s of the load to this file")
	memberCount   = flag.Int("mds-members", 1, "number of MDS members, 1 or 3")
	compoundRate  = flag.Float64("rate", 0, "compounds per second, open loop; 0 is the maximum, in a closed loop")
	isForwarded   = flag.Bool("forward", false, "with three members, connect to the followers instead of the leader")
	followerPause = flag.Duration("follower-pause", 0, "with three members, stop one follower for this part of each second")
)

// TestMain keeps the garbage collections of the clients from limiting the load.
func TestMain(m *testing.M) {
	gctuning.SetMinimumHeadroom(512 << 20)
	os.Exit(m.Run())
}

func startClients(b *testing.B, clientCount int, targets []member, receipts *receiptIssuer) []loadClient {
	clients := make([]loadClient, clientCount)
	var group errgroup.Group
	for index := range clients {
		name := fmt.Sprint("client-", index)
		clients[index].receipts = receipts
		clients[index].session = nfs4client.NewSession(nfs4client.Config{
			Addresses: []string{targets[index%len(targets)].NFSAddress}, OwnerID: name, Credential: &rpc.Credential{Flavor: rpc.AuthSys},
			DialContext: new(net.Dialer).DialContext, State: emptyState{}, Logger: slog.New(slog.DiscardHandler),
		})
		b.Cleanup(clients[index].session.Close)
		group.Go(func() error { return clients[index].prepareFiles(b.Context(), name) })
	}
	require.NoError(b, group.Wait())
	return clients
}

// runLoad sends compoundCount compounds. In an open loop, a latency includes the wait for a free client.
func runLoad(b *testing.B, clients []loadClient, compoundCount int64, send func(*loadClient) error) (total histogram.Histogram) {
	var startedCount atomic.Int64
	var group errgroup.Group
	latencies := make([]histogram.Histogram, len(clients))
	startTime := time.Now()
	for index := range clients {
		group.Go(func() (err error) {
			for number := startedCount.Add(1); err == nil && number <= compoundCount; number = startedCount.Add(1) {
				dueTime := time.Now()
				if *compoundRate > 0 {
					dueTime = startTime.Add(time.Duration(float64(number) / *compoundRate * float64(time.Second)))
					time.Sleep(time.Until(dueTime))
				}
				err = send(&clients[index])
				latencies[index].Record(time.Since(dueTime))
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	for _, part := range latencies {
		total.Merge(part)
	}
	return total
}

// measureRate runs b.N operations, batchSize in each compound.
func measureRate(b *testing.B, clientCount, batchSize int, send func(*loadClient, context.Context, int) error) {
	cluster, leader, followers := startServer(b)
	targets := []member{leader}
	if *isForwarded || *followerPause > 0 {
		require.NotEmpty(b, followers, "-forward and -follower-pause require -mds-members 3")
	}
	if *isForwarded {
		targets = followers
	}
	clients := startClients(b, min(clientCount, b.N), targets, &receiptIssuer{signer: filehandle.NewSigner(cluster.Key())})

	var tasks errgroup.Group
	ctx, cancel := context.WithCancel(b.Context())
	if *profilePath != "" && b.N > 1 {
		tasks.Go(func() error { return leader.saveProfile(*profilePath) })
	}
	if *followerPause > 0 {
		tasks.Go(func() error { return followers[0].pauseRepeatedly(ctx, cluster, *followerPause) })
	}
	startCostByUnit := readCosts(b, leader, followers)
	b.ResetTimer()
	latencies := runLoad(b, clients, int64((b.N+batchSize-1)/batchSize), func(client *loadClient) error {
		return send(client, context.Background(), batchSize)
	})
	b.StopTimer()
	cancel()
	require.NoError(b, tasks.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	for unit, cost := range readCosts(b, leader, followers) {
		b.ReportMetric((cost-startCostByUnit[unit])/float64(b.N), unit)
	}
	for unit, fraction := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(histogram.ToMilliseconds(latencies.GetQuantile(fraction)), unit)
	}
	if testing.Verbose() && b.N > 1 {
		leader.logStages(b)
	}
}

func BenchmarkCommit(b *testing.B) {
	for _, batchSize := range []int{1, 4, 16} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) { measureRate(b, fullClientCount, batchSize, (*loadClient).commitFiles) })
	}
}

func BenchmarkCreate(b *testing.B) {
	for _, batchSize := range []int{1, 4} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) { measureRate(b, fullClientCount, batchSize, (*loadClient).createFiles) })
	}
}

// BenchmarkLatency has too few clients to saturate the MDS.
func BenchmarkLatency(b *testing.B) {
	b.Run("lookup", func(b *testing.B) { measureRate(b, 1, 1, (*loadClient).lookUpAbsentName) })
	b.Run("commit", func(b *testing.B) { measureRate(b, 1, 1, (*loadClient).commitFiles) })
	b.Run("lookups-and-create", func(b *testing.B) { measureRate(b, 16, 1, (*loadClient).createAfterLookups) })
}
