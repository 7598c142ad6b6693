package scenarios

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// readCounts are the bytes that processes have read.
type readCounts struct {
	// diskBytes came from the storage layer. systemCallBytes also includes the page cache and sockets.
	diskBytes, systemCallBytes uint64
}

func (c *cluster) sumDataServerReads() (sum readCounts) {
	for _, node := range c.NodesOfKind(localcluster.KindDS) {
		status, err := c.GetNodeStatus(node.Name)
		require.NoError(c.t, err)
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", status.PID))
		require.NoError(c.t, err)
		for line := range strings.Lines(string(text)) {
			var name string
			var value uint64
			_, err := fmt.Sscan(line, &name, &value)
			require.NoError(c.t, err)
			switch name {
			case "read_bytes:":
				sum.diskBytes += value
			case "rchar:":
				sum.systemCallBytes += value
			}
		}
	}
	return sum
}

// repairAfterDeadWriter lets a writer die with 16 KiB of unsaved writes on one
// mirror, and returns the cost of the repair.
func repairAfterDeadWriter(t testing.TB, size int) (copiedBytes uint64, reads readCounts) {
	const differenceCount, saveSize = 4, 16 * mebibyte
	c := startCluster(t, clustertest.Options{LeasePeriod: shortLeasePeriod})
	content := generateData(1, size)
	scripted := c.NewScriptedClient("writer")
	file := scripted.OpenFile("large")
	file.GetLayout()
	for offset := 0; offset < size; offset += saveSize {
		file.SaveData(uint64(offset), content[offset:][:saveSize])
	}
	for index := range differenceCount {
		c.WriteMirrors(file.Mirrors[1:], uint64(index*size/differenceCount), generateData(2, object.BlockSize))
	}

	before := c.sumDataServerReads()
	earlierSampleBytes := c.GetStatus().LinkSampleBytes
	scripted.Disconnect()
	harness.WaitUntil(t, "the file is repaired", func() bool { return c.ExplainFile("large").State == "clean" })
	// The writes above cause link measurements, which are no cost of the repair.
	sampleBytes := c.GetStatus().LinkSampleBytes - earlierSampleBytes
	after := c.sumDataServerReads()
	before.systemCallBytes = min(before.systemCallBytes+sampleBytes, after.systemCallBytes)
	c.requireIntact(contentByPath{"large": content})
	return c.ReadEvents().SumCopiedBytes(), readCounts{after.diskBytes - before.diskBytes, after.systemCallBytes - before.systemCallBytes}
}

func TestRepairAfterDeadWriterCostsOnlyTheDifferences(t *testing.T) {
	t.Parallel()
	const size = 64 * mebibyte
	copiedBytes, reads := repairAfterDeadWriter(t, size)
	require.EqualValues(t, 16*kibibyte, copiedBytes)
	t.Logf("the data servers have read %d bytes", reads.systemCallBytes)
	require.Less(t, reads.systemCallBytes, uint64(size/16))
}

func BenchmarkRepairAfterDeadWriter(b *testing.B) {
	for b.Loop() {
		copiedBytes, reads := repairAfterDeadWriter(b, gibibyte)
		b.ReportMetric(float64(copiedBytes), "bytes-copied")
		b.ReportMetric(float64(reads.diskBytes), "disk-bytes-read")
		b.ReportMetric(float64(reads.systemCallBytes), "system-call-bytes-read")
	}
}
