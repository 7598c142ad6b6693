package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestNamespace(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{Credentials: &client.Credentials{}})
	ctx := t.Context()
	makeDirectory := func(t *testing.T, name string) client.Handle {
		require.NoError(t, files.MkdirAll(ctx, name, 0o755))
		attributes, err := files.Resolve(ctx, name)
		require.NoError(t, err)
		return attributes.Handle
	}

	t.Run("FSPassesTheStandardSuite", func(t *testing.T) {
		makeDirectory(t, "suite/a/b")
		makeDirectory(t, "suite/empty")
		require.NoError(t, files.WriteFile(ctx, "suite/a/b/reads.bam", makeData(1, 3000), 0o644))
		require.NoError(t, files.WriteFile(ctx, "suite/zero", nil, 0o600))
		require.NoError(t, files.Symlink(ctx, "a/b/reads.bam", "suite/link"))
		suite, err := fs.Sub(files.FS(ctx), "suite")
		require.NoError(t, err)
		require.NoError(t, fstest.TestFS(suite, "a/b/reads.bam", "zero", "empty", "link"))
		_, err = files.FS(ctx).Open("/suite")
		require.ErrorIs(t, err, fs.ErrInvalid)
	})

	t.Run("ErrorsMatchPackageOS", func(t *testing.T) {
		makeDirectory(t, "errors/full/child")
		require.NoError(t, files.WriteFile(ctx, "errors/file", nil, 0o644))
		_, err := files.Open(ctx, "errors/missing")
		require.True(t, os.IsNotExist(err), "%v", err)
		_, err = files.OpenFile(ctx, "errors/file", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		require.ErrorIs(t, err, fs.ErrExist)
		_, err = files.Open(ctx, "errors")
		require.ErrorIs(t, err, syscall.EISDIR)
		_, err = files.Stat(ctx, "errors/file/below")
		require.ErrorIs(t, err, syscall.ENOTDIR)
		require.ErrorIs(t, files.Remove(ctx, "errors/full"), syscall.ENOTEMPTY)
		require.ErrorIs(t, files.MkdirAll(ctx, "errors/file", 0o755), syscall.ENOTDIR)
		require.ErrorIs(t, files.Link(ctx, "errors/full", "errors/alias"), syscall.EPERM)
		require.ErrorIs(t, files.RemoveAll(ctx, "/"), syscall.EINVAL)
		for _, length := range []int{256, 100_000} {
			require.ErrorIs(t, files.Mkdir(ctx, strings.Repeat("n", length), 0o755), syscall.ENAMETOOLONG)
		}
		canceled, cancel := context.WithCancel(ctx)
		cancel()
		require.Equal(t, syscall.EINTR, client.ToErrno(files.Mkdir(canceled, "errors/never", 0o755)))
		_, err = files.Stat(ctx, "errors/never")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})

	t.Run("PathsFollowSymbolicLinks", func(t *testing.T) {
		makeDirectory(t, "links/real/sub")
		require.NoError(t, files.Symlink(ctx, "real/sub", "links/relative"))
		require.NoError(t, files.Symlink(ctx, "/links/relative/target", "links/dangling"))
		require.NoError(t, files.Symlink(ctx, "loop", "links/loop"))
		require.NoError(t, files.WriteFile(ctx, "links/dangling", []byte("data"), 0o644))
		require.NoError(t, files.Rename(ctx, "links/relative/target", "links/relative/../moved"))
		requireContents(t, files, "/../links/real/moved", []byte("data"))
		info, err := files.Lstat(ctx, "links/relative")
		require.NoError(t, err)
		require.Equal(t, fs.ModeSymlink, info.Mode().Type())
		_, err = files.Open(ctx, "links/loop")
		require.ErrorIs(t, err, syscall.ELOOP)
	})

	t.Run("DeepTreeIsCreatedAndRemoved", func(t *testing.T) {
		deep := "deep" + strings.Repeat("/level", 20)
		makeDirectory(t, deep)
		require.NoError(t, files.WriteFile(ctx, deep+"/file", []byte("data"), 0o644))
		require.NoError(t, files.RemoveAll(ctx, "deep"))
		require.NoError(t, files.RemoveAll(ctx, "deep/level"))
		_, err := files.Stat(ctx, "deep")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})

	t.Run("ListingSpansPages", func(t *testing.T) {
		directory := makeDirectory(t, "listing")
		var expected, actual []string
		for index := range 400 {
			expected = append(expected, fmt.Sprintf("%0250d", index))
			_, err := files.MknodAt(ctx, directory, expected[index], syscall.S_IFIFO|0o600, 0, 0)
			require.NoError(t, err)
		}
		_, isEnd, err := files.ReadDirPage(ctx, directory, 0)
		require.NoError(t, err)
		require.False(t, isEnd)
		for entry, err := range files.ReadDir(ctx, "listing") {
			require.NoError(t, err)
			require.Equal(t, fs.ModeNamedPipe|0o600, entry.Attributes.FileMode())
			actual = append(actual, entry.Name)
		}
		require.ElementsMatch(t, expected, actual)
	})

	t.Run("ExplicitTimeSurvivesUnsavedWrites", func(t *testing.T) {
		file, expectedTime := createFile(t, files, "timed"), time.Unix(1_000_000_000, 123)
		writeAt(t, file, []byte("data"), 0)
		require.NoError(t, files.Chtimes(ctx, "timed", time.Time{}, expectedTime))
		require.NoError(t, files.Chown(ctx, "timed", 7, -1))
		require.NoError(t, files.Chmod(ctx, "timed", fs.ModeSetuid|0o750))
		require.NoError(t, file.Close())
		require.NoError(t, files.Link(ctx, "timed", "timed-alias"))
		attributes, err := files.Resolve(ctx, "timed-alias")
		require.NoError(t, err)
		require.Equal(t, expectedTime, attributes.ModifyTime)
		require.Equal(t, fs.ModeSetuid|0o750, attributes.FileMode())
		require.Equal(t, []uint32{7, 0, 2, 4}, []uint32{attributes.UID, attributes.GID, attributes.LinkCount, uint32(attributes.Size)})
	})

	t.Run("ContextSelectsCredentials", func(t *testing.T) {
		directory := makeDirectory(t, "private")
		user := client.WithCredentials(ctx, client.Credentials{UID: 1000, GID: 1000})
		_, err := files.Create(user, "private/file")
		require.ErrorIs(t, err, fs.ErrPermission)
		require.NoError(t, files.CheckAccess(user, directory, 5))
		require.ErrorIs(t, files.CheckAccess(user, directory, 2), syscall.EACCES)
	})

	t.Run("OnlyAnUnprivilegedWriteClearsSetIDBits", func(t *testing.T) {
		const mode = fs.ModeSetuid | fs.ModeSetgid | 0o777
		for uid, expected := range map[uint32]fs.FileMode{0: mode, 1000: 0o777} {
			require.NoError(t, files.WriteFile(ctx, "program", nil, 0o777))
			require.NoError(t, files.Chmod(ctx, "program", mode))
			file, err := files.OpenFile(client.WithCredentials(ctx, client.Credentials{UID: uid, GID: uid}), "program", os.O_WRONLY, 0)
			require.NoError(t, err)
			writeAt(t, file, []byte("data"), 0)
			require.NoError(t, file.Close())
			attributes, err := files.Resolve(ctx, "program")
			require.NoError(t, err)
			require.Equal(t, expected, attributes.FileMode(), "uid %d", uid)
		}
	})

	t.Run("ExtendedAttributesRoundTrip", func(t *testing.T) {
		directory := makeDirectory(t, "tagged")
		require.NoError(t, files.SetXattr(ctx, directory, "run", []byte("42"), client.XattrCreate))
		require.ErrorIs(t, files.SetXattr(ctx, directory, "run", nil, client.XattrCreate), syscall.EEXIST)
		value, err := files.GetXattr(ctx, directory, "run")
		require.NoError(t, err)
		require.Equal(t, []byte("42"), value)
		names, err := files.ListXattrs(ctx, directory)
		require.NoError(t, err)
		require.Equal(t, []string{"run"}, names)
		require.NoError(t, files.RemoveXattr(ctx, directory, "run"))
		_, err = files.GetXattr(ctx, directory, "run")
		require.ErrorIs(t, err, syscall.ENODATA)
	})

	t.Run("StatFSReportsCapacity", func(t *testing.T) {
		status, err := files.StatFS(ctx)
		require.NoError(t, err)
		require.Positive(t, status.TotalBytes)
		require.EqualValues(t, 255, status.MaxNameLength)
	})
}
