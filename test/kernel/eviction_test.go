package kernel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// checkSyncAfterEviction leaves Linux with a LAYOUTCOMMIT for a layout that the MDS has revoked.
// Whether or not Linux reports the refusal, the size must cover the writes that the mirrors have.
func checkSyncAfterEviction(t *testing.T, g *guest) {
	const name = "journal"
	m := g.mountNewCluster(t, clustertest.Options{})
	content := generateBytes(7, 100*kibibyte)
	file := m.createFile(name, content[:kibibyte])
	require.NoError(t, file.Write(kibibyte, content[kibibyte:]))
	require.NoError(t, file.SyncData())
	explanation := m.explainFile(name)
	require.EqualValues(t, kibibyte, explanation.Size, "size before the layout commit")

	require.NoError(t, m.cluster.Admin().EvictClient(t.Context(), explanation.IntentHolder))
	t.Logf("fsync after the eviction: %v; close: %v", file.Sync(), file.Close())
	m.requireContent(name, content)
}
