package transfer

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedCopyLeavesNoPartialFile(t *testing.T) {
	for _, name := range []string{"new", "existing"} {
		createFiles(t, "source/"+name, "target/existing")
		ctx, interrupt := context.WithCancel(t.Context())
		options := Options{ReportProgress: func(int) { interrupt() }}
		_, err := Copy(ctx, []Location{{Local{}, "source/" + name}}, Location{Local{}, "target"}, options)
		require.ErrorIs(t, err, context.Canceled)
		entries, err := os.ReadDir("target")
		require.NoError(t, err)
		require.Len(t, entries, 1)
		requireContent(t, "target/existing", "target/existing")
	}
}

func TestOverwriteKeepsXattrsOfTarget(t *testing.T) {
	createFiles(t, "source", "target")
	err := Local{}.SetXattr(t.Context(), "target", "user.sample", []byte("NA12878"))
	if errors.Is(err, syscall.ENOTSUP) {
		t.Skip("the temporary directory does not support xattrs")
	}
	require.NoError(t, err)
	require.NoError(t, copyPaths(t, Local{}, false, "source", "target"))
	requireContent(t, "target", "source")
	xattrs, err := Local{}.ReadXattrs(t.Context(), "target")
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"user.sample": []byte("NA12878")}, xattrs)
}

func TestOverwriteKeepsGroupInSetgidDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a directory to another group")
	}
	createFiles(t, "source", "shared/target")
	require.NoError(t, errors.Join(os.Chown("shared", -1, 7001), os.Chmod("shared", os.ModeSetgid|0o755)))
	require.NoError(t, copyPaths(t, Local{}, false, "source", "shared/target"))
	info, err := os.Stat("shared/target")
	require.NoError(t, err)
	require.EqualValues(t, os.Getegid(), Local{}.GetIdentity(info).GID)
}

// quotaFileSystem has reached its file limit.
type quotaFileSystem struct{ Local }

func (q quotaFileSystem) Open(ctx context.Context, path string, flag int, permissions os.FileMode) (File, error) {
	if flag&os.O_CREATE != 0 {
		return nil, syscall.EDQUOT
	}
	return q.Local.Open(ctx, path, flag, permissions)
}

func TestOverwriteSucceedsAtFileLimit(t *testing.T) {
	createFiles(t, "source", "target")
	require.NoError(t, copyPaths(t, quotaFileSystem{}, false, "source", "target"))
	requireContent(t, "target", "source")
}

// unmarkableFileSystem has reached its file limit, and has no xattrs.
type unmarkableFileSystem struct{ quotaFileSystem }

func (unmarkableFileSystem) SetXattr(context.Context, string, string, []byte) error {
	return syscall.ENOTSUP
}

func TestTargetIsNotTruncatedWithoutMarker(t *testing.T) {
	createFiles(t, "source", "target")
	require.ErrorContains(t, copyPaths(t, unmarkableFileSystem{}, false, "source", "target"), "cannot mark")
	requireContent(t, "target", "target")
}

func TestTargetStaysIfItsReplacementCannotBeCreated(t *testing.T) {
	createFiles(t, "target/link")
	require.NoError(t, os.Symlink("elsewhere", "link"))
	require.ErrorIs(t, copyPaths(t, linklessFileSystem{}, true, "link", "target"), syscall.EDQUOT)
	requireContent(t, "target/link", "target/link")
}
