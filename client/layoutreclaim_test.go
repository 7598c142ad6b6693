package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestWriteLayoutOutlivesRestartsAndCanBeRecalled(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{RecallTimeout: time.Hour})
	recorder := new(traceRecorder)
	files := cluster.NewClient(client.Options{Trace: recorder.newTrace()})
	file := createFile(t, files, "file")
	expected := makeData(1, 4000)
	writeAt(t, file, expected[:1000], 0)
	require.NoError(t, file.Sync())

	for restartCount := 1; restartCount <= 2; restartCount++ {
		cluster.RestartNode("mds0")
		recorder.waitUntil(t, func(e traceEvents) bool { return e.recoveryCount == restartCount })
		writeAt(t, file, expected[restartCount*1000:][:1000], restartCount*1000)
		require.NoError(t, file.Sync())
	}
	require.Equal(t, 1, recorder.getEvents().grantCount)

	other := openFile(t, cluster.NewClient(client.Options{}), "file", os.O_WRONLY)
	writeAt(t, other, expected[3000:], 3000)
	require.NoError(t, other.Close())
	require.Equal(t, 1, recorder.getEvents().releaseCount)
	require.NoError(t, file.Close())
	requireContents(t, files, "file", expected)
	require.Zero(t, cluster.WaitUntilVerified().CompletedRepairCount)
}

func TestLayoutOnARestartedDataServerEndsWithTheReclaim(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{RecallTimeout: time.Hour})
	recorder := new(traceRecorder)
	network := newFaultyNetwork()
	files := cluster.NewClient(client.Options{Trace: recorder.newTrace(), DialContext: network.dial})
	file := createFile(t, files, "file")
	expected := makeData(1, 2000)
	writeAt(t, file, expected[:1000], 0)
	require.NoError(t, file.Sync())

	mds, err := cluster.GetNode("mds0")
	require.NoError(t, err)
	network.setBlocked(true, mds.NFSAddress)
	cluster.RestartNode(findDataServer(t, cluster, recorder.getEvents().lastMirrors[0]))
	cluster.RestartNode("mds0")
	network.setBlocked(false, mds.NFSAddress)
	recorder.waitUntil(t, func(e traceEvents) bool { return e.recoveryCount == 1 && e.releaseCount == 1 })

	writeAt(t, file, expected[1000:], 1000)
	require.NoError(t, file.Close())
	requireContents(t, files, "file", expected)
	requireIdenticalMirrors(t, cluster)
}
