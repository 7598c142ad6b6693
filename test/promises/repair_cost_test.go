package promises

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestF2SilentFilesCostOnlyTheirDifferingBlocks(t *testing.T) {
	t.Parallel()
	const fileCount, fileSize, differingFileCount = 16, 2 << 20, 4
	cluster := harness.Start(t, clustertest.Options{GracePeriod: shortPeriod})
	writer := cluster.NewScriptedClient("writer")
	var files [fileCount]*harness.ScriptedFile
	var contents [fileCount][]byte
	for index := range files {
		contents[index] = harness.GenerateData(uint64(index), fileSize)
		files[index] = writer.CreateFile(fmt.Sprint(index), contents[index])
	}
	const differingOffset = fileSize / 2
	for _, file := range files[:differingFileCount] {
		cluster.WriteMirrors(file.Mirrors[1:], differingOffset, []byte("unsaved"))
	}

	cluster.RestartMDS()
	cluster.WaitUntilVerified()
	require.EqualValues(t, differingFileCount*blockSize, cluster.ReadEvents().SumCopiedBytes(), "bytes copied")
	for index, file := range files {
		// The unsaved write may win.
		if index < differingFileCount && string(cluster.ReadIdenticalMirrors(file.ID)[differingOffset:][:len("unsaved")]) == "unsaved" {
			copy(contents[index][differingOffset:], "unsaved")
		}
		requireRepaired(t, cluster, file.ID, contents[index])
	}
}

// Both sides must make progress: the rebuild ends under uninterrupted live
// writes, and live writes are saved between its first and its last copy.
func TestF2RebuildAndLiveWritesBothProgress(t *testing.T) {
	t.Parallel()
	const fileCount, fileSize, appenderCount = 48, 2 << 20, 4
	cluster := harness.Start(t, clustertest.Options{})
	ctx := harness.NewContext(t)
	writer := cluster.NewClient(client.Options{})
	for index := range fileCount {
		require.NoError(t, writer.WriteFile(ctx, fmt.Sprint(index), harness.GenerateData(uint64(index), fileSize), 0o644))
	}
	cluster.WaitUntilVerified()
	lostServer := cluster.ExplainFile("0").Mirrors[0].ServerName
	cluster.DestroyNode(lostServer)

	// The live files are placed on the two servers that are source and target of every copy.
	harness.WaitUntil(t, "the lost server is offline", func() bool { return cluster.GetStatus().CountOnlineServers() == 2 })
	ctx = harness.NewContext(t)
	appenders := createAppenders(t, writer, appenderCount)
	var saveTimes [appenderCount][]int64
	var isRebuilt atomic.Bool
	var load errgroup.Group
	for index, a := range appenders {
		require.NoError(t, a.saveAppend(ctx))
		load.Go(func() error {
			for !isRebuilt.Load() {
				if err := a.saveAppend(ctx); err != nil {
					return err
				}
				saveTimes[index] = append(saveTimes[index], time.Now().UnixNano())
			}
			return a.file.CloseContext(ctx)
		})
	}
	require.NoError(t, cluster.Admin().SetServerState(ctx, lostServer, admin.ServerDead))
	for index := range fileCount {
		harness.WaitUntil(t, "the rebuild ends under load", func() bool { return !hasMirrorOn(cluster, fmt.Sprint(index), lostServer) })
	}
	isRebuilt.Store(true)
	require.NoError(t, load.Wait())
	cluster.WaitUntilVerified()

	events := cluster.ReadEvents()
	require.NoError(t, events.CheckRepairOrder())
	copyEnds := events.SelectKind(eventlog.KindCopyEnd)
	start, end := events.SelectKind(eventlog.KindCopyStart)[0].TimeNanoseconds, copyEnds[len(copyEnds)-1].TimeNanoseconds
	for index, a := range appenders {
		require.True(t, slices.ContainsFunc(saveTimes[index], func(saveTime int64) bool { return start < saveTime && saveTime < end }),
			"%s saved nothing during a rebuild of %s", a.file.Name(), time.Duration(end-start))
		requireLeftAlone(t, events, a.getFileID())
		cluster.RequireMirrors(a.getFileID(), a.getSavedContent())
	}
	for index := range fileCount {
		file := cluster.ExplainFile(fmt.Sprint(index)).File
		require.LessOrEqual(t, events.SelectFile(file).SumCopiedBytes(), uint64(fileSize), "bytes copied for file %d", index)
		cluster.RequireMirrors(file, harness.GenerateData(uint64(index), fileSize))
	}
}
