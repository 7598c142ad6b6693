package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestRestartReclaimsEveryOpenAndRepairsNothing(t *testing.T) {
	t.Parallel()
	const fileCount = 150 // more than one compound holds
	cluster := clustertest.Start(t, clustertest.Options{})
	recorder := new(traceRecorder)
	files := cluster.NewClient(client.Options{Trace: recorder.newTrace()})
	for index := range fileCount {
		writeAt(t, createFile(t, files, fmt.Sprint(index)), makeData(uint64(index), 1000), 0)
	}

	cluster.RestartNode("mds0")
	recorder.waitUntil(t, func(e traceEvents) bool { return e.recoveryCount == 1 })
	require.Equal(t, fileCount, recorder.getEvents().reclaimCount)
	require.NoError(t, files.Close())

	reader := cluster.NewClient(client.Options{})
	for index := range fileCount {
		requireContents(t, reader, fmt.Sprint(index), makeData(uint64(index), 1000))
	}
	require.Zero(t, cluster.WaitUntilVerified().CompletedRepairCount)
}

func TestErrorDuringAnOutageIsReportedInGrace(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	recorder, network := new(traceRecorder), newFaultyNetwork()
	files := cluster.NewClient(client.Options{Trace: recorder.newTrace(), DialContext: network.dial})
	file, expected := createFile(t, files, "file"), makeData(1, 20_000)
	writeAt(t, file, expected[:10_000], 0)
	require.NoError(t, file.Sync())
	failedAddress := recorder.getEvents().lastMirrors[0]

	require.NoError(t, cluster.KillNode("mds0"))
	network.setBlocked(true, failedAddress)
	writeAt(t, file, expected[10_000:], 10_000)
	closed := make(chan error, 1)
	go func() { closed <- file.Close() }()
	recorder.waitUntil(t, func(e traceEvents) bool { return len(e.createdReports) > 0 })
	require.NoError(t, cluster.StartNode("mds0"))
	require.NoError(t, <-closed)

	report := recorder.getEvents().ackedReports[0]
	require.True(t, report.DuringGrace && report.IsWrite, "%+v", report)
	require.Equal(t, failedAddress, report.MirrorAddress)
	requireContents(t, files, "file", expected)
	requireIdenticalMirrors(t, cluster)
}

func TestChangeWithALostReplyIsExecutedOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	network, ctx := newFaultyNetwork(), t.Context()
	files := cluster.NewClient(client.Options{DialContext: network.dial})
	restart := func() {
		assert.NoError(t, cluster.KillNode("mds0"))
		assert.NoError(t, cluster.StartNode("mds0"))
	}
	for _, fault := range []func(){func() {}, restart} {
		for _, change := range []func() error{
			func() error { return files.Mkdir(ctx, "marker-directory", 0o755) },
			func() error { return files.Rename(ctx, "marker-directory", "marker-renamed") },
			func() error {
				return files.RenameNoReplaceAt(ctx, files.Root(), "marker-renamed", files.Root(), "marker-exclusive")
			},
			func() error { return files.Remove(ctx, "marker-exclusive") },
			func() error {
				file, err := files.OpenFile(ctx, "marker-file", os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o644)
				if err != nil {
					return err
				}
				return file.Close()
			},
			func() error { return files.Remove(ctx, "marker-file") },
		} {
			connection := network.getConnection(cluster.MDSAddresses()[0])
			connection.loseReplyTo("marker-", fault)
			require.NoError(t, change())
			require.NotSame(t, connection, network.getConnection(cluster.MDSAddresses()[0]))
			_, err := files.StatFS(ctx) // waits for the recovery
			require.NoError(t, err)
		}
	}
}

func TestCanceledOpenIsClosedInTheBackground(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	network := newFaultyNetwork()
	files := cluster.NewClient(client.Options{DialContext: network.dial})
	ctx, cancel := context.WithCancel(t.Context())
	hasReturned := make(chan struct{})
	network.getConnection(cluster.MDSAddresses()[0]).loseReplyTo("canceled", func() {
		cancel()
		<-hasReturned
	})

	_, err := files.Create(ctx, "canceled")
	close(hasReturned)
	require.ErrorIs(t, err, context.Canceled)
	require.Eventually(t, func() bool {
		status, err := cluster.Admin().GetStatus(t.Context())
		return err == nil && status.WriteIntentCount == 0
	}, waitTimeout, pollInterval)
}

func TestReadWaitsUntilAMirrorReturns(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	recorder := new(traceRecorder)
	files, expected := cluster.NewClient(client.Options{Trace: recorder.newTrace()}), makeData(1, 10_000)
	require.NoError(t, files.WriteFile(t.Context(), "file", expected, 0o644))
	cluster.WaitUntilVerified()
	file, actual := openFile(t, files, "file", os.O_RDONLY), make([]byte, len(expected))
	mirrors := recorder.getEvents().lastMirrors

	require.NoError(t, cluster.KillNode(findDataServer(t, cluster, mirrors[0])))
	_, err := file.ReadAt(actual, 0)
	require.NoError(t, err)
	require.NoError(t, cluster.KillNode(findDataServer(t, cluster, mirrors[1])))
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = file.ReadAtContext(ctx, actual, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, cluster.StartNode("ds0"))
	actual, err = io.ReadAll(file)
	require.NoError(t, err)
	requireSameBytes(t, expected, actual)
}

func TestExpiredLease(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{LeasePeriod: 2 * time.Second})
	network, ctx := newFaultyNetwork(), t.Context()
	isolated, other := cluster.NewClient(client.Options{DialContext: network.dial}), cluster.NewClient(client.Options{})
	unchanged, changed, locked := createFile(t, isolated, "unchanged"), createFile(t, isolated, "changed"), createFile(t, isolated, "locked")
	lock := client.Lock{Type: client.WriteLock}
	require.NoError(t, locked.TryLock(ctx, lock))
	writeAt(t, unchanged, []byte("saved "), 0)
	require.NoError(t, unchanged.Sync())

	var addresses []string
	for _, node := range cluster.Nodes() {
		addresses = append(addresses, node.NFSAddress)
	}
	network.setBlocked(true, addresses...)
	writeAt(t, unchanged, []byte("and retained"), 6)
	writeAt(t, changed, []byte("older"), 0)
	require.NoError(t, createFile(t, other, "locked").Lock(ctx, lock))
	require.NoError(t, other.WriteFile(ctx, "changed", []byte("newer"), 0o644))
	require.NoError(t, other.Close())
	cluster.WaitUntilVerified()
	network.setBlocked(false, addresses...)

	t.Run("UnchangedFileIsRewritten", func(t *testing.T) {
		require.NoError(t, unchanged.Close())
		requireContents(t, isolated, "unchanged", []byte("saved and retained"))
	})
	t.Run("ChangedFileReportsTheLoss", func(t *testing.T) {
		require.ErrorIs(t, changed.Sync(), client.ErrDataLost)
		require.ErrorIs(t, changed.Close(), syscall.EIO)
		requireContents(t, isolated, "changed", []byte("newer"))
	})
	t.Run("LostLockFailsIO", func(t *testing.T) {
		_, err := locked.Read(make([]byte, 1))
		require.ErrorIs(t, err, client.ErrLockLost)
		require.ErrorIs(t, locked.Close(), client.ErrLockLost)
		requireContents(t, isolated, "locked", nil)
	})
}

func TestHoleIsReadableWithoutDataServers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	files := cluster.NewClient(client.Options{})
	_, err := files.MknodAt(t.Context(), files.Root(), "sparse", syscall.S_IFREG|0o644, 0, 0)
	require.NoError(t, err)
	require.NoError(t, files.Truncate(t.Context(), "sparse", 5000))
	require.NoError(t, cluster.KillNode("ds0"))
	require.NoError(t, cluster.KillNode("ds1"))
	require.Eventually(t, func() bool {
		status, err := cluster.Admin().GetStatus(t.Context())
		return err == nil && status.CountOnlineServers() == 0
	}, waitTimeout, pollInterval)

	requireContents(t, files, "sparse", make([]byte, 5000))
	requireContents(t, cluster.NewClient(client.Options{}), "sparse", make([]byte, 5000))
}

func TestDataDamagedOnEveryMirrorGivesEIO(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	files, data := cluster.NewClient(client.Options{}), makeData(1, 256<<10)
	require.NoError(t, files.WriteFile(t.Context(), "file", data, 0o644))
	cluster.WaitUntilVerified()
	for _, node := range cluster.NodesOfKind(localcluster.KindDS) {
		require.Positive(t, corruptStoredCopies(t, node.Directory, data[100_000:100_032]))
	}

	_, err := files.ReadFile(t.Context(), "file")
	require.ErrorIs(t, err, syscall.EIO)
}

// corruptStoredCopies overwrites pattern in the files below directory, and returns their number.
func corruptStoredCopies(t *testing.T, directory string, pattern []byte) (count int) {
	require.NoError(t, filepath.WalkDir(directory, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		stored, err := os.OpenFile(name, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer stored.Close()
		contents, err := io.ReadAll(io.LimitReader(stored, 16*mebibyte))
		if index := bytes.Index(contents, pattern); index >= 0 {
			count++
			_, err = stored.WriteAt(make([]byte, len(pattern)), int64(index))
		}
		return err
	}))
	return count
}

func TestFullClusterFailsSyncAndClose(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2, DataServerCapacityBytes: 64 * mebibyte})
	file, data := createFile(t, cluster.NewClient(client.Options{}), "file"), makeData(1, 4*mebibyte)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var err error
	for index := 0; index < 32 && err == nil; index++ {
		writeAt(t, file, data, index*len(data))
		err = file.SyncContext(ctx)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, file.CloseContext(ctx), syscall.ENOSPC)
}

func TestUnsavedAppendDoesNotOverwriteAnotherClientsAppend(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	recorder := new(traceRecorder)
	first, second := cluster.NewClient(client.Options{Trace: recorder.newTrace()}), cluster.NewClient(client.Options{})
	const flag = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	early := openFile(t, first, "log", flag)
	_, err := fmt.Fprintln(early, "early")
	require.NoError(t, err)

	cluster.RestartNode("mds0") // ends the layout under which "early" took its offset
	recorder.waitUntil(t, func(e traceEvents) bool { return e.recoveryCount == 1 })
	late := openFile(t, second, "log", flag)
	_, err = fmt.Fprintln(late, "late")
	require.NoError(t, err)
	require.NoError(t, late.Close())
	require.NoError(t, early.Close())

	contents, err := first.ReadFile(t.Context(), "log")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"early", "late"}, strings.Fields(string(contents)))
}

func TestCloseReleasesTheOpenOfAnAbandonedCall(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	files := cluster.NewClient(client.Options{})
	require.NoError(t, files.WriteFile(t.Context(), "file", []byte("data"), 0o644))
	require.NoError(t, cluster.KillNode("ds0"))
	require.NoError(t, cluster.KillNode("ds1"))

	// The server holds the LAYOUTGET that follows the OPEN.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := files.ReadFile(ctx, "file")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, files.Close())
	status, err := cluster.Admin().GetStatus(t.Context())
	require.NoError(t, err)
	require.Zero(t, status.ClientCount)
}
