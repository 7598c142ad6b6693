package kernel

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// toolVersions covers each kernel and each protocol version once, because emulation makes the tools slow.
var toolVersions = []clientVersion{linux612V42, linux61V41}

func getScriptPath(t *testing.T, name string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "pipeline", name))
	require.NoError(t, err)
	return path
}

func runOnHost(t *testing.T, program string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestCommonToolsWork(t *testing.T) {
	runOnVersions(t, addRelayedVersions(toolVersions), func(t *testing.T, g *guest) {
		for _, tool := range []string{"fio", "tar", "rsync", "git", "sqlite"} {
			t.Run(tool, func(t *testing.T) {
				m := g.mountNewCluster(t, clustertest.Options{})
				output := m.runScript(fmt.Sprintf("FIO_SIZE=4M TMPDIR=/run %q . %s", getScriptPath(t, "check-tools"), tool))
				require.Contains(t, output, "passed "+tool)
				g.requireDataPath(t)
				m.verifyAllFiles()
				require.Zero(t, m.waitUntilVerified().CompletedRepairCount, "repairs without a fault")
			})
		}
	})
}
