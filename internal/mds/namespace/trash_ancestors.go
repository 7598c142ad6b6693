package namespace

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// TrashAncestor is a directory above a deleted name. Its mode may have been all that kept a user from the file.
type TrashAncestor struct {
	ID             object.FileID
	Mode, UID, GID uint32
}

func makeTrashAncestor(directory *Inode) TrashAncestor {
	return TrashAncestor{ID: directory.ID, Mode: directory.Mode, UID: directory.UID, GID: directory.GID}
}

func codeTrashAncestor(c *xdr.Codec, ancestor *TrashAncestor) {
	xdr.Uint64(c, &ancestor.ID)
	xdr.Uint32(c, &ancestor.Mode)
	xdr.Uint32(c, &ancestor.UID)
	xdr.Uint32(c, &ancestor.GID)
}

// listTrashAncestors returns the directory id and those above it, without the root. With an error, it returns those that it has read.
func (n *Namespace) listTrashAncestors(id object.FileID) (ancestors []TrashAncestor, err error) {
	for id != 0 && id != RootID {
		directory, err := n.GetInode(id)
		if err != nil {
			return ancestors, err
		}
		ancestors, id = append(ancestors, makeTrashAncestor(&directory)), directory.Parent
	}
	return ancestors, nil
}

// checkAncestors applies checkSubstitute to each directory from id upwards that has taken the path of an ancestor of entry.
// An ancestor that has been moved counts both as it was at the deletion and as it is now.
func (n *Namespace) checkAncestors(entry *TrashEntry, id object.FileID) error {
	substitutes, err := n.listTrashAncestors(id)
	if err != nil {
		return err
	}
	moved, err := n.listTrashAncestors(entry.getParentID())
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return err
	}
	for _, originals := range [][]TrashAncestor{entry.Ancestors, moved} {
		for index := range min(len(originals), len(substitutes)) {
			if originals[index].ID == substitutes[index].ID {
				break
			}
			origin, err := n.GetTrashOrigin(substitutes[index].ID)
			if err == nil && !slices.Contains(origin.listIDs(), originals[index].ID) {
				err = checkSubstitute(substitutes[index], originals[index])
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkSubstitute returns an error if anyone has more rights in directory than in original.
func checkSubstitute(directory, original TrashAncestor) error {
	if directory.UID != original.UID {
		return fmt.Errorf("a directory of user %d exists, and the original one belonged to user %d", directory.UID, original.UID)
	}
	const groupAndOthers, groupAndOthersWrite, groupShift = 0o077, 0o022, 3
	allowed := original.Mode
	if directory.GID != original.GID {
		common := original.Mode >> groupShift & original.Mode & 0o007
		allowed = common<<groupShift | common
	}
	if original.Mode&^directory.Mode&ModeSticky != 0 {
		allowed &^= groupAndOthersWrite
	}
	if directory.Mode&groupAndOthers&^allowed != 0 {
		return fmt.Errorf("a directory with mode %04o and group %d exists, which grants more than the original one with mode %04o and group %d",
			directory.Mode, directory.GID, original.Mode, original.GID)
	}
	return nil
}
