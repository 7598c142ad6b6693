package compatibility

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The content of every archive. A change of a value invalidates the existing archives.
const (
	plainPath    = "/runs/42/sample.bam"
	hardLinkPath = "/runs/sample.link"
	symlinkPath  = "/latest"
	sparsePath   = "/sparse"
	emptyPath    = "/empty"
	lockedPath   = "/locked"
	intentPath   = "/intent"
	repairPath   = "/repair"
	quotaPath    = "/runs"

	symlinkTarget         = "runs/42"
	xattrName, xattrValue = "user.sample", "NA12878"
	ownerUID, ownerGID    = 1234, 5678
	plainMode             = 0o640
	sparseOffset          = 3 << 20

	// unsavedWrite reached only one mirror of repairPath, at offset 0.
	unsavedWrite = "an unsaved write"

	lockHolderName, writerName = "lock-holder", "writer"

	backupName = "metadata.backup"
)

// Patterns of files in the directory of a metadata server.
const (
	segmentPattern = "log/segment-*"
	tablePattern   = "state-*/*.sst"
)

// fixturePortBlock is below the blocks that localcluster allocates, so the data
// server addresses that an archive records never belong to another test's cluster.
const fixturePortBlock = 10176

var (
	plainContent  = bytes.Repeat(harness.GenerateData(1, 1021), 100)
	sparseTail    = harness.GenerateData(2, 1000)
	contentByPath = map[string][]byte{
		plainPath:    plainContent,
		hardLinkPath: plainContent,
		sparsePath:   slices.Concat(make([]byte, sparseOffset), sparseTail),
		emptyPath:    {},
		lockedPath:   harness.GenerateData(3, 100),
		intentPath:   harness.GenerateData(4, 5000),
		repairPath:   harness.GenerateData(5, 5000),
	}
	modifyTime = time.Unix(1700000000, 123456789)
	quotaLimit = admin.QuotaAmount{Bytes: 1 << 30, FileCount: 1000}
	writeLock  = client.Lock{Owner: 1, Type: client.WriteLock, Length: 10}
)

// createCluster returns the directory of a new, stopped cluster. Its timeouts
// keep open intents and pending repairs unchanged until a client is evicted.
func createCluster(t *testing.T, config localcluster.Config) string {
	t.Helper()
	config.DataServerCount, config.GracePeriod, config.RecallTimeout = 3, time.Hour, time.Hour
	cluster, err := localcluster.Create(t.TempDir(), config, localcluster.Options{})
	require.NoError(t, err)
	cluster.Close()
	return cluster.Directory()
}

func newRootClient(cluster *harness.Cluster, name string) *client.Client {
	return cluster.NewClient(client.Options{Name: name, Credentials: &client.Credentials{}})
}

// writeFixture archives a cluster with state that only Pebble tables hold, state
// that only the logs of the killed servers hold, and a backup of both.
func writeFixture(t *testing.T, archivePath string) {
	t.Helper()
	directory := createCluster(t, localcluster.Config{})
	setPortBlock(t, directory, fixturePortBlock)
	cluster := harness.Resume(t, directory)
	writeTrash(t, cluster)
	writeVerifiedFiles(t, cluster)
	compactMetadataLog(t, cluster)
	require.NoError(t, cluster.Stop())
	require.NoError(t, cluster.Start(harness.NewContext(t)))
	writeOpenFiles(t, cluster)
	archiveCluster(t, cluster, archivePath)
}

// archiveCluster takes a backup, kills the cluster, and writes both to archivePath.
func archiveCluster(t *testing.T, cluster *harness.Cluster, archivePath string) {
	t.Helper()
	stagingDirectory := t.TempDir()
	output, err := cluster.RunCommand("backup", filepath.Join(stagingDirectory, backupName))
	require.NoError(t, err, output)
	require.NoError(t, cluster.Kill())

	paths := []string{cluster.KeyPath()}
	for _, node := range cluster.Nodes() {
		paths = append(paths, node.Directory)
	}
	for _, path := range paths {
		require.NoError(t, os.Rename(path, filepath.Join(stagingDirectory, filepath.Base(path))))
	}
	writeArchive(t, archivePath, stagingDirectory)
}

func setPortBlock(t *testing.T, directory string, firstPort int) {
	t.Helper()
	path := filepath.Join(directory, "cluster.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var description map[string]any
	require.NoError(t, json.Unmarshal(content, &description))
	description["port_blocks"] = []int{firstPort}
	content, err = json.Marshal(description)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

func writeVerifiedFiles(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	ctx, files := harness.NewContext(t), newRootClient(cluster, "creator")
	require.NoError(t, files.MkdirAll(ctx, filepath.Dir(plainPath), 0o755))
	require.NoError(t, cluster.Admin().SetQuota(ctx, quotaPath, &admin.QuotaUpdate{Bytes: &quotaLimit.Bytes, FileCount: &quotaLimit.FileCount}))
	for _, path := range []string{plainPath, emptyPath, lockedPath} {
		require.NoError(t, files.WriteFile(ctx, path, contentByPath[path], plainMode))
	}
	require.NoError(t, files.Link(ctx, plainPath, hardLinkPath))
	require.NoError(t, files.Symlink(ctx, symlinkTarget, symlinkPath))
	require.NoError(t, files.Chown(ctx, plainPath, ownerUID, ownerGID))
	require.NoError(t, files.Chtimes(ctx, plainPath, modifyTime, modifyTime))
	plain, err := files.Resolve(ctx, plainPath)
	require.NoError(t, err)
	require.NoError(t, files.SetXattr(ctx, plain.Handle, xattrName, []byte(xattrValue), 0))
	sparse, err := files.Create(ctx, sparsePath)
	require.NoError(t, err)
	_, err = sparse.WriteAt(sparseTail, sparseOffset)
	require.NoError(t, err)
	require.NoError(t, sparse.Close())
	require.NoError(t, files.Close())
	cluster.WaitUntilVerified()
}

// compactMetadataLog rewrites an xattr until a checkpoint has replaced the current
// segments of the Raft log. Its value is zeros, which add little to the archive.
func compactMetadataLog(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	const paddingName, paddingBytes = "user.padding", 60 << 10
	ctx, files := harness.NewContext(t), newRootClient(cluster, "padder")
	root, err := files.Resolve(ctx, "/")
	require.NoError(t, err)
	initialSegments := listMetadataFiles(t, cluster, segmentPattern)
	require.NotEmpty(t, initialSegments)
	for slices.Contains(listMetadataFiles(t, cluster, segmentPattern), initialSegments[len(initialSegments)-1]) {
		require.NoError(t, files.SetXattr(ctx, root.Handle, paddingName, make([]byte, paddingBytes), 0))
	}
	require.NoError(t, files.RemoveXattr(ctx, root.Handle, paddingName))
	require.NoError(t, files.Close())
	require.NotEmpty(t, listMetadataFiles(t, cluster, tablePattern))
}

func getMetadataServer(cluster *harness.Cluster) localcluster.Node {
	return cluster.NodesOfKind(localcluster.KindMDS)[0]
}

func listMetadataFiles(t *testing.T, cluster *harness.Cluster, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(getMetadataServer(cluster).Directory, pattern))
	require.NoError(t, err)
	return paths
}

// writeOpenFiles leaves a lock, a write intent, and a reported error on a mirror that differs.
func writeOpenFiles(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	ctx := harness.NewContext(t)
	locked, err := newRootClient(cluster, lockHolderName).OpenFile(ctx, lockedPath, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, locked.Lock(ctx, writeLock))

	writer := cluster.NewScriptedClient(writerName)
	writer.CreateFile(filepath.Base(intentPath), contentByPath[intentPath])
	failed := writer.CreateFile(filepath.Base(repairPath), contentByPath[repairPath])
	cluster.WriteMirrors(failed.Mirrors[:1], 0, []byte(unsavedWrite))
	failed.ReportErrors(failed.Devices[1])
}
