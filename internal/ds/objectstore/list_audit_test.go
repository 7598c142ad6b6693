package objectstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// closeWithShortLists leaves a store as a program does that loses all but one entry of each page list, and keeps no auditedHead.
func closeWithShortLists(t *testing.T, store *Store) {
	t.Helper()
	for _, segment := range store.space.listSegments() {
		pages, err := store.readPageList(segment)
		require.NoError(t, err)
		store.index.setValue(makePageListKey(segment), pages[:min(1, len(pages))])
	}
	store.isAudited.Store(false)
	require.NoError(t, store.Close())
}

func TestOpenCompletesPageLists(t *testing.T) {
	t.Parallel()
	config := makeHybridConfig(t, vfs.NewMem())
	store := openStore(t, config)
	stopBackgroundTasks(store)
	writeTestObjects(t, store, 0, 1, 2, 3, 4)
	closeWithShortLists(t, store)

	store = openStore(t, config)
	require.Eventually(t, store.isAudited.Load, time.Minute, time.Millisecond)
	stopBackgroundTasks(store)
	require.NoError(t, store.destageLog(t.Context()))
	_, _, liveBytes, err := store.listFastSegments()
	require.NoError(t, err)
	require.Zero(t, liveBytes)
	requireTestObjects(t, store, 5)
	require.NoError(t, store.Close())

	store = openStore(t, config)
	stopBackgroundTasks(store)
	require.Nil(t, store.auditPages, "an audited store must not be audited again")
	require.NotZero(t, store.GetBootSequence())
}

func TestAuditReportsBlocksThatWereLostEarlier(t *testing.T) {
	t.Parallel()
	config := makeHybridConfig(t, vfs.NewMem())
	store := openStore(t, config)
	stopBackgroundTasks(store)
	writeTestObjects(t, store, 0, 1, 2, 3, 4)
	first, _ := makeTestObject(0)
	lostPath := store.files.getPath(getBlockLocation(t, store, first, 0).getSegment())
	require.NoError(t, store.log.startSegment())
	writeTestObjects(t, store, 6)
	closeWithShortLists(t, store)
	require.NoError(t, config.FileSystem.Remove(lostPath))

	store = openStore(t, config)
	for _, number := range []int{0, 2, 4} {
		id, data := makeTestObject(number)
		require.Eventually(t, func() bool { return getStatus(t, store, id).DamagedBlockCount == countBlocks(uint64(len(data))) }, time.Minute, time.Millisecond)
	}
	for _, number := range []int{1, 3, 6} {
		id, data := makeTestObject(number)
		requireContent(t, store, id, 0, data)
	}
}
