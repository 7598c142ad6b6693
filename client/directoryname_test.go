package client_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestFinalSlashOrDotNamesOnlyADirectory(t *testing.T) {
	t.Parallel()
	files, ctx := clustertest.Start(t, clustertest.Options{}).NewClient(client.Options{}), t.Context()
	require.NoError(t, files.MkdirAll(ctx, "directory/.", 0o755))
	require.NoError(t, files.Symlink(ctx, "directory", "link"))
	names := []string{"file", "source", "directory/child"}
	for _, name := range names {
		require.NoError(t, files.WriteFile(ctx, name, []byte(name), 0o644))
	}

	_, statErr := files.Stat(ctx, "file/")
	for index, err := range []error{
		statErr, files.WriteFile(ctx, "file/", nil, 0o644), files.WriteFile(ctx, "file/.", nil, 0o644), files.Truncate(ctx, "file/", 0),
		files.Remove(ctx, "file/"), files.Unlink(ctx, "file/"), files.RemoveAll(ctx, "file/"), files.RemoveAll(ctx, "link/"),
		files.Rename(ctx, "source", "file/"), files.Rename(ctx, "source", "missing/"), files.Rename(ctx, "source/", "file"),
	} {
		require.ErrorIs(t, err, syscall.ENOTDIR, "call %d", index)
	}
	require.ErrorIs(t, files.RemoveAll(ctx, "directory/."), syscall.EINVAL)
	require.ErrorIs(t, files.Rename(ctx, "directory/.", "moved"), syscall.EINVAL)
	require.ErrorIs(t, files.WriteFile(ctx, "missing/", nil, 0o644), syscall.ENOENT)
	require.ErrorIs(t, files.Link(ctx, "file", "missing/"), syscall.ENOENT)
	require.ErrorIs(t, files.Symlink(ctx, "file", "missing/"), syscall.ENOENT)
	for _, name := range names {
		requireContents(t, files, name, []byte(name))
	}

	for _, name := range []string{"/", "link/", "directory/."} {
		info, err := files.Lstat(ctx, name)
		require.NoError(t, err)
		require.True(t, info.IsDir(), name)
	}
	require.NoError(t, files.Rename(ctx, "directory/", "moved/"))
	require.NoError(t, files.RemoveAll(ctx, "moved/"))
	require.NoError(t, files.RemoveAll(ctx, "moved/"))
}
