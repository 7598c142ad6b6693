package namespace

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrashListingPagesThroughOneTree(t *testing.T) {
	f := newFixture(t, Config{})
	require.NoError(t, f.SetRetention(RootID, time.Hour))
	for _, name := range []string{"tree", "tree.old", "tree", "trees"} {
		directory := f.createFile(alice, RootID, name, TypeDirectory, 0o755)
		f.createFile(alice, directory.ID, "file", TypeRegular, 0o644)
		_, fileErr := f.Remove(alice, directory.ID, "file", nil)
		_, directoryErr := f.Remove(alice, RootID, name, nil)
		require.NoError(t, errors.Join(fileErr, directoryErr))
		f.restart()
	}
	var paths []string
	for after := (TrashKey{}); ; {
		page, err := f.ListTrash("/tree", after, 1)
		require.NoError(t, err)
		if len(page) == 0 {
			break
		}
		after = page[0].TrashKey
		paths = append(paths, after.Path)
	}
	require.Equal(t, []string{"/tree", "/tree", "/tree/file", "/tree/file"}, paths)
}

func TestOnlyOneOfConcurrentRestoreAndPurgeSucceeds(t *testing.T) {
	f := newFixture(t, Config{})
	require.NoError(t, f.SetRetention(RootID, time.Hour))
	for index := range 300 {
		name := fmt.Sprint(index)
		f.createFile(alice, RootID, name, []FileType{TypeRegular, TypeDirectory, TypeSymlink}[index%3], 0o644)
		_, err := f.Remove(alice, RootID, name, nil)
		require.NoError(t, err)
		entries, err := f.ListTrash("/", TrashKey{}, 2)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		var restoreErr, purgeErr error
		var tasks sync.WaitGroup
		tasks.Go(func() {
			restoreErr = f.RestoreTrashEntry(entries[0].TrashKey, TrashRestoration{Target: Location{RootID, name}})
		})
		tasks.Go(func() { _, purgeErr = f.PurgeTrashEntry(&entries[0]) })
		tasks.Wait()
		require.ElementsMatch(t, []error{nil, ErrNotInTrash}, []error{restoreErr, purgeErr})
	}
	f.restart()
	f.checkConsistency()
	remaining, err := f.ListOldestTrash(0, 1)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestEntryOfEarlierReleaseIsNotCheckedAgainstDirectoryOfOtherLink(t *testing.T) {
	f := newFixture(t, Config{})
	require.NoError(t, f.SetRetention(RootID, time.Hour))
	private := f.createFile(alice, RootID, "private", TypeDirectory, 0o700)
	public := f.createFile(alice, RootID, "public", TypeDirectory, 0o755)
	file := f.createFile(alice, private.ID, "file", TypeRegular, 0o644)
	_, err := f.Link(alice, file.ID, public.ID, "file", nil)
	require.NoError(t, err)
	linkedInode := f.requireInode(file.ID)
	_, err = f.Remove(alice, public.ID, "file", nil)
	require.NoError(t, err)
	entries, err := f.ListTrash("/", TrashKey{}, 1)
	require.NoError(t, err)
	entry := entries[0]
	require.Equal(t, public.ID, entry.getParentID())

	// Release 573aadc stored the inode unchanged.
	entry.Inode = linkedInode
	rewrite, err := f.beginTransaction(0, file.ID)
	require.NoError(t, err)
	rewrite.setRecord(makeTrashKey(entry.TrashKey), (*trashRecord)(&entry))
	rewrite.commit(nil, file.ID)
	rewrite.release()
	f.restart()
	require.NoError(t, f.RestoreTrashEntry(entry.TrashKey, TrashRestoration{Target: Location{public.ID, "file"}, RequiresSameOwner: true}))
}

func TestRestoreChecksAncestorsThatHaveLeftTheTrash(t *testing.T) {
	for _, test := range []struct {
		originalMode, substituteMode uint32
		isRestored                   bool
	}{{0o700, 0o755, false}, {0o755, 0o750, true}, {0o1777, 0o777, false}, {0o1777, 0o755, true}} {
		f := newFixture(t, Config{})
		createTree := func(mode uint32) (outer, inner Inode) {
			outer = f.createFile(alice, RootID, "outer", TypeDirectory, mode)
			return outer, f.createFile(alice, outer.ID, "inner", TypeDirectory, 0o755)
		}
		outer, inner := createTree(test.originalMode)
		f.createFile(alice, inner.ID, "file", TypeRegular, 0o644)
		require.NoError(t, f.SetRetention(RootID, time.Hour))
		for _, location := range []Location{{inner.ID, "file"}, {outer.ID, "inner"}, {RootID, "outer"}} {
			_, err := f.Remove(alice, location.Directory, location.Name, nil)
			require.NoError(t, err)
		}
		require.NoError(t, f.FilterTrash(t.Context(), func(entry *TrashEntry) bool { return entry.Inode.Type == TypeRegular }))
		f.restart()
		entries, err := f.ListTrash("/", TrashKey{}, 1)
		require.NoError(t, err)
		_, inner = createTree(test.substituteMode)
		err = f.RestoreTrashEntry(entries[0].TrashKey, TrashRestoration{Target: Location{inner.ID, "file"}, RequiresSameOwner: true})
		if test.isRestored {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "grants more than the original one")
		}
	}
}

func TestTombstoneIsListedSeparatelyUntilItsEntryWouldExpire(t *testing.T) {
	var skippedTime time.Duration
	f := newFixture(t, Config{ReadClock: func() time.Time { return time.Now().Add(skippedTime) }})
	require.NoError(t, f.SetRetention(RootID, time.Hour))
	file := f.createFile(alice, RootID, "file", TypeRegular, 0o644)
	for range 2 {
		_, err := f.Remove(alice, RootID, "file", nil)
		require.NoError(t, err)
		entries, err := f.ListTrash("/", TrashKey{}, 2)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.NoError(t, f.RestoreTrashEntry(entries[0].TrashKey, TrashRestoration{Target: Location{RootID, "file"}}))
		f.restart()
	}
	var after TrashKey
	for range 2 {
		page, err := f.ListTombstones("/", after, 1)
		require.NoError(t, err)
		require.Len(t, page, 1)
		after = page[0].TrashKey
		require.Equal(t, "/file", after.Path)
	}

	keys, err := f.ListExpiredTrash(f.Now(), 3)
	require.NoError(t, err)
	require.Empty(t, keys)
	skippedTime = time.Hour + time.Second
	keys, err = f.ListExpiredTrash(f.Now(), 3)
	require.NoError(t, err)
	require.Len(t, keys, 2)
	for _, key := range keys {
		tombstone, err := f.GetTrashEntry(key)
		require.NoError(t, err)
		orphan, err := f.PurgeTrashEntry(&tombstone)
		require.NoError(t, err)
		require.Zero(t, orphan)
	}
	remaining, err := f.ListTombstones("/", TrashKey{}, 1)
	require.NoError(t, err)
	require.Empty(t, remaining)
	keys, err = f.ListExpiredTrash(f.Now(), 1)
	require.NoError(t, err)
	require.Empty(t, keys)
	require.Zero(t, f.requireInode(file.ID).trashCount)
	f.checkConsistency()
}

func TestConcurrentRestoresCreateOneSuccessor(t *testing.T) {
	f := newFixture(t, Config{})
	require.NoError(t, f.SetRetention(RootID, time.Hour))
	for index := range 1000 {
		names := []string{fmt.Sprint("first", index), fmt.Sprint("second", index)}
		fifo := f.createFile(alice, RootID, names[0], TypeFIFO, 0o644)
		_, linkErr := f.Link(alice, fifo.ID, RootID, names[1], nil)
		_, firstErr := f.Remove(alice, RootID, names[0], nil)
		_, secondErr := f.Remove(alice, RootID, names[1], nil)
		entries, listErr := f.ListTrash("/", TrashKey{}, 2)
		require.NoError(t, errors.Join(linkErr, firstErr, secondErr, listErr))
		restoreErrors := make([]error, len(entries))
		var tasks sync.WaitGroup
		for entryIndex, entry := range entries {
			tasks.Go(func() {
				restoreErrors[entryIndex] = f.RestoreTrashEntry(entry.TrashKey, TrashRestoration{Target: Location{RootID, names[entryIndex]}})
			})
		}
		tasks.Wait()
		require.NoError(t, errors.Join(restoreErrors...))
		restored, err := f.ResolvePath("/" + names[0])
		require.NoError(t, err)
		require.EqualValues(t, 2, restored.LinkCount)
	}
}

func TestRestoreLinksToLatestSuccessorWhoseRecordExpires(t *testing.T) {
	var skippedTime time.Duration
	f := newFixture(t, Config{ReadClock: func() time.Time { return time.Now().Add(skippedTime) }})
	require.NoError(t, f.SetRetention(RootID, time.Hour))
	fifo := f.createFile(alice, RootID, "first", TypeFIFO, 0o644)
	removeName := func(name string) {
		_, err := f.Remove(alice, RootID, name, nil)
		require.NoError(t, err)
	}
	restoreName := func(name string) {
		entries, err := f.ListTrash("/"+name, TrashKey{}, 1)
		require.NoError(t, err)
		require.NoError(t, f.RestoreTrashEntry(entries[0].TrashKey, TrashRestoration{Target: Location{RootID, name}}))
		f.restart()
	}
	_, err := f.Link(alice, fifo.ID, RootID, "second", nil)
	require.NoError(t, err)
	removeName("first")
	removeName("second")
	restoreName("second")
	removeName("second")
	restoreName("first")
	restoreName("second")
	restored, err := f.ResolvePath("/first")
	require.NoError(t, err)
	require.EqualValues(t, 2, restored.LinkCount)

	skippedTime = time.Hour + time.Second
	keys, err := f.ListExpiredTrash(f.Now(), 10)
	require.NoError(t, err)
	require.Len(t, keys, 5, "3 tombstones and 2 successor records")
	for _, key := range keys {
		record, err := f.GetTrashEntry(key)
		require.NoError(t, err)
		_, err = f.PurgeTrashEntry(&record)
		require.NoError(t, err)
	}
	latestID, err := f.findLatestSuccessor(fifo.ID)
	require.NoError(t, err)
	require.Equal(t, fifo.ID, latestID)
	require.Equal(t, restored, f.requireInode(restored.ID))
	f.checkConsistency()
}

func TestDeletionsOfAPathStayInOrderAfterAStepOfTheClock(t *testing.T) {
	wallTime := time.Unix(1_800_000_000, 0)
	f := newFixture(t, Config{ReadClock: func() time.Time { return wallTime }})
	require.NoError(t, f.SetRetention(RootID, time.Hour))
	for index, step := range []time.Duration{0, -time.Minute, -time.Minute, 365 * 24 * time.Hour, -365 * 24 * time.Hour, 0, time.Second} {
		if wallTime = wallTime.Add(step); index%2 == 0 {
			f.restart()
		}
		file := f.createFile(alice, RootID, "file", TypeRegular, 0o644)
		_, err := f.Remove(alice, RootID, "file", nil)
		require.NoError(t, err)
		entries, err := f.ListTrash("/file", TrashKey{}, 100)
		require.NoError(t, err)
		require.Len(t, entries, index+1)
		require.Equal(t, file.ID, entries[0].Inode.ID, "newest entry after step %d", index)
	}
}
