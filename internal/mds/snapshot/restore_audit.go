package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A restore creates a renamed directory again. The root of an audited tree is moved back instead, before the differences are computed.
// If it cannot leave its quota, or its former name has a directory that must stay, its replacement is audited and the root is retired.

// movedDirectory is a live directory, with its path in the snapshot that is restored.
type movedDirectory struct {
	id   object.FileID
	path string
	// origin is where it was before the restore.
	origin namespace.Location
}

// moveAuditRootsBack returns the number of roots of audited trees that have had another path in the tree. It reports each that it cannot move.
func (r *restoration) moveAuditRootsBack() (movedCount int, _ error) {
	roots, err := r.listMovedRoots()
	if err != nil {
		return 0, err
	}
	// With a temporary name, no root is an ancestor of a path in the snapshot.
	for index, root := range roots {
		location, err := r.Namespace.FindLocation(root.id)
		if err = cmp.Or(err, r.ctx.Err()); err == nil {
			roots[index].origin = location
			err = r.renameToTemporary(location)
		}
		if err != nil {
			return 0, err
		}
	}
	slices.SortFunc(roots, func(a, b movedDirectory) int { return strings.Count(a.path, "/") - strings.Count(b.path, "/") })
	for _, root := range roots {
		r.checkResult(root.path, r.returnAuditRoot(root, roots))
	}
	return len(roots), nil
}

// listMovedRoots also has each live root that the snapshot lacks, but whose retired predecessor it has at another path.
func (r *restoration) listMovedRoots() (roots []movedDirectory, _ error) {
	targetPathByRoot := map[object.FileID]string{}
	for root := range r.Namespace.GetAuditRoots() {
		live, liveErr := r.Namespace.FindLiveAuditRoot(root)
		targetPaths, targetErr := r.Namespace.ListSnapshotPaths(r.target, root)
		if err := cmp.Or(liveErr, targetErr); err != nil {
			return nil, err
		}
		if _, isListed := targetPathByRoot[live]; live != 0 && len(targetPaths) > 0 && (live == root || !isListed) {
			targetPathByRoot[live] = targetPaths[0]
		}
	}
	for root, targetPath := range targetPathByRoot {
		currentPaths, err := r.Namespace.ListSnapshotPaths(r.current, root)
		if err != nil {
			return nil, err
		}
		if len(currentPaths) > 0 && currentPaths[0] != targetPath {
			roots = append(roots, movedDirectory{id: root, path: targetPath})
		}
	}
	return roots, nil
}

// renameToTemporary gives location, if it exists, a name that the snapshot lacks.
func (r *restoration) renameToTemporary(location namespace.Location) error {
	temporary := namespace.Location{Directory: location.Directory, Name: fmt.Sprintf(".mirrorfs-restore-%016x", rand.Uint64())}
	if _, err := r.Namespace.RenameExclusive(superuser, location, temporary, nil); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}

// returnAuditRoot gives the path of root in the snapshot an audited directory, if possible root itself.
func (r *restoration) returnAuditRoot(root movedDirectory, movedRoots []movedDirectory) error {
	source, err := r.Namespace.FindLocation(root.id)
	if err != nil {
		return err
	}
	target, _, err := r.locatePath(root.path)
	var mustStay bool
	if err == nil {
		mustStay, err = r.hasOperatorSettings(target, movedRoots)
	}
	if err == nil && !mustStay {
		if err = r.moveDirectory(root, source, target); err == nil {
			return nil
		}
	}
	// If another root has taken that name, the differences remove the temporary one.
	if _, renameErr := r.Namespace.RenameExclusive(superuser, source, root.origin, nil); !errors.Is(renameErr, syscall.EEXIST) && renameErr != nil {
		return errors.Join(err, renameErr)
	}
	if err != nil && !errors.Is(err, syscall.EXDEV) {
		return err
	}
	successor, err := r.findDirectory(root.path)
	if err == nil {
		r.successorByRoot[root.id] = successor.live
	}
	return err
}

// hasOperatorSettings reports whether the tree at location has a quota, a snapshot or an audited directory other than movedRoots.
func (r *restoration) hasOperatorSettings(location namespace.Location, movedRoots []movedDirectory) (bool, error) {
	tree, err := r.Namespace.Lookup(superuser, location.Directory, location.Name)
	if errors.Is(err, syscall.ENOENT) || err == nil && tree.Type != namespace.TypeDirectory {
		return false, nil
	} else if err != nil {
		return false, err
	}
	directories := maps.Clone(r.Namespace.GetAuditRoots())
	for _, quota := range r.Namespace.ListQuotas() {
		directories[quota.Directory] = true
	}
	for _, snapshot := range r.Namespace.ListSnapshots(namespace.SnapshotReady) {
		directories[snapshot.Directory] = true
	}
	for _, root := range movedRoots {
		delete(directories, root.id)
	}
	for directory := range directories {
		if ancestors, err := r.Namespace.ListAncestors(directory); slices.Contains(ancestors, tree.ID) {
			return true, nil
		} else if err != nil && !errors.Is(err, syscall.ESTALE) {
			return false, err
		}
	}
	return false, nil
}

func (r *restoration) moveDirectory(directory movedDirectory, source, target namespace.Location) error {
	if source.Directory != target.Directory {
		inode, err := r.Namespace.GetInode(directory.id)
		if err != nil {
			return err
		}
		// Its former ancestors may have hidden its newer files. It gets its attributes once those are gone.
		if _, err := r.Namespace.SetAttributes(superuser, directory.id, namespace.Attributes{UID: new(uint32), Mode: new(uint32)}, nil); err != nil {
			return err
		}
		moved := namespace.Location{Directory: target.Directory, Name: source.Name}
		if _, err := r.Namespace.RenameExclusive(superuser, source, moved, nil); err != nil {
			if _, attributeErr := r.Namespace.SetAttributes(superuser, directory.id, namespace.Attributes{UID: &inode.UID, Mode: &inode.Mode}, nil); attributeErr != nil {
				return attributeErr
			}
			return err
		}
		source = moved
	}
	if err := r.renameToTemporary(target); err != nil {
		return err
	}
	_, err := r.Namespace.RenameExclusive(superuser, source, target, nil)
	return err
}

// createIntermediateSnapshot returns a snapshot of the tree after moveAuditRootsBack, which the caller deletes.
func (r *restoration) createIntermediateSnapshot() (namespace.SnapshotID, error) {
	root, err := r.findRoot()
	if err != nil {
		return 0, err
	}
	requestID := rand.Uint64() | 1
	created, err := r.runCreation(namespace.Snapshot{Directory: root.live, Name: fmt.Sprintf("during-restore-%016x", requestID), RequestID: requestID})
	return created.ID, err
}
