package journalstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

var readAccess = fencing.Access{Mode: fencing.Read, Epoch: 1 << 60}

func openStore(t *testing.T, fileSystem vfs.FS) *Store {
	t.Helper()
	store, err := Open(Config{
		FileSystem: fileSystem, Directory: "/store", CapacityBytes: 1 << 30,
		JournalBytes: 2 << 20, DirectAppendBytes: 64 << 10, CheckpointConcurrency: 2,
	})
	require.NoError(t, err)
	return store
}

type modelObject struct {
	state   fencing.State
	content []byte
}

func readObject(t *testing.T, store *Store, id object.ID) modelObject {
	t.Helper()
	actual := modelObject{state: store.getObject(id).state}
	actual.content = make([]byte, actual.state.Length)
	if actual.state.Presence != fencing.Deleted {
		_, err := store.Read(id, readAccess, 0, actual.content)
		require.NoError(t, err)
	}
	return actual
}

func (m modelObject) isEqual(other modelObject) bool {
	return m.state == other.state && bytes.Equal(m.content, other.content)
}

// applyRandomChange changes the store, and returns the changed model and whether the store synced.
func applyRandomChange(t *testing.T, random *rand.Rand, store *Store, id object.ID, m modelObject) (modelObject, bool) {
	epoch := m.state.MinimumEpoch + 1
	switch choice := random.IntN(100); {
	case choice < 1:
		require.NoError(t, store.Delete(id, epoch))
		return modelObject{state: m.state.ApplyDelete(epoch)}, true
	case choice < 10:
		cutLength := random.Uint64N(m.state.Length + 1)
		require.NoError(t, store.Fence(id, epoch, cutLength))
		require.ErrorIs(t, store.Write(id, fencing.Access{Mode: fencing.Write, Epoch: epoch - 1}, 0, []byte{1}), fencing.ErrFenced)
		return modelObject{m.state.ApplyFence(epoch, cutLength), m.content[:cutLength]}, true
	}
	offset := []uint64{countBlocks(m.state.Length) * blockSize, m.state.Length, random.Uint64N(1300 << 10)}[random.IntN(3)]
	data := make([]byte, []int{blockSize, 64 << 10, 1 + random.IntN(128<<10)}[random.IntN(3)])
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(data)
	require.NoError(t, store.Write(id, fencing.Access{Mode: fencing.Write, Epoch: epoch}, offset, data))
	next := modelObject{state: m.state.ApplyWrite(epoch, offset+uint64(len(data)))}
	next.content = make([]byte, next.state.Length)
	copy(next.content, m.content)
	copy(next.content[offset:], data)
	if random.IntN(3) > 0 {
		return next, false
	}
	require.NoError(t, store.Sync())
	return next, true
}

// The power fails before a random file operation, those of checkpoints included.
// Each object must then equal its last synced version, or a later one.
func TestCrashKeepsEverySyncedChange(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, crashRandom := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
			disk := vfs.NewCrashableMem()
			versionsByID := map[object.ID][]modelObject{}
			ids := []object.ID{{File: 1}, {File: 2}, {File: 3}, {File: 4}}
			for range 10 {
				var mutex sync.Mutex
				var crashed *vfs.MemFS
				remainingCount := 1 << 30
				store := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
					mutex.Lock()
					defer mutex.Unlock()
					if remainingCount--; remainingCount == 0 {
						crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashRandom.IntN(3), RNG: crashRandom})
					}
					return nil
				})))
				for id, versions := range versionsByID {
					actual := readObject(t, store, id)
					require.True(t, slices.ContainsFunc(versions, actual.isEqual), "object %v recovered as %+v", id, actual.state)
					versionsByID[id] = []modelObject{actual}
				}
				mutex.Lock()
				remainingCount = 1 + random.IntN(800)
				mutex.Unlock()
				for hasCrashed := false; !hasCrashed; {
					id := &ids[random.IntN(len(ids))]
					if versions := versionsByID[*id]; versions != nil && versions[len(versions)-1].state.Presence == fencing.Deleted {
						id.Serial++
					}
					if versionsByID[*id] == nil {
						versionsByID[*id] = []modelObject{{}}
					}
					next, isSynced := applyRandomChange(t, random, store, *id, versionsByID[*id][len(versionsByID[*id])-1])
					require.True(t, next.isEqual(readObject(t, store, *id)), "object %v differs from the model", *id)
					versionsByID[*id] = append(versionsByID[*id], next)
					mutex.Lock()
					hasCrashed = crashed != nil
					mutex.Unlock()
					for other, versions := range versionsByID {
						if isSynced && !hasCrashed {
							versionsByID[other] = versions[len(versions)-1:]
						}
					}
				}
				require.NoError(t, store.Close())
				disk = crashed
			}
		})
	}
}

func TestReadDetectsDamagedBlock(t *testing.T) {
	disk, id := vfs.NewMem(), object.ID{File: 1}
	store := openStore(t, disk)
	defer store.Close()
	data := make([]byte, 64<<10)
	require.NoError(t, store.Write(id, fencing.Access{Mode: fencing.Write, Epoch: 1}, 0, data))
	require.NoError(t, store.modifyFile(store.getObject(id), func(file vfs.File) error {
		_, err := file.WriteAt([]byte{1}, getBlockOffset(3))
		return err
	}))
	_, err := store.Read(id, readAccess, 0, data)
	require.ErrorIs(t, err, ErrDamaged)
}
