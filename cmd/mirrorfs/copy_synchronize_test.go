package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestRepeatedMigrationMakesTreesEqual(t *testing.T) {
	t.Parallel()
	source, result := filepath.Join(t.TempDir(), "tree"), filepath.Join(t.TempDir(), "tree")
	createTree(t, source)
	cluster := clustertest.Start(t, clustertest.Options{})
	runCommand(t, cluster, "cp", "-a", source, remotePrefix+"/")
	runCommand(t, cluster, "mkdir", "/tree/old")
	uploadFile(t, cluster, "/tree/old/file", "obsolete")
	uploadFile(t, cluster, "/tree/job.log", "kept")
	changedPath := filepath.Join(source, "lane1/reads1.fastq")
	info, err := os.Stat(changedPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(changedPath, make([]byte, info.Size()), 0))
	require.NoError(t, os.Chtimes(changedPath, info.ModTime(), info.ModTime()))

	arguments := []string{"cp", "-a", "--delete", "--checksum", "--exclude", "*.log", source, remotePrefix + "/"}
	require.Equal(t, "delete /tree/old/file\ndelete /tree/old\ncopy /tree/lane1/reads1.fastq\n", runCommand(t, cluster, append(arguments, "--dry-run")...))
	require.Equal(t, "obsolete", runCommand(t, cluster, "cat", "/tree/old/file"))
	runCommand(t, cluster, arguments...)
	require.Empty(t, runCommand(t, cluster, append(arguments, "--dry-run")...))
	require.Equal(t, "kept", runCommand(t, cluster, "cat", "/tree/job.log"))
	runCommand(t, cluster, "cp", "-a", "--exclude", "/tree/job.log", remotePrefix+"/tree", result)
	require.Equal(t, describeTree(t, source), describeTree(t, result))
}

func TestDeleteFinishesCopyThroughLinkInItsDestination(t *testing.T) {
	t.Parallel()
	cluster, target := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	runCommand(t, cluster, "mkdir", "/tree")
	uploadFile(t, cluster, "/tree/file", "saved")
	require.NoError(t, os.Symlink(target, target+"/self"))
	_, err := cluster.RunCommand("cp", "-a", "--delete", remotePrefix+"/tree/.", target+"/self")
	require.ErrorContains(t, err, "self: the path of the source or the destination leads through it")
	require.FileExists(t, target+"/self/file")
}
