package kernel

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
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

func TestPipelineSurvivesServerDeaths(t *testing.T) {
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		const genomeLength, pairCount, seed = "100000", "8000", "1"
		inputDirectory, localDirectory := t.TempDir(), t.TempDir()
		runOnHost(t, getScriptPath(t, "generate-reads"), inputDirectory, genomeLength, pairCount, seed)
		runOnHost(t, getScriptPath(t, "run-pipeline"), inputDirectory, localDirectory)
		expected, err := os.ReadFile(filepath.Join(localDirectory, "results.txt"))
		require.NoError(t, err)
		// The guest needs its own copy of the input, because it sees no tmpfs of the host.
		for _, name := range []string{"reference.fa", "reads_1.fq", "reads_2.fq"} {
			data, err := os.ReadFile(filepath.Join(inputDirectory, name))
			require.NoError(t, err)
			g.writeFile(t, "/run/"+name, data)
		}

		m := g.mountNewCluster(t, clustertest.Options{})
		script := fmt.Sprintf("%q /run .", getScriptPath(t, "run-pipeline"))
		finished := startCall(func() error {
			_, err := g.runScript(m.directory, script)
			return err
		})
		// waitForWriter returns the first mirror's server once name is open for writing.
		waitForWriter := func(name string) (server string) {
			waitUntil(t, name+" has a write intent", func() bool {
				if len(finished) > 0 {
					t.Fatalf("the pipeline ended before a fault on %s: %v", name, <-finished)
				}
				explanation, err := m.cluster.Admin().ExplainFile(t.Context(), "/"+name)
				if err == nil && explanation.IntentHolder != "" {
					server = explanation.Mirrors[0].ServerName
				}
				return server != ""
			})
			return server
		}
		waitForWriter("aligned.sam")
		m.cluster.RestartNode("mds0")
		server := waitForWriter("pileup.bcf")
		require.NoError(t, m.cluster.KillNode(server))
		require.NoError(t, <-finished)
		g.dropPageCache(t)
		require.Equal(t, string(expected), string(g.readFile(t, m.directory+"/results.txt")))
		m.waitForStatus("a repair has completed without "+server, func(status admin.Status) bool { return status.CompletedRepairCount > 0 })

		// Files that were closed just before the fault are verified when the server returns.
		require.NoError(t, m.cluster.StartNode(server))
		require.NoError(t, m.cluster.WaitUntilReady(t.Context()))
		m.requireContent("results.txt", expected)
		m.verifyAllFiles()
	})
}

func TestCommonToolsWork(t *testing.T) {
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		for _, tool := range []string{"fio", "tar", "rsync", "git", "sqlite"} {
			t.Run(tool, func(t *testing.T) {
				m := g.mountNewCluster(t, clustertest.Options{})
				output := m.runScript(fmt.Sprintf("FIO_SIZE=4M TMPDIR=/run %q . %s", getScriptPath(t, "check-tools"), tool))
				require.Contains(t, output, "passed "+tool)
				require.Empty(t, g.readTrace(t).selectEvents(fallbackPattern))
				m.verifyAllFiles()
				require.Zero(t, m.waitUntilVerified().CompletedRepairCount, "repairs without a fault")
			})
		}
	})
}
