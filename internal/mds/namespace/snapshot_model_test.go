package namespace

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// fileImage is what a client can see of a file, apart from its ID.
type fileImage struct {
	Type                   FileType
	Mode, LinkCount        uint32
	ModifyTime, ChangeTime int64
	Content, Xattrs        string
}

// modelSnapshot is a snapshot with the live tree of its time.
type modelSnapshot struct {
	Snapshot
	imageByPath map[string]fileImage
	inodeByPath map[string]Inode
}

// snapshotModel applies random operations, and stands in for the data servers.
type snapshotModel struct {
	*fixture
	random        *rand.Rand
	contentByFile map[object.FileID]string
	snapshots     []modelSnapshot
}

func (m *snapshotModel) readImages(root object.FileID) map[string]fileImage {
	imageByPath := map[string]fileImage{}
	for path, inode := range m.readTree(root) {
		image := fileImage{Type: inode.Type, Mode: inode.Mode, LinkCount: inode.LinkCount, ModifyTime: inode.ModifyTime, ChangeTime: inode.ChangeTime}
		names, err := m.ListXattrs(inode.ID)
		require.NoError(m.t, err)
		for _, name := range names {
			value, err := m.GetXattr(superuser, inode.ID, name)
			require.NoError(m.t, err)
			image.Xattrs += name + "=" + string(value) + " "
		}
		switch inode.Type {
		case TypeSymlink:
			image.Content, err = m.ReadSymlink(inode.ID)
		case TypeRegular:
			var content object.FileID
			content, err = m.ResolveContent(inode.ID)
			image.Content = m.contentByFile[m.requireInode(content).ID]
		}
		require.NoError(m.t, err)
		imageByPath[path] = image
	}
	return imageByPath
}

func (m *snapshotModel) deleteFile(file object.FileID) {
	isRetained, err := m.RetainOrphan(file)
	if require.NoError(m.t, err); !isRetained {
		require.NoError(m.t, m.Destroy(file, nil))
	}
}

// writeFile changes no attribute, as a write that is not committed yet.
func (m *snapshotModel) writeFile(file object.FileID, content string) {
	isShared, err := m.IsContentShared(file)
	if require.NoError(m.t, err); isShared {
		clone, err := m.BeginContentClone(file)
		require.NoError(m.t, err)
		m.contentByFile[clone.Target] = m.contentByFile[file]
		require.NoError(m.t, m.FinishContentClone(clone))
	}
	m.contentByFile[file] = content
}

func (m *snapshotModel) deleteSnapshot(index int) {
	require.NoError(m.t, m.DeleteSnapshot(m.snapshots[index].ID))
	m.snapshots = slices.Delete(m.snapshots, index, index+1)
}

func (m *snapshotModel) collectSnapshots() {
	for _, snapshot := range m.ListSnapshots(SnapshotDeleting) {
		require.NoError(m.t, m.CollectSnapshot(m.t.Context(), snapshot, m.deleteFile))
	}
}

// applyOperation ignores the errors of the changes, because most random ones are invalid.
func (m *snapshotModel) applyOperation(step int) {
	tree, value := m.readTree(RootID), fmt.Sprint(step)
	paths := slices.Sorted(maps.Keys(tree))
	file := tree[paths[m.random.IntN(len(paths))]]
	paths = slices.DeleteFunc(paths, func(path string) bool { return tree[path].Type != TypeDirectory })
	chooseLocation := func() Location {
		return Location{tree[paths[m.random.IntN(len(paths))]].ID, fmt.Sprint("name", m.random.IntN(4))}
	}
	location := chooseLocation()
	existing, _ := m.findLink(file.ID)
	var orphan object.FileID
	switch m.random.IntN(16) {
	case 0, 1, 2, 3:
		fileType := []FileType{TypeRegular, TypeRegular, TypeDirectory, TypeSymlink}[m.random.IntN(4)]
		if created, _, err := m.Create(superuser, location.Directory, location.Name, CreateRequest{Type: fileType, SymlinkTarget: value}, nil); err == nil {
			m.contentByFile[created.ID] = value
		}
	case 4:
		_, _ = m.Link(superuser, file.ID, location.Directory, location.Name, nil)
	case 5, 6:
		result, _ := m.Remove(superuser, existing.Directory, existing.Name, nil)
		orphan = result.Orphan
	case 7, 8, 9:
		result, _ := m.Rename(superuser, existing, location, nil)
		orphan = result.Orphan
	case 10:
		_, _ = m.SetXattr(superuser, file.ID, location.Name, []byte(value), XattrCreateOrReplace, nil)
	case 11, 12:
		if file.Type == TypeRegular {
			m.writeFile(file.ID, value)
		}
	case 13:
		m.snapshots = append(m.snapshots, modelSnapshot{m.createSnapshot(location.Directory, value), m.readImages(location.Directory), m.readTree(location.Directory)})
	case 14:
		orphan = m.changeTrash(location)
	case 15:
		if len(m.snapshots) > 4 {
			m.deleteSnapshot(m.random.IntN(len(m.snapshots)))
		}
		if m.random.IntN(2) == 0 {
			m.collectSnapshots()
		}
	}
	if orphan != 0 {
		m.deleteFile(orphan)
	}
}

func (m *snapshotModel) changeTrash(target Location) (orphan object.FileID) {
	entries, err := m.ListTrash("/", TrashKey{}, 100)
	require.NoError(m.t, err)
	for _, entry := range entries {
		if m.random.IntN(3) == 0 {
			_ = m.RestoreTrashEntry(entry.TrashKey, TrashRestoration{Target: target})
		} else if orphan, _ = m.PurgeTrashEntry(&entry); orphan != 0 {
			break
		}
	}
	return orphan
}

func (m *snapshotModel) checkDiff(before, after modelSnapshot) {
	var expected, actual []string
	paths := maps.Clone(after.imageByPath)
	maps.Copy(paths, before.imageByPath)
	for path := range paths {
		if before.imageByPath[path] != after.imageByPath[path] || before.inodeByPath[path].ID != after.inodeByPath[path].ID {
			expected = append(expected, path)
		}
	}
	slices.Sort(expected)
	require.NoError(m.t, m.DiffSnapshots(m.t.Context(), DiffRequest{
		Old: before.ID, New: after.ID, HaveSameContent: func(_, _ object.FileID) bool { return false },
		Visit: func(difference *Difference) error {
			actual = append(actual, difference.Path)
			require.Equal(m.t, before.inodeByPath[difference.Path].ID, difference.Old.ID)
			require.Equal(m.t, after.inodeByPath[difference.Path].ID, difference.New.ID)
			var oldPaths []string
			for path, inode := range before.inodeByPath {
				hasSameContent := inode.Type == TypeRegular && before.imageByPath[path].Content == after.imageByPath[difference.Path].Content
				isLinkedSpecialFile := inode.Type != TypeRegular && inode.Type != TypeDirectory && difference.New.LinkCount > 1
				if inode.ID == difference.New.ID && (hasSameContent || isLinkedSpecialFile) {
					oldPaths = append(oldPaths, path)
				}
			}
			require.ElementsMatch(m.t, oldPaths, difference.OldPaths)
			return nil
		},
	}))
	require.Equal(m.t, expected, actual)
}

func (m *snapshotModel) checkSnapshots() {
	for _, snapshot := range m.snapshots {
		require.Equal(m.t, snapshot.imageByPath, m.readImages(m.findSnapshotRoot(snapshot.Snapshot)))
		m.checkDiff(modelSnapshot{}, snapshot)
		for _, other := range m.snapshots {
			if other.Directory == snapshot.Directory {
				m.checkDiff(other, snapshot)
			}
		}
	}
}

func TestSnapshotsMatchTheTreesOfTheirTime(t *testing.T) {
	const seedCount, stepCount = 4, 500
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := snapshotModel{fixture: newFixture(t, Config{CacheCapacity: 256}), random: rand.New(rand.NewPCG(seed, 0)), contentByFile: map[object.FileID]string{}}
			if seed%2 == 0 {
				m.hashBitCount = 1
				require.NoError(t, m.SetRetention(RootID, time.Hour))
			}
			for step := range stepCount {
				if m.applyOperation(step); step%200 == 199 {
					m.restart()
				}
				if step%20 == 19 {
					m.checkSnapshots()
				}
			}
			require.NotZero(t, m.countKeys(historyIndexTable))
			for len(m.snapshots) > 0 {
				m.deleteSnapshot(m.random.IntN(len(m.snapshots)))
				m.collectSnapshots()
				m.checkSnapshots()
			}
			for _, table := range []byte{inodeVersionTable, removedEntryTable, removedLinkTable, contentTable, historyIndexTable} {
				require.Zero(t, m.countKeys(table), "table %c", table)
			}
			require.NoError(t, m.FilterTrash(t.Context(), func(*TrashEntry) bool { return false }))
			require.NoError(t, m.ScanOrphans(func(file object.FileID) bool { m.deleteFile(file); return true }))
			isNamed := map[object.FileID]bool{}
			for _, inode := range m.readTree(RootID) {
				isNamed[inode.ID] = true
			}
			require.Len(t, isNamed, m.countKeys(inodeTable))
		})
	}
}
