package serverregistry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func makeRegistryWithFreeSpace(store object.StoreID, freeBytes uint64) *Registry {
	only, view := &server{}, &View{Health: control.ProbeReply{FreeBytes: freeBytes}}
	view.Store, view.State = store, recovery.ServerUp
	only.view.Store(view)
	registry := &Registry{}
	registry.servers.Store(&serverSet{byStore: map[object.StoreID]*server{store: only}, list: []*server{only}})
	return registry
}

func TestReleasedSpaceWakesStalledRepair(t *testing.T) {
	t.Parallel()
	const repaired, stalled, store = 1, 2, 3
	registry := makeRegistryWithFreeSpace(store, 100<<20)
	hasServer := func(file object.FileID) bool {
		_, isFound := registry.ChooseServer(recovery.Placement{File: file, RequiredBytes: 60 << 20, ReservedBytes: 60 << 20})
		return isFound
	}
	require.True(t, hasServer(repaired))
	require.False(t, hasServer(stalled))
	require.False(t, registry.TakeAwaitedRelease())
	registry.ReleaseSpace(repaired)
	require.Eventually(t, registry.TakeAwaitedRelease, time.Minute, 10*time.Millisecond)
	require.True(t, hasServer(stalled))
	require.False(t, registry.TakeAwaitedRelease())
}

func TestCloneReservesOnlyTheBlocksThatItsTargetLacks(t *testing.T) {
	t.Parallel()
	const store, dataBytes = 3, 1 << 30
	registry := makeRegistryWithFreeSpace(store, 100<<20)
	hasServer := func(file object.FileID, missingCount int) bool {
		_, isFound := registry.ChooseServer(recovery.Placement{
			File: file, RequiredBytes: dataBytes * 33 / 32, ReservedBytes: dataBytes * 33 / 32,
			SharedBytesByStore: map[object.StoreID]uint64{store: estimateSharedBytes(dataBytes, object.MaxSampleCount, missingCount)},
		})
		return isFound
	}
	require.False(t, hasServer(1, object.MaxSampleCount/10))
	for file := range object.FileID(20) {
		require.True(t, hasServer(2+file, 0))
	}
}

func TestDeletionCountsUntilAWhileAfterTheServerHasRunIt(t *testing.T) {
	var released releasedSpace
	scheduleTime := time.Now()
	finishTime := scheduleTime.Add(time.Minute)
	released.addBytes(scheduleTime, 100)
	released.recordCompletion(finishTime.Add(-time.Second), scheduleTime.Add(-time.Millisecond))
	require.EqualValues(t, 100, released.sumBytes(finishTime))

	released.addBytes(finishTime, 10)
	released.recordCompletion(finishTime, scheduleTime.Add(time.Millisecond))
	require.EqualValues(t, 110, released.sumBytes(finishTime.Add(releaseDelay-time.Millisecond)))
	require.EqualValues(t, 10, released.sumBytes(finishTime.Add(releaseDelay)))
}
