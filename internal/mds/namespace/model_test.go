package namespace

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxModelFileCount keeps the tree shallow, so that two random locations often interact.
const maxModelFileCount = 60

// modelFile is a file in a simple in-memory tree that serves as the specification.
type modelFile struct {
	id        object.FileID
	fileType  FileType
	nameCount int
	children  map[string]*modelFile
	xattrs    map[string]string
}

func (m *modelFile) contains(other *modelFile) bool {
	for _, child := range m.children {
		if child.contains(other) {
			return true
		}
	}
	return m == other
}

func (m *modelFile) collectPaths(path string, idsByPath map[string]object.FileID) {
	for name, child := range m.children {
		idsByPath[path+"/"+name] = child.id
		child.collectPaths(path+"/"+name, idsByPath)
	}
}

// removeChild returns the ID of the orphan that the removal leaves, or 0.
func (m *modelFile) removeChild(name string) object.FileID {
	child := m.children[name]
	delete(m.children, name)
	if child.nameCount--; child.nameCount == 0 && child.fileType == TypeRegular {
		return child.id
	}
	return 0
}

func (m *modelFile) addChild(name string, child *modelFile) {
	m.children[name] = child
	child.nameCount++
}

// modelTest applies each random operation to both the model and the Namespace.
type modelTest struct {
	*fixture
	random *rand.Rand
	root   *modelFile
}

func (m *modelTest) pickLocation() (directory *modelFile, name string) {
	directory = m.root
	for {
		name = string(rune('a' + m.random.IntN(5)))
		child := directory.children[name]
		if child == nil || child.fileType != TypeDirectory || m.random.IntN(3) == 0 {
			return directory, name
		}
		directory = child
	}
}

// checkError reports whether the operation was expected to succeed.
func (m *modelTest) checkError(expected, actual error) bool {
	require.ErrorIs(m.t, actual, expected)
	return expected == nil
}

func (m *modelTest) runCreate(directory *modelFile, name string) {
	fileType := []FileType{TypeRegular, TypeDirectory, TypeDirectory, TypeSymlink, TypeFIFO}[m.random.IntN(5)]
	before := m.requireInode(directory.id)
	inode, change, err := m.Create(alice, directory.id, name, CreateRequest{Type: fileType, SymlinkTarget: "x"}, nil)
	if directory.children[name] != nil {
		m.checkError(syscall.EEXIST, err)
		require.Equal(m.t, before, m.requireInode(directory.id))
		return
	}
	m.checkError(nil, err)
	after := m.requireInode(directory.id)
	require.Equal(m.t, ChangeInfo{Before: before.Change, After: after.Change}, change)
	require.Greater(m.t, after.ModifyTime, before.ModifyTime)
	directory.addChild(name, &modelFile{
		id: inode.ID, fileType: fileType, children: map[string]*modelFile{}, xattrs: map[string]string{},
	})
}

func (m *modelTest) runLink(file *modelFile) {
	directory, name := m.pickLocation()
	var expected error
	if directory.children[name] != nil {
		expected = syscall.EEXIST
	} else if file.fileType == TypeDirectory {
		expected = syscall.EISDIR
	}
	if _, err := m.Link(alice, file.id, directory.id, name, nil); m.checkError(expected, err) {
		directory.addChild(name, file)
	}
}

func (m *modelTest) runRemove(directory *modelFile, name string) {
	var expected error
	if file := directory.children[name]; file == nil {
		expected = syscall.ENOENT
	} else if len(file.children) > 0 {
		expected = syscall.ENOTEMPTY
	}
	result, err := m.Remove(alice, directory.id, name, nil)
	if m.checkError(expected, err) {
		require.Equal(m.t, directory.removeChild(name), result.Orphan)
	}
}

func (m *modelTest) runRename(directory *modelFile, name string) {
	targetDirectory, targetName := m.pickLocation()
	source, target := directory.children[name], targetDirectory.children[targetName]
	var expected error
	switch {
	case source == nil:
		expected = syscall.ENOENT
	case source.contains(targetDirectory):
		expected = syscall.EINVAL
	case target == nil || target == source:
	case source.fileType == TypeDirectory && target.fileType != TypeDirectory:
		expected = syscall.ENOTDIR
	case source.fileType != TypeDirectory && target.fileType == TypeDirectory:
		expected = syscall.EISDIR
	case len(target.children) > 0:
		expected = syscall.ENOTEMPTY
	}
	result, err := m.Rename(alice, Location{directory.id, name}, Location{targetDirectory.id, targetName}, nil)
	if !m.checkError(expected, err) || source == target {
		return
	}
	var expectedOrphan object.FileID
	if target != nil {
		expectedOrphan = targetDirectory.removeChild(targetName)
	}
	require.Equal(m.t, expectedOrphan, result.Orphan)
	targetDirectory.addChild(targetName, source)
	directory.removeChild(name)
}

func (m *modelTest) runXattrChange(file *modelFile) {
	name, value := fmt.Sprint(m.random.IntN(3)), fmt.Sprint(m.random.Int())
	previous, exists := file.xattrs[name]
	actual, err := m.GetXattr(alice, file.id, name)
	require.Equal(m.t, exists, err == nil)
	require.Equal(m.t, previous, string(actual))
	if exists && m.random.IntN(2) == 0 {
		_, err = m.RemoveXattr(alice, file.id, name, nil)
		delete(file.xattrs, name)
	} else {
		_, err = m.SetXattr(alice, file.id, name, []byte(value), XattrCreateOrReplace, nil)
		file.xattrs[name] = value
	}
	if file.fileType == TypeRegular || file.fileType == TypeDirectory {
		m.checkError(nil, err)
	} else {
		m.checkError(syscall.EPERM, err)
		clear(file.xattrs)
	}
}

func (m *modelTest) runOperation() {
	directory, name := m.pickLocation()
	switch file, choice := directory.children[name], m.random.IntN(12); {
	case choice < 2 && file != nil:
		m.runLink(file)
	case choice < 4 && file != nil:
		m.runXattrChange(file)
	case choice < 6 && m.GetFileCount() < maxModelFileCount:
		m.runCreate(directory, name)
	case choice < 9:
		m.runRemove(directory, name)
	default:
		m.runRename(directory, name)
	}
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		// Odd seeds keep no idle inode in the cache. Seeds 2 and 3 put all names in two buckets.
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			m := modelTest{
				fixture: newFixture(t, Config{CacheCapacity: int(seed % 2)}),
				random:  rand.New(rand.NewPCG(seed, 0)),
				root:    &modelFile{id: RootID, fileType: TypeDirectory, children: map[string]*modelFile{}},
			}
			if seed >= 2 {
				m.hashBitCount = 1
			}
			for round := range 16 {
				for range 250 {
					m.runOperation()
				}
				if round%8 == 7 {
					m.restart()
				}
				expected := map[string]object.FileID{}
				m.root.collectPaths("", expected)
				require.Equal(t, expected, m.checkConsistency())
				require.NoError(t, m.ScanOrphans(func(id object.FileID) bool {
					require.NoError(t, m.Destroy(id, nil))
					return true
				}))
			}
		})
	}
}
