package kernel

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// Two hosts run the pipeline at once, through a restart of the MDS and the loss of a data server with its disk.
func TestPipelineSurvivesServerDeaths(t *testing.T) {
	runOnGuestPairs(t, func(t *testing.T, guests []*guest) {
		const genomeLength, pairCount, seed = "100000", "8000", "1"
		inputDirectory, localDirectory := t.TempDir(), t.TempDir()
		runOnHost(t, getScriptPath(t, "generate-reads"), inputDirectory, genomeLength, pairCount, seed)
		runOnHost(t, getScriptPath(t, "run-pipeline"), inputDirectory, localDirectory)

		cluster := guests[0].startCluster(t, clustertest.Options{})
		var runs []*pipelineRun
		for _, g := range guests {
			runs = append(runs, preparePipeline(t, g, cluster, inputDirectory))
		}
		for _, run := range runs {
			run.start()
		}
		waitForOutput(t, runs, "aligned.sam")
		cluster.RestartNode("mds0")
		server, err := cluster.GetNode(waitForOutput(t, runs, "pileup.bcf"))
		require.NoError(t, err)
		require.NoError(t, cluster.KillNode(server.Name))
		require.NoError(t, os.RemoveAll(server.Directory))
		for _, run := range runs {
			require.NoError(t, <-run.finished)
		}

		require.NoError(t, cluster.Admin().SetServerState(t.Context(), server.Name, admin.ServerDead))
		require.Positive(t, runs[0].waitUntilVerified().CompletedRepairCount)
		for name, expected := range readDirectory(t, localDirectory) {
			// Each host reads the files of the other.
			runs[0].requireContent(path.Join(runs[1].workDirectory, name), expected)
			runs[1].requireContent(path.Join(runs[0].workDirectory, name), expected)
		}
		runs[0].verifyAllFiles()
	})
}

// pipelineRun is the pipeline of one guest.
type pipelineRun struct {
	*mount
	// workDirectory is relative to the root of the mount.
	workDirectory string
	finished      <-chan error
}

// preparePipeline mounts cluster with the fewest options that the guest's data path supports.
func preparePipeline(t *testing.T, g *guest, cluster *clustertest.Cluster, inputDirectory string) *pipelineRun {
	// The guest needs its own copy of the input, because it sees no tmpfs of the host.
	for name, content := range readDirectory(t, inputDirectory) {
		g.writeFile(t, "/run/"+name, content)
	}
	options := "sync"
	if g.version.isRelayed {
		options = defaultMountOptions
	}
	return &pipelineRun{mount: g.mountWithOptions(t, cluster, cluster.MDSAddresses()[0], options), workDirectory: g.version.formatName()}
}

func (r *pipelineRun) start() {
	script := fmt.Sprintf("%q /run %s", getScriptPath(r.t, "run-pipeline"), r.workDirectory)
	r.finished = startCall(func() error {
		_, err := r.guest.runScript(r.directory, script)
		return err
	})
}

// waitForOutput returns the server of the first mirror of the file name, once any of runs has a write intent on it.
// The intent of a relayed flush can begin and end between two polls, so the first mirror of such a file suffices.
func waitForOutput(t *testing.T, runs []*pipelineRun, name string) (server string) {
	waitUntil(t, name+" has a write intent", func() bool {
		for _, run := range runs {
			if len(run.finished) > 0 {
				t.Fatalf("the pipeline ended before a fault on %s: %v", name, <-run.finished)
			}
			explanation, err := run.cluster.Admin().ExplainFile(t.Context(), path.Join("/", run.workDirectory, name))
			if err == nil && len(explanation.Mirrors) > 0 && (explanation.IntentHolder != "" || run.guest.version.isRelayed) {
				server = explanation.Mirrors[0].ServerName
			}
		}
		return server != ""
	})
	return server
}

func readDirectory(t *testing.T, directory string) (contentByName map[string][]byte) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	contentByName = map[string][]byte{}
	for _, entry := range entries {
		contentByName[entry.Name()], err = os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
	}
	return contentByName
}
