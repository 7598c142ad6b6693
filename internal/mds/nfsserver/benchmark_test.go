package nfsserver

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// BenchmarkLayoutCommit measures the compound of a saved write without the work of Layouts.
func BenchmarkLayoutCommit(b *testing.B) {
	server := newTestServer(b)
	server.fake.discardsCalls = true
	var clientCount atomic.Int32
	b.SetParallelism(8)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		client := server.connect(fmt.Sprint("client-", clientCount.Add(1)))
		file := putFile(client.createFile(client.name).file)
		commit := newOperation(&nfs4.LayoutCommitArgs{LastWriteOffset: new(uint64), LayoutType: nfs4.LayoutTypeFlexFiles}, new(nfs4.LayoutCommitResult))
		for iterations.Next() {
			if status := client.call(file, commit); status != nfs4.OK {
				b.Error(status)
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
}

// BenchmarkReclaimStorm measures the time from a restart until every client has
// reconnected and reclaimed its opens, without the work of Layouts.
func BenchmarkReclaimStorm(b *testing.B) {
	const opensPerClient = 21
	for _, clientCount := range []int{1200, 6000} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			server := newTestServer(b)
			clients, files := make([]*testClient, clientCount), make([][]object.FileID, clientCount)
			forEachClient := func(task func(index int)) {
				var tasks sync.WaitGroup
				for index := range clientCount {
					tasks.Go(func() { task(index) })
				}
				tasks.Wait()
			}
			forEachClient(func(index int) {
				clients[index] = server.connect(fmt.Sprint("client-", index))
				for fileIndex := range opensPerClient {
					files[index] = append(files[index], clients[index].createFile(fmt.Sprint(index, "-", fileIndex)).file)
				}
			})
			for b.Loop() {
				b.StopTimer()
				server.restart()
				server.fake.discardsCalls = true
				b.StartTimer()
				forEachClient(func(index int) {
					var operations []nfs4.Operation
					for _, file := range files[index] {
						args := &nfs4.OpenArgs{Claim: nfs4.ClaimPrevious, ShareAccess: nfs4.ShareAccessBoth}
						operations = append(operations, putFile(file), newOperation(args, new(nfs4.OpenResult)))
					}
					clients[index].reconnect()
					clients[index].mustCall(operations...)
					clients[index].completeReclaim()
				})
				require.False(b, server.sessions.IsGraceActive())
			}
		})
	}
}
