package snapshot

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/linkedpath"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxParallelRestoreCount is the number of files that a restore clones at once.
const maxParallelRestoreCount = 128

var superuser namespace.Credentials

// DiffSnapshots is Namespace.DiffSnapshots. A file that was only opened for writing counts as unchanged.
func (m *Manager) DiffSnapshots(ctx context.Context, oldID, newID namespace.SnapshotID, visit func(*namespace.Difference) error) error {
	return m.Namespace.DiffSnapshots(ctx, namespace.DiffRequest{Old: oldID, New: newID, HaveSameContent: m.haveSameContent, Visit: visit})
}

// haveSameContent reports whether two files are verified, and have equal digests.
func (m *Manager) haveSameContent(first, second object.FileID) bool {
	firstContent, isFirstKnown := m.Layouts.GetVerifiedContent(m.ctx, first)
	secondContent, isSecondKnown := m.Layouts.GetVerifiedContent(m.ctx, second)
	return isFirstKnown && isSecondKnown && firstContent.HasSameContent(secondContent)
}

// restoredDirectory is a live directory, and its counterpart in the snapshot that is restored.
type restoredDirectory struct {
	live, version object.FileID
	path          *linkedpath.Path
}

// removedEntry is a live name that the snapshot lacks.
type removedEntry struct {
	location namespace.Location
	parent   restoredDirectory
}

// restoration is one RestoreSnapshot. It addresses files by their directories' IDs, so no symbolic link can lead it out of its tree.
type restoration struct {
	*Manager
	ctx             context.Context
	current, target namespace.SnapshotID
	reportFailure   func(error)
	clones          errgroup.Group
	// directoryByPath has each directory whose attributes or entries are changed, with its ancestors.
	// Its keys are digests, because the paths of a tree need memory that is quadratic in its depth.
	directoryByPath map[[sha256.Size]byte]restoredDirectory
	// successorByRoot has the audited directory at the path that a root of an audited tree has in the snapshot, if that is another one.
	successorByRoot map[object.FileID]object.FileID
	// wasAuditRoot has the roots of audited trees from before the restore.
	wasAuditRoot map[object.FileID]bool
	// linkedFileByID has the live file that stands for each restored file with several names.
	linkedFileByID map[object.FileID]object.FileID
	// renamedFiles has the object.FileID of each live file that has got a name back.
	renamedFiles sync.Map
	// removedEntries go last, so that a renamed file can first get its old name back.
	removedEntries []removedEntry
	// skippedPrefix starts the paths below the latest directory that is removed or could not be created.
	skippedPrefix string
}

// RestoreSnapshot applies to a live tree the differences from its snapshot current to its snapshot target. Each name changes
// atomically, and the call can be repeated. It continues after a path has failed, and calls reportFailure serially for it.
// No schedule deletes target from then on, until a restore of it has succeeded.
func (m *Manager) RestoreSnapshot(ctx context.Context, current, target namespace.SnapshotID, reportFailure func(error)) (changeCount int, err error) {
	if err := m.Namespace.SetSnapshotPinned(target, true); errors.Is(err, syscall.ENOENT) {
		return 0, syscall.ESTALE
	} else if err != nil {
		return 0, err
	}
	var failureMutex sync.Mutex
	var hasFailed bool
	r := &restoration{
		Manager: m, ctx: ctx, current: current, target: target, directoryByPath: map[[sha256.Size]byte]restoredDirectory{},
		linkedFileByID: map[object.FileID]object.FileID{}, successorByRoot: map[object.FileID]object.FileID{},
		wasAuditRoot: m.Namespace.GetAuditRoots(),
		reportFailure: func(err error) {
			failureMutex.Lock()
			defer failureMutex.Unlock()
			hasFailed = true
			reportFailure(err)
		},
	}
	r.clones.SetLimit(maxParallelRestoreCount)
	defer m.AwaitInvalidations()
	if changeCount, err = r.moveAuditRootsBack(); err != nil {
		return 0, err
	} else if changeCount > 0 {
		if r.current, err = r.createIntermediateSnapshot(); err != nil {
			return 0, err
		}
		defer func() { err = errors.Join(err, m.DeleteSnapshot(r.current)) }()
	}
	err = m.DiffSnapshots(ctx, r.current, target, func(difference *namespace.Difference) error {
		if changeCount++; r.skippedPrefix == "" || !strings.HasPrefix(difference.Path, r.skippedPrefix) {
			r.checkResult(difference.Path, r.applyDifference(difference))
		}
		return m.checkMetadataSpace()
	})
	if err := cmp.Or(err, r.clones.Wait()); err != nil {
		return 0, err
	}
	for _, removed := range r.removedEntries {
		if err := r.removeTree(removed.location); err != nil {
			r.checkResult(removed.parent.path.Join(removed.location.Name).String(), err)
		}
	}
	if ctx.Err() != nil {
		return 0, ctx.Err() // The directories may still have newer files, so they stay restricted.
	}
	for _, directory := range r.directoryByPath {
		if err := m.Namespace.RestoreAttributes(directory.live, directory.version); err != nil {
			r.checkResult(directory.path.String(), err)
		}
	}
	if hasFailed || ctx.Err() != nil {
		return changeCount, ctx.Err()
	}
	if err := m.Namespace.SetSnapshotPinned(target, false); !errors.Is(err, syscall.ENOENT) {
		return changeCount, err
	}
	return changeCount, nil
}

func (r *restoration) checkResult(filePath string, err error) {
	if err != nil && r.ctx.Err() == nil {
		r.reportFailure(fmt.Errorf("cannot restore %q: %w", "."+filePath, err))
	}
}

// locatePath returns the live directory entry for filePath, and its directory.
func (r *restoration) locatePath(filePath string) (namespace.Location, restoredDirectory, error) {
	parentPath, name := path.Split(filePath)
	parent, err := r.findDirectory(strings.TrimSuffix(parentPath, "/"))
	// A substring would keep the whole path in memory.
	return namespace.Location{Directory: parent.live, Name: strings.Clone(name)}, parent, err
}

// findDirectory returns the directory that the target snapshot has at directoryPath. It creates the live one if necessary.
func (r *restoration) findDirectory(directoryPath string) (directory restoredDirectory, err error) {
	digest := sha256.Sum256([]byte(directoryPath))
	if directory, found := r.directoryByPath[digest]; found {
		return directory, nil
	}
	if directoryPath == "" {
		directory, err = r.findRoot()
	} else {
		directory, err = r.restoreDirectory(directoryPath)
	}
	if err == nil {
		err = cmp.Or(r.Namespace.RestrictDirectory(directory.live, directory.version), r.restoreAuditing(directory))
	}
	if err == nil {
		r.directoryByPath[digest] = directory
	}
	return directory, err
}

// restoreAuditing makes directory the root of an audited tree, if it replaces one that could not be moved back.
func (r *restoration) restoreAuditing(directory restoredDirectory) error {
	original := r.Namespace.GetLiveID(directory.version)
	if original == directory.live || !r.wasAuditRoot[original] {
		return nil
	}
	if err := r.Namespace.SetAuditRoot(directory.live, true); err != nil {
		return err
	}
	r.DiscardClientCaches()
	return nil
}

func (r *restoration) findRoot() (root restoredDirectory, err error) {
	snapshots := r.Namespace.ListSnapshots(namespace.SnapshotReady)
	index := slices.IndexFunc(snapshots, func(snapshot namespace.Snapshot) bool { return snapshot.ID == r.target })
	if index < 0 {
		return root, syscall.ESTALE
	}
	root.live, root.path = snapshots[index].Directory, linkedpath.New("")
	root.version, err = r.Namespace.GetVersionID(r.target, root.live)
	return root, err
}

func (r *restoration) restoreDirectory(directoryPath string) (directory restoredDirectory, err error) {
	location, parent, err := r.locatePath(directoryPath)
	name := location.Name
	if err != nil {
		return directory, err
	}
	version, err := r.Namespace.Lookup(superuser, parent.version, name)
	if err != nil {
		return directory, err
	}
	live, err := r.Namespace.Lookup(superuser, parent.live, name)
	if errors.Is(err, syscall.ENOENT) || err == nil && live.Type != namespace.TypeDirectory {
		live.ID, err = r.restoreName(location, version.ID, 0)
	}
	return restoredDirectory{live: live.ID, version: version.ID, path: parent.path.Join(name)}, err
}

func (r *restoration) applyDifference(difference *namespace.Difference) error {
	file := &difference.New
	if file.Type == namespace.TypeDirectory {
		_, err := r.findDirectory(difference.Path)
		if err != nil {
			r.skippedPrefix = difference.Path + "/"
		}
		return err
	}
	r.skippedPrefix = difference.Path + "/"
	location, parent, err := r.locatePath(difference.Path)
	if err == nil && file.ID == 0 {
		r.removedEntries = append(r.removedEntries, removedEntry{location, parent})
		return nil
	}
	if err == nil && difference.Old.Type == namespace.TypeDirectory {
		err = r.removeTree(location)
	}
	if err != nil {
		return err
	}
	version, err := r.Namespace.GetVersionID(r.target, file.ID)
	if err != nil {
		return err
	}
	if linked := r.linkedFileByID[file.ID]; linked != 0 {
		_, orphan, err := r.Namespace.RestoreName(location, version, linked, true)
		r.releaseOrphan(orphan)
		return err
	}
	// A special file has no content that could differ.
	mayReuse := len(difference.OldPaths) > 0 || file.Type != namespace.TypeRegular && file.ID == difference.Old.ID
	if file.LinkCount > 1 {
		r.linkedFileByID[file.ID], err = r.restoreFile(location, file, version, mayReuse)
		return err
	}
	r.clones.Go(func() error {
		_, err := r.restoreFile(location, file, version, mayReuse)
		r.checkResult(difference.Path, err)
		return nil
	})
	return nil
}

// restoreFile makes location refer to the live inode of file if mayReuse and its state allow that, and otherwise to a new copy of version.
func (r *restoration) restoreFile(location namespace.Location, file *namespace.Inode, version object.FileID, mayReuse bool) (_ object.FileID, err error) {
	if mayReuse {
		if mayReuse, err = r.Namespace.CanRestoreInPlace(r.current, r.target, file.ID); err != nil {
			return 0, err
		}
	}
	if mayReuse && (file.Type != namespace.TypeRegular || r.hasContentOf(file.ID, version)) {
		if err := r.reuseFile(location, file, version); !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.EXDEV) {
			return file.ID, err
		}
	}
	if file.Type != namespace.TypeRegular {
		return r.restoreName(location, version, 0)
	}
	var restored object.FileID
	err = r.Layouts.CopySnapshotFile(r.ctx, version, cloneTimeout, func(clone object.FileID) (err error) {
		restored, err = r.restoreName(location, version, clone)
		return err
	})
	return restored, explainCloneError(err)
}

func (r *restoration) reuseFile(location namespace.Location, file *namespace.Inode, version object.FileID) error {
	live, err := r.Namespace.GetInode(file.ID)
	if err != nil {
		return err
	}
	defer r.RecordTakeover(&live, file)()
	previous, _ := r.Namespace.Lookup(superuser, location.Directory, location.Name)
	if _, err = r.restoreName(location, version, file.ID); err == nil && previous.ID != file.ID {
		r.renamedFiles.Store(file.ID, nil)
	}
	return err
}

// hasContentOf reports whether the live file still has the content of version, and no writer.
func (r *restoration) hasContentOf(file, version object.FileID) bool {
	content, err := r.Namespace.ResolveContent(version)
	return err == nil && (content == file || r.haveSameContent(content, file))
}

func (r *restoration) restoreName(location namespace.Location, version, file object.FileID) (object.FileID, error) {
	restored, orphan, err := r.Namespace.RestoreName(location, version, file, false)
	r.releaseOrphan(orphan)
	return restored, err
}

func (r *restoration) releaseOrphan(orphan object.FileID) {
	if orphan != 0 {
		r.ReleaseFile(orphan)
	}
}

// removeTree removes what is at location, if anything.
func (r *restoration) removeTree(location namespace.Location) error {
	inode, err := r.Namespace.Lookup(superuser, location.Directory, location.Name)
	var entries []namespace.Entry
	for cookie, isEnd := uint64(0), inode.Type != namespace.TypeDirectory; err == nil && !isEnd; {
		entries, isEnd, err = r.Namespace.ReadDirectory(superuser, inode.ID, cookie, namespace.MaxPageLength)
		for _, entry := range entries {
			if err := cmp.Or(r.ctx.Err(), r.removeTree(namespace.Location{Directory: inode.ID, Name: entry.Name})); err != nil {
				return err
			}
			cookie = entry.Cookie
		}
	}
	var result namespace.RemoveResult
	if successor := r.successorByRoot[inode.ID]; err == nil && successor != 0 {
		result, err = r.Namespace.RetireAuditRoot(location, inode.ID, successor)
	} else if _, isRenamed := r.renamedFiles.Load(inode.ID); err == nil && isRenamed {
		result, err = r.Namespace.RemoveFormerName(location, inode.ID)
	} else if err == nil {
		result, err = r.Namespace.Remove(superuser, location.Directory, location.Name, nil)
	}
	r.releaseOrphan(result.Orphan)
	switch {
	case errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ESTALE):
		return nil
	case errors.Is(err, syscall.ENOTEMPTY) && len(r.Namespace.ListTreeSnapshots(inode.ID)) > 0:
		return fmt.Errorf("the directory %q has snapshots of its own, so it stays", location.Name)
	case errors.Is(err, syscall.ENOTEMPTY) && r.Namespace.GetAuditRoots()[inode.ID]:
		return fmt.Errorf("the directory %q is the root of an audited tree, so it stays", location.Name)
	}
	return err
}
