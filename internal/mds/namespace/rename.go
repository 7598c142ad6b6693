package namespace

import (
	"errors"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RenameResult is the outcome of Rename.
type RenameResult struct {
	// Moved and Replaced are the files that have lost the source and the target name.
	Moved, Replaced TypedID
	// Source and Target describe the two directories.
	Source, Target ChangeInfo
	// Orphan is the replaced regular file if it lost its last link, or 0. It exists until Destroy.
	Orphan object.FileID
}

// ErrTypeMismatch means that the file to remove lacks the expected type, or that exactly one of the
// two files of a rename is a directory. The error of a rename also wraps ENOTDIR or EISDIR.
var ErrTypeMismatch = errors.New("the target has an incompatible type")

// errAncestorsRequired means that a rename moves a directory to another parent.
var errAncestorsRequired = errors.New("rename requires the ancestors of the target directory")

// Rename atomically moves the file at source to target and replaces any file there. It does nothing
// if both names refer to one file.
func (n *Namespace) Rename(caller Credentials, source, target Location, hook BatchHook) (RenameResult, error) {
	return n.moveEntry(caller, source, target, replaceClosedFile, 0, hook)
}

// RenameExclusive is Rename, but returns EEXIST if target exists, even as a name of the same file.
func (n *Namespace) RenameExclusive(caller Credentials, source, target Location, hook BatchHook) (RenameResult, error) {
	return n.moveEntry(caller, source, target, replaceNothing, 0, hook)
}

// RenameOverOpenFile is Rename for a target that is open, and that therefore frees no space in its quota yet.
func (n *Namespace) RenameOverOpenFile(caller Credentials, source, target Location, hook BatchHook) (RenameResult, error) {
	return n.moveEntry(caller, source, target, replaceOpenFile, 0, hook)
}

// ErrOtherDirectory means that a name does not lead to the directory that the caller expects.
var ErrOtherDirectory = errors.New("the name no longer leads to the expected directory")

// RenameOverDirectory is Rename that fails with ErrOtherDirectory unless target is expected.
func (n *Namespace) RenameOverDirectory(caller Credentials, source, target Location, expected object.FileID, hook BatchHook) (RenameResult, error) {
	return n.moveEntry(caller, source, target, replaceClosedFile, expected, hook)
}

// renameMode is what a rename may find at its target.
type renameMode int

const (
	replaceClosedFile renameMode = iota
	replaceOpenFile
	replaceNothing
)

// moveEntry replaces only expectedTarget, unless that is 0.
func (n *Namespace) moveEntry(caller Credentials, source, target Location, mode renameMode, expectedTarget object.FileID, hook BatchHook) (RenameResult, error) {
	result, err := n.tryRename(caller, source, target, mode, expectedTarget, nil, nil, hook)
	if !errors.Is(err, errAncestorsRequired) {
		return result, err
	}
	n.directoryMoveMutex.Lock()
	defer n.directoryMoveMutex.Unlock()
	ancestors, err := n.ListAncestors(target.Directory)
	if err != nil {
		return RenameResult{}, err
	}
	formerAncestors, err := n.ListAncestors(source.Directory)
	if err != nil {
		return RenameResult{}, err
	}
	defer n.recordDirectoryMove(slices.Concat(ancestors, formerAncestors))
	// Both lists end with the common ancestors.
	for _, ancestor := range slices.Backward(ancestors) {
		if lastIndex := len(formerAncestors) - 1; lastIndex >= 0 && formerAncestors[lastIndex] == ancestor {
			formerAncestors = formerAncestors[:lastIndex]
		}
	}
	return n.tryRename(caller, source, target, mode, expectedTarget, ancestors, formerAncestors, hook)
}

// ListAncestors returns directory and all directories above it. The result is exact only under directoryMoveMutex.
func (n *Namespace) ListAncestors(directory object.FileID) ([]object.FileID, error) {
	ancestors := []object.FileID{directory}
	for directory != RootID {
		inode, err := n.GetInode(directory)
		if err != nil {
			return nil, err
		}
		directory = inode.Parent
		ancestors = append(ancestors, directory)
	}
	return ancestors, nil
}

// tryRename returns errAncestorsRequired if it needs targetAncestors and that is nil. A moved directory leaves the subtrees of formerAncestors.
func (n *Namespace) tryRename(
	caller Credentials, from, to Location, mode renameMode, expectedTarget object.FileID, targetAncestors, formerAncestors []object.FileID, hook BatchHook,
) (result RenameResult, err error) {
	destination, err := n.findTrashDestination(to)
	if err != nil {
		return RenameResult{}, err
	}
	source, target := resolution{Location: from}, resolution{Location: to}
	t, err := n.lockLocations(caller, 0, 0, &source, &target)
	if err != nil {
		return RenameResult{}, err
	}
	defer t.release()
	if source.file == nil {
		return RenameResult{}, syscall.ENOENT
	}
	if expectedTarget != 0 && target.fileID != expectedTarget {
		return RenameResult{}, ErrOtherDirectory
	}
	if mode == replaceNothing && target.file != nil {
		return RenameResult{}, syscall.EEXIST
	}
	if source.fileID == target.fileID {
		t.commit(hook, source.fileID)
		return RenameResult{
			Source: ChangeInfo{Before: source.directory.Change, After: source.directory.Change},
			Target: ChangeInfo{Before: target.directory.Change, After: target.directory.Change},
		}, nil
	}
	if err := checkRename(caller, &source, &target, targetAncestors); err != nil {
		return RenameResult{}, err
	}
	if err := t.moveCharge(&source, &target, targetAncestors, mode); err != nil {
		return RenameResult{}, err
	}
	if source.Directory == target.Directory && source.bucket.nameHash == target.bucket.nameHash {
		target.bucket = source.bucket
	}
	now := n.Now()
	if target.file != nil {
		if err := t.addTrashEntry(destination, &target, caller, now); err != nil {
			return RenameResult{}, err
		}
		if result.Orphan, err = t.decrementLinkCount(target.file, target.Directory, now); err != nil {
			return RenameResult{}, err
		}
	}
	t.removeEntry(&source)
	if err := t.setEntry(&target, source.file, now); err != nil {
		return RenameResult{}, err
	}
	result.Source, result.Target = t.writeDirectory(&source, now), t.writeDirectory(&target, now)
	result.Moved, result.Replaced = source.getTypedID(), target.getTypedID()
	if source.file.Type == TypeDirectory {
		if source.Directory != target.Directory {
			source.file.MoveTime = now
		}
		for _, directory := range append(formerAncestors, source.fileID) {
			t.changedSubjects = append(t.changedSubjects, coherence.NewBoundarySubject(directory))
		}
	}
	// A walk that sees the result finds this record afterwards.
	n.renames.addRename(RenamedFile{ID: source.fileID, Type: source.file.Type, directory: target.Directory})
	t.commit(hook, source.fileID)
	return result, nil
}

func checkRename(caller Credentials, source, target *resolution, targetAncestors []object.FileID) error {
	isDirectory := source.file.Type == TypeDirectory
	changesParent := isDirectory && source.Directory != target.Directory
	if changesParent && targetAncestors == nil {
		return errAncestorsRequired
	}
	if changesParent && slices.Contains(targetAncestors, source.fileID) {
		return syscall.EINVAL
	}
	if err := caller.checkUnlink(source.directory, source.file); err != nil {
		return err
	}
	if err := caller.CheckPermission(target.directory, permissionChangeEntries); err != nil {
		return err
	}
	if target.file != nil {
		switch err := caller.checkUnlink(target.directory, target.file); {
		case err != nil:
			return err
		case isDirectory && target.file.Type != TypeDirectory:
			return errors.Join(ErrTypeMismatch, syscall.ENOTDIR)
		case !isDirectory && target.file.Type == TypeDirectory:
			return errors.Join(ErrTypeMismatch, syscall.EISDIR)
		}
	}
	if changesParent {
		// The move changes the directory's ".." entry.
		return caller.CheckPermission(source.file, PermissionWrite)
	}
	return nil
}
