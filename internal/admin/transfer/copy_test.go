package transfer

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// aliasFileSystem is a second file system with the files of Local, as a cluster is for its mount.
type aliasFileSystem struct{ Local }

// copyPaths copies within the working directory. The last path is the destination.
func copyPaths(t *testing.T, destinationFileSystem FileSystem, isRecursive bool, paths ...string) error {
	return copyWithOptions(t, destinationFileSystem, Options{IsRecursive: isRecursive}, paths...)
}

func copyWithOptions(t *testing.T, destinationFileSystem FileSystem, options Options, paths ...string) error {
	var sources []Location
	for _, path := range paths[:len(paths)-1] {
		sources = append(sources, Location{Local{}, path})
	}
	var pathErrors []error
	options.ReportError = func(err error) { pathErrors = append(pathErrors, err) }
	summary, err := Copy(t.Context(), sources, Location{destinationFileSystem, paths[len(paths)-1]}, options)
	require.EqualValues(t, len(pathErrors), summary.ErrorCount)
	return errors.Join(append(pathErrors, err)...)
}

// createFiles creates each path with itself as the content, in a new working directory.
func createFiles(t *testing.T, paths ...string) {
	t.Chdir(t.TempDir())
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(path), 0o644))
	}
}

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestDestinationRulesAreThoseOfCp(t *testing.T) {
	for _, test := range []struct {
		name         string
		paths        []string
		expectedPath string
	}{
		{"file to new name", []string{"source/a", "new"}, "new"},
		{"file over longer file", []string{"source/a", "existing/other"}, "existing/other"},
		{"file into directory", []string{"source/a", "existing"}, "existing/a"},
		{"directory to new name", []string{"source", "new/"}, "new/a"},
		{"directory into directory", []string{"source/", "existing"}, "existing/source/a"},
		{"contents into directory", []string{"source/.", "existing"}, "existing/a"},
		{"two sources into directory", []string{"source/b", "source/a", "existing"}, "existing/a"},
	} {
		t.Run(test.name, func(t *testing.T) {
			createFiles(t, "source/a", "source/b", "existing/other")
			require.NoError(t, copyPaths(t, Local{}, true, test.paths...))
			requireContent(t, test.expectedPath, "source/a")
		})
	}
}

func TestInvalidCopyFailsAndKeepsSource(t *testing.T) {
	for _, test := range []struct {
		paths           []string
		expectedMessage string
	}{
		{[]string{"source/a", "source/b", "new"}, "must be an existing directory"},
		{[]string{"source/a", "new/"}, "not a directory"},
		{[]string{"source", "other/a"}, "only one of them is a directory"},
		{[]string{"source/a", "source"}, "are the same file"},
		{[]string{"source/a", "hard-link"}, "are the same file"},
		{[]string{"source/a", "symbolic-link"}, "are the same file"},
		{[]string{"symbolic-link", "source/a"}, "are the same file"},
		{[]string{"source", "."}, "are the same file"},
		{[]string{"source", "source/copy"}, "into itself"},
		{[]string{"source/a", "other/a", "."}, "the copy of another source"},
		{[]string{"missing", "new"}, "no such file"},
	} {
		t.Run(filepath.Join(test.paths...), func(t *testing.T) {
			createFiles(t, "source/a", "source/b", "other/a")
			require.NoError(t, os.Link("source/a", "hard-link"))
			require.NoError(t, os.Symlink("source/a", "symbolic-link"))
			require.ErrorContains(t, copyPaths(t, Local{}, true, test.paths...), test.expectedMessage)
			requireContent(t, "source/a", "source/a")
		})
	}
}

func TestCopyOntoItselfThroughAnotherFileSystemKeepsContent(t *testing.T) {
	createFiles(t, "source/a")
	require.ErrorContains(t, copyPaths(t, aliasFileSystem{}, true, "source", "."), "are the same file")
	requireContent(t, "source/a", "source/a")
	require.ErrorContains(t, copyPaths(t, aliasFileSystem{}, true, "source", "source/copy"), "into itself")
}

func TestFailedSourceDoesNotStopOthers(t *testing.T) {
	createFiles(t, "source/a")
	require.ErrorContains(t, copyPaths(t, Local{}, false, "source", "source/a", "."), "pass -r")
	requireContent(t, "a", "source/a")
}

func TestLinkInTargetTreeDoesNotRedirectWrites(t *testing.T) {
	createFiles(t, "source/a", "target/other", "outside")
	require.NoError(t, os.Symlink("../outside", "target/a"))
	require.NoError(t, copyPaths(t, Local{}, true, "source/.", "target"))
	requireContent(t, "target/a", "source/a")
	requireContent(t, "outside", "outside")
}

func TestReadOnlyDirectoryKeepsModeAndMtime(t *testing.T) {
	createFiles(t, "source/nested/a")
	expectedTime := time.Unix(1_600_000_000, 123_456_789)
	require.NoError(t, os.Chtimes("source/nested", expectedTime, expectedTime))
	require.NoError(t, os.Chmod("source/nested", 0o555))
	require.NoError(t, copyPaths(t, Local{}, true, "source", "target"))
	info, err := os.Stat("target/nested")
	require.NoError(t, errors.Join(err, os.Chmod("source/nested", 0o755), os.Chmod("target/nested", 0o755)))
	require.Equal(t, fs.ModeDir|0o555, info.Mode())
	require.Equal(t, expectedTime, info.ModTime())
}

func TestHolesAreKeptUpToEndOfFile(t *testing.T) {
	const size = 16 * chunkSize
	createFiles(t, "sparse")
	require.NoError(t, os.Truncate("sparse", size))
	require.NoError(t, copyPaths(t, Local{}, false, "sparse", "copy"))
	info, err := os.Stat("copy")
	require.NoError(t, err)
	require.EqualValues(t, size, info.Size())
	require.Less(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(size/2))
}

func TestCanceledCopyFails(t *testing.T) {
	createFiles(t, "source/a")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Copy(ctx, []Location{{Local{}, "source"}}, Location{Local{}, "target"}, Options{IsRecursive: true})
	require.ErrorIs(t, err, context.Canceled)
}

func TestMeasureSourcesSumsRegularFiles(t *testing.T) {
	createFiles(t, "source/a", "source/nested/b")
	require.NoError(t, os.Symlink("a", "source/link"))
	require.EqualValues(t, len("source/a")+len("source/nested/b"), MeasureSources(t.Context(), []Location{{Local{}, "source"}}, true))
}

func TestCopyIntoItselfEndsForSourceNamedDot(t *testing.T) {
	createFiles(t, "a", "backup/other")
	require.ErrorContains(t, copyPaths(t, aliasFileSystem{}, true, ".", "backup"), "into itself")
	require.NoDirExists(t, "backup/backup")
}

func TestRecursiveCopyFollowsOnlyTheDestinationItself(t *testing.T) {
	createFiles(t, "source/a", "source/directory/b", "target/other", "outside/a")
	require.NoError(t, errors.Join(os.Symlink("../outside/a", "target/a"), os.Symlink("../outside", "target/directory")))
	require.ErrorContains(t, copyPaths(t, Local{}, true, "source/a", "source/directory", "target"), "only one of them is a directory")
	requireContent(t, "target/a", "source/a")
	requireContent(t, "outside/a", "outside/a")
	require.NoFileExists(t, "outside/b")

	require.NoError(t, os.Symlink("outside/a", "link"))
	require.NoError(t, copyPaths(t, Local{}, true, "source/a", "link"))
	requireContent(t, "outside/a", "source/a")
}

func TestUnalignedHolesAreKept(t *testing.T) {
	const stride, byteCount = chunkSize * 3 / 2, 20
	createFiles(t)
	expected := make([]byte, stride*byteCount)
	for offset := 1; offset < len(expected); offset += stride {
		expected[offset] = 1
	}
	require.NoError(t, os.WriteFile("sparse", expected, 0o644))
	require.NoError(t, copyPaths(t, Local{}, false, "sparse", "copy"))
	actual, err := os.ReadFile("copy")
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	info, err := os.Stat("copy")
	require.NoError(t, err)
	require.Less(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(2*chunkSize))
}

func TestInterruptEndsWaitForReaderOfFIFO(t *testing.T) {
	createFiles(t, "source")
	require.NoError(t, syscall.Mkfifo("fifo", 0o644))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Copy(ctx, []Location{{Local{}, "source"}}, Location{Local{}, "fifo"}, Options{})
	require.ErrorIs(t, err, context.Canceled)
}

// laggingFileSystem gives regular files an earlier ctime, as a cluster does while its mount has unsaved writes.
type laggingFileSystem struct{ Local }

func (l laggingFileSystem) GetChangeTime(ctx context.Context, path string, followsLink bool) (int64, error) {
	changeTime, err := l.Local.GetChangeTime(ctx, path, followsLink)
	if info, statErr := os.Stat(path); statErr == nil && info.Mode().IsRegular() {
		changeTime--
	}
	return changeTime, err
}

func TestFileWithUnsavedWritesIsNotCopiedOntoItself(t *testing.T) {
	createFiles(t, "source/a")
	require.ErrorContains(t, copyPaths(t, laggingFileSystem{}, false, "source/a", "source/a"), "are the same file")
}
