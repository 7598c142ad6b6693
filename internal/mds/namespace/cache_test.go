package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

func TestInodeThatIsOnlyReadStaysCached(t *testing.T) {
	const capacity, readID = 4 * cacheShardCount, 1
	var cache inodeCache
	cache.initialize(capacity)
	for id := object.FileID(readID); id < 10*capacity; id++ {
		node := cache.pin(id)
		node.exists = true
		cache.unpin(node)
		_, found := cache.copyIdleInode(readID, true)
		require.True(t, found, "after inode %d", id)
	}
	_, found := cache.copyIdleInode(readID+1, false)
	require.False(t, found)
}
