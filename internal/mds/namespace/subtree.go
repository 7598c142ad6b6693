package namespace

import (
	"encoding/binary"
	"errors"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ResolveDirectory is ResolvePath for a path that must lead to a directory.
func (n *Namespace) ResolveDirectory(path string) (object.FileID, error) {
	inode, err := n.ResolvePath(path)
	if errors.Is(err, syscall.ELOOP) || err == nil && inode.Type != TypeDirectory {
		return 0, syscall.ENOTDIR
	}
	return inode.ID, err
}

// IsInSubtree reports whether inode id is the directory root or has a name below it. An orphan counts
// as an entry of the directory of its last name. It returns EAGAIN if the file's names keep changing.
func (n *Namespace) IsInSubtree(id, root object.FileID) (bool, error) {
	if IsInSnapshot(id) {
		return n.isSnapshotInSubtree(id, root)
	}
	inode, err := n.GetInode(id)
	if err != nil {
		return false, err
	}
	if isInside, err := n.hasAncestor(&inode, root); isInside || err != nil {
		return isInside, err
	}
	// A concurrent rename within the subtree can hide a name or an ancestor. The result
	// is exact if no directory has moved during it, and the file has lost no name.
	n.directoryMoveMutex.Lock()
	defer n.directoryMoveMutex.Unlock()
	for range maxPathAttempts {
		if isInside, err := n.hasAncestor(&inode, root); isInside || err != nil {
			return isInside, err
		}
		removalCount := inode.NameRemovalCount
		if inode, err = n.GetInode(id); err != nil || inode.NameRemovalCount == removalCount {
			return false, err
		}
	}
	return false, syscall.EAGAIN
}

func (n *Namespace) hasAncestor(inode *Inode, root object.FileID) (bool, error) {
	if inode.ID == root {
		return true, nil
	}
	if isInside, err := n.isDirectoryInSubtree(inode.Parent, root); isInside || err != nil || inode.Type == TypeDirectory {
		return isInside, err
	}
	if inode.LinkCount == 0 {
		record, _, err := n.readOrphanRecord(inode.ID)
		if err != nil || record.directory == 0 {
			return false, err
		}
		return n.isDirectoryInSubtree(record.directory, root)
	}
	var directories []object.FileID
	err := scanFileKeys(n.leader, hardLinkTable, inode.ID, func(suffix []byte) bool {
		directories = append(directories, object.FileID(binary.BigEndian.Uint64(suffix)))
		return true
	})
	for _, directory := range slices.Compact(directories) {
		if isInside, err := n.isDirectoryInSubtree(directory, root); isInside || err != nil {
			return isInside, err
		}
	}
	return false, err
}

// isDirectoryInSubtree is false for 0 and for a directory that no longer exists.
func (n *Namespace) isDirectoryInSubtree(directory, root object.FileID) (bool, error) {
	for directory != root && directory != RootID && directory != 0 {
		inode, err := n.GetInode(directory)
		if errors.Is(err, syscall.ESTALE) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		directory = inode.Parent
	}
	return directory == root, nil
}
