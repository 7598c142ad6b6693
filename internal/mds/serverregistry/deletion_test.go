package serverregistry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestRemovalDiscardsOnlyDeletionRecordsOfThatStore(t *testing.T) {
	const removedStore, otherStore, objectCount = object.StoreID(1), object.StoreID(2), 2*control.MaxFenceCount + 1
	registry := &Registry{config: Config{Leader: metastoretest.NewLeader(t)}, ctx: t.Context()}
	registry.changed.Store(new(make(chan struct{})))
	set := &serverSet{byStore: map[object.StoreID]*server{}}
	registry.servers.Store(set)
	for _, store := range []object.StoreID{removedStore, otherStore} {
		set.byStore[store] = newServer(registry, serverRecord{Store: store})
		for file := range object.FileID(objectCount) {
			registry.DeleteOrphan(store, object.ID{File: file})
		}
	}

	require.NoError(t, registry.RemoveServer(removedStore))
	for store := range set.byStore {
		for file := range object.FileID(objectCount) {
			isQueued, err := registry.IsDeletionQueued(store, object.ID{File: file})
			require.NoError(t, err)
			require.Equal(t, store == otherStore, isQueued, "store %d, file %d", store, file)
		}
	}
}

func TestDeletionRecordsExpireOnceDeadStoreIsEmpty(t *testing.T) {
	const store = object.StoreID(1)
	registry := &Registry{config: Config{Leader: metastoretest.NewLeader(t)}, ctx: t.Context()}
	registry.changed.Store(new(make(chan struct{})))
	dead := newServer(registry, serverRecord{Store: store})
	registry.servers.Store(&serverSet{byStore: map[object.StoreID]*server{store: dead}})
	registry.DeleteOrphan(store, object.ID{})
	for _, step := range []struct {
		downDuration       time.Duration
		isEmpty, isExpired bool
	}{{deletionRetention / 2, true, false}, {deletionRetention, false, false}, {deletionRetention, true, true}} {
		dead.downTime = time.Now().Add(-step.downDuration)
		require.NoError(t, registry.ExpireDeletions(store, func(object.StoreID) (bool, error) { return step.isEmpty, nil }))
		isQueued, err := registry.IsDeletionQueued(store, object.ID{})
		require.NoError(t, err)
		require.Equal(t, step.isExpired, !isQueued, "step %+v", step)
		require.Equal(t, step.isExpired, registry.GetView(store).NeedsRollbackScan, "step %+v", step)
	}
}
