package mdsload

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// BenchmarkQuotaPolling reports the CPU use of the servers while an idle Linux host
// holds many write layouts. One iteration is one second.
func BenchmarkQuotaPolling(b *testing.B) {
	const fileCount = 25_000
	cluster := harness.Start(b, clustertest.Options{})
	writer := cluster.NewScriptedClient("Linux NFSv4.2 writer")
	for index := range fileCount {
		writer.OpenFile(fmt.Sprint("file", index)).GetLayout()
	}
	sumCPUTime := func(kind localcluster.NodeKind) (total time.Duration) {
		for _, node := range cluster.NodesOfKind(kind) {
			status, err := cluster.GetNodeStatus(node.Name)
			require.NoError(b, err)
			total += readCPUTime(b, status.PID)
		}
		return total
	}
	for _, limit := range []string{"none", "1TiB", "1GiB"} {
		if limit != "none" {
			output, err := cluster.RunCommand("quota", "set", "/", "--bytes", limit)
			require.NoError(b, err, output)
		}
		time.Sleep(2 * time.Second) // The usage is counted meanwhile.
		b.Run("limit="+limit, func(b *testing.B) {
			mdsStart, dsStart := sumCPUTime(localcluster.KindMDS), sumCPUTime(localcluster.KindDS)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric((sumCPUTime(localcluster.KindMDS)-mdsStart).Seconds()/b.Elapsed().Seconds(), "mds-cores")
			b.ReportMetric((sumCPUTime(localcluster.KindDS)-dsStart).Seconds()/b.Elapsed().Seconds(), "ds-cores")
		})
	}
}
