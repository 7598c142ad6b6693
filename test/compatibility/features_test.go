package compatibility

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The content of every archive in testdata/features.
const (
	projectPath     = "/project"
	sourcePath      = projectPath + "/source"
	clonePath       = projectPath + "/clone"
	removedPath     = projectPath + "/removed"
	snapshotName    = "before"
	snapshotPath    = projectPath + "/.snapshot/" + snapshotName
	projectACL      = "u::rwx,u:5003:rwx,g::-,g:6000:rx,m::rwx,o::-"
	exportRule      = "192.0.2.0/24,ro"
	validHostName   = "valid-host"
	revokedHostName = "revoked-host"
)

var (
	featureOutputPath = flag.String("write-feature-fixture", "", "write an archive for testdata/features to this path before the test")
	featureConfig     = localcluster.Config{HasHybridStores: true}

	// sourceContent is large enough to bypass the fast directory, and sourceOverwrite is not.
	sourceContent   = bytes.Repeat(harness.GenerateData(8, 1021), 300)
	sourceOverwrite = harness.GenerateData(9, 5000)
	removedContent  = harness.GenerateData(10, 1000)
)

func TestFeaturesOfEarlierVersionsOpenWhole(t *testing.T) {
	if *featureOutputPath != "" {
		writeFeatureFixture(t, *featureOutputPath)
	}
	archivePaths, err := filepath.Glob("testdata/features/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, archivePath := range archivePaths {
		for _, origin := range []string{"disks", "backup"} {
			t.Run(filepath.Base(archivePath)+"/"+origin, func(t *testing.T) {
				directory := createCluster(t, featureConfig)
				extractArchive(t, archivePath, directory)
				cluster := harness.Resume(t, directory)
				if origin == "backup" {
					restoreBackup(t, cluster)
				}
				cluster.WaitUntilVerified()
				requireProjectTree(t, cluster)
				requireAccessSettings(t, cluster)
			})
		}
	}
}

func runCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) string {
	t.Helper()
	output, err := cluster.RunCommand(arguments...)
	require.NoError(t, err, output)
	return output
}

func parseProjectACL(t *testing.T) client.ACL {
	t.Helper()
	list, err := client.ParseACL(projectACL)
	require.NoError(t, err)
	return list
}

func writeFeatureFixture(t *testing.T, archivePath string) {
	t.Helper()
	directory := createCluster(t, featureConfig)
	setPortBlock(t, directory, fixturePortBlock)
	cluster := harness.Resume(t, directory)
	runCommand(t, cluster, "export", "add", exportRule)
	for _, name := range []string{validHostName, revokedHostName} {
		runCommand(t, cluster, "host", "add", name, "--output", filepath.Join(t.TempDir(), "host.pem"))
	}
	runCommand(t, cluster, "host", "revoke", revokedHostName)
	// The entries expire ten years after this archive is written.
	runCommand(t, cluster, "audit", "retention", "3650d")
	writeProjectTree(t, cluster)
	archiveCluster(t, cluster, archivePath)
}

func writeProjectTree(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	ctx, files := harness.NewContext(t), newRootClient(cluster, "creator")
	require.NoError(t, files.Mkdir(ctx, projectPath, 0o755))
	runCommand(t, cluster, "audit", "enable", projectPath)
	require.NoError(t, files.SetAccessACL(ctx, projectPath, parseProjectACL(t)))
	require.NoError(t, files.SetDefaultACL(ctx, projectPath, parseProjectACL(t)))
	require.NoError(t, files.WriteFile(ctx, sourcePath, sourceContent, plainMode))
	require.NoError(t, files.WriteFile(ctx, removedPath, removedContent, plainMode))
	source, err := files.OpenFile(ctx, sourcePath, os.O_RDWR, 0)
	require.NoError(t, err)
	clone, err := files.Create(ctx, clonePath)
	require.NoError(t, err)
	_, err = clone.CloneFrom(ctx, source)
	require.NoError(t, err)
	require.NoError(t, clone.Close())

	runCommand(t, cluster, "snapshot", "create", projectPath, snapshotName)
	_, err = source.WriteAt(sourceOverwrite, 0)
	require.NoError(t, err)
	require.NoError(t, source.Close())
	require.NoError(t, files.Remove(ctx, removedPath))
	require.NoError(t, files.Close())
	cluster.WaitUntilVerified()
}

func requireProjectTree(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	ctx, files := harness.NewContext(t), newRootClient(cluster, "reader")
	for path, expected := range map[string][]byte{
		sourcePath:                slices.Concat(sourceOverwrite, sourceContent[len(sourceOverwrite):]),
		clonePath:                 sourceContent,
		snapshotPath + "/source":  sourceContent,
		snapshotPath + "/clone":   sourceContent,
		snapshotPath + "/removed": removedContent,
	} {
		actual, err := files.ReadFile(ctx, path)
		require.NoError(t, err)
		harness.RequireEqualBytes(t, expected, actual, path)
	}
	_, err := files.Stat(ctx, removedPath)
	require.ErrorIs(t, err, os.ErrNotExist)
	project, err := files.Resolve(ctx, projectPath)
	require.NoError(t, err)
	require.Equal(t, parseProjectACL(t), project.AccessACL())
	require.Equal(t, parseProjectACL(t), project.DefaultACL())
	runCommand(t, cluster, "verify", "/")
	runCommand(t, cluster, "verify", snapshotPath)
}

func requireAccessSettings(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	require.Contains(t, runCommand(t, cluster, "export", "list"), exportRule)
	hosts := runCommand(t, cluster, "host", "list")
	require.Regexp(t, validHostName+" .* valid\n", hosts)
	require.Regexp(t, revokedHostName+" .* revoked\n", hosts)
	require.Contains(t, runCommand(t, cluster, "audit"), projectPath)
	require.Regexp(t, "delete +"+removedPath, runCommand(t, cluster, "audit", "log", "--path", projectPath))
}
