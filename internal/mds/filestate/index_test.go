package filestate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestWorkIsPendingUntilItsResultIsSubmitted(t *testing.T) {
	store, err := metastore.Open(metastore.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	leader, err := store.AwaitLeadership(t.Context())
	require.NoError(t, err)
	names, err := namespace.New(leader, namespace.Config{DefaultMirrorCount: 2, CacheCapacity: 1 << 10})
	require.NoError(t, err)
	inode, _, err := names.Create(namespace.Credentials{}, namespace.RootID, "file", namespace.CreateRequest{Type: namespace.TypeRegular}, nil)
	require.NoError(t, err)
	table := New(Config{Leader: leader, Namespace: names, Fail: func(err error) { t.Error(err) }})
	table.SetObserver(func(*Entry, recovery.Effects) {})
	entry, err := table.Lock(inode.ID)
	require.NoError(t, err)
	defer table.Unlock(entry)
	entry.File.IsUnverified = true
	table.Flush(entry)

	var countBeforeSubmission int
	recordCount := func(*metastore.Batch, object.FileID) { countBeforeSubmission = table.GetCounts().PendingVerifications }
	_, err = table.UpdateInode(entry, recordCount, func(*namespace.Inode) error {
		entry.File.IsUnverified = false
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 1, countBeforeSubmission)
	require.Zero(t, table.GetCounts().PendingVerifications)
}
