package rpc

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall reports wall time and the CPU time of both ends, per call.
func BenchmarkCall(b *testing.B) { benchmarkCalls(b, newSocketPair) }

func BenchmarkCallInLoop(b *testing.B) { benchmarkCalls(b, newLoopPair) }

func benchmarkCalls(b *testing.B, newPair transportFactory) {
	for _, workload := range []struct{ connections, callers, argumentSize, resultSize int }{
		{1, 1, 128, 128},
		{1, 64, 128, 128},
		{8, 256, 128, 128},
		{256, 256, 128, 128},
		{1, 64, 4 << 10, 0},
		{1, 64, 0, 4 << 10},
		{4, 16, 1 << 20, 0},
		{4, 16, 0, 1 << 20},
	} {
		name := fmt.Sprintf("connections=%d/callers=%d/args=%d/result=%d",
			workload.connections, workload.callers, workload.argumentSize, workload.resultSize)
		b.Run(name, func(b *testing.B) {
			config := newConfig(func(_ context.Context, request *Request) {
				request.Reply(&payload{data: request.AllocatePayload(workload.resultSize)})
			})
			clients := make([]*Conn, workload.connections)
			for index := range clients {
				clients[index], _ = startPair(b, newPair, Config{}, config)
			}
			args := &payload{data: generateBytes(1, workload.argumentSize)}
			var startedCount atomic.Int64
			var callers sync.WaitGroup
			b.SetBytes(int64(workload.argumentSize + workload.resultSize))
			b.ReportAllocs()
			b.ResetTimer()
			startCPUTime := getCPUTime(b)
			for index := range workload.callers {
				callers.Go(func() {
					call := newCall(args, new(payload))
					call.PayloadBuffer = make([]byte, workload.resultSize)
					for startedCount.Add(1) <= int64(b.N) {
						if err := clients[index%len(clients)].Call(context.Background(), call); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

func getRetainedBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // the second cycle empties every sync.Pool
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

// BenchmarkIdleConnection reports the heap and stack of one end after one call.
func BenchmarkIdleConnection(b *testing.B) {
	const pairCount = 1000
	data := generateBytes(1, 64<<10)
	for b.Loop() {
		startBytes := getRetainedBytes()
		clients := make([]*Conn, pairCount)
		for index := range clients {
			clients[index], _ = startPair(b, newSocketPair, Config{}, newConfig(handleEcho))
			require.NoError(b, callEcho(b.Context(), clients[index], data, true))
		}
		b.ReportMetric((getRetainedBytes()-startBytes)/(2*pairCount), "B/connection")
		for _, client := range clients {
			require.NoError(b, client.Close())
		}
	}
}
