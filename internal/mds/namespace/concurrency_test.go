package namespace

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func runInParallel(workerCount int, work func(workerIndex int)) {
	var workers sync.WaitGroup
	for i := range workerCount {
		workers.Go(func() { work(i) })
	}
	workers.Wait()
}

// repeatUntilStopped calls work with increasing indexes in another goroutine.
func repeatUntilStopped(work func(index int)) (stop func()) {
	var isStopped atomic.Bool
	var worker sync.WaitGroup
	worker.Go(func() {
		for i := 0; !isStopped.Load(); i++ {
			work(i)
		}
	})
	return func() {
		isStopped.Store(true)
		worker.Wait()
	}
}

func TestConcurrentOperationsKeepTreeConsistent(t *testing.T) {
	f := newFixture(t, Config{CacheCapacity: cacheShardCount})
	var directoryBudget atomic.Int32
	directoryBudget.Store(100)
	runInParallel(8, func(workerIndex int) {
		random := rand.New(rand.NewPCG(uint64(workerIndex), 0))
		pickLocation := func() (Location, object.FileID) {
			for directory := RootID; ; {
				location := Location{directory, fmt.Sprint(random.IntN(3))}
				inode, _ := f.Lookup(alice, directory, location.Name)
				if inode.Type != TypeDirectory || random.IntN(3) == 0 {
					return location, inode.ID
				}
				directory = inode.ID
			}
		}
		for range 3000 {
			source, file := pickLocation()
			target, _ := pickLocation()
			var err error
			switch random.IntN(9) {
			case 0, 1:
				// The limit on directories bounds the depth, and so the time of checkConsistency.
				request := CreateRequest{Type: TypeRegular}
				if random.IntN(2) == 0 && directoryBudget.Add(-1) >= 0 {
					request.Type = TypeDirectory
				}
				_, _, err = f.Create(alice, source.Directory, source.Name, request, nil)
			case 2, 3:
				_, err = f.Remove(alice, source.Directory, source.Name, nil)
			case 4:
				_, err = f.Link(alice, file, target.Directory, target.Name, nil)
			case 5:
				_, _, err = f.ReadDirectoryInodes(alice, source.Directory, 0, 2)
			case 6:
				if _, err = f.FindPath(file); errors.Is(err, syscall.ENOENT) {
					err = f.Destroy(file, nil)
				}
			default:
				_, err = f.Rename(alice, source, target, nil)
			}
			_, isErrno := errors.AsType[syscall.Errno](err)
			assert.True(t, err == nil || isErrno, "worker %d: %v", workerIndex, err)
		}
	})
	expected := f.checkConsistency()
	f.restart()
	require.Equal(t, expected, f.checkConsistency())
}

func TestConcurrentDirectoryMovesCannotFormLoop(t *testing.T) {
	f := newFixture(t, Config{})
	// The two moves share no inode, so only the check of the ancestors can order them.
	var parents, innermost [2]object.FileID
	for i := range parents {
		parents[i] = f.createFile(alice, RootID, fmt.Sprint(i), TypeDirectory, 0o755).ID
		innermost[i] = parents[i]
		for range 20 {
			innermost[i] = f.createFile(alice, innermost[i], "child", TypeDirectory, 0o755).ID
		}
	}
	var movedCount atomic.Int32
	runInParallel(2, func(i int) {
		original, moved := Location{parents[i], "child"}, Location{innermost[1-i], "moved"}
		for range 2000 {
			if _, err := f.Rename(alice, original, moved, nil); err != nil {
				assert.ErrorIs(t, err, syscall.EINVAL)
				continue
			}
			assert.EqualValues(t, 1, movedCount.Add(1), "each directory is inside the other")
			movedCount.Add(-1)
			_, err := f.Rename(alice, moved, original, nil)
			assert.NoError(t, err)
		}
	})
	f.checkConsistency()
}

func TestConcurrentCreatesOfOneNameHaveOneSuccess(t *testing.T) {
	f := newFixture(t, Config{})
	const nameCount = 500
	var successCount atomic.Int32
	runInParallel(8, func(int) {
		for i := range nameCount {
			if _, _, err := f.Create(alice, RootID, fmt.Sprint(i), CreateRequest{Type: TypeRegular}, nil); err == nil {
				successCount.Add(1)
			} else {
				assert.ErrorIs(t, err, syscall.EEXIST)
			}
		}
	})
	require.EqualValues(t, nameCount, successCount.Load())
	f.checkConsistency()
}

func TestConcurrentUpdatesAreNotLostOnEviction(t *testing.T) {
	f := newFixture(t, Config{CacheCapacity: 1})
	file := f.createFile(alice, RootID, "file", TypeRegular, 0o644)
	runInParallel(4, func(int) {
		for range 2000 {
			_, err := f.Update(file.ID, nil, func(inode *Inode) error { inode.Size++; return nil })
			assert.NoError(t, err)
		}
	})
	require.EqualValues(t, 8000, f.requireInode(file.ID).Size)
}

func TestReplacedNameIsNeverAbsent(t *testing.T) {
	f := newFixture(t, Config{})
	f.createFile(alice, RootID, "result", TypeFIFO, 0o644)
	defer repeatUntilStopped(func(int) {
		inode, err := f.Lookup(alice, RootID, "result")
		assert.NoError(t, err)
		assert.EqualValues(t, 1, inode.LinkCount)
		entries, _, err := f.ReadDirectoryInodes(alice, RootID, 0, 2)
		assert.NoError(t, err)
		assert.True(t, slices.ContainsFunc(entries, func(entry EntryWithInode) bool { return entry.Name == "result" }))
	})()
	for i := range 5000 {
		f.createFile(alice, RootID, "temporary", []FileType{TypeFIFO, TypeRegular}[i%2], 0o644)
		_, err := f.Rename(alice, Location{RootID, "temporary"}, Location{RootID, "result"}, nil)
		require.NoError(t, err)
	}
}

func TestListingIsCompleteWithoutDuplicatesWhileDirectoryChanges(t *testing.T) {
	const stableCount, cacheCapacity = 5000, 4 * cacheShardCount
	f := newFixture(t, Config{CacheCapacity: cacheCapacity})
	for i := range stableCount {
		f.createFile(alice, RootID, fmt.Sprint("stable-", i), TypeRegular, 0o644)
	}
	stop := repeatUntilStopped(func(i int) {
		name := fmt.Sprint("transient-", i%200)
		_, _, err := f.Create(alice, RootID, name, CreateRequest{Type: TypeFIFO}, nil)
		if errors.Is(err, syscall.EEXIST) {
			_, err = f.Remove(alice, RootID, name, nil)
		}
		assert.NoError(t, err)
	})
	entries := f.listDirectory(RootID, 100)
	stop()
	seenNames, regularCount := map[string]bool{}, 0
	for _, entry := range entries {
		require.False(t, seenNames[entry.Name], "duplicate name %q", entry.Name)
		if seenNames[entry.Name] = true; entry.Type == TypeRegular {
			regularCount++
		}
	}
	require.Equal(t, stableCount, regularCount)
	f.checkCacheSize(cacheCapacity)
}
