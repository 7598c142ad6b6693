package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestInodeThatIsOnlyReadStaysCached(t *testing.T) {
	const capacity, readID = 4 * cacheShardCount, 1
	var cache inodeCache
	cache.initialize(capacity)
	for id := object.FileID(readID); id < 10*capacity; id++ {
		node := cache.pin(id, false)
		node.exists = true
		cache.unpin(node)
		_, found := cache.copyIdleInode(readID, true)
		require.True(t, found, "after inode %d", id)
	}
	_, found := cache.copyIdleInode(readID+1, false)
	require.False(t, found)
}

func TestOnlyTheFirstClaimOfAnInodeOfThisTermSucceeds(t *testing.T) {
	f := newFixture(t, Config{})
	old := f.createFile(alice, RootID, "old", TypeRegular, 0o644).ID
	f.restart()
	f.requireInode(old)
	require.False(t, f.ClaimNewInode(old))
	created := f.createFile(alice, RootID, "new", TypeRegular, 0o644).ID
	require.True(t, f.ClaimNewInode(created))
	require.False(t, f.ClaimNewInode(created))
}

func TestSharedDirectoryIsReadAfterItsChange(t *testing.T) {
	f := newFixture(t, Config{})
	for range 3 {
		f.requireInode(RootID)
	}
	before := f.cache.findSharedDirectory(RootID)
	require.NotNil(t, before)
	f.createFile(alice, RootID, "file", TypeRegular, 0o644)
	require.Equal(t, before.Change+1, f.requireInode(RootID).Change)
}
