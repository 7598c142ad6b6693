// Package metastoretest starts one-member metadata stores for the tests of other packages.
package metastoretest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

// NewLeader returns the Leader of an empty store that is closed when the test ends.
func NewLeader(t testing.TB) *metastore.Leader {
	t.Helper()
	_, leader := OpenLeader(t, t.TempDir())
	return leader
}

// OpenLeader opens the store in directory and closes it when the test ends. To simulate a
// restart, close the Store and call OpenLeader with the same directory.
func OpenLeader(t testing.TB, directory string) (*metastore.Store, *metastore.Leader) {
	t.Helper()
	return OpenLeaderWithConfig(t, metastore.Config{Directory: directory})
}

// OpenLeaderWithConfig is OpenLeader with the given settings.
func OpenLeaderWithConfig(t testing.TB, config metastore.Config) (*metastore.Store, *metastore.Leader) {
	t.Helper()
	store, err := metastore.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	leader, err := store.AwaitLeadership(t.Context())
	require.NoError(t, err)
	return store, leader
}
