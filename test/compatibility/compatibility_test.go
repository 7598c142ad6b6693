package compatibility

import (
	"bytes"
	"context"
	"flag"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// lockAttemptTimeout ends a lock call that is expected to wait.
const lockAttemptTimeout = 500 * time.Millisecond

var outputPath = flag.String("write-fixture", "", "write an archive to this path before the test")

func TestEarlierVersionsOpenWhole(t *testing.T) {
	if *outputPath != "" {
		writeFixture(t, *outputPath)
	}
	archivePaths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath)+"/disks", func(t *testing.T) { checkDisks(t, resumeArchive(t, archivePath)) })
		t.Run(filepath.Base(archivePath)+"/backup", func(t *testing.T) { checkBackup(t, resumeArchive(t, archivePath)) })
		if !slices.Contains(archivesWithoutTrash, filepath.Base(archivePath)) {
			t.Run(filepath.Base(archivePath)+"/trash", func(t *testing.T) { checkTrash(t, resumeArchive(t, archivePath)) })
		}
	}
}

func resumeArchive(t *testing.T, archivePath string) *harness.Cluster {
	t.Helper()
	directory := createCluster(t, localcluster.Config{})
	extractArchive(t, archivePath, directory)
	return harness.Resume(t, directory)
}

func checkDisks(t *testing.T, cluster *harness.Cluster) {
	files := newRootClient(cluster, "reader")
	requireOpenState(t, cluster)
	requireLockUntilEviction(t, cluster, files)
	require.NoError(t, cluster.Admin().EvictClient(harness.NewContext(t), writerName))
	require.Positive(t, cluster.WaitUntilVerified().RepairBytesCopied)
	requireWholeTree(t, cluster, files)
}

func checkBackup(t *testing.T, cluster *harness.Cluster) {
	restoreBackup(t, cluster)
	requireWholeTree(t, cluster, newRootClient(cluster, "reader"))
}

func restoreBackup(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	member := getMetadataServer(cluster)
	require.NoError(t, cluster.KillNode(member.Name))
	require.NoError(t, os.RemoveAll(member.Directory))
	output, err := cluster.RunCommand("restore", filepath.Join(cluster.Directory(), backupName))
	require.NoError(t, err, output)
	require.NoError(t, cluster.StartNode(member.Name))
	require.NoError(t, cluster.WaitUntilReady(harness.NewContext(t)))
	cluster.WaitUntilVerified()
}

func requireWholeTree(t *testing.T, cluster *harness.Cluster, files *client.Client) {
	t.Helper()
	requireContent(t, files)
	requireAttributes(t, files)
	requireQuota(t, cluster)
	output, err := cluster.RunCommand("verify", "/")
	require.NoError(t, err, output)
	requireWritable(t, files)
}

func requireOpenState(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	require.ElementsMatch(t, []string{lockHolderName, writerName}, cluster.GetStatus().Grace.MissingClients)
	intent := cluster.ExplainFile(intentPath)
	require.Equal(t, writerName, intent.IntentHolder)
	// Both files also have the evidence of their data servers' restart.
	require.NotContains(t, intent.Evidence, recovery.EvidenceErrorReport.String())
	require.Contains(t, cluster.ExplainFile(repairPath).Evidence, recovery.EvidenceErrorReport.String())
}

func requireLockUntilEviction(t *testing.T, cluster *harness.Cluster, files *client.Client) {
	t.Helper()
	ctx := harness.NewContext(t)
	unlocked, err := files.OpenFile(ctx, emptyPath, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, unlocked.TryLock(ctx, writeLock))
	require.NoError(t, unlocked.Close())

	locked, err := files.OpenFile(ctx, lockedPath, os.O_RDWR, 0)
	require.NoError(t, err)
	attemptContext, cancel := context.WithTimeout(ctx, lockAttemptTimeout)
	defer cancel()
	require.ErrorIs(t, locked.Lock(attemptContext, writeLock), context.DeadlineExceeded)
	require.NoError(t, cluster.Admin().EvictClient(ctx, lockHolderName))
	require.NoError(t, locked.Lock(ctx, writeLock))
	require.NoError(t, locked.Close())
}

func requireContent(t *testing.T, files *client.Client) {
	t.Helper()
	ctx := harness.NewContext(t)
	var regularPaths []string
	require.NoError(t, fs.WalkDir(files.FS(ctx), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			regularPaths = append(regularPaths, "/"+path)
		}
		return err
	}))
	require.ElementsMatch(t, slices.Collect(maps.Keys(contentByPath)), regularPaths)
	for path, expected := range contentByPath {
		actual, err := files.ReadFile(ctx, path)
		require.NoError(t, err)
		// A write that was never saved may be present or absent.
		if path == repairPath && bytes.HasPrefix(actual, []byte(unsavedWrite)) {
			expected = slices.Concat([]byte(unsavedWrite), expected[len(unsavedWrite):])
		}
		harness.RequireEqualBytes(t, expected, actual, path)
	}
}

func requireAttributes(t *testing.T, files *client.Client) {
	t.Helper()
	ctx := harness.NewContext(t)
	plain, err := files.Resolve(ctx, plainPath)
	require.NoError(t, err)
	require.EqualValues(t, plainMode, plain.FileMode())
	require.EqualValues(t, ownerUID, plain.UID)
	require.EqualValues(t, ownerGID, plain.GID)
	require.EqualValues(t, 2, plain.LinkCount)
	require.Equal(t, modifyTime.UnixNano(), plain.ModifyTime.UnixNano())
	hardLink, err := files.Resolve(ctx, hardLinkPath)
	require.NoError(t, err)
	require.Equal(t, plain.FileID, hardLink.FileID)
	target, err := files.Readlink(ctx, symlinkPath)
	require.NoError(t, err)
	require.Equal(t, symlinkTarget, target)
	value, err := files.GetXattr(ctx, plain.Handle, xattrName)
	require.NoError(t, err)
	require.Equal(t, xattrValue, string(value))
}

func requireQuota(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	var quota admin.Quota
	harness.WaitUntil(t, "the quota's usage is counted", func() bool {
		quotas, err := cluster.Admin().ListQuotas(harness.NewContext(t))
		require.NoError(t, err)
		require.Len(t, quotas, 1)
		quota = quotas[0]
		return !quota.IsCounting
	})
	require.Equal(t, quotaPath, string(quota.Path))
	require.Equal(t, quotaLimit, quota.Limit)
	// The tree has two directories, and one file with two links.
	require.Equal(t, admin.QuotaAmount{Bytes: uint64(len(plainContent)), FileCount: 3}, quota.Usage)
}

func requireWritable(t *testing.T, files *client.Client) {
	t.Helper()
	ctx, expected := harness.NewContext(t), harness.GenerateData(6, 2000)
	for _, path := range []string{plainPath, "/new"} {
		require.NoError(t, files.WriteFile(ctx, path, expected, plainMode))
		actual, err := files.ReadFile(ctx, path)
		require.NoError(t, err)
		harness.RequireEqualBytes(t, expected, actual, path)
	}
}
