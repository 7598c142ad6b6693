package namespace

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
)

func TestTransientReadErrorLeavesTheXattrsOfASnapshot(t *testing.T) {
	f := newFixture(t, Config{DefaultMirrorCount: 2})
	file := f.createFile(superuser, RootID, "file", TypeRegular, 0o644)
	// The values fill blocks of their own, which no other read brings into the cache.
	value := make([]byte, 16<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for index := range 4 {
		_, err := f.SetXattr(superuser, file.ID, fmt.Sprint("name", index), value, XattrCreateOrReplace, nil)
		require.NoError(t, err)
	}
	f.createSnapshot(RootID, "monday")
	require.NoError(t, f.leader.WaitDurable(t.Context()))
	backup, directory := new(strings.Builder), t.TempDir()
	_, err := f.store.Backup(t.Context(), backup)
	require.NoError(t, err)
	_, err = metastore.Restore(t.Context(), directory, strings.NewReader(backup.String()), 0) // The result has all records in tables.
	require.NoError(t, err)

	var isFailing atomic.Bool
	_, leader := metastoretest.OpenLeaderWithConfig(t, metastore.Config{Directory: directory, FileSystem: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return errorfs.ErrInjected
		}
		return nil
	}))})
	f.Namespace, err = New(leader, f.config)
	require.NoError(t, err)
	f.requireInode(file.ID)
	isFailing.Store(true)
	_, changeErr := f.SetAttributes(superuser, file.ID, Attributes{Mode: new(uint32(0o600))}, nil)
	isFailing.Store(false)

	stored, err := f.GetXattr(superuser, f.requirePath("/.snapshot/monday/file").ID, "name2")
	require.NoError(t, err)
	require.Equal(t, value, stored)
	require.ErrorIs(t, changeErr, errorfs.ErrInjected)
}
