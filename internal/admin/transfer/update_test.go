package transfer

import (
	"context"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func updateTarget(t *testing.T) Summary {
	options := Options{IsRecursive: true, IsArchive: true, IsUpdate: true, ReportError: func(err error) { t.Error(err) }}
	summary, err := Copy(t.Context(), []Location{{Local{}, "source/."}}, Location{Local{}, "target"}, options)
	require.NoError(t, err)
	return summary
}

func writeWithAge(t *testing.T, path, content string, age time.Duration) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
}

func TestUpdateSkipsOnlyCurrentAndNewerFiles(t *testing.T) {
	createFiles(t, "source/current", "source/newer", "source/older", "source/short", "source/missing")
	require.NoError(t, os.Symlink("current", "source/link"))
	require.EqualValues(t, 6, updateTarget(t).FileCount)
	writeWithAge(t, "target/newer", "changed", -time.Hour)
	writeWithAge(t, "target/older", "stale", time.Hour)
	short, err := os.Stat("target/short")
	require.NoError(t, err)
	require.NoError(t, os.Truncate("target/short", 1))
	require.NoError(t, os.Chtimes("target/short", time.Time{}, short.ModTime()))
	require.NoError(t, os.Remove("target/missing"))
	require.NoError(t, os.Chmod("source/current", 0o400))

	summary := updateTarget(t)
	require.Equal(t, [3]uint64{3, 2, 1}, [3]uint64{summary.FileCount, summary.CurrentCount, summary.NewerCount})
	requireContent(t, "target/newer", "changed")
	for _, name := range []string{"current", "older", "short", "missing"} {
		requireContent(t, "target/"+name, "source/"+name)
	}
	current, err := os.Stat("target/current")
	require.NoError(t, err)
	require.EqualValues(t, 0o400, current.Mode())
}

func TestUpdateCompletesHardLinks(t *testing.T) {
	createFiles(t, "source/first")
	require.NoError(t, os.Link("source/first", "source/second"))
	updateTarget(t)
	for _, missingPath := range []string{"target/first", "target/second"} {
		require.NoError(t, os.Remove(missingPath))
		updateTarget(t)
		info, err := os.Stat(missingPath)
		require.NoError(t, err)
		require.EqualValues(t, 2, Local{}.GetIdentity(info).LinkCount)
	}
	require.EqualValues(t, 2, updateTarget(t).CurrentCount)
}

func TestUpdateRemovesOnlyTemporaryFilesOfItsTargets(t *testing.T) {
	abandoned := makeTemporaryLocation(Location{Path: "target/file"}).Path
	concurrent := makeTemporaryLocation(Location{Path: "target/other"}).Path
	for _, source := range []string{"source/.", "source/file"} {
		createFiles(t, "source/file", abandoned, concurrent)
		require.NoError(t, copyWithOptions(t, Local{}, Options{IsRecursive: true, IsUpdate: true}, source, "target"))
		require.NoFileExists(t, abandoned)
		require.FileExists(t, concurrent)
	}
}

func TestInterruptedUpdateLeavesNoNewerPartialFile(t *testing.T) {
	createFiles(t, "source")
	writeWithAge(t, "target", "stale", time.Hour)
	require.NoError(t, os.Link("target", "other")) // Without IsUpdate, this selects an overwrite in place.
	ctx, interrupt := context.WithCancel(t.Context())
	options := Options{IsUpdate: true, ReportProgress: func(int) { interrupt() }}
	_, err := Copy(ctx, []Location{{Local{}, "source"}}, Location{Local{}, "target"}, options)
	require.ErrorIs(t, err, context.Canceled)
	requireContent(t, "target", "stale")
}

func TestUpdateReplacesFileWhoseOverwriteWasInterrupted(t *testing.T) {
	createFiles(t, "source/file", "target/file")
	content := strings.Repeat("x", 8<<20)
	writeWithAge(t, "source/file", content, time.Hour)
	require.NoError(t, os.Link("target/file", "other")) // This selects an overwrite in place.
	ctx, interrupt := context.WithCancel(t.Context())
	_, err := Copy(ctx, []Location{{Local{}, "source/file"}}, Location{Local{}, "target"}, Options{ReportProgress: func(int) { interrupt() }})
	require.ErrorIs(t, err, context.Canceled)

	require.Zero(t, updateTarget(t).NewerCount)
	requireContent(t, "target/file", content)
	entries, err := os.ReadDir("target")
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestUpdateReplacesEveryNameOfPartialFile(t *testing.T) {
	for name, fileSystem := range map[string]FileSystem{"with a marker file": Local{}, "at the file limit": quotaFileSystem{}} {
		t.Run(name, func(t *testing.T) {
			createFiles(t, "source/first", "target/first")
			content := strings.Repeat("x", 2*chunkSize)
			writeWithAge(t, "source/first", content, time.Hour)
			require.NoError(t, os.Link("target/first", "second"))
			ctx, interrupt := context.WithCancel(t.Context())
			_, err := Copy(ctx, []Location{{Local{}, "source/first"}}, Location{fileSystem, "second"}, Options{ReportProgress: func(int) { interrupt() }})
			require.ErrorIs(t, err, context.Canceled)

			require.Zero(t, updateTarget(t).NewerCount)
			requireContent(t, "target/first", content)
		})
	}
}

func TestUpdateReplacesFormerFIFO(t *testing.T) {
	createFiles(t, "source/file", "target/other")
	require.NoError(t, syscall.Mkfifo("target/file", 0o644))
	require.NoError(t, os.Chtimes("target/file", time.Time{}, time.Unix(1, 0)))
	updateTarget(t)
	requireContent(t, "target/file", "source/file")
}

func TestUpdateCopiesNewXattrOfCurrentFile(t *testing.T) {
	createFiles(t, "source/file")
	updateTarget(t)
	require.NoError(t, Local{}.SetXattr(t.Context(), "source/file", "user.sample", []byte("NA12878")))
	require.EqualValues(t, 1, updateTarget(t).CurrentCount)
	xattrs, err := Local{}.ReadXattrs(t.Context(), "target/file")
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"user.sample": []byte("NA12878")}, xattrs)
}

func TestUpdateChangesNoAttributeThroughFormerLink(t *testing.T) {
	createFiles(t, "source/first")
	require.NoError(t, os.Chmod("source/first", 0o600))
	require.NoError(t, os.Link("source/first", "source/second"))
	updateTarget(t)
	original, err := os.Stat("source/first")
	require.NoError(t, err)
	require.NoError(t, os.Remove("source/second"))
	writeWithAge(t, "source/second", "source/first", 0)
	require.NoError(t, os.Chtimes("source/second", time.Time{}, original.ModTime()))
	require.NoError(t, os.Chmod("source/second", 0o644))
	// The link count of the source does not show that its names differ from those of the target.
	require.NoError(t, os.Link("source/second", "source/third"))

	updateTarget(t)
	for name, expected := range map[string][2]uint64{"first": {0o600, 1}, "second": {0o644, 2}, "third": {0o644, 2}} {
		info, err := os.Stat("target/" + name)
		require.NoError(t, err)
		require.Equal(t, expected, [2]uint64{uint64(info.Mode()), Local{}.GetIdentity(info).LinkCount}, name)
	}
	require.EqualValues(t, 3, updateTarget(t).CurrentCount)
}

func TestUpdateKeepsLinksWhoseModeHasChangedButNotTheirSnapshot(t *testing.T) {
	createFiles(t, "source/first")
	require.NoError(t, os.Chmod("source/first", 0o600))
	require.NoError(t, os.Link("source/first", "source/second"))
	updateTarget(t)
	require.NoError(t, os.Link("target/first", "snapshot"))
	require.EqualValues(t, 2, updateTarget(t).CurrentCount)
	require.NoError(t, os.Chmod("source/first", 0o644))

	updateTarget(t)
	for name, expected := range map[string][2]uint64{"snapshot": {0o600, 1}, "target/first": {0o644, 2}, "target/second": {0o644, 2}} {
		info, err := os.Stat(name)
		require.NoError(t, err)
		require.Equal(t, expected, [2]uint64{uint64(info.Mode()), Local{}.GetIdentity(info).LinkCount}, name)
	}
}
