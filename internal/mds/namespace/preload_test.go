package namespace

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func createPreloadFiles(f *fixture) (ids []object.FileID) {
	for name := range strings.SplitSeq("abcdefgh", "") {
		ids = append(ids, f.createFile(alice, RootID, name, TypeRegular, 0o644).ID)
	}
	return ids
}

func TestPreloadCachesTheInodesThatExist(t *testing.T) {
	f := newFixture(t, Config{})
	ids := createPreloadFiles(f)
	expected, absentID := f.requireInode(ids[0]), ids[len(ids)-1]+1
	f.restart()
	require.NoError(t, f.PreloadInodes(append(ids, absentID)))
	actual, found := f.cache.copyIdleInode(ids[0], false)
	require.True(t, found)
	require.Equal(t, expected, actual)
	_, err := f.GetInode(absentID)
	require.ErrorIs(t, err, syscall.ESTALE)
}

func TestPreloadLosesNoConcurrentUpdate(t *testing.T) {
	const updateCount = 500
	// The cache keeps no idle inode, so every preload competes with a load.
	f := newFixture(t, Config{CacheCapacity: 1})
	ids := createPreloadFiles(f)
	var tasks errgroup.Group
	repeat := func(task func() error) {
		tasks.Go(func() (err error) {
			for count := 0; count < updateCount && err == nil; count++ {
				err = task()
			}
			return err
		})
	}
	repeat(func() error { return f.PreloadInodes(ids) })
	for _, id := range ids {
		repeat(func() error {
			_, err := f.Update(id, nil, func(inode *Inode) error { inode.Size++; return nil })
			return err
		})
	}
	require.NoError(t, tasks.Wait())
	for _, id := range ids {
		require.EqualValues(t, updateCount, f.requireInode(id).Size)
	}
}
