package namespace

import (
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// renameLogLength is the number of renames that can follow a position before it is invalid.
const renameLogLength = 1 << 16

// RenamedFile is a file with the directory into which it was renamed.
type RenamedFile struct {
	ID        object.FileID
	Type      FileType
	directory object.FileID
}

// renameLog holds the latest renames and links of this term. A walk of a tree misses the files that move behind its cursor.
type renameLog struct {
	mutex sync.Mutex
	// ring holds rename number index at index % renameLogLength.
	ring  []RenamedFile
	count uint64
}

func (l *renameLog) addRename(file RenamedFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.ring) < renameLogLength {
		l.ring = append(l.ring, file)
	} else {
		l.ring[l.count%renameLogLength] = file
	}
	l.count++
}

func (l *renameLog) listSince(position uint64) (files []RenamedFile, next uint64, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isComplete = position <= l.count && l.count-position <= renameLogLength
	for ; isComplete && position < l.count; position++ {
		files = append(files, l.ring[position%renameLogLength])
	}
	return files, l.count, isComplete
}

// GetRenamePosition returns the position of the next rename, which is valid in this term.
func (n *Namespace) GetRenamePosition() uint64 {
	n.renames.mutex.Lock()
	defer n.renames.mutex.Unlock()
	return n.renames.count
}

// ListRenamedFiles returns the files that were renamed into or within the tree at root from
// position on, and the next position. Unless isComplete, position is too old and the list is empty.
func (n *Namespace) ListRenamedFiles(root object.FileID, position uint64) (files []RenamedFile, next uint64, isComplete bool, err error) {
	renamed, next, isComplete := n.renames.listSince(position)
	isInTreeByDirectory := map[object.FileID]bool{}
	for _, file := range renamed {
		isInTree, found := isInTreeByDirectory[file.directory]
		if !found {
			n.directoryMoveMutex.Lock()
			ancestors, err := n.ListAncestors(file.directory)
			n.directoryMoveMutex.Unlock()
			if err != nil && !errors.Is(err, syscall.ESTALE) {
				return nil, 0, false, err
			}
			isInTree = slices.Contains(ancestors, root)
			isInTreeByDirectory[file.directory] = isInTree
		}
		if isInTree {
			files = append(files, file)
		}
	}
	return files, next, isComplete, nil
}
