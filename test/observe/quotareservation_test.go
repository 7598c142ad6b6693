package observe

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const byteLimit = 16 << 20

func setByteLimit(t *testing.T, cluster *harness.Cluster) {
	runCommand(t, cluster, "quota", "set", "/", "--bytes", fmt.Sprint(byteLimit))
}

func getUsedBytes(t *testing.T, cluster *harness.Cluster) (byteCount uint64) {
	harness.WaitUntil(t, "the usage is counted", func() bool {
		quotas, err := cluster.Admin().ListQuotas(harness.NewContext(t))
		require.NoError(t, err)
		byteCount = quotas[0].Usage.Bytes
		return !quotas[0].IsCounting
	})
	return byteCount
}

func openWithNewClient(t *testing.T, cluster *harness.Cluster, options client.Options, path string, flag int) *client.File {
	file, err := cluster.NewClient(options).OpenFile(harness.NewContext(t), path, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	require.NoError(t, err)
	return file
}

func TestConcurrentWritersFillQuotaExactly(t *testing.T) {
	t.Parallel()
	const writerCount, chunkLength = 8, 16 << 10
	for name, test := range map[string]struct {
		fileCount, flag int
		restartsMDS     bool
	}{
		"streams":                    {writerCount, 0, false},
		"shared logs":                {2, os.O_APPEND, false},
		"streams with a restart":     {writerCount, os.O_SYNC, true},
		"shared logs with a restart": {2, os.O_APPEND | os.O_SYNC, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, clustertest.Options{})
			setByteLimit(t, cluster)
			require.Zero(t, getUsedBytes(t, cluster))
			var files []*client.File
			for index := range writerCount {
				files = append(files, openWithNewClient(t, cluster, client.Options{}, fmt.Sprint(index%test.fileCount), test.flag))
			}
			chunk := harness.GenerateData(1, chunkLength)
			var writtenBytes atomic.Int64
			var writers errgroup.Group
			for _, file := range files {
				writers.Go(func() error {
					for {
						// Each write has its own timeout, because the total time is that of a thousand handovers with their syncs.
						ctx := harness.NewContext(t)
						count, err := file.WriteContext(ctx, chunk)
						if total := writtenBytes.Add(int64(count)); total > byteLimit {
							return fmt.Errorf("wrote %d bytes, expected at most %d", total, byteLimit)
						} else if errors.Is(err, syscall.EDQUOT) {
							return file.CloseContext(ctx)
						} else if err != nil {
							return err
						}
					}
				})
			}
			if test.restartsMDS {
				harness.WaitUntil(t, "the writers have started", func() bool { return writtenBytes.Load() > byteLimit/8 })
				cluster.RestartMDS()
			}
			require.NoError(t, writers.Wait())
			require.EqualValues(t, byteLimit, writtenBytes.Load())
			require.EqualValues(t, byteLimit, getUsedBytes(t, cluster))
		})
	}
}

func TestWriteBeyondQuotaStoresNothingAndKeepsFileUsable(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	var isRecalled atomic.Bool
	trace := client.Trace{LayoutReleased: func(client.LayoutEvent) { isRecalled.Store(true) }}
	file := openWithNewClient(t, cluster, client.Options{Trace: trace}, "file", os.O_SYNC)
	writeByteAt := func(offset int64) error {
		_, err := file.WriteAtContext(harness.NewContext(t), []byte{1}, offset)
		return err
	}
	require.NoError(t, writeByteAt(0))
	setByteLimit(t, cluster)
	harness.WaitUntil(t, "the layout from before the quota is recalled", isRecalled.Load)

	require.ErrorIs(t, writeByteAt(byteLimit), syscall.EDQUOT)
	require.EqualValues(t, 1, getUsedBytes(t, cluster))
	require.NoError(t, writeByteAt(byteLimit-1))
	require.NoError(t, writeByteAt(0), "an overwrite at the limit")
	require.NoError(t, file.Close())
	require.EqualValues(t, byteLimit, getUsedBytes(t, cluster))
}

func TestIdleAndDeadWritersHoldNoQuota(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{LeasePeriod: 10 * time.Second})
	setByteLimit(t, cluster)
	require.Zero(t, getUsedBytes(t, cluster))
	var dialer harness.Dialer
	openWithNewClient(t, cluster, client.Options{}, "idle", 0)
	openWithNewClient(t, cluster, client.Options{DialContext: dialer.DialContext}, "dead", 0)
	dialer.Block(cluster.MDSAddresses()...)
	defer dialer.Restore(cluster.MDSAddresses()...)
	require.NoError(t, openWithNewClient(t, cluster, client.Options{}, "large", 0).Truncate(byteLimit))
}

func TestAcceptedWriteKeepsItsQuotaAcrossRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	setByteLimit(t, cluster)
	require.Zero(t, getUsedBytes(t, cluster))
	var dialer harness.Dialer
	first := openWithNewClient(t, cluster, client.Options{DialContext: dialer.DialContext}, "first", 0)
	_, err := first.WriteAt([]byte{1}, byteLimit/2)
	require.NoError(t, err)
	dialer.Block(cluster.MDSAddresses()...)
	cluster.RestartMDS()

	second := openWithNewClient(t, cluster, client.Options{}, "second", os.O_SYNC)
	time.AfterFunc(time.Second, func() { dialer.Restore(cluster.MDSAddresses()...) })
	_, err = second.WriteAtContext(harness.NewContext(t), []byte{1}, byteLimit/2)
	require.ErrorIs(t, err, syscall.EDQUOT)
	require.NoError(t, first.Close())
	require.EqualValues(t, byteLimit/2+1, getUsedBytes(t, cluster))
}

// One mirror is down, so the size does not cover the evicted writer's last write. The repair could still add it.
func TestWriteOfRevokedWriterStaysWithinQuota(t *testing.T) {
	t.Parallel()
	type testCase struct{ restartsMDS, isPlanned bool }
	for name, test := range map[string]testCase{"one term": {}, "restart": {true, false}, "maintenance": {false, true}, "restart in maintenance": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Without maintenance, the truncate needs a third server as a log witness.
			serverCount, server, state := 3, "ds2", admin.ServerDraining
			if test.isPlanned {
				serverCount, server, state = 2, "ds1", admin.ServerMaintenance
			}
			cluster := harness.Start(t, clustertest.Options{DataServerCount: serverCount})
			require.NoError(t, cluster.Admin().SetServerState(harness.NewContext(t), server, state))
			setByteLimit(t, cluster)
			require.Zero(t, getUsedBytes(t, cluster))
			first := cluster.NewScriptedNativeClient("first").CreateFile("first", []byte{1})
			first.ReturnLayout()
			first.GetLayoutWithSizeLimit(byteLimit / 2)
			cluster.WriteMirrors(first.Mirrors, byteLimit/2-1, []byte{1})
			require.NoError(t, cluster.KillNode("ds1"))
			require.NoError(t, cluster.Admin().EvictClient(harness.NewContext(t), "first"))
			harness.WaitUntil(t, "the repair has chosen a source", func() bool {
				return slices.ContainsFunc(cluster.ExplainFile("first").History, func(event admin.HistoryEvent) bool { return event.Kind == "source" })
			})
			if test.restartsMDS {
				cluster.RestartMDS()
			}

			require.NoError(t, openWithNewClient(t, cluster, client.Options{}, "second", 0).Truncate(byteLimit-1))
			require.NoError(t, cluster.StartNode("ds1"))
			harness.WaitUntil(t, "the file is repaired", func() bool { return cluster.ExplainFile("first").State == "clean" })
			require.EqualValues(t, byteLimit, getUsedBytes(t, cluster))
		})
	}
}

func TestNewLimitRecallsWriterFromBeforeRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	var isRecalled atomic.Bool
	trace := client.Trace{LayoutReleased: func(client.LayoutEvent) { isRecalled.Store(true) }}
	file := openWithNewClient(t, cluster, client.Options{Trace: trace}, "file", os.O_SYNC)
	cluster.RestartMDS()
	// The first write can precede the reclaim.
	for range 2 {
		_, err := file.Write([]byte{1})
		require.NoError(t, err)
	}
	isRecalled.Store(false)
	setByteLimit(t, cluster)
	harness.WaitUntil(t, "the layout from before the quota is recalled", isRecalled.Load)
	_, err := file.WriteAt([]byte{1}, byteLimit)
	require.ErrorIs(t, err, syscall.EDQUOT)
}
