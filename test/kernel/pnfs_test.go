package kernel

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var transferPattern = regexp.MustCompile(`error=0 .* count=\d+ res=(\d+)`)

// sumTransferredBytes adds up the successful reads or writes among events.
func sumTransferredBytes(t *testing.T, events trace) (byteCount int) {
	t.Helper()
	for _, event := range events {
		match := transferPattern.FindStringSubmatch(event)
		require.NotNil(t, match, "expected a successful transfer: %s", event)
		count, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		byteCount += count
	}
	return byteCount
}

func TestLargeFileUsesPNFSAndSurvivesMetadataServerRestart(t *testing.T) {
	runOnVersions(t, clientVersions, func(t *testing.T, g *guest) {
		const name, size, mirrorCount = "sample.bam", 40 * mebibyte, 2
		m := g.mountNewCluster(t, clustertest.Options{MirrorCount: mirrorCount})
		require.Contains(t, string(g.readFile(t, "/proc/self/mountstats")), "pnfs=LAYOUT_FLEX_FILES")
		content := generateBytes(1, size)

		file := m.createFile(name, content[:size/2])
		m.cluster.RestartNode("mds0")
		// Linux cancels its writes when any reply reveals the restart. The pause keeps them all under the old layout.
		require.NoError(t, m.cluster.PauseNode("mds0"))
		require.NoError(t, file.Write(size/2, content[size/2:]))
		require.NoError(t, file.call("WriteBack", Request{}))
		require.NoError(t, m.cluster.ResumeNode("mds0"))
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
		m.requireContent(name, content)
		m.verifyAllFiles()

		events := g.readTrace(t)
		require.Empty(t, events.selectEvents(fallbackPattern+"|"+dataServerErrorPattern))
		require.NotEmpty(t, events.selectEvents(`nfs4_open_reclaim: error=0`))
		require.GreaterOrEqual(t, sumTransferredBytes(t, events.selectEvents(`nfs4_pnfs_write:`)), mirrorCount*size)
		require.GreaterOrEqual(t, sumTransferredBytes(t, events.selectEvents(`nfs4_pnfs_read:`)), size)
		status := m.waitUntilVerified()
		require.EqualValues(t, 1, status.ReclaimedIntentCount)
		require.Empty(t, m.explainFile(name).History, "a cleanly reclaimed file needs no repair")

		// Without the pause, the client's recovery can overlap the writes and cancel them.
		const racingName = "racing.bam"
		file = m.createFile(racingName, content[:size/2])
		m.cluster.RestartNode("mds0")
		require.NoError(t, file.WriteAndSync(size/2, content[size/2:]))
		require.NoError(t, file.Close())
		m.requireContent(racingName, content)
		require.Empty(t, g.readTrace(t).selectEvents(fallbackPattern))
	})
}
