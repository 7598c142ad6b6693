package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listFiles returns the paths below root, with their mode, mtime and size if hasAttributes.
func listFiles(t *testing.T, root string, hasAttributes bool) (paths []string) {
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if hasAttributes && err == nil {
			path = fmt.Sprint(path, info.Mode(), info.ModTime(), info.Size())
		}
		if path != root {
			paths = append(paths, strings.TrimPrefix(path, root+"/"))
		}
		return err
	}))
	return paths
}

func parseExclusions(t *testing.T, patterns ...string) (exclusions []Exclusion) {
	for _, pattern := range patterns {
		exclusion, err := ParseExclusion(pattern)
		require.NoError(t, err)
		exclusions = append(exclusions, exclusion)
	}
	return exclusions
}

func TestExclusionsMatchAsInRsync(t *testing.T) {
	for _, test := range []struct{ source, pattern, expected string }{
		{"source/.", "*.tmp", "run run/work run/work/b work"},
		{"source/.", "work", "a.tmp run run/c.tmp"},
		{"source/.", "work/", "a.tmp run run/c.tmp work"},
		{"source/.", "/[!r]*", "run run/c.tmp run/work run/work/b"},
		{"source/.", "work/b", "a.tmp run run/c.tmp run/work work"},
		{"source/.", "run/**", "a.tmp run work"},
		{"source/.", "/run/**/b", "a.tmp run run/c.tmp run/work work"},
		{"source", "/source/run", "source source/a.tmp source/work"},
		{"source", "source", ""},
	} {
		t.Run(test.pattern, func(t *testing.T) {
			createFiles(t, "source/a.tmp", "source/work", "source/run/c.tmp", "source/run/work/b")
			require.NoError(t, os.Mkdir("target", 0o755))
			require.NoError(t, copyWithOptions(t, Local{}, Options{IsRecursive: true, Exclusions: parseExclusions(t, test.pattern)}, test.source, "target"))
			require.Equal(t, test.expected, strings.Join(listFiles(t, "target", false), " "))
		})
	}
	for _, pattern := range []string{"", "/", "[a", "a//b", "./a", "a**", "[[:digit:]]", "- *.log", "+ a", "!"} {
		_, err := ParseExclusion(pattern)
		require.ErrorContains(t, err, "expected a name", pattern)
	}
}

func TestDryRunPlansWhatDeleteDoesAndChangesNothing(t *testing.T) {
	createFiles(t, "source/same", "source/new/a", "source/was-directory", "source/was-file/a", "source/was-link/a", "outside/kept",
		"target/extra", "target/old/deep/a", "target/logs/a", "target/logs/kept.log", "target/was-directory/a", "target/was-file", "target/"+temporaryPrefix+"other")
	require.NoError(t, os.Symlink("../outside", "target/was-link"))
	require.NoError(t, copyPaths(t, Local{}, false, "source/same", "target"))
	before := listFiles(t, ".", true)
	var plan []string
	options := Options{IsRecursive: true, IsUpdate: true, DeletesExtraneous: true, IsDryRun: true, Exclusions: parseExclusions(t, "*.log")}
	options.ReportPlan = func(action Action, path string) {
		plan = append(plan, fmt.Sprint(action, " ", strings.TrimPrefix(path, "target/./")))
	}
	require.NoError(t, copyWithOptions(t, Local{}, options, "source/.", "target"))
	require.NoError(t, copyWithOptions(t, Local{}, Options{IsRecursive: true, IsDryRun: true}, "source", "missing"))
	require.Equal(t, before, listFiles(t, ".", true))
	require.ElementsMatch(t, []string{
		"delete extra", "delete old/deep/a", "delete old/deep", "delete old", "delete logs/a", "delete was-directory/a", "delete was-directory", "delete was-file", "delete was-link",
		"mkdir new", "copy new/a", "copy was-directory", "mkdir was-file", "copy was-file/a", "mkdir was-link", "copy was-link/a",
	}, plan)

	options.IsDryRun = false
	require.ErrorContains(t, copyWithOptions(t, Local{}, options, "source/.", "target"), temporaryPrefix+"other is another copy's temporary file")
	require.ElementsMatch(t, append(listFiles(t, "source", false), "logs", "logs/kept.log", temporaryPrefix+"other"), listFiles(t, "target", false))
	require.Equal(t, []string{"kept"}, listFiles(t, "outside", false))
}

func TestDeleteSucceedsOnlyWithoutExtraneousTemporaryFile(t *testing.T) {
	createFiles(t, "source/file", "target/file")
	temporary := makeTemporaryLocation(Location{Path: "target/file"}).Path
	require.NoError(t, os.WriteFile(temporary, nil, 0o600))
	options := Options{IsRecursive: true, DeletesExtraneous: true}
	require.ErrorContains(t, copyWithOptions(t, Local{}, options, "source/.", "target"), filepath.Base(temporary))
	options.Exclusions = parseExclusions(t, temporaryPrefix+"*")
	require.NoError(t, copyWithOptions(t, Local{}, options, "source/.", "target"))
	require.FileExists(t, temporary)
	options.Exclusions, options.ComparesContent = nil, true
	require.NoError(t, copyWithOptions(t, Local{}, options, "source/.", "target"))
	require.Equal(t, []string{"file"}, listFiles(t, "target", false))
}

// unlistableFileSystem fails each listing.
type unlistableFileSystem struct{ Local }

func (unlistableFileSystem) ListDirectory(context.Context, string) iter.Seq2[fs.FileInfo, error] {
	return func(yield func(fs.FileInfo, error) bool) { yield(nil, syscall.EIO) }
}

func TestDeleteKeepsSourceAndTargetsOfUnreadableSource(t *testing.T) {
	options := Options{IsRecursive: true, DeletesExtraneous: true}
	for _, fileSystem := range []FileSystem{Local{}, aliasFileSystem{}} {
		for _, name := range []string{"other", "source"} {
			createFiles(t, "target/source/a", "target/source/"+name+"/b")
			require.ErrorContains(t, copyWithOptions(t, fileSystem, options, "target/source/.", "target"), "it is the source")
			require.ErrorContains(t, copyWithOptions(t, fileSystem, options, "target/.", "target/source/"+name), "it is the source")
			require.Equal(t, []string{"a", name, name + "/b"}, listFiles(t, "target/source", false))
		}
	}
	createFiles(t, "source/a", "other/b", "target/c")
	require.ErrorContains(t, copyWithOptions(t, Local{}, options, "source/.", "other/.", "target"), "expected one source")
	require.ErrorContains(t, copyWithOptions(t, Local{}, Options{DeletesExtraneous: true}, "source/a", "target"), "-r or -a")
	summary, err := Copy(t.Context(), []Location{{unlistableFileSystem{}, "source/."}}, Location{Local{}, "target"}, options)
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.ErrorCount)
	require.Equal(t, []string{"c"}, listFiles(t, "target", false))
}

func TestDeleteKeepsWhatItsArgumentsLeadThrough(t *testing.T) {
	for _, test := range []struct{ source, destination, kept string }{
		{"target/input/.", "target", "input"},
		{"alias/.", "target", "input"},
		{"source/.", "target/self", "self"},
		{"source/.", "target/old/..", "old"},
	} {
		t.Run(test.source+" "+test.destination, func(t *testing.T) {
			createFiles(t, "source/a", "source/b/c", "target/old/extra")
			require.NoError(t, errors.Join(os.Symlink("../source", "target/input"), os.Symlink("target/input", "alias"), os.Symlink(".", "target/self")))
			err := copyWithOptions(t, Local{}, Options{IsRecursive: true, DeletesExtraneous: true}, test.source, test.destination)
			require.Equal(t, []string{"a", "b", "b/c", test.kept}, listFiles(t, "target", false))
			require.ErrorContains(t, err, test.kept+": the path of the source or the destination leads through it")
		})
	}
}

func TestDeleteKeepsExcludedNameWithSpecialCharacters(t *testing.T) {
	for pattern, name := range map[string]string{`a\b`: `a\b`, `a\\?`: `a\b`, `\[!]`: "[!]", `\\[!a]`: `\b`} {
		createFiles(t, "source/ab", "target/"+name)
		options := Options{IsRecursive: true, DeletesExtraneous: true, Exclusions: parseExclusions(t, pattern)}
		require.NoError(t, copyWithOptions(t, Local{}, options, "source/.", "target"))
		require.ElementsMatch(t, []string{name, "ab"}, listFiles(t, "target", false), pattern)
	}
}

// bindMountFileSystem has a bind mount at each directory with the name "bind".
type bindMountFileSystem struct{ Local }

func (bindMountFileSystem) IsMountRoot(path string) (bool, error) {
	return filepath.Base(path) == "bind", nil
}

func TestDeleteKeepsBindMountAndTargetOfSocket(t *testing.T) {
	createFiles(t, "source/a", "target/old/bind/kept", "target/old/extra", "target/socket/kept")
	require.NoError(t, syscall.Mknod("source/socket", syscall.S_IFSOCK|0o600, 0))
	summary, err := Copy(t.Context(), []Location{{Local{}, "source/."}}, Location{bindMountFileSystem{}, "target"}, Options{IsRecursive: true, DeletesExtraneous: true})
	require.NoError(t, err)
	require.EqualValues(t, 2, summary.ErrorCount)
	require.Equal(t, []string{"a", "old", "old/bind", "old/bind/kept", "socket", "socket/kept"}, listFiles(t, "target", false))
}

func TestChecksumDecidesByContent(t *testing.T) {
	for _, isUpdate := range []bool{false, true} {
		createFiles(t, "source/equal", "source/corrupt", "source/touched", "source/newer")
		require.NoError(t, os.Symlink("a", "source/link"))
		require.NoError(t, copyPaths(t, Local{}, true, "source", "target"))
		require.NoError(t, os.Remove("target/link"))
		require.NoError(t, os.Symlink("b", "target/link"))
		setTime := func(name string, offset time.Duration) {
			info, err := os.Lstat("source/" + name)
			require.NoError(t, err)
			require.NoError(t, Local{}.SetAttributes(t.Context(), "target/"+name, Permissions{Mode: info.Mode()}, Times{Modify: info.ModTime().Add(offset)}))
		}
		require.NoError(t, os.WriteFile("target/corrupt", []byte("source/cor\x00upt"), 0o644))
		require.NoError(t, os.WriteFile("target/newer", []byte("target/newer"), 0o644))
		for name, offset := range map[string]time.Duration{"link": 0, "corrupt": 0, "touched": -time.Hour, "newer": time.Hour} {
			setTime(name, offset)
		}

		summary, err := Copy(t.Context(), []Location{{Local{}, "source/."}}, Location{Local{}, "target"}, Options{IsRecursive: true, IsUpdate: isUpdate, ComparesContent: true})
		require.NoError(t, err)
		require.Zero(t, summary.ErrorCount)
		require.EqualValues(t, 2, summary.CurrentCount)
		requireContent(t, "target/corrupt", "source/corrupt")
		requireContent(t, "target/newer", map[bool]string{false: "source/newer", true: "target/newer"}[isUpdate])
		linkTarget, err := os.Readlink("target/link")
		require.NoError(t, err)
		require.Equal(t, "a", linkTarget)
		require.Equal(t, strings.Replace(listFiles(t, "source/touched", true)[0], "source", "target", 1), listFiles(t, "target/touched", true)[0])
	}
}
