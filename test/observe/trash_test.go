package observe

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/undelete"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func listTrash(t *testing.T, cluster *harness.Cluster, path string) (paths []string) {
	var entries []struct{ Path string }
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, cluster, "trash", "list", "--json", path)), &entries))
	for _, entry := range entries {
		paths = append(paths, entry.Path)
	}
	return paths
}

func countObjects(cluster *harness.Cluster) (count uint64) {
	for _, server := range cluster.GetStatus().DataServers {
		count += server.ObjectCount
	}
	return count
}

func TestTrashRestoresReplacedAndRepairedFilesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 4})
	files := cluster.NewClient(client.Options{})
	runCommand(t, cluster, "trash", "enable", "/")
	load := startLoad(t, cluster, 3)
	require.NoError(t, files.MkdirAll(t.Context(), "/a/b", 0o755))
	for _, path := range []string{"/a/b/result", "/a/b/other", "/a/b/next"} {
		require.NoError(t, files.WriteFile(t.Context(), path, []byte(path), 0o644))
	}
	server := cluster.ExplainFile("/a/b/result").Mirrors[0].ServerName
	require.NoError(t, files.Rename(t.Context(), "/a/b/next", "/a/b/result"))
	runCommand(t, cluster, "drain", server)

	_, err := cluster.RunCommand("trash", "restore", "/a/b/result")
	require.ErrorContains(t, err, "file exists")
	runCommand(t, cluster, "trash", "restore", "/a/b/result", "--to", "/recovered")
	require.NoError(t, load.checkContent(files, "/recovered", []byte("/a/b/result")))

	runCommand(t, cluster, "rm", "-r", "/a")
	runCommand(t, cluster, "trash", "restore", "/a/b/result")
	require.NoError(t, load.checkContent(files, "/a/b/result", []byte("/a/b/next")))
	require.Equal(t, []string{"/a/b/other"}, listTrash(t, cluster, "/a"))
	runCommand(t, cluster, "trash", "purge", "/a")
	_, err = cluster.RunCommand("trash", "restore", "/a")
	require.ErrorContains(t, err, "the trash has nothing")
	load.waitForProgress()
	load.stop()
	cluster.WaitUntilVerified()
	runCommand(t, cluster, "verify", "/")
}

func TestTrashFreesQuotaAtOnceAndSpaceAfterNearestRetention(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{})
	require.NoError(t, files.MkdirAll(t.Context(), "/project/scratch", 0o755))
	runCommand(t, cluster, "trash", "enable", "/project")
	runCommand(t, cluster, "trash", "enable", "--retention", "1s", "/project/scratch")
	runCommand(t, cluster, "quota", "set", "/project", "--files", "3")
	for _, path := range []string{"/outside", "/project/scratch/temporary", "/project/result"} {
		require.NoError(t, files.WriteFile(t.Context(), path, []byte(path), 0o644))
		require.NoError(t, files.Remove(t.Context(), path))
	}
	harness.WaitUntil(t, "one file remains", func() bool { return len(listTrash(t, cluster, "/")) == 1 && countObjects(cluster) == 2 })
	require.Equal(t, []string{"/project/result"}, listTrash(t, cluster, "/"))
	runCommand(t, cluster, "trash", "restore", "/project/result")
	require.ErrorIs(t, files.WriteFile(t.Context(), "/project/more", nil, 0o644), syscall.EDQUOT)
}

func TestTrashLosesOldestFilesBeforeAWriteFails(t *testing.T) {
	t.Parallel()
	const capacity, fileSize, fileCount = 64 << 20, 2 << 20, 80
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 2, DataServerCapacityBytes: capacity})
	files := cluster.NewClient(client.Options{})
	data := harness.GenerateData(1, fileSize)
	runCommand(t, cluster, "trash", "enable", "/")
	var deleted []string
	for index := range fileCount {
		path := fmt.Sprintf("/deleted%02d", index)
		require.NoError(t, files.WriteFile(harness.NewContext(t), path, data, 0o644))
		require.NoError(t, files.Remove(t.Context(), path))
		deleted = append(deleted, path)
	}
	retained := listTrash(t, cluster, "/")
	require.NotEmpty(t, retained)
	require.Equal(t, deleted[fileCount-len(retained):], retained)

	require.ErrorIs(t, files.WriteFile(t.Context(), "/large", harness.GenerateData(2, 2*capacity), 0o644), syscall.ENOSPC)
	require.Empty(t, listTrash(t, cluster, "/"))
}

func TestTrashRestoresNothingIntoDirectoryOfAnotherUser(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	owner := cluster.NewClient(client.Options{Credentials: &client.Credentials{UID: 1001}})
	other := cluster.NewClient(client.Options{Credentials: &client.Credentials{UID: 1002}})
	runCommand(t, cluster, "trash", "enable", "/")
	require.NoError(t, owner.Mkdir(t.Context(), "/private", 0o700))
	require.NoError(t, owner.WriteFile(t.Context(), "/private/secret", []byte("secret"), 0o644))
	require.NoError(t, owner.RemoveAll(t.Context(), "/private"))
	require.NoError(t, other.Mkdir(t.Context(), "/private", 0o777))
	_, err := cluster.RunCommand("trash", "restore", "/private")
	require.ErrorContains(t, err, "belonged to user 1001")
	_, err = other.Stat(t.Context(), "/private/secret")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestTrashRestoresNoFileWhoseDirectoryWasRenamedAndReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	owner := cluster.NewClient(client.Options{Credentials: &client.Credentials{UID: 1001}})
	other := cluster.NewClient(client.Options{Credentials: &client.Credentials{UID: 1002}})
	runCommand(t, cluster, "trash", "enable", "/")
	require.NoError(t, owner.Mkdir(t.Context(), "/private", 0o700))
	require.NoError(t, owner.WriteFile(t.Context(), "/private/secret", []byte("secret"), 0o644))
	require.NoError(t, owner.Remove(t.Context(), "/private/secret"))
	require.NoError(t, owner.Rename(t.Context(), "/private", "/renamed"))
	require.NoError(t, other.Mkdir(t.Context(), "/private", 0o777))
	_, err := cluster.RunCommand("trash", "restore", "/private/secret")
	require.ErrorContains(t, err, "belonged to user 1001")
	runCommand(t, cluster, "trash", "restore", "--to", "/renamed/secret", "/private/secret")
}

func TestTrashRestoresNoFileIntoLessPrivateDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	owner := cluster.NewClient(client.Options{Credentials: &client.Credentials{UID: 1001}})
	runCommand(t, cluster, "trash", "enable", "/")
	for _, directory := range []string{"/moved", "/recreated"} {
		require.NoError(t, owner.Mkdir(t.Context(), directory, 0o700))
		require.NoError(t, owner.WriteFile(t.Context(), directory+"/secret", []byte("secret"), 0o644))
		require.NoError(t, owner.Remove(t.Context(), directory+"/secret"))
	}
	require.NoError(t, owner.Rename(t.Context(), "/moved", "/renamed"))
	require.NoError(t, owner.Mkdir(t.Context(), "/moved", 0o755))
	require.NoError(t, owner.Remove(t.Context(), "/recreated"))
	require.NoError(t, owner.Mkdir(t.Context(), "/recreated", 0o755))
	require.NoError(t, owner.Remove(t.Context(), "/recreated"))
	for _, directory := range []string{"/moved", "/recreated"} {
		_, err := cluster.RunCommand("trash", "restore", "--all", directory)
		require.ErrorContains(t, err, "grants more than the original one with mode 0700")
		_, err = owner.Stat(t.Context(), directory+"/secret")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	require.NoError(t, owner.Chmod(t.Context(), "/recreated", 0o700))
	runCommand(t, cluster, "trash", "restore", "/recreated")
	require.Equal(t, []string{"/moved/secret"}, listTrash(t, cluster, "/"))
}

func TestTrashRestoresHardLinksOfSymbolicLinks(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{})
	runCommand(t, cluster, "trash", "enable", "/")
	require.NoError(t, files.Mkdir(t.Context(), "/run", 0o755))
	otherByPath := map[string]string{"/run/first": "/run/second", "/run/third": "/outside"}
	for path, other := range otherByPath {
		require.NoError(t, files.Symlink(t.Context(), "target", path))
		require.NoError(t, files.Link(t.Context(), path, other))
	}
	require.NoError(t, files.RemoveAll(t.Context(), "/run"))
	runCommand(t, cluster, "trash", "restore", "--since", "1h", "/run")
	for path := range otherByPath {
		info, err := files.Lstat(t.Context(), path)
		require.NoError(t, err)
		require.EqualValues(t, 2, info.Sys().(*client.Attributes).LinkCount, path)
	}
}

// interruptedTrash loses the reply to the first request that restores an entry, which ends the restore as SIGKILL would.
type interruptedTrash struct{ admin.Trash }

func (i interruptedTrash) RestoreTrash(ctx context.Context, restorations []admin.Restoration) ([]admin.RestorationResult, error) {
	if results, err := i.Trash.RestoreTrash(ctx, restorations); err != nil || len(results) == 0 {
		return results, err
	}
	return nil, syscall.ECONNRESET
}

func TestKilledTrashRestoreKeepsHardLinksOfSymbolicLink(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{})
	runCommand(t, cluster, "trash", "enable", "/")
	require.NoError(t, files.Symlink(t.Context(), "target", "/first"))
	require.NoError(t, files.Link(t.Context(), "/first", "/second"))
	require.NoError(t, files.Remove(t.Context(), "/first"))
	require.NoError(t, files.Remove(t.Context(), "/second"))
	require.NoError(t, files.Symlink(t.Context(), "target", "/third"))
	require.NoError(t, files.Link(t.Context(), "/third", "/fourth"))
	require.NoError(t, files.Remove(t.Context(), "/third"))
	require.NoError(t, files.Remove(t.Context(), "/fourth"))
	_, err := undelete.Restore(t.Context(), interruptedTrash{cluster.Admin()}, undelete.Options{Path: "/", IncludesWorkingFiles: true})
	require.ErrorIs(t, err, syscall.ECONNRESET)

	runCommand(t, cluster, "trash", "restore", "--all", "--since", "1h", "/")
	for _, path := range []string{"/second", "/fourth"} {
		info, err := files.Lstat(t.Context(), path)
		require.NoError(t, err)
		require.EqualValues(t, 2, info.Sys().(*client.Attributes).LinkCount, path)
	}
}

// longNameCount names from getLongName exceed one request of a restore.
const longNameCount = 120

func getLongName(index int) string { return fmt.Sprintf("/%0250d", index) }

// deleteLinkWithLongNames returns a cluster whose trash holds longNameCount names of one symbolic link.
func deleteLinkWithLongNames(t *testing.T) (*harness.Cluster, *client.Client) {
	cluster := harness.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{})
	runCommand(t, cluster, "trash", "enable", "/")
	require.NoError(t, files.Symlink(t.Context(), "target", getLongName(0)))
	for index := 1; index < longNameCount; index++ {
		require.NoError(t, files.Link(t.Context(), getLongName(0), getLongName(index)))
	}
	for index := range longNameCount {
		require.NoError(t, files.Remove(t.Context(), getLongName(index)))
	}
	return cluster, files
}

func TestKilledTrashRestoreKeepsHardLinksOfSeveralRequests(t *testing.T) {
	t.Parallel()
	cluster, files := deleteLinkWithLongNames(t)
	_, err := undelete.Restore(t.Context(), interruptedTrash{cluster.Admin()}, undelete.Options{Path: "/", IncludesWorkingFiles: true})
	require.ErrorIs(t, err, syscall.ECONNRESET)

	runCommand(t, cluster, "trash", "restore", "--all", "--since", "1h", "/")
	info, err := files.Lstat(t.Context(), getLongName(0))
	require.NoError(t, err)
	require.EqualValues(t, longNameCount, info.Sys().(*client.Attributes).LinkCount)
}

func TestTrashRestoreLinksSeveralBatchesOfNamesButNoFileInTheirWay(t *testing.T) {
	t.Parallel()
	cluster, files := deleteLinkWithLongNames(t)
	require.NoError(t, files.Symlink(t.Context(), "other", getLongName(0)))

	_, err := cluster.RunCommand("trash", "restore", "--all", "--since", "1h", "/")
	require.ErrorContains(t, err, "file exists")
	for index, expected := range map[int]int{0: 1, 1: longNameCount - 1, longNameCount - 1: longNameCount - 1} {
		info, err := files.Lstat(t.Context(), getLongName(index))
		require.NoError(t, err)
		require.EqualValues(t, expected, info.Sys().(*client.Attributes).LinkCount, "name %d", index)
	}
}

func TestTrashRestoreReportsTheOnlyCopyUnderATemporaryNameOfLinux(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{})
	runCommand(t, cluster, "trash", "enable", "/")
	require.NoError(t, files.Mkdir(t.Context(), "/run", 0o755))
	require.NoError(t, files.WriteFile(t.Context(), "/run/output", []byte("content"), 0o644))
	file, err := files.Resolve(t.Context(), "/run/output")
	require.NoError(t, err)
	temporaryPath := fmt.Sprintf("/run/.nfs%016x00000001", file.FileID)
	require.NoError(t, files.Rename(t.Context(), "/run/output", temporaryPath))
	require.NoError(t, files.RemoveAll(t.Context(), "/run"))

	_, err = cluster.RunCommand("trash", "restore", "/run")
	require.ErrorContains(t, err, fmt.Sprintf("%q stays in the trash as a program's working file: a Linux NFS host", temporaryPath))
	runCommand(t, cluster, "trash", "restore", temporaryPath, "--to", "/run/output")
	content, err := files.ReadFile(t.Context(), "/run/output")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}

func TestTrashPurgeKeepsDeletionTimesButNoNames(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{})
	runCommand(t, cluster, "trash", "enable", "/")
	require.NoError(t, files.Mkdir(t.Context(), "/run", 0o755))
	require.NoError(t, files.WriteFile(t.Context(), "/run/secret", nil, 0o644))
	require.NoError(t, files.Remove(t.Context(), "/run/secret"))
	entries, err := cluster.Admin().ListTrash(t.Context(), admin.TrashPosition{Path: []byte("/")})
	require.NoError(t, err)
	runCommand(t, cluster, "trash", "purge", "/run")
	tombstones, err := cluster.Admin().ListTrash(t.Context(), admin.TrashPosition{Path: []byte("/"), ListsTombstones: true})
	require.NoError(t, err)
	require.Len(t, tombstones, 1)
	require.Equal(t, admin.TrashKey{Path: []byte("/run"), DeletionTime: entries[0].DeletionTime}, tombstones[0].TrashKey)
}
