package pebbledb

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedManifestWriteEndsProcessWithItsCause(t *testing.T) {
	const childVariable = "PEBBLEDB_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, _ := child.CombinedOutput()
		require.Equal(t, 1, child.ProcessState.ExitCode(), "%s", output)
		require.Regexp(t, "^mirrorfs: database failure: .*no space left on device\n$", string(output))
		return
	}
	var isFull atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	database, err := Open("/database", &pebble.Options{FS: fileSystem}, Observer{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	isFull.Store(true)
	require.NoError(t, database.Set([]byte("key"), nil, pebble.NoSync))
	require.NoError(t, database.Flush())
}
