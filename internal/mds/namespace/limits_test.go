package namespace

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestCookieOfRemovedEntryIsValidAfterRestart(t *testing.T) {
	f := newFixture(t, Config{})
	for i := range 10 {
		f.createFile(alice, RootID, fmt.Sprint(i), TypeFIFO, 0o644)
	}
	entries := f.listDirectory(RootID, 10)
	_, err := f.Remove(alice, RootID, entries[4].Name, nil)
	require.NoError(t, err)
	f.restart()
	remaining, isEnd, err := f.ReadDirectoryInodes(alice, RootID, entries[4].Cookie, 5)
	require.NoError(t, err)
	require.True(t, isEnd)
	require.Equal(t, entries[5:], remaining)
}

func TestFullBucketRefusesName(t *testing.T) {
	f := newFixture(t, Config{})
	f.hashBitCount = 0
	for i := range slotsPerBucket {
		f.createFile(alice, RootID, fmt.Sprint(i), TypeFIFO, 0o644)
	}
	_, _, err := f.Create(alice, RootID, "excess", CreateRequest{Type: TypeFIFO}, nil)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Len(t, f.checkConsistency(), slotsPerBucket)
}

func TestOrphansExistUntilDestroyed(t *testing.T) {
	f := newFixture(t, Config{})
	var expected []object.FileID
	for range orphanPageLength + 1 {
		id := f.createFile(alice, RootID, "file", TypeRegular, 0o644).ID
		require.ErrorIs(t, f.Destroy(id, nil), syscall.EBUSY)
		_, err := f.Remove(alice, RootID, "file", nil)
		require.NoError(t, err)
		expected = append(expected, id)
	}
	f.restart()
	_, err := f.Link(alice, expected[0], RootID, "file", nil)
	require.ErrorIs(t, err, syscall.ENOENT)
	var actual []object.FileID
	require.NoError(t, f.ScanOrphans(func(id object.FileID) bool {
		require.NoError(t, f.Destroy(id, nil))
		require.ErrorIs(t, f.Destroy(id, nil), syscall.ESTALE)
		actual = append(actual, id)
		return true
	}))
	require.Equal(t, expected, actual)
	require.EqualValues(t, 1, f.GetFileCount())
}

func TestHookRunsOnlyForSuccessfulOperation(t *testing.T) {
	f := newFixture(t, Config{})
	var files []object.FileID
	hook := func(batch *metastore.Batch, file object.FileID) {
		files = append(files, file)
		batch.Set([]byte{'z', byte(len(files))}, nil)
	}
	inode, _, err := f.Create(alice, RootID, "a", CreateRequest{Type: TypeRegular}, hook)
	require.NoError(t, err)
	_, err = f.Link(alice, inode.ID, RootID, "a", hook)
	require.ErrorIs(t, err, syscall.EEXIST)
	_, err = f.Rename(alice, Location{RootID, "a"}, Location{RootID, "a"}, hook)
	require.NoError(t, err)
	require.Equal(t, []object.FileID{inode.ID, inode.ID}, files)
	require.Equal(t, 2, f.countKeys('z'))
}

func TestXattrLimitsAndPreconditionsAreEnforced(t *testing.T) {
	f := newFixture(t, Config{})
	file := f.createFile(alice, RootID, "file", TypeRegular, 0o640).ID
	setXattr := func(name string, length int, mode XattrMode) error {
		_, err := f.SetXattr(alice, file, name, make([]byte, length), mode, nil)
		return err
	}
	require.ErrorIs(t, setXattr("0", 0, XattrReplace), syscall.ENODATA)
	require.ErrorIs(t, setXattr("", 0, XattrCreate), syscall.EINVAL)
	require.ErrorIs(t, setXattr("0", MaxXattrValueLength+1, XattrCreate), syscall.E2BIG)
	for i := range MaxXattrCount {
		require.NoError(t, setXattr(fmt.Sprint(i), 0, XattrCreate))
	}
	require.ErrorIs(t, setXattr("0", 0, XattrCreate), syscall.EEXIST)
	require.ErrorIs(t, setXattr("excess", 0, XattrCreate), syscall.ENOSPC)
	for i := range MaxXattrTotalBytes / MaxXattrValueLength {
		require.NoError(t, setXattr(fmt.Sprint(i), MaxXattrValueLength, XattrReplace))
	}
	require.ErrorIs(t, setXattr("100", 1, XattrReplace), syscall.ENOSPC)
	_, err := f.GetXattr(bob, file, "0")
	require.ErrorIs(t, err, syscall.EACCES)
	_, err = f.RemoveXattr(bob, file, "0", nil)
	require.ErrorIs(t, err, syscall.EACCES)
	f.checkConsistency()
}
