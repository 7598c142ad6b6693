package durabledir

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// requireOnlyFile checks the content of path, and that no temporary file is left beside it.
func requireOnlyFile(t *testing.T, path, expected string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestCreateFileKeepsAnExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, CreateFile(path, 0o600, WriteContent([]byte("first"))))
	require.ErrorIs(t, CreateFile(path, 0o644, WriteContent([]byte("second"))), fs.ErrExist)
	requireOnlyFile(t, path, "first")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestFailedWriteKeepsThePreviousFile(t *testing.T) {
	path, writeErr := filepath.Join(t.TempDir(), "file"), errors.New("source failed")
	require.NoError(t, ReplaceFile(path, 0o600, WriteContent([]byte("first"))))
	require.NoError(t, ReplaceFile(path, 0o600, WriteContent([]byte("second"))))
	require.ErrorIs(t, ReplaceFile(path, 0o600, func(file *os.File) error {
		return errors.Join(WriteContent([]byte("partial"))(file), writeErr)
	}), writeErr)
	requireOnlyFile(t, path, "second")
}

func TestReplacementSurvivesAPowerLoss(t *testing.T) {
	const path = "/parent/child/file"
	disk := vfs.NewCrashableMem()
	require.NoError(t, Create(disk, disk.PathDir(path)))
	for _, expected := range []string{"first", "second"} {
		require.NoError(t, ReplaceLockedFile(disk, path, []byte(expected)))
		file, err := disk.CrashClone(vfs.CrashCloneCfg{}).Open(path)
		require.NoError(t, err)
		actual, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		require.Equal(t, expected, string(actual))
	}
}
