package fleet

import (
	"testing"
	"time"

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

func TestDeletionRecordsExpireOnceDeadStoreIsEmpty(t *testing.T) {
	const store = object.StoreID(1)
	fleet := &Fleet{config: Config{Leader: metastoretest.NewLeader(t)}, ctx: t.Context()}
	fleet.changed.Store(new(make(chan struct{})))
	dead := newServer(fleet, serverRecord{Store: store})
	fleet.servers.Store(&serverSet{byStore: map[object.StoreID]*server{store: dead}})
	fleet.DeleteOrphan(store, object.ID{})
	for _, step := range []struct {
		downDuration       time.Duration
		isEmpty, isExpired bool
	}{{deletionRetention / 2, true, false}, {deletionRetention, false, false}, {deletionRetention, true, true}} {
		dead.downTime = time.Now().Add(-step.downDuration)
		require.NoError(t, fleet.ExpireDeletions(store, func(object.StoreID) (bool, error) { return step.isEmpty, nil }))
		isQueued, err := fleet.IsDeletionQueued(store, object.ID{})
		require.NoError(t, err)
		require.Equal(t, step.isExpired, !isQueued, "step %+v", step)
		require.Equal(t, step.isExpired, fleet.GetView(store).NeedsRollbackScan, "step %+v", step)
	}
}
