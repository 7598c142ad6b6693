package objectstore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWritesWaitForCleaningUntilLiveDataFillsTheStore(t *testing.T) {
	const capacityBytes, writeBytes, writeCount = 32 << 20, 64 << 10, 300
	config := makeConfig(vfs.NewMem())
	config.CapacityBytes = capacityBytes
	store := openStore(t, config)
	random := rand.New(rand.NewPCG(1, 1))
	expected := generateData(0, writeCount*writeBytes)
	writeStable(t, store, objectA, 0, expected)
	for seed := range uint64(3 * writeCount) {
		offset, data := random.IntN(writeCount)*writeBytes, generateData(seed, writeBytes)
		writeStable(t, store, objectA, uint64(offset), data)
		copy(expected[offset:], data)
	}
	requireContent(t, store, objectA, 0, expected)

	var err error
	for offset := uint64(0); err == nil && offset < capacityBytes; offset += writeBytes {
		err = store.Write(objectB, makeWriteAccess(1), offset, expected[:writeBytes], false)
	}
	require.ErrorIs(t, err, ErrNoSpace)
	statistics := store.GetStatistics()
	require.Greater(t, statistics.LiveBytes, statistics.UsedBytes*8/10)
	requireConsistentSpaceMap(t, store)
}

func TestBusyStoreCleansDenseSegmentsOnlyWhenAlmostFull(t *testing.T) {
	const usedBytes = 100 << 30
	for freeBytes, expected := range map[uint64]float64{usedBytes: 0.1, usedBytes / 2: 0.25, usedBytes/4 - 1: 0.4, usedBytes / 64: 0.4, usedBytes / 128: 0.65, 0: 0.9} {
		actual := selectCleaningThreshold(spaceTotals{usedBytes: usedBytes, freeBytes: freeBytes, diskFreeBytes: freeBytes}, false)
		require.InDelta(t, expected, actual, 0.001, "%d free bytes", freeBytes)
	}
	sharedDisk := spaceTotals{usedBytes: usedBytes, freeBytes: usedBytes, diskFreeBytes: usedBytes, diskUsedBytes: 90 * usedBytes}
	require.InDelta(t, 0.4, selectCleaningThreshold(sharedDisk, false), 0.001, "other stores fill the disk")
}

func TestCleanerPausesOnlyInBusyStoreWithFreeSpace(t *testing.T) {
	const usedBytes, workDuration = 100 << 30, 10 * time.Millisecond
	for freeBytes, expected := range map[uint64]time.Duration{usedBytes: 3 * workDuration, usedBytes / 8: 3 * workDuration / 2, 0: 0} {
		totals := spaceTotals{usedBytes: usedBytes, freeBytes: freeBytes}
		require.Equal(t, expected, selectCleaningPause(totals, false, workDuration), "%d free bytes", freeBytes)
		require.Zero(t, selectCleaningPause(totals, true, workDuration))
	}
}
