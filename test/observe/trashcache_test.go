package observe

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestRestoredNameIsVisibleThroughCacheAtOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	ctx := harness.NewContext(t)
	files := cluster.NewClient(client.Options{CachesDirectories: true})
	runCommand(t, cluster, "trash", "enable", "--retention", "1d", "/")
	require.NoError(t, files.WriteFile(ctx, "file", []byte("content"), 0o644))
	for range 10 {
		require.NoError(t, files.Remove(ctx, "file"))
		entries, err := cluster.Admin().ListTrash(ctx, admin.TrashPosition{Path: []byte("/")})
		require.NoError(t, err)
		_, err = files.Lookup(ctx, files.Root(), "file")
		require.ErrorIs(t, err, os.ErrNotExist)
		_, err = cluster.Admin().RestoreTrash(ctx, []admin.Restoration{{TrashKey: entries[0].TrashKey, Target: entries[0].Path}})
		require.NoError(t, err)
		_, err = files.Lookup(ctx, files.Root(), "file")
		require.NoError(t, err)
	}
}

// Linux looks a cached name up again only after ESTALE. Its chmod or truncate would otherwise miss the new file.
func TestHandleOfReplacedFileInTrashIsStale(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	ctx := harness.NewContext(t)
	files := cluster.NewClient(client.Options{})
	runCommand(t, cluster, "trash", "enable", "/")
	require.NoError(t, files.WriteFile(ctx, "file", []byte("old"), 0o644))
	require.NoError(t, files.WriteFile(ctx, "replacement", []byte("new"), 0o644))
	replaced, err := files.Lookup(ctx, files.Root(), "file")
	require.NoError(t, err)
	require.NoError(t, files.Rename(ctx, "replacement", "file"))

	_, err = files.SetAttributes(ctx, replaced.Handle, client.AttributeUpdate{Size: new(uint64(0))})
	require.ErrorIs(t, err, syscall.ESTALE)
	_, err = files.GetAttributes(ctx, replaced.Handle)
	require.ErrorIs(t, err, syscall.ESTALE)
}
