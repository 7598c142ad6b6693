package objectstore

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestImmediateWritesSurviveCheckpointsAndACrash(t *testing.T) {
	const writeCount, objectBytes = 2000, 3 << 20
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, makeConfig(fileSystem))
	expected := generateData(0, objectBytes)
	writeStable(t, store, objectA, 0, expected)
	random := rand.New(rand.NewPCG(1, 2))
	acceptedCount := uint64(0)
	for index := range uint64(writeCount) {
		unit := []int{blockSize, blockSize / 2}[random.IntN(2)]
		data := generateData(index+1, unit*(1+random.IntN(3)))
		offset := unit * random.IntN((objectBytes-len(data))/unit)
		if err := store.TryWrite(objectA, makeWriteAccess(1), uint64(offset), data); err == nil {
			copy(expected[offset:], data)
			acceptedCount++
		} else {
			require.ErrorIs(t, err, ErrWouldWait)
		}
		requireContent(t, store, objectA, uint64(offset), expected[offset:][:len(data)])
		if index%100 == 0 {
			require.NoError(t, store.writeCheckpoint())
		}
	}
	require.Greater(t, acceptedCount, uint64(writeCount/3))
	require.Equal(t, 1+acceptedCount, getStatus(t, store, objectA).WriteCount)
	requireConsistentSpaceMap(t, store)
	require.NoError(t, store.Sync())
	requireContent(t, openStore(t, makeConfig(fileSystem.CrashClone(vfs.CrashCloneCfg{}))), objectA, 0, expected)
}

func TestImmediateWriteOfAFencedEpochChangesNothing(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	expected := generateData(1, blockSize)
	require.NoError(t, store.Write(objectA, makeWriteAccess(2), 0, expected, false))
	require.ErrorIs(t, store.TryWrite(objectA, makeWriteAccess(1), 0, generateData(2, blockSize)), ErrWouldWait)
	requireContent(t, store, objectA, 0, expected)
}

func TestImmediateWriteNeverWaitsForASaturatedDisk(t *testing.T) {
	runUnderStreams(t, &simulatedDisk{operationsPerSecond: 1000, bytesPerSecond: 50 << 20}, func(t *testing.T, store *Store) {
		data := generateData(1, blockSize)
		writeStable(t, store, objectA, 0, data)
		startTime := time.Now()
		require.ErrorIs(t, store.TryWrite(objectA, makeWriteAccess(1), 0, generateData(2, 2*maxSmallWriteBytes)), ErrWouldWait)
		require.NoError(t, store.TryWrite(objectA, makeWriteAccess(1), 0, data), "a small write beside streams")

		var smallWrites sync.WaitGroup
		defer smallWrites.Wait()
		for index := range object.FileID(maxQueueBytes / maxSmallWriteBytes) {
			smallWrites.Go(func() {
				assert.NoError(t, store.Write(object.ID{File: 2000 + index}, makeWriteAccess(1), 0, make([]byte, maxSmallWriteBytes), false))
			})
		}
		synctest.Wait()
		require.ErrorIs(t, store.TryWrite(objectA, makeWriteAccess(1), 0, data), ErrWouldWait)
		require.Zero(t, time.Since(startTime), "simulated time")
	})
}
