package objectstore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func makeCloneFence(source, target object.ID, length uint64) Fence {
	return Fence{Object: target, Epoch: 1, TruncateLength: length, IsComplete: true, CloneSource: source}
}

func cloneObject(t testing.TB, store *Store, source, target object.ID, length uint64) Info {
	t.Helper()
	infos, err := store.Fence([]Fence{makeCloneFence(source, target, length)})
	require.NoError(t, err)
	return infos[0]
}

// requireConsistentReferences recounts the references to every page from the objects.
func requireConsistentReferences(t testing.TB, store *Store) {
	t.Helper()
	store.changeGate.Lock()
	defer store.changeGate.Unlock()
	headerByID, expected, actual := map[object.ID]objectHeader{}, map[indexKey]uint64{}, map[indexKey]uint64{}
	require.NoError(t, scanTable(store.index, objectTable, decodeObjectEntry, func(key indexKey, entry objectEntry) bool {
		headerByID[key.getObject()] = entry.header
		return true
	}))
	require.NoError(t, scanTable(store.index, summaryTable, decodePageEntry, func(key indexKey, entry pageEntry) bool {
		expected[makeVersionKey(pageReference{headerByID[key.getObject()].getRoot(key.getObject()), key.getPosition()}, entry.version)]++
		return true
	}))
	require.NoError(t, scanTable(store.index, pageTable, decodePage, func(key indexKey, _ *page) bool {
		actual[key] = 1
		return true
	}))
	require.Len(t, actual, len(expected))
	require.NoError(t, scanTable(store.index, versionTable, decodeVersionList, func(key indexKey, list versionList) bool {
		for _, counted := range list.versions {
			actual[makeVersionKey(pageReference{key.getObject(), key.getPosition()}, counted.version)] = counted.referenceCount
		}
		return true
	}))
	require.Equal(t, expected, actual)
}

// addObject makes a new object the target of later operations, in place of a random one.
func (m *modelTest) addObject(id object.ID, model modelObject) {
	m.ids[m.random.IntN(len(m.ids))] = id
	m.putObject(id, model)
	m.syncStore()
}

func (m *modelTest) cloneRandom(source, target object.ID, model modelObject) {
	length := []uint64{model.state.Length, m.drawOffset()}[m.random.IntN(4)/3]
	cloned := modelObject{contentByBlock: model.contentByBlock, prefix: object.NewWholePrefix(1), truncateEpoch: 1}
	cloned.setState(fencing.State{MinimumEpoch: 1, Presence: fencing.Present, Length: min(length, model.state.Length)})
	info := cloneObject(m, m.store, source, target, length)
	require.Equal(m, model.state.Length > 0, info.Origin != 0)
	info.Origin = 0
	require.Equal(m, cloned.getInfo(), info)
	m.addObject(target, cloned)
}

// copyIntoFamily writes the content of source to target as a repair does.
func (m *modelTest) copyIntoFamily(source, target object.ID, model modelObject) {
	info, err := m.store.GetInfo(source)
	require.NoError(m, err)
	require.NoError(m, m.store.JoinFamily(target, 0, info.Origin))
	for blocks := slices.Sorted(maps.Keys(model.contentByBlock)); len(blocks) > 0; {
		count := 1
		for count < len(blocks) && blocks[count] == blocks[0]+uint64(count) {
			count++
		}
		bytes := span{blocks[0], blocks[count-1] + 1}.scaleUp(blockSize).intersect(span{0, model.state.Length})
		require.NoError(m, m.store.Write(target, fencing.Access{Mode: fencing.Copy}, bytes.start, model.getBytes(bytes), false))
		blocks = blocks[count:]
	}
	require.NoError(m, m.store.SetLength(target, 0, model.state.Length))
	m.addObject(target, modelObject{contentByBlock: model.contentByBlock, state: fencing.State{Presence: fencing.Present, Length: model.state.Length}})
}

func TestClonesAndHybridStoresMatchModelAcrossCrashes(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newModelTest(t, seed)
			for step := range 200 {
				m.isHybrid = seed%2 == 1 && step > 30
				source, target := m.ids[m.random.IntN(len(m.ids))], object.ID{File: object.FileID(100 + step), Serial: 1}
				switch choice := m.random.IntN(100); {
				case choice < 8:
					m.cloneRandom(source, target, m.getState()[source].clone())
				case choice < 11:
					m.copyIntoFamily(source, target, m.getState()[source].clone())
				case choice < 14:
					require.NoError(t, m.store.log.startSegment())
					head, _ := m.store.log.getPosition()
					segments := m.store.space.listSegments()
					require.NoError(t, m.store.emptySegment(t.Context(), min(head.getSegment()-1, segments[m.random.IntN(len(segments))])))
				default:
					m.runRandomOperation()
				}
				requireConsistentReferences(t, m.store)
			}
			m.restartStore(false)
			requireDeletionFreesEverything(t, m.store)
		})
	}
}

func requireDeletionFreesEverything(t *testing.T, store *Store) {
	t.Helper()
	stopBackgroundTasks(store)
	ids, err := store.ListObjects(object.ID{}, 1000)
	require.NoError(t, err)
	for _, id := range ids {
		deleteObject(t, store, id)
	}
	store.RaiseWatermark(1000)
	reclaimAll(t, store)
	require.Zero(t, store.GetStatistics().LiveBytes)
	for _, emptied := range []table{objectTable, pageTable, summaryTable, versionTable, fragmentedTable} {
		skipValue := func(d *decoder) marker {
			d.remaining = nil
			return marker{}
		}
		require.NoError(t, scanTable(store.index, emptied, skipValue, func(key indexKey, _ marker) bool {
			t.Errorf("table %c still has the key %v", emptied, key.fields)
			return false
		}))
	}
}

func TestCloneTakesSpaceOnlyForChangedBlocks(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeConfig(vfs.NewMem()))
	stopBackgroundTasks(store)
	data, patch := generateData(1, 4*pageBytes), generateData(2, blockSize)
	writeStable(t, store, objectA, 0, data)
	origin := cloneObject(t, store, objectA, objectB, noTruncate).Origin
	writeStable(t, store, objectA, pageBytes+blockSize, patch)
	requireContent(t, store, objectB, 0, data)
	require.EqualValues(t, len(data)+blockSize, store.GetStatistics().LiveBytes)

	repaired := openStore(t, makeConfig(vfs.NewMem()))
	patched := slices.Concat(data[:pageBytes+blockSize], patch, data[pageBytes+2*blockSize:])
	for id, content := range map[object.ID][]byte{objectA: patched, objectB: data} {
		require.NoError(t, repaired.JoinFamily(id, 0, origin))
		require.NoError(t, repaired.Write(id, fencing.Access{Mode: fencing.Copy}, 0, content, false))
		requireContent(t, repaired, id, 0, content)
	}
	require.EqualValues(t, len(data)+blockSize, repaired.GetStatistics().LiveBytes)

	deleteObject(t, store, objectB)
	reclaimAll(t, store)
	require.EqualValues(t, len(data), store.GetStatistics().LiveBytes)
	requireContent(t, store, objectA, 0, patched)
}

func TestScrubReadsASharedPageOnce(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeConfig(vfs.NewMem()))
	writeStable(t, store, objectA, 0, generateData(1, pageBytes))
	cloneObject(t, store, objectA, objectB, noTruncate)
	for range 2 {
		_, bytesRead, err := store.Scrub(ScrubCursor{}, 10*pageBytes)
		require.NoError(t, err)
		require.EqualValues(t, pageBytes, bytesRead)
	}
}

func TestScrubReadsEachBlockOfChangedClonesOnce(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeConfig(vfs.NewMem()))
	stopBackgroundTasks(store)
	writeStable(t, store, objectA, 0, generateData(1, 3*pageBytes))
	for index := range uint64(10) {
		clone := object.ID{File: object.FileID(100 + index), Serial: 1}
		cloneObject(t, store, objectA, clone, noTruncate)
		writeStable(t, store, clone, index%5*pageBytes+index*blockSize, generateData(2+index, blockSize))
	}
	writeStable(t, store, objectB, 0, generateData(20, blockSize))
	deleteObject(t, store, objectA)
	reclaimAll(t, store)
	next, bytesRead, err := store.Scrub(ScrubCursor{}, 100*pageBytes)
	require.NoError(t, err)
	require.Zero(t, next)
	require.Equal(t, store.GetStatistics().LiveBytes, bytesRead)
}

func TestRefusedCloneChangesNothing(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*Store){
		"deleted source":  func(store *Store) { deleteObject(t, store, objectA) },
		"deleted target":  func(store *Store) { deleteObject(t, store, objectB) },
		"existing target": func(store *Store) { require.NoError(t, store.SetLength(objectB, 0, 5)) },
		"expired epoch":   func(store *Store) { store.RaiseWatermark(2) },
	} {
		store := openStore(t, makeConfig(vfs.NewMem()))
		writeStable(t, store, objectA, 0, generateData(1, blockSize))
		prepare(store)
		expected, err := store.GetInfo(objectB)
		require.NoError(t, err)
		require.Equal(t, expected, cloneObject(t, store, objectA, objectB, noTruncate), name)
	}
}

func TestReusedRootDoesNotChangeItsClones(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeConfig(vfs.NewMem()))
	stopBackgroundTasks(store)
	data := generateData(1, 3*blockSize)
	writeStable(t, store, objectA, 0, data)
	cloneObject(t, store, objectA, objectB, noTruncate)
	deleteObject(t, store, objectA)
	store.RaiseWatermark(5)
	reclaimAll(t, store)
	require.NoError(t, store.Write(objectA, makeWriteAccess(5), blockSize, generateData(2, blockSize), false))
	requireContent(t, store, objectA, 0, make([]byte, blockSize))
	requireContent(t, store, objectB, 0, data)
}

func TestCleanerMarksDamageInEveryClone(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store := openStore(t, makeConfig(disk))
	stopBackgroundTasks(store)
	data := generateData(1, 3*blockSize)
	writeStable(t, store, objectA, 0, data)
	damaged := getBlockLocation(t, store, objectA, 1)
	cloneObject(t, store, objectA, objectB, noTruncate)
	require.NoError(t, store.log.startSegment())
	corruptBlock(t, disk, store, damaged)
	require.NoError(t, store.emptySegment(t.Context(), damaged.getSegment()))
	for _, id := range []object.ID{objectA, objectB} {
		require.EqualValues(t, 1, getStatus(t, store, id).DamagedBlockCount)
		require.NoError(t, store.Write(id, fencing.Access{Mode: fencing.Copy, Epoch: 1}, blockSize, getBlockAt(data, 1), false))
		requireContent(t, store, id, 0, data)
	}
	require.EqualValues(t, len(data), store.GetStatistics().LiveBytes)
	requireConsistentSpaceMap(t, store)
}

func TestCloneWithoutIndexAndBackupIsAnOldDisk(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store := openStore(t, makeConfig(disk))
	writeStable(t, store, objectA, 0, generateData(1, 3*blockSize))
	cloneObject(t, store, objectA, objectB, noTruncate)
	require.NoError(t, store.Close())
	removeDatabases(t, disk, indexName, backupName)
	store = openStore(t, makeConfig(disk))
	require.Zero(t, store.GetBootSequence())
	require.Zero(t, getStatus(t, store, objectB).Length, "the object must not read as zeros")
	requireConsistentReferences(t, store)
	requireDeletionFreesEverything(t, store)
}

func TestConcurrentClonesStayFixedDuringWritesAndCleaning(t *testing.T) {
	t.Parallel()
	store := openStore(t, Config{Directory: testDirectory, CapacityBytes: 40 << 20, FileSystem: vfs.NewMem()})
	initial := generateData(1, pageBytes+5*blockSize)
	writeStable(t, store, objectA, 0, initial)
	var writers errgroup.Group
	for writer := range uint64(4) {
		current, content := object.ID{File: object.FileID(100 + writer), Serial: 1}, slices.Clone(initial)
		cloneObject(t, store, objectA, current, noTruncate)
		writers.Go(func() error {
			random, actual := rand.New(rand.NewPCG(writer, 0)), make([]byte, len(content))
			for range 100 {
				next := object.ID{File: current.File, Serial: current.Serial + 1}
				offset, patch := random.Uint64N(pageBytes/2), generateData(random.Uint64(), random.IntN(pageBytes/4))
				if _, err := store.Fence([]Fence{makeCloneFence(current, next, noTruncate)}); err != nil {
					return err
				}
				if err := store.Write(next, makeWriteAccess(1), offset, patch, false); err != nil {
					return err
				}
				if _, _, err := store.Read(current, readAccess, 0, actual); err != nil {
					return err
				} else if string(content) != string(actual) {
					return fmt.Errorf("object %v has changed", current)
				}
				if _, err := store.Fence([]Fence{{Object: current, Epoch: 2, IsDelete: true}}); err != nil {
					return err
				}
				copy(content[offset:], patch)
				current = next
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	requireContent(t, store, objectA, 0, initial)
	requireConsistentSpaceMap(t, store)
	requireDeletionFreesEverything(t, store)
}
