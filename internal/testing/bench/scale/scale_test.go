package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestPopulatedFilesAreServedAndRepaired(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 3})
	for _, fileCount := range []int{FilesPerRun, 2 * FilesPerRun} {
		config := PopulateConfig{FileCount: fileCount, DataFileCount: 3, ReportProgress: func(int) {}}
		require.NoError(t, Populate(t.Context(), cluster.Cluster, config))
	}
	require.NoError(t, cluster.Admin().SetServerState(t.Context(), "ds0", admin.ServerDraining))
	status := cluster.WaitUntilVerified()
	require.True(t, status.DataServers[0].IsEmpty)
	require.Greater(t, status.CompletedRepairCount, uint64(FilesPerRun))
	worker := metadataWorker{Client: cluster.NewClient(client.Options{}), savedIndex: 2, block: generateData(2, object.BlockSize)}
	require.NoError(t, worker.checkSavedBlock(t.Context()))

	config := MetadataConfig{FileCount: 2 * FilesPerRun, ClientCount: 2, Duration: 100 * time.Millisecond}
	report, err := RunMetadata(t.Context(), cluster.Cluster, config)
	require.NoError(t, err)
	require.Positive(t, min(report.LookupsPerSecond, report.CreatesPerSecond, report.CommitsPerSecond, report.RestartStallMS))
	require.Positive(t, min(report.PeakMemoryBytes, report.DiskBytes))
}

func TestReferenceCountsServersAndDetectsWrongBytes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 3})
	config := ReferenceConfig{
		MDSAddresses: cluster.MDSAddresses(), Path: "/reference", Size: 1 << 16, ReadSize: 100, ClientCount: 4,
		Duration: time.Second, Interval: time.Second, ReportInterval: func(ReferenceInterval) {},
	}
	intervals, err := RunReference(t.Context(), config)
	require.NoError(t, err)
	require.Len(t, intervals[0].BytesByServer, 2)

	require.NoError(t, cluster.NewClient(client.Options{}).WriteFile(t.Context(), config.Path, make([]byte, config.Size), 0o644))
	_, err = RunReference(t.Context(), config)
	require.ErrorContains(t, err, "are wrong")
}
