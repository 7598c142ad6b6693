package metastore

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

const (
	benchmarkClientCount = 1200
	// loadDirectoryVariable makes the test binary run the create load in that directory.
	loadDirectoryVariable = "METASTORE_LOAD_DIRECTORY"
)

func TestMain(m *testing.M) {
	if path := os.Getenv(loadDirectoryVariable); path != "" {
		fmt.Fprintln(os.Stderr, runLoadUntilKilled(path))
		os.Exit(1)
	}
	m.Run()
}

// benchmarkClient builds batches with the key pattern of the metadata server and random values.
type benchmarkClient struct {
	id     uint64
	random *rand.ChaCha8
	batch  Batch
	buffer [128]byte
}

func (c *benchmarkClient) addWrite(table byte, valueBytes int, ids ...uint64) {
	key := append(make([]byte, 0, 32), table)
	for _, id := range ids {
		key = binary.BigEndian.AppendUint64(key, id)
	}
	_, _ = c.random.Read(c.buffer[:valueBytes])
	c.batch.Set(key, c.buffer[:valueBytes])
}

// buildUpdate rewrites one of 25,000 inodes.
func buildUpdate(c *benchmarkClient, _ *Leader) {
	c.addWrite('i', 80, c.random.Uint64()%25000)
}

// buildCreate writes 8 keys: 6 new ones, the parent directory and a session slot.
func buildCreate(c *benchmarkClient, leader *Leader) {
	file := leader.AllocateID()
	c.addWrite('i', 80, file)
	c.addWrite('d', 16, c.id, c.random.Uint64())
	c.addWrite('e', 24, c.id, file)
	c.addWrite('f', 48, file)
	c.addWrite('r', 0, c.random.Uint64()%90, file)
	c.addWrite('w', 24, file)
	c.addWrite('i', 80, c.id)
	c.addWrite('s', 16, c.id)
}

// runClients commits operationCount batches from closed-loop clients and returns the latencies.
func runClients(leader *Leader, clientCount, operationCount int, build func(*benchmarkClient, *Leader)) ([]time.Duration, error) {
	latencies := make([]time.Duration, operationCount)
	var next atomic.Int64
	var clients sync.WaitGroup
	for id := range clientCount {
		clients.Go(func() {
			var seed [32]byte
			binary.BigEndian.PutUint64(seed[:], leader.AllocateID())
			client := &benchmarkClient{id: uint64(id), random: rand.NewChaCha8(seed)}
			for i := next.Add(1) - 1; i < int64(operationCount); i = next.Add(1) - 1 {
				client.batch.Reset()
				build(client, leader)
				start := time.Now()
				leader.Submit(&client.batch)
				if leader.WaitDurable(context.Background()) != nil {
					return
				}
				latencies[i] = time.Since(start)
			}
		})
	}
	clients.Wait()
	return latencies, leader.WaitDurable(context.Background())
}

func openBenchmarkCluster(b *testing.B, memberCount int) []*Store {
	return openBenchmarkClusterOn(b, memberCount, func(uint64) vfs.FS { return vfs.Default })
}

func openBenchmarkClusterOn(b *testing.B, memberCount int, getFileSystem func(memberID uint64) vfs.FS) []*Store {
	key := clusterkey.Generate()
	peers, listeners := map[uint64]string{}, map[uint64]net.Listener{}
	for _, id := range testMemberIDs[:memberCount] {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		peers[id], listeners[id] = listener.Addr().String(), listener
	}
	var stores []*Store
	for id, listener := range listeners {
		store, err := Open(Config{
			Directory: b.TempDir(), MemberID: id, Peers: peers, Listener: listener, FileSystem: getFileSystem(id),
			ServerTLS: key.ServerTLSConfig(), ClientTLS: key.ClientTLSConfig(),
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, store.Close()) })
		stores = append(stores, store)
	}
	return stores
}

func awaitAnyLeader(b *testing.B, stores []*Store) (store *Store, leader *Leader) {
	waitUntil(b, "a leader is elected", func() bool {
		for _, store = range stores {
			if leader = store.node.leader.getValue(); leader != nil {
				return true
			}
		}
		return false
	})
	return store, leader
}

func measureCommits(b *testing.B, leader *Leader, clientCount int, build func(*benchmarkClient, *Leader)) {
	b.ReportAllocs()
	b.ResetTimer()
	latencies, err := runClients(leader, clientCount, b.N, build)
	b.StopTimer()
	require.NoError(b, err)
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "batches/s")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
}

func BenchmarkCommit(b *testing.B) {
	for _, memberCount := range []int{1, replicatedMemberCount} {
		for _, load := range []struct {
			name        string
			clientCount int
			build       func(*benchmarkClient, *Leader)
		}{
			{"serial", 1, buildUpdate},
			{"update", benchmarkClientCount, buildUpdate},
			{"create", benchmarkClientCount, buildCreate},
			{"empty", benchmarkClientCount, func(*benchmarkClient, *Leader) {}},
		} {
			b.Run(fmt.Sprintf("members=%d/%s", memberCount, load.name), func(b *testing.B) {
				_, leader := awaitAnyLeader(b, openBenchmarkCluster(b, memberCount))
				measureCommits(b, leader, load.clientCount, load.build)
			})
		}
	}
}

// BenchmarkSlowMember delays each log sync of one member.
func BenchmarkSlowMember(b *testing.B) {
	const clientCount = 64
	for _, role := range []Role{RoleFollower, RoleLeader} {
		for _, delay := range []time.Duration{0, 10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
			b.Run(fmt.Sprintf("%s/delay=%v", role, delay), func(b *testing.B) {
				var slowID atomic.Uint64
				store, leader := awaitAnyLeader(b, openBenchmarkClusterOn(b, replicatedMemberCount, func(id uint64) vfs.FS {
					return interceptLog(vfs.Default, errorfs.OpFileSyncData, func() error {
						if id == slowID.Load() {
							time.Sleep(delay)
						}
						return nil
					})
				}))
				if slowID.Store(store.config.MemberID); role == RoleFollower {
					slowID.Store(store.config.MemberID%replicatedMemberCount + 1)
				}
				measureCommits(b, leader, clientCount, buildUpdate)
			})
		}
	}
}

// BenchmarkGet reads random inodes of 500,000 created files; about one key in 400 is absent.
func BenchmarkGet(b *testing.B) {
	const fileCount = 500000
	_, leader := awaitAnyLeader(b, openBenchmarkCluster(b, 1))
	firstID := leader.AllocateID()
	_, err := runClients(leader, benchmarkClientCount, fileCount, buildCreate)
	require.NoError(b, err)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		key := []byte("i12345678")
		for iterations.Next() {
			binary.BigEndian.PutUint64(key[1:], firstID+rand.Uint64N(fileCount))
			if _, _, err := leader.Get(key); err != nil {
				b.Error(err)
			}
		}
	})
}

// BenchmarkFailover measures the time from the leader's Close to the successor's first commit.
func BenchmarkFailover(b *testing.B) {
	for range b.N {
		b.StopTimer()
		stores := openBenchmarkCluster(b, replicatedMemberCount)
		store, leader := awaitAnyLeader(b, stores)
		_, err := runClients(leader, benchmarkClientCount, 50000, buildCreate)
		require.NoError(b, err)
		b.StartTimer()
		require.NoError(b, store.Close())
		_, leader = awaitAnyLeader(b, stores)
		commitValue(b, leader, "a", "1")
	}
}

// runLoadUntilKilled prints the nanoseconds from Open to leadership and then creates files.
func runLoadUntilKilled(path string) error {
	start := time.Now()
	store, err := Open(Config{Directory: path})
	if err != nil {
		return err
	}
	leader, err := store.AwaitLeadership(context.Background())
	fmt.Println(time.Since(start).Nanoseconds())
	for err == nil {
		_, err = runClients(leader, benchmarkClientCount, 1<<20, buildCreate)
	}
	return err
}

// BenchmarkRestartAfterKill kills a process at its maximum create rate and measures the time from
// Open to leadership in the next one. The database grows with each iteration.
func BenchmarkRestartAfterKill(b *testing.B) {
	path := b.TempDir()
	var durations []time.Duration
	for range b.N + 1 {
		command := exec.CommandContext(b.Context(), os.Args[0])
		command.Env, command.Stderr = append(os.Environ(), loadDirectoryVariable+"="+path), os.Stderr
		output, err := command.StdoutPipe()
		require.NoError(b, err)
		require.NoError(b, command.Start())
		var duration time.Duration
		_, err = fmt.Fscan(bufio.NewReader(output), &duration)
		require.NoError(b, err)
		durations = append(durations, duration)
		time.Sleep(500*time.Millisecond + rand.N(500*time.Millisecond))
		require.NoError(b, command.Process.Kill())
		require.ErrorContains(b, command.Wait(), "killed")
	}
	restarts := slices.Sorted(slices.Values(durations[1:]))
	b.ReportMetric(float64(restarts[b.N/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(restarts[b.N-1].Milliseconds()), "max-ms")
}
