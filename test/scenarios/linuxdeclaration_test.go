package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The flusher thread of a throttled host with sync sends the same first flushes as that of a host without it.
func TestOnlyLateRepetitionsOfWriteBacksRelayAHost(t *testing.T) {
	t.Parallel()
	const fileCount, maxRoundCount, repetitionDelay = 6, 4, 4 * time.Second
	c := harness.Start(t, clustertest.Options{})
	host := c.NewScriptedLinuxClient("writer")
	var files []*harness.ScriptedFile
	for index := range fileCount {
		file := host.OpenFile(fmt.Sprint("log", index))
		file.DowngradeToWriteOnly()
		file.GetLayout()
		files = append(files, file)
	}
	writeBackAfter := func(delay time.Duration) {
		time.Sleep(delay)
		for _, file := range files {
			for _, mirror := range file.Mirrors {
				c.WriteAsLinux(mirror, 0, []byte("line"))
				c.CommitAsLinux(mirror)
			}
		}
	}
	writeBackAfter(object.WriteBackIdlePeriod)
	require.Empty(t, c.GetStatus().RelayedHosts)

	writeBackAfter(repetitionDelay)
	// An overloaded server can lose a report.
	for range maxRoundCount {
		if len(c.GetStatus().RelayedHosts) == 0 {
			writeBackAfter(object.WriteBackIdlePeriod)
		}
	}
	hosts := c.GetStatus().RelayedHosts
	require.Len(t, hosts, 1)
	require.True(t, hosts[0].LacksSync)
}
