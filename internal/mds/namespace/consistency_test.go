package namespace

import (
	"math"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// listDirectory returns all entries of directory, read pageLength at a time.
func (f *fixture) listDirectory(directory object.FileID, pageLength int) []EntryWithInode {
	var all []EntryWithInode
	for cookie := uint64(0); ; {
		page, isEnd, err := f.ReadDirectoryInodes(superuser, directory, cookie, pageLength)
		require.NoError(f.t, err)
		if all = append(all, page...); isEnd {
			return all
		}
		cookie = page[len(page)-1].Cookie
	}
}

func (f *fixture) countKeys(table byte) (count int) {
	require.NoError(f.t, f.leader.Scan([]byte{table}, []byte{table + 1}, func(_, _ []byte) bool {
		count++
		return true
	}))
	return count
}

// checkConsistency verifies the invariants of an idle namespace, including that every stored record
// belongs to a reachable inode or an orphan. It returns the ID at each path.
func (f *fixture) checkConsistency() map[string]object.FileID {
	idsByPath := map[string]object.FileID{}
	nameCountsByID := map[object.FileID]uint32{RootID: 0}
	bucketKeys := map[string]bool{}
	var visit func(path string, directory Inode)
	visit = func(path string, directory Inode) {
		entries, linkCount := f.listDirectory(directory.ID, 3), uint32(2)
		for _, entry := range entries {
			require.Equal(f.t, f.requireInode(entry.ID), entry.Inode)
			require.Equal(f.t, entry.Inode.Type, entry.Type)
			idsByPath[path+"/"+entry.Name] = entry.ID
			nameCountsByID[entry.ID]++
			bucketKeys[string(makeBucketKey(directory.ID, f.hashName(entry.Name)))] = true
			if entry.Type == TypeDirectory {
				require.Equal(f.t, directory.ID, entry.Inode.Parent)
				linkCount++
				visit(path+"/"+entry.Name, entry.Inode)
			}
		}
		require.EqualValues(f.t, len(entries), directory.entryCount, "entry count of %q", path)
		require.Equal(f.t, linkCount, directory.LinkCount, "link count of %q", path)
	}
	visit("", f.requireInode(RootID))

	expectedCounts := map[byte]int{bucketTable: len(bucketKeys)}
	require.NoError(f.t, f.ScanOrphans(func(id object.FileID) bool {
		require.NotContains(f.t, nameCountsByID, id)
		nameCountsByID[id] = 0
		expectedCounts[orphanTable]++
		return true
	}))
	for id, nameCount := range nameCountsByID {
		inode := f.requireInode(id)
		expectedCounts[inodeTable]++
		expectedCounts[xattrTable] += int(inode.xattrCount)
		if inode.Type == TypeSymlink {
			expectedCounts[symlinkTable]++
		}
		if inode.Type != TypeDirectory {
			require.Equal(f.t, nameCount, inode.LinkCount, "link count of inode %d", id)
			expectedCounts[hardLinkTable] += int(nameCount) - int(min(inode.Parent, 1))
		}
		if nameCount > 0 {
			path, err := f.FindPath(id)
			require.NoError(f.t, err)
			require.Equal(f.t, id, idsByPath[path], "path %q", path)
		}
	}
	for _, table := range []byte{inodeTable, bucketTable, xattrTable, orphanTable, symlinkTable, hardLinkTable} {
		require.Equal(f.t, expectedCounts[table], f.countKeys(table), "key count of table %c", table)
	}
	require.EqualValues(f.t, len(nameCountsByID), f.GetFileCount())
	f.checkQuotaUsage(nameCountsByID)
	f.checkCacheSize(math.MaxInt)
	return idsByPath
}

// checkCacheSize verifies that no node is pinned and that at most limit nodes are cached.
func (f *fixture) checkCacheSize(limit int) {
	nodeCount := 0
	for i := range f.cache.shards {
		shard := &f.cache.shards[i]
		require.Len(f.t, shard.nodesByID, shard.idleCount)
		nodeCount += shard.idleCount
	}
	require.LessOrEqual(f.t, nodeCount, limit)
}
