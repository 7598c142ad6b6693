package scenarios

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

var largeFileMebibytes = flag.Int("large-file-mebibytes", 2048, "file size of BenchmarkWriterThroughLossOfBothMirrors")

// mirrorLoss is the sequence in which a writer loses both original mirrors of its
// file: ds0 stops, ds0 returns, and ds1 is destroyed before the repair completes.
type mirrorLoss struct {
	method stopMethod
	size   int
	// isDestroyedFirst destroys ds1 before ds0 returns, so that nothing is copied from it to ds0.
	isDestroyedFirst bool
	// hasSlowDisks keeps the repair of a small file from completing.
	hasSlowDisks bool
	isTruncating bool
}

// run returns the writer's longest wait while only ds0 was stopped, and afterwards.
func (l mirrorLoss) run(t testing.TB) (waitAfterStop, waitAfterDestruction time.Duration) {
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	content := generateData(1, l.size)
	c.saveFiles(contentByPath{"large": content})
	c.WaitUntilVerified()
	spare := c.addDataServer()
	var disks []*faultyDisk
	if l.hasSlowDisks {
		disks = []*faultyDisk{c.attachFaultyDisk("ds0"), c.attachFaultyDisk(spare)}
		for _, disk := range disks {
			disk.limitWriteRate(slowCopyBytesPerSecond)
		}
	}
	w := startWriter(t, c.NewClient(client.Options{}), workload{
		path: "large", initialContent: slices.Grow(content, l.size/4), maxWriteSize: 256 * kibibyte, isTruncating: l.isTruncating,
	})
	w.waitForSaves(20)

	l.method.stop(c, "ds0")
	harness.WaitUntil(t, "the writer resumes twice between pauses of the repair", func() bool {
		history := c.ExplainFile("large").History
		return len(slices.DeleteFunc(history, func(event admin.HistoryEvent) bool { return event.Kind != "resume" })) >= 2
	})
	w.waitForSaves(5)
	waitAfterStop = w.takeLongestWait()
	if !l.isDestroyedFirst {
		l.method.resume(c, "ds0")
		require.NoError(t, c.WaitUntilReady(c.newContext()))
	}
	c.DestroyNode("ds1")
	if l.method.isRestart {
		// A restart can hide a rollback, so ds0 is trusted only once ds1 will not return.
		c.setServerState("ds1", admin.ServerDead)
	}
	require.Equal(t, "repairing", c.ExplainFile("large").State)
	require.Contains(t, c.listMirrorServers("large"), "ds1", "the repair completed before the second failure")
	if l.isDestroyedFirst {
		l.method.resume(c, "ds0")
	}
	w.waitForSaves(20)
	for _, disk := range disks {
		disk.removeLimits()
	}
	files := contentByPath{"large": w.finish()}
	c.requireIntact(files)
	return waitAfterStop, w.takeLongestWait()
}

func TestWriterSurvivesLossOfBothOriginalMirrors(t *testing.T) {
	t.Parallel()
	for name, method := range stopMethods {
		for _, isDestroyedFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, destroyed first %t", name, isDestroyedFirst), func(t *testing.T) {
				t.Parallel()
				loss := mirrorLoss{method: method, size: 96 * mebibyte, isDestroyedFirst: isDestroyedFirst, hasSlowDisks: true, isTruncating: isDestroyedFirst}
				waitAfterStop, waitAfterDestruction := loss.run(t)
				t.Logf("longest wait: %v after the stop, %v after the destruction", waitAfterStop, waitAfterDestruction)
			})
		}
	}
}

func BenchmarkWriterThroughLossOfBothMirrors(b *testing.B) {
	for name, method := range stopMethods {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				waitAfterStop, waitAfterDestruction := mirrorLoss{method: method, size: *largeFileMebibytes * mebibyte, isDestroyedFirst: true}.run(b)
				b.ReportMetric(waitAfterStop.Seconds(), "s-longest-wait-after-stop")
				b.ReportMetric(waitAfterDestruction.Seconds(), "s-longest-wait-after-destruction")
			}
		})
	}
}
