package namespace

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (f *fixture) createSnapshot(directory object.FileID, name string) Snapshot {
	f.t.Helper()
	snapshot, err := f.BeginSnapshot(Snapshot{Directory: directory, Name: name})
	require.NoError(f.t, err)
	require.NoError(f.t, f.FinishSnapshot(snapshot.ID))
	return snapshot
}

func (f *fixture) requirePath(path string) Inode {
	f.t.Helper()
	inode, err := f.ResolvePath(path)
	require.NoError(f.t, err)
	return inode
}

func (f *fixture) findSnapshotRoot(snapshot Snapshot) object.FileID {
	f.t.Helper()
	listing, err := f.Lookup(superuser, snapshot.Directory, coherence.SnapshotDirectoryName)
	require.NoError(f.t, err)
	root, err := f.Lookup(superuser, listing.ID, snapshot.Name)
	require.NoError(f.t, err)
	return root.ID
}

// readTree returns the inodes at and below root by their paths from it, and checks that lookups agree with listings.
func (f *fixture) readTree(root object.FileID) map[string]Inode {
	const pageLength = 3
	tree := map[string]Inode{"": f.requireInode(root)}
	for _, entry := range f.listDirectory(root, pageLength) {
		found, err := f.Lookup(superuser, root, entry.Name)
		require.NoError(f.t, err)
		require.Equal(f.t, entry.Inode, found)
		require.NotContains(f.t, tree, "/"+entry.Name)
		if tree["/"+entry.Name] = found; found.Type == TypeDirectory {
			require.Equal(f.t, root, found.Parent)
			for path, inode := range f.readTree(found.ID) {
				tree["/"+entry.Name+path] = inode
			}
		}
	}
	return tree
}

func TestSnapshotIsReadOnlyAndHidden(t *testing.T) {
	f := newFixture(t, Config{})
	tree := f.createFile(alice, RootID, "tree", TypeDirectory, 0o755)
	file := f.createFile(alice, tree.ID, "file", TypeRegular, 0o644)
	snapshot := f.createSnapshot(tree.ID, "first")
	listing, root, version := f.requirePath("/tree/.snapshot"), f.requirePath("/tree/.snapshot/first"), f.requirePath("/tree/.snapshot/first/file")
	require.NotEqual(t, file.ID, version.ID)
	require.Equal(t, []object.FileID{tree.ID, listing.ID}, []object.FileID{listing.Parent, root.Parent})
	require.Len(t, f.listDirectory(tree.ID, 10), 1)

	for _, location := range []Location{{root.ID, "file"}, {listing.ID, "first"}, {tree.ID, coherence.SnapshotDirectoryName}} {
		_, _, err := f.Create(superuser, location.Directory, location.Name, CreateRequest{Type: TypeDirectory}, nil)
		require.ErrorIs(t, err, syscall.EROFS)
		_, err = f.Remove(superuser, location.Directory, location.Name, nil)
		require.ErrorIs(t, err, syscall.EROFS)
		_, err = f.Rename(superuser, Location{tree.ID, "file"}, location, nil)
		require.ErrorIs(t, err, syscall.EROFS)
	}
	_, err := f.Link(superuser, version.ID, tree.ID, "link", nil)
	require.ErrorIs(t, err, syscall.EROFS)
	_, err = f.SetAttributes(superuser, version.ID, Attributes{Mode: new(uint32(0))}, nil)
	require.ErrorIs(t, err, syscall.EROFS)

	_, err = f.Remove(superuser, tree.ID, "file", nil)
	require.NoError(t, err)
	_, err = f.Remove(superuser, RootID, "tree", nil)
	require.ErrorIs(t, err, syscall.ENOTEMPTY)
	require.NoError(t, f.DeleteSnapshot(snapshot.ID))
	_, err = f.GetInode(version.ID)
	require.ErrorIs(t, err, syscall.ESTALE)
	_, err = f.ResolvePath("/tree/.snapshot")
	require.ErrorIs(t, err, syscall.ENOENT)
	_, err = f.Remove(superuser, RootID, "tree", nil)
	require.NoError(t, err)
}

func TestInvalidSnapshotsAreRefused(t *testing.T) {
	f := newFixture(t, Config{})
	occupied := f.createFile(alice, RootID, "occupied", TypeDirectory, 0o755)
	file := f.createFile(alice, occupied.ID, coherence.SnapshotDirectoryName, TypeRegular, 0o644)
	root := f.findSnapshotRoot(f.createSnapshot(RootID, "first"))
	for _, request := range []Snapshot{
		{Directory: RootID, Name: "first"}, {Directory: RootID, Name: "a/b"}, {Directory: RootID, Name: ".."}, {Directory: RootID},
		{Directory: occupied.ID, Name: "second"}, {Directory: root, Name: "second"},
	} {
		_, err := f.BeginSnapshot(request)
		require.ErrorIs(t, err, ErrInvalidSnapshot, "%+v", request)
	}
	_, err := f.BeginSnapshot(Snapshot{Directory: file.ID, Name: "second"})
	require.ErrorIs(t, err, syscall.ENOTDIR)
	require.Equal(t, TypeRegular, f.requirePath("/.snapshot/first/occupied/.snapshot").Type)
}

func TestSnapshotKeepsPermissionsAndSubtree(t *testing.T) {
	f := newFixture(t, Config{})
	tree, other := f.createFile(alice, RootID, "tree", TypeDirectory, 0o755), f.createFile(alice, RootID, "other", TypeDirectory, 0o755)
	private := f.createFile(alice, tree.ID, "private", TypeDirectory, 0o700)
	f.createFile(alice, private.ID, "file", TypeRegular, 0o644)
	f.createFile(alice, tree.ID, "sibling", TypeDirectory, 0o755)
	f.createSnapshot(tree.ID, "first")
	f.createSnapshot(tree.ID, "second")
	_, err := f.SetAttributes(alice, private.ID, Attributes{Mode: new(uint32(0o755))}, nil)
	require.NoError(t, err)
	_, err = f.Lookup(bob, f.requirePath("/tree/.snapshot/first/private").ID, "file")
	require.ErrorIs(t, err, syscall.EACCES)

	_, err = f.Rename(alice, Location{tree.ID, "private"}, Location{other.ID, "private"}, nil)
	require.NoError(t, err)
	for root, expected := range map[string]bool{
		"/": true, "/tree": true, "/tree/.snapshot": true, "/tree/.snapshot/first": true, "/tree/.snapshot/first/private": true,
		"/other": false, "/other/private": false, "/tree/.snapshot/second": false, "/tree/.snapshot/first/sibling": false,
	} {
		isInside, err := f.IsInSubtree(f.requirePath("/tree/.snapshot/first/private/file").ID, f.requirePath(root).ID)
		require.NoError(t, err)
		require.Equal(t, expected, isInside, root)
	}
}

func TestDeletionWaitsForSnapshotCreation(t *testing.T) {
	f := newFixture(t, Config{})
	file := f.createFile(alice, RootID, "file", TypeRegular, 0o644)
	snapshot, err := f.BeginSnapshot(Snapshot{Directory: RootID, Name: "first"})
	require.NoError(t, err)
	setSize := func(inode *Inode) error { inode.SetSize(10, 10); return nil }
	_, err = f.Update(file.ID, nil, setSize)
	require.NoError(t, err)
	_, err = f.Remove(alice, RootID, "file", nil)
	require.NoError(t, err)
	isRetained, err := f.RetainOrphan(file.ID)
	require.NoError(t, err)
	require.True(t, isRetained)

	written, err := f.ListWrittenFiles(snapshot.ID)
	require.NoError(t, err)
	require.Equal(t, []object.FileID{file.ID}, written)
	clone, err := f.BeginContentClone(file.ID)
	require.NoError(t, err)
	_, err = f.Update(clone.Target, nil, setSize)
	require.NoError(t, err)
	require.NoError(t, f.FinishContentClone(clone))
	require.NoError(t, f.FinishSnapshot(snapshot.ID))
	require.EqualValues(t, 10, f.requirePath("/.snapshot/first/file").Size)
	path, err := f.FindPath(clone.Target)
	require.NoError(t, err)
	require.Equal(t, "/.snapshot/first/file", path)

	require.Equal(t, []object.FileID{file.ID}, f.TakeDeferredOrphans())
	isRetained, err = f.RetainOrphan(file.ID)
	require.NoError(t, err)
	require.False(t, isRetained)
}

func TestVersionIDRangesWrapAroundExistingSnapshots(t *testing.T) {
	space := versionIDSpace{liveChunks: []uint32{0, 256, 512}, nextChunk: endVersionChunk - 4}
	existing := []*Snapshot{{idRange: versionIDRange{firstVersionChunk + 2, 3}}, {idRange: versionIDRange{firstVersionChunk + 6, 1}}}
	for _, expected := range []uint32{endVersionChunk - 4, firstVersionChunk + 7, firstVersionChunk + 10} {
		allocated, err := space.allocateRange(existing)
		require.NoError(t, err)
		require.Equal(t, versionIDRange{expected, 3}, allocated)
	}
	_, err := space.allocateRange([]*Snapshot{{idRange: versionIDRange{firstVersionChunk + 2, endVersionChunk - firstVersionChunk - 4}}})
	require.ErrorIs(t, err, ErrInvalidSnapshot)
}

// Each worker alternates the name of its one file, and others move its directory across the border of the inner tree.
func TestSnapshotsAreAtomicUnderConcurrentRenames(t *testing.T) {
	const workerCount, snapshotCount = 4, 200
	f := newFixture(t, Config{})
	inner, outer := f.createFile(alice, RootID, "inner", TypeDirectory, 0o755), f.createFile(alice, RootID, "outer", TypeDirectory, 0o755)
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	alternateName := func(from, to Location) {
		workers.Go(func() {
			for ; !isStopped.Load(); from, to = to, from {
				if _, err := f.Rename(alice, from, to, nil); err != nil {
					t.Error(err)
				}
				if rand.N(64) == 0 && f.leader.WaitDurable(t.Context()) != nil {
					return
				}
			}
		})
	}
	for index := range workerCount {
		name := fmt.Sprint(index)
		directory := f.createFile(alice, inner.ID, name, TypeDirectory, 0o755)
		nested := f.createFile(alice, directory.ID, "nested", TypeDirectory, 0o755)
		f.createFile(alice, nested.ID, "a", TypeRegular, 0o644)
		alternateName(Location{nested.ID, "a"}, Location{nested.ID, "b"})
		alternateName(Location{inner.ID, name}, Location{outer.ID, name})
	}
	treeByRoot := map[object.FileID]map[string]Inode{}
	func() {
		defer workers.Wait()
		defer isStopped.Store(true)
		for index := range snapshotCount {
			root := f.findSnapshotRoot(f.createSnapshot([]object.FileID{RootID, inner.ID}[index%2], fmt.Sprint(index)))
			if treeByRoot[root] = f.readTree(root); index%2 == 0 {
				require.Len(t, treeByRoot[root], 3+3*workerCount)
			} else {
				require.Len(t, treeByRoot[root], 1+3*int(treeByRoot[root][""].entryCount), slices.Sorted(maps.Keys(treeByRoot[root])))
			}
		}
	}()
	for root, expected := range treeByRoot {
		require.Equal(t, expected, f.readTree(root))
	}
}
