package namespace

import (
	"encoding/binary"
	"slices"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxPathAttempts limits how often FindPath rereads links that concurrent renames invalidate.
const maxPathAttempts = 16

// ResolvePath returns the inode at filePath, relative to the root. It checks no permission and
// follows no symbolic link, so ".." after one gives ENOTDIR.
func (n *Namespace) ResolvePath(filePath string) (Inode, error) {
	var ancestors []Inode
	inode, err := n.GetInode(RootID)
	for name := range strings.SplitSeq(filePath, "/") {
		switch {
		case err != nil, name == "", name == ".":
		case name == ".." && inode.Type != TypeDirectory:
			return Inode{}, syscall.ENOTDIR
		case name == "..":
			if last := len(ancestors) - 1; last >= 0 {
				inode, ancestors = ancestors[last], ancestors[:last]
			}
		default:
			ancestors = append(ancestors, inode)
			inode, err = n.Lookup(Credentials{}, inode.ID, name)
		}
	}
	return inode, err
}

// FindPath returns one absolute path of inode id, or ENOENT for an orphan. That of a content file is in a snapshot. If the file is being
// renamed, the path can be out of date or the error EAGAIN.
func (n *Namespace) FindPath(id object.FileID) (string, error) {
	// The lock prevents a cycle in the chain of parents as this walk sees it.
	n.directoryMoveMutex.Lock()
	defer n.directoryMoveMutex.Unlock()
	if inode, err := n.GetInode(id); err == nil && inode.IsSnapshotContent() {
		return n.findHeldPath(inode.history.contentOwner, inode.history.formerHolders)
	}
	return n.buildPath(id)
}

// buildPath is FindPath without the lock, so a concurrent move can combine old and new ancestors.
func (n *Namespace) buildPath(id object.FileID) (string, error) {
	var names []string
	for id != RootID {
		link, err := n.findLink(id)
		if err != nil {
			return "", err
		}
		names, id = append(names, link.Name), link.Directory
	}
	slices.Reverse(names)
	return "/" + strings.Join(names, "/"), nil
}

// findLink returns one of the names of inode id.
func (n *Namespace) findLink(id object.FileID) (Location, error) {
	for range maxPathAttempts {
		inode, err := n.GetInode(id)
		if err != nil {
			return Location{}, err
		}
		if inode.LinkCount == 0 {
			return Location{}, syscall.ENOENT
		}
		directory, cookie := inode.Parent, inode.cookie
		if directory == 0 {
			err := scanFileKeys(n.leader, hardLinkTable, id, func(suffix []byte) bool {
				directory, cookie = object.FileID(binary.BigEndian.Uint64(suffix)), binary.BigEndian.Uint64(suffix[8:])
				return false
			})
			if err != nil {
				return Location{}, err
			}
		}
		nameHash, _ := splitCookie(cookie)
		candidates, err := n.readBucket(directory, nameHash)
		if err != nil {
			return Location{}, err
		}
		for _, entry := range candidates.entries {
			if entry.ID == id {
				return Location{Directory: directory, Name: entry.Name}, nil
			}
		}
	}
	return Location{}, syscall.EAGAIN
}
