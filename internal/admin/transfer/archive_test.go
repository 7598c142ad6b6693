package transfer

import (
	"context"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var archiveOptions = Options{IsRecursive: true, IsArchive: true}

func TestArchiveCopySeparatesTargetsWhoseSourcesAreNoLongerLinked(t *testing.T) {
	createFiles(t, "source/a", "source/b", "target/a")
	require.NoError(t, os.Link("target/a", "target/b"))
	require.NoError(t, os.Link("target/a", "snapshot"))
	require.NoError(t, copyWithOptions(t, Local{}, archiveOptions, "source/.", "target"))
	requireContent(t, "target/a", "source/a")
	requireContent(t, "target/b", "source/b")
	requireContent(t, "snapshot", "target/a")
}

func TestArchiveCopyOfLinkedFileOntoItselfKeepsIt(t *testing.T) {
	createFiles(t, "source/a")
	require.NoError(t, os.Link("source/a", "source/b"))
	require.ErrorContains(t, copyWithOptions(t, aliasFileSystem{}, archiveOptions, "source/a", "source/b", "source"), "are the same file")
	requireContent(t, "source/a", "source/a")
	requireContent(t, "source/b", "source/a")
}

func TestArchiveCopyMergesTwoNamesOfOneFileIntoOneTarget(t *testing.T) {
	createFiles(t, "first/a", "second/other", "target/other")
	require.NoError(t, os.Link("first/a", "second/a"))
	require.NoError(t, copyWithOptions(t, Local{}, archiveOptions, "first/.", "second/.", "target"))
	requireContent(t, "target/a", "first/a")
}

func TestArchiveCopyDoesNotLinkToAnOverwrittenTarget(t *testing.T) {
	createFiles(t, "first/a", "second/a", "third/other", "target/other")
	require.NoError(t, os.Link("first/a", "third/b"))
	require.NoError(t, copyWithOptions(t, Local{}, archiveOptions, "first/.", "second/.", "third/.", "target"))
	requireContent(t, "target/a", "second/a")
	requireContent(t, "target/b", "first/a")
}

// linklessFileSystem can create neither kind of link.
type linklessFileSystem struct{ Local }

func (linklessFileSystem) Link(context.Context, string, string) error    { return syscall.EXDEV }
func (linklessFileSystem) Symlink(context.Context, string, string) error { return syscall.EDQUOT }

func TestArchiveCopyReportsImpossibleHardLinkAndCopiesContent(t *testing.T) {
	createFiles(t, "source/a", "target/a", "target/b")
	require.NoError(t, os.Link("source/a", "source/b"))
	require.ErrorIs(t, copyWithOptions(t, linklessFileSystem{}, archiveOptions, "source/.", "target"), syscall.EXDEV)
	requireContent(t, "target/a", "source/a")
	requireContent(t, "target/b", "source/a")
}
