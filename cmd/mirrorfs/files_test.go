package main

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func runCommand(t *testing.T, cluster *clustertest.Cluster, arguments ...string) string {
	t.Helper()
	output, err := cluster.RunCommand(arguments...)
	require.NoError(t, err)
	return output
}

func requireFailure(t *testing.T, cluster *clustertest.Cluster, expectedMessage string, arguments ...string) {
	t.Helper()
	output, err := cluster.RunCommand(arguments...)
	require.Error(t, err)
	require.Contains(t, output+err.Error(), expectedMessage)
}

func decodeJSON[Value any](t *testing.T, text string) Value {
	t.Helper()
	var value Value
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

// uploadFile creates a file in the cluster with cp.
func uploadFile(t *testing.T, cluster *clustertest.Cluster, path, content string) {
	t.Helper()
	localPath := filepath.Join(t.TempDir(), "upload")
	require.NoError(t, os.WriteFile(localPath, []byte(content), 0o644))
	runCommand(t, cluster, "cp", localPath, remotePrefix+path)
}

// createTree creates files of every supported type, with unusual names, modes and sizes.
func createTree(t *testing.T, root string) {
	random := rand.NewChaCha8([32]byte{7})
	createFile := func(name string, size int, mode fs.FileMode) string {
		path, content := filepath.Join(root, name), make([]byte, size)
		_, _ = random.Read(content)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
		require.NoError(t, os.WriteFile(path, content, mode))
		return path
	}
	for index := range 200 {
		createFile(fmt.Sprintf("lane%d/reads%d.fastq", index%7, index), index*index, 0o644)
	}
	createFile("deep/er/still/sample.bam", 9<<20+17, 0o400)
	createFile("name with\nnewline and \xff", 10, 0o755)
	require.NoError(t, os.Truncate(createFile("sparse", 5000, 0o600), 5<<20))
	require.NoError(t, os.Mkdir(filepath.Join(root, "empty"), 0o500))
	require.NoError(t, os.Symlink("deep/er", filepath.Join(root, "link")))
	require.NoError(t, os.Symlink("/missing", filepath.Join(root, "dangling")))
	require.NoError(t, syscall.Mkfifo(filepath.Join(root, "fifo"), 0o640))
}

// describeTree maps each relative path to its mode, mtime and content.
func describeTree(t *testing.T, root string) map[string]string {
	descriptionByPath := make(map[string]string)
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		var content []byte
		var linkTarget string
		switch info.Mode().Type() {
		case 0:
			content, err = os.ReadFile(path)
		case fs.ModeSymlink:
			linkTarget, err = os.Readlink(path)
		}
		descriptionByPath[strings.TrimPrefix(path, root)] = fmt.Sprintf("%s %d %x %s",
			info.Mode(), info.ModTime().UnixNano(), sha256.Sum256(content), linkTarget)
		return err
	}))
	return descriptionByPath
}

func TestRecursiveCopyRoundTripsTree(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	original, restored := filepath.Join(t.TempDir(), "run"), filepath.Join(t.TempDir(), "restored")
	createTree(t, original)

	summary := decodeJSON[transfer.Summary](t, runCommand(t, cluster, "cp", "--json", "-r", original, "mirrorfs:/"))
	require.EqualValues(t, 206, summary.FileCount)
	runCommand(t, cluster, "cp", "-r", "mirrorfs:/run", "mirrorfs:/copy")
	runCommand(t, cluster, "cp", "-r", "mirrorfs:/copy", restored)
	require.Equal(t, describeTree(t, original), describeTree(t, restored))

	runCommand(t, cluster, "wait", "--timeout", "60s")
	report := decodeJSON[verifyReport](t, runCommand(t, cluster, "verify", "--json", "/run"))
	require.EqualValues(t, 203, report.FileCount)
	require.Equal(t, summary.ByteCount, report.ByteCount)
}

func TestFileCommands(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})

	t.Run("mkdir, mv and ls", func(t *testing.T) {
		requireFailure(t, cluster, "no such file", "mkdir", "/list/inner")
		runCommand(t, cluster, "mkdir", "-p", "-m", "1750", "/list/inner")
		uploadFile(t, cluster, "/list/b", "bb")
		uploadFile(t, cluster, "/list/c", "c")
		runCommand(t, cluster, "mv", "/list/b", "/list/a")
		runCommand(t, cluster, "mv", "/list/c", "/list/inner")
		require.Equal(t, "a\ninner\n", runCommand(t, cluster, "ls", "/list"))
		require.Equal(t, "c\n", runCommand(t, cluster, "ls", "mirrorfs:/list/inner"))
		entries := decodeJSON[[]fileReport](t, runCommand(t, cluster, "ls", "--json", "/list"))
		require.Len(t, entries, 2)
		require.EqualValues(t, 2, entries[0].Size)
		require.Equal(t, "1750", entries[1].Mode)
		require.Regexp(t, `^-rw-.* 2 .* a\ndrwxr-x--T .* inner\n$`, runCommand(t, cluster, "ls", "-l", "/list"))
	})

	t.Run("cp replaces a longer file", func(t *testing.T) {
		uploadFile(t, cluster, "/replaced", "a longer first version")
		uploadFile(t, cluster, "/replaced", "second")
		require.Equal(t, "secondsecond", runCommand(t, cluster, "cat", "/replaced", "replaced"))
		require.EqualValues(t, 6, decodeJSON[fileReport](t, runCommand(t, cluster, "stat", "--json", "/replaced")).Size)
		require.Equal(t, "second", string(decodeJSON[struct{ Data []byte }](t, runCommand(t, cluster, "cat", "--json", "/replaced")).Data))
	})

	t.Run("cp refuses to copy a file onto itself", func(t *testing.T) {
		uploadFile(t, cluster, "/only", "copy")
		requireFailure(t, cluster, "are the same file", "cp", "mirrorfs:/only", "mirrorfs:/")
		require.Equal(t, "copy", runCommand(t, cluster, "cat", "/only"))
	})

	t.Run("rm", func(t *testing.T) {
		runCommand(t, cluster, "mkdir", "/removed")
		uploadFile(t, cluster, "/removed/file", "x")
		requireFailure(t, cluster, "pass -r", "rm", "/removed")
		requireFailure(t, cluster, "refusing to remove", "rm", "-r", "/")
		requireFailure(t, cluster, "refusing to remove", "rm", "-r", "/removed/..")
		requireFailure(t, cluster, "a path is empty", "rm", "-r", "")
		requireFailure(t, cluster, "a path is empty", "cp", "-r", "--delete", "--dry-run", t.TempDir()+"/.", remotePrefix)
		requireFailure(t, cluster, "/missing: no such file", "rm", "-r", "/missing", "/removed")
		requireFailure(t, cluster, "/removed: no such file", "stat", "/removed")
		runCommand(t, cluster, "rm", "-f", "/missing")
	})
}

func TestJSONKeepsPathThatIsNotUTF8(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	const directory, file = "/\xff\xfe", "/\xff\xfe/file"
	requireRawPath := func(path string, arguments ...string) {
		output := runCommand(t, cluster, append(arguments, path, "--json")...)
		require.Regexp(t, `"path_base64":[\s\[]*"`+regexp.QuoteMeta(base64.StdEncoding.EncodeToString([]byte(path))), output)
	}
	requireRawPath(directory, "mkdir")
	uploadFile(t, cluster, file, "content")
	requireRawPath(directory, "quota", "set")
	requireRawPath(directory, "trash", "enable")
	requireRawPath(file, "cat")
	requireRawPath(file, "rm")
}

func TestVerifySkipsHoles(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	file, err := cluster.NewClient(client.Options{}).Create(t.Context(), "/sparse")
	require.NoError(t, err)
	for _, offset := range []int64{5 << 20, 1<<45 + 7} {
		_, err = file.WriteAt([]byte("data"), offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	cluster.WaitUntilVerified()
	require.Contains(t, runCommand(t, cluster, "verify", "/"), "(32 TiB): 0 problems")
}
