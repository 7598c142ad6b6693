package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/control"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

func TestRemovalDiscardsOnlyDeletionRecordsOfThatStore(t *testing.T) {
	const removedStore, otherStore, objectCount = object.StoreID(1), object.StoreID(2), 2*control.MaxFenceCount + 1
	fleet := &Fleet{config: Config{Leader: metastoretest.NewLeader(t)}, ctx: t.Context()}
	fleet.changed.Store(new(make(chan struct{})))
	set := &serverSet{byStore: map[object.StoreID]*server{}}
	fleet.servers.Store(set)
	for _, store := range []object.StoreID{removedStore, otherStore} {
		set.byStore[store] = newServer(fleet, serverRecord{Store: store})
		for file := range object.FileID(objectCount) {
			fleet.DeleteOrphan(store, object.ID{File: file})
		}
	}

	require.NoError(t, fleet.RemoveServer(removedStore))
	for store := range set.byStore {
		for file := range object.FileID(objectCount) {
			isQueued, err := fleet.IsDeletionQueued(store, object.ID{File: file})
			require.NoError(t, err)
			require.Equal(t, store == otherStore, isQueued, "store %d, file %d", store, file)
		}
	}
}
