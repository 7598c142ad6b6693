package fuse_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const pipelineDirectory = "../pipeline/"

func TestCommonToolsWork(t *testing.T) {
	for check, tool := range map[string]string{"fio": "fio", "tar": "tar", "rsync": "rsync", "git": "git", "sqlite": "sqlite3"} {
		t.Run(check, func(t *testing.T) {
			requireTools(t, tool)
			cluster := startCluster(t, clustertest.Options{})
			require.Contains(t, runProgram(t, pipelineDirectory+"check-tools", cluster.getPath(0), check), "passed "+check)
			cluster.verifyMirrors()
		})
	}
}

func TestSQLiteSerializesHosts(t *testing.T) {
	requireTools(t, "sqlite3")
	cluster := startCluster(t, clustertest.Options{})
	runProgram(t, "sqlite3", cluster.getPath(0, "db"), "CREATE TABLE counter AS SELECT 0 AS value")
	const script = `for round in $(seq 25); do
		echo "BEGIN IMMEDIATE; UPDATE counter SET value = value + 1; COMMIT;"
	done | sqlite3 -bail -cmd ".timeout 60000" "$0"`
	first, second := startProgram(t, "sh", "-c", script, cluster.getPath(0, "db")), startProgram(t, "sh", "-c", script, cluster.getPath(1, "db"))
	require.NoError(t, first.waitForExit())
	require.NoError(t, second.waitForExit())
	require.Equal(t, "50\nok\n", runProgram(t, "sqlite3", cluster.getPath(1, "db"), "SELECT * FROM counter; PRAGMA integrity_check"))
}

func TestPipelineEqualsLocalRunDespiteServerKills(t *testing.T) {
	requireTools(t, "minimap2", "samtools", "bcftools")
	cluster := startCluster(t, clustertest.Options{DataServerCount: 4})
	inputDirectory, localDirectory := t.TempDir(), t.TempDir()
	runProgram(t, pipelineDirectory+"generate-reads", inputDirectory, "300000", "60000", "1")
	runProgram(t, pipelineDirectory+"run-pipeline", inputDirectory, localDirectory)

	pipeline := startProgram(t, pipelineDirectory+"run-pipeline", inputDirectory, cluster.getPath(0, "run"))
	// Stopping the pipeline keeps the file open until the kill, however slow this test is.
	killDuringWrite := func(stage, name string, chooseNode func() string) {
		pipeline.waitForLine("stage " + stage)
		waitUntil(t, name+" has data", func() bool {
			info, err := os.Stat(cluster.getPath(0, "run", name))
			return err == nil && info.Size() > 0
		})
		pipeline.sendSignal(syscall.SIGSTOP)
		require.NoError(t, cluster.KillNode(chooseNode()))
		pipeline.sendSignal(syscall.SIGCONT)
	}
	killDuringWrite("align", "aligned.sam", func() string { return "mds0" })
	time.Sleep(500 * time.Millisecond) // The pipeline writes during the outage.
	require.NoError(t, cluster.StartNode("mds0"))
	var serverName string
	killDuringWrite("call", "pileup.bcf", func() string {
		serverName = cluster.getFirstMirrorServer("/run/pileup.bcf")
		return serverName
	})
	require.NoError(t, pipeline.waitForExit())

	require.Equal(t, readFile(t, filepath.Join(localDirectory, "results.txt")), readFile(t, cluster.getPath(1, "run", "results.txt")))
	require.NoError(t, cluster.Admin().SetServerState(t.Context(), serverName, admin.ServerDead))
	cluster.verifyMirrors()
	runProgram(t, "diff", "-r", localDirectory, cluster.getPath(1, "run"))
}

// Scenario 18.
func TestSnakemakeHasNothingToDoAfterRepair(t *testing.T) {
	requireTools(t, "snakemake", "minimap2", "samtools", "bcftools")
	cluster := startCluster(t, clustertest.Options{})
	runProgram(t, pipelineDirectory+"generate-reads", cluster.getPath(0, "run"), "50000", "5000", "2")
	writeFile(t, cluster.getPath(0, "run", "Snakefile"), readFile(t, pipelineDirectory+"Snakefile"))
	cacheSetting := "XDG_CACHE_HOME=" + t.TempDir()
	runSnakemake := func(mountIndex int) string {
		return runProgram(t, "env", "-C", cluster.getPath(mountIndex, "run"), cacheSetting, "snakemake", "--cores", "2")
	}
	require.Contains(t, runSnakemake(0), "(100%) done")
	require.Contains(t, readFile(t, cluster.getPath(1, "run", "variants.vcf")), "\nchr1\t")

	cluster.RestartNode("mds0")
	cluster.replaceMirror("/run/reference.fa", admin.ServerDead)
	require.Contains(t, runSnakemake(1), "Nothing to be done")
}
