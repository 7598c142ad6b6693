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
