package namespace

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// TrashAncestor is a directory above a deleted name. Its mode or ACL may have been all that kept a user from the file.
type TrashAncestor struct {
	ID object.FileID
	acl.File
}

func makeTrashAncestor(directory *Inode) TrashAncestor {
	return TrashAncestor{ID: directory.ID, File: directory.getACLFile()}
}

func codeTrashAncestor(c *xdr.Codec, ancestor *TrashAncestor) {
	xdr.Uint64(c, &ancestor.ID)
	xdr.Uint32(c, &ancestor.Mode)
	xdr.Uint32(c, &ancestor.UID)
	xdr.Uint32(c, &ancestor.GID)
}

// maxAncestorsWithACLs keeps a trash record below metastore.MaxBatchBytes, whatever the ACLs are.
const maxAncestorsWithACLs = 2048

func countAncestorsWithACLs(ancestors []TrashAncestor) (count int) {
	for _, ancestor := range ancestors {
		if !ancestor.ACLs.IsZero() {
			count++
		}
	}
	return count
}

// codeAncestorACLs codes the last field of a trash record. It is absent unless an ancestor has an ACL.
func codeAncestorACLs(c *xdr.Codec, ancestors []TrashAncestor) {
	if c.IsDecoding() && c.HasMoreFields() || countAncestorsWithACLs(ancestors) > 0 {
		for index := range ancestors {
			ancestors[index].ACLs.CodeXDR(c)
		}
	}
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
	access, originalAccess := directory.ACLs.GetAccess(directory.Mode), original.ACLs.GetAccess(original.Mode)
	if !slices.Equal(access, originalAccess) || directory.GID != original.GID {
		allowed &^= originalAccess.GetDeniedModeBits()
	}
	// The group bits apply to other users than before, so they may have only what everyone had.
	if directory.GID != original.GID || access != nil && !slices.Equal(access, originalAccess) {
		common := allowed >> groupShift & allowed & 0o007
		allowed = common<<groupShift | common
	}
	if original.Mode&^directory.Mode&ModeSticky != 0 {
		allowed &^= groupAndOthersWrite
	}
	if directory.Mode&groupAndOthers&^allowed != 0 {
		return fmt.Errorf("a directory with %s exists, which grants more than the original one with %s", directory.formatRights(), original.formatRights())
	}
	return nil
}

func (a TrashAncestor) formatRights() string {
	if access := a.ACLs.GetAccess(a.Mode); access != nil {
		return fmt.Sprintf("mode %04o, group %d and the ACL %s", a.Mode, a.GID, access)
	}
	return fmt.Sprintf("mode %04o and group %d", a.Mode, a.GID)
}
