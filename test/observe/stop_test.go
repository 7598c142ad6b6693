package observe

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func requireStopRefusal(t *testing.T, cluster *harness.Cluster, expectedReason string, names ...string) {
	t.Helper()
	_, err := cluster.RunCommand(append([]string{"ok-to-stop"}, names...)...)
	require.ErrorContains(t, err, expectedReason)
}

func TestStopIsRefusedForLastMirrorAndForQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 4})
	requireApproval := func(names ...string) {
		t.Helper()
		runCommand(t, cluster, append([]string{"ok-to-stop", "--wait", harness.Timeout.String()}, names...)...)
	}
	// Without files, only the witnesses need data servers.
	requireApproval("ds0", "ds1", "ds2")
	requireApproval("mds0", "ds0", "ds1")
	harness.WaitUntil(t, "the members have witnesses", func() bool {
		_, err := cluster.RunCommand("ok-to-stop", "mds0", "ds0", "ds1", "ds2")
		return err != nil && strings.Contains(err.Error(), "witnesses")
	})
	requireStopRefusal(t, cluster, "quorum", "mds0", "mds2")
	requireStopRefusal(t, cluster, `"ds4" is no data server`, "ds4")

	files := cluster.NewClient(client.Options{})
	require.NoError(t, files.WriteFile(t.Context(), "/idle", []byte("content"), 0o644))
	cluster.WaitUntilVerified()
	mirrors := cluster.ExplainFile("/idle").Mirrors
	first := mirrors[0].ServerName
	second := mirrors[1].ServerName
	requireApproval(slices.DeleteFunc([]string{"ds0", "ds1", "ds2", "ds3"}, func(name string) bool { return name == second })...)

	load := startLoad(t, cluster, 3)
	requireStopRefusal(t, cluster, "/idle", first, second)
	requireApproval(first, "mds1")
	runCommand(t, cluster, "set-server-state", first, "maintenance")
	require.NoError(t, cluster.KillNode(first))
	require.NoError(t, cluster.KillNode("mds1"))
	load.waitForProgress()
	harness.WaitUntil(t, "the leader has noticed both stops", func() bool {
		return !getServer(t, cluster, first).IsOnline && cluster.GetStatus().Members[1].State == admin.MemberUnreachable
	})
	require.NoError(t, load.checkContent(files, "/idle", []byte("content")))
	requireStopRefusal(t, cluster, "/idle", second)
	requireStopRefusal(t, cluster, "quorum", "mds2")

	require.NoError(t, cluster.StartNode(first))
	require.NoError(t, cluster.StartNode("mds1"))
	requireApproval(second, "mds2")
	load.stop()
}

func TestStatusShowsVersionOfEveryNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 2})
	var program struct{ Version string }
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, cluster, "version", "--json")), &program))
	require.NotEmpty(t, program.Version)
	harness.WaitUntil(t, "the status has five versions", func() bool {
		return strings.Count(runCommand(t, cluster, "status"), program.Version) == 5
	})
}
