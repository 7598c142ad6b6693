package fuse_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestNightlyLoadThroughMountsSavesEveryByteAndUnmounts(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	arguments := "bench nightly --fuse --json --clients 2 --open-files 6 --live-data 256KiB --duration 2s --cluster " + cluster.Directory()
	temporaryDirectory := t.TempDir()
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), strings.Fields(arguments)...)
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, string(output))
	var report bench.Report
	require.NoError(t, json.Unmarshal(output, &report))
	require.Positive(t, report.SavedWritesPerSecond)
	require.Positive(t, report.CheckedByteCount)
	remaining, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
