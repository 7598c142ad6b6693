package metastore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// cutPower stops store and returns its disk with a random part of the unsynced writes.
func cutPower(t *testing.T, store *Store, disk *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	t.Helper()
	if !errors.Is(store.Err(), ErrMembersChanged) {
		require.NoError(t, store.Err())
	}
	store.supervisor.stop(ErrClosed)
	remains := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
	require.NoError(t, store.Close())
	return remains
}

// interceptLog calls intercept before each operation of the given kind on a log segment.
func interceptLog(disk vfs.FS, kind errorfs.OpKind, intercept func() error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.Contains(operation.Path, segmentPrefix) {
			return intercept()
		}
		return nil
	}))
}

// gate blocks its callers while it is closed.
type gate struct{ mutex sync.RWMutex }

func (g *gate) waitUntilOpen() error {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return nil
}

func (g *gate) closeGate(t *testing.T) (open func()) {
	g.mutex.Lock()
	open = sync.OnceFunc(g.mutex.Unlock)
	t.Cleanup(open)
	return open
}

func requireNotDurable(t *testing.T, leader *Leader) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.Error(t, leader.WaitDurable(ctx))
}

func TestPowerLossBeforeAnySyncKeepsAcknowledgedBatches(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			disk := vfs.NewCrashableMem()
			var load workload
			for range 25 {
				disk = runUntilPowerLoss(t, disk, &load, random)
			}
			_, leader := openTestLeader(t, buildTestConfig(disk))
			load.verifyNewLeader(t, leader)
			require.Positive(t, load.acknowledged[0].Load())
		})
	}
}

func TestStoreInAnUnsyncedDirectorySurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	config := buildTestConfig(disk)
	require.NoError(t, disk.MkdirAll(config.Directory, 0o700))
	_, leader := openTestLeader(t, config)
	var batch Batch
	batch.Set([]byte("key"), []byte("value"))
	leader.Submit(&batch)
	require.NoError(t, leader.WaitDurable(t.Context()))

	_, leader = openTestLeader(t, buildTestConfig(disk.CrashClone(vfs.CrashCloneCfg{})))
	value, _, err := leader.Get([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
}

// runUntilPowerLoss copies the disk just before a random sync, which may be part of the recovery,
// and resets load to what had been acknowledged by then.
func runUntilPowerLoss(t *testing.T, disk *vfs.MemFS, load *workload, random *rand.Rand) *vfs.MemFS {
	var remainingSyncCount atomic.Int64
	remainingSyncCount.Store(1 + random.Int64N(10<<random.IntN(6)))
	var acknowledged [writerCount]uint64
	crashed := make(chan *vfs.MemFS, 1)
	store, leader := openTestLeader(t, buildTestConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && remainingSyncCount.Add(-1) == 0 {
			for writer := range acknowledged {
				acknowledged[writer] = load.acknowledged[writer].Load()
			}
			crashed <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		}
		return nil
	}))))
	stop := func() {}
	if remainingSyncCount.Load() > 0 {
		load.verifyNewLeader(t, leader)
		stop = load.startWriters(t, leader)
	}
	var remains *vfs.MemFS
	select {
	case remains = <-crashed:
	case <-store.Done():
	}
	stop()
	require.NoError(t, store.Err())
	require.NoError(t, store.Close())
	for writer, number := range acknowledged {
		load.acknowledged[writer].Store(number)
	}
	return remains
}

func TestFailedLogWriteOrSyncStopsTheStore(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWriteAt, "sync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			var failsOnce atomic.Bool
			store, leader := openTestLeader(t, buildTestConfig(interceptLog(vfs.NewMem(), kind, func() error {
				if failsOnce.Swap(false) {
					return syscall.EIO
				}
				return nil
			})))
			// The zero-filling of the next segment must not consume the failure.
			require.Eventually(t, func() bool { return len(store.node.writer.log.pool.prepared) > 0 }, time.Minute, time.Millisecond)
			failsOnce.Store(true)
			submitValue(leader, "a", "1")
			require.ErrorIs(t, leader.WaitDurable(newTestContext(t)), ErrNotLeader)
			<-leader.Done()
			submitValue(leader, "b", "1")
			require.ErrorIs(t, leader.WaitDurable(newTestContext(t)), ErrNotLeader)
			_, err := store.AwaitLeadership(newTestContext(t))
			require.ErrorIs(t, err, syscall.EIO)
			require.Equal(t, RoleStopped, store.GetStatus().Role)
		})
	}
}

func TestFullDiskDuringCheckpointStopsTheStoreAndLosesNothing(t *testing.T) {
	disk := vfs.NewMem()
	store, leader := openTestLeader(t, buildTestConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))))
	var load workload
	stop := load.startWriters(t, leader)
	<-store.Done()
	stop()
	require.ErrorIs(t, store.Err(), syscall.ENOSPC)
	require.NoError(t, store.Close())
	_, leader = openTestLeader(t, buildTestConfig(disk))
	load.verifyNewLeader(t, leader)
}

func TestSubmitIsVisibleDuringASyncAndBlocksOnlyWhenTheBacklogIsFull(t *testing.T) {
	var syncGate gate
	_, leader := openTestLeader(t, buildTestConfig(interceptLog(vfs.NewMem(), errorfs.OpFileSyncData, syncGate.waitUntilOpen)))
	openGate := syncGate.closeGate(t)
	require.NoError(t, leader.WaitDurable(newTestContext(t)), "nothing is pending")
	submitValue(leader, "a", "1")
	requireValue(t, leader, "a", "1")
	requireNotDurable(t, leader)

	submitValue(leader, "b", strings.Repeat("x", maxBacklogCost))
	var submitter sync.WaitGroup
	submitter.Go(func() { submitValue(leader, "c", "1") })
	requireNotDurable(t, leader)
	requireValue(t, leader, "c", "")
	openGate()
	submitter.Wait()
	require.NoError(t, leader.WaitDurable(newTestContext(t)))
	requireValue(t, leader, "c", "1")
	waitUntil(t, "backlog is released", func() bool { return leader.queue.backlogCost.Load() == 0 })
	require.Nil(t, leader.queue.overlay.findWrite([]byte("b"), leader.queue.overlay.visibleSequence.Load()))
}

func TestReadersNeverSeePartOfABatch(t *testing.T) {
	_, leader := openTestLeader(t, buildTestConfig(vfs.NewMem()))
	var writer sync.WaitGroup
	defer writer.Wait()
	const batchCount = 20000
	writer.Go(func() {
		for number := 1; number <= batchCount; number++ {
			var batch Batch
			for _, key := range []string{"a", "b", "c"} {
				batch.Set([]byte(key), fmt.Appendf(nil, "%06d", number))
			}
			leader.Submit(&batch)
		}
	})
	for first := []byte(nil); string(first) != fmt.Sprintf("%06d", batchCount); {
		var firstErr error
		first, _, firstErr = leader.Get([]byte("a"))
		last, _, lastErr := leader.Get([]byte("c"))
		require.NoError(t, errors.Join(firstErr, lastErr))
		require.GreaterOrEqual(t, string(last), string(first))

		var values [][]byte
		require.NoError(t, leader.Scan(nil, nil, func(_, value []byte) bool {
			values = append(values, bytes.Clone(value))
			return true
		}))
		if len(values) > 0 {
			assert.Equal(t, [][]byte{values[0], values[0], values[0]}, values)
		}
	}
}

func TestLogStaysBoundedUnderLoad(t *testing.T) {
	disk := vfs.NewMem()
	_, leader := openTestLeader(t, buildTestConfig(disk))
	var load workload
	load.runBatches(t, leader, 500)
	waitUntil(t, "old segments are removed", func() bool {
		submitValue(leader, "a", "1")
		numbers, err := directory{disk, "/member/log"}.listNumbers(segmentPrefix)
		return err == nil && numbers[0] > 20 && len(numbers) < 10
	})
}

func TestOpenRefusesALockedDirectory(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	openTestLeader(t, config)
	_, err := Open(config)
	require.ErrorContains(t, err, "lock directory")
}

func TestOpenRefusesAnotherMembersDirectory(t *testing.T) {
	config := buildTestConfig(vfs.NewMem())
	store, _ := openTestLeader(t, config)
	require.NoError(t, store.Close())
	config.MemberID = 2
	_, err := Open(config)
	require.ErrorContains(t, err, "belongs to member 1 of [1]")
}

func TestOpenRefusesInvalidConfigurations(t *testing.T) {
	for expected, config := range map[string]Config{
		"member count is 2": {MemberID: 1, Peers: map[uint64]string{1: "", 2: ""}},
		"is not one of":     {MemberID: 4, Peers: map[uint64]string{1: ""}},
		"requires Listener": {MemberID: 1, Peers: map[uint64]string{1: "", 2: "", 3: ""}},
	} {
		config.Directory = t.TempDir()
		_, err := Open(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestOpenRefusesAMissingLogOrDatabase(t *testing.T) {
	for _, path := range []string{"/member/log", "/member/state-000000000000"} {
		disk := vfs.NewMem()
		store, leader := openTestLeader(t, buildTestConfig(disk))
		new(workload).runBatches(t, leader, 200)
		waitUntil(t, "log is compacted", func() bool {
			submitValue(leader, "a", "1")
			_, err := disk.Stat("/member/log/segment-000000000001")
			return err != nil
		})
		require.NoError(t, store.Close())
		require.NoError(t, disk.RemoveAll(path))
		_, err := Open(buildTestConfig(disk))
		require.ErrorIs(t, err, ErrCorrupt, path)
	}
}
