package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
)

// The ctime of the destination's root after an update vouches for every file with an earlier ctime. So a listing precedes each
// checkpoint and the end of the update, and compares each file whose ctime is neither from before the update nor one that it has seen or caused.

// fileVersion is a file of the destination with one of its ctimes.
type fileVersion struct {
	inodeKey
	changeTime int64
}

// checkedVersions is the set of the versions that an update has inspected or written. It is safe for concurrent use.
type checkedVersions struct{ versions sync.Map }

func getFileVersion(file entry) fileVersion {
	return fileVersion{file.getInodeKey(), file.getIdentity().ChangeTime}
}

func (c *checkedVersions) addVersion(file entry) { c.versions.Store(getFileVersion(file), nil) }

func (c *checkedVersions) hasVersion(file entry) bool {
	_, isPresent := c.versions.Load(getFileVersion(file))
	return isPresent
}

// checkExisting precedes the first change of f.existing, which hides whether someone else has changed it since the plan.
func (f *replicaFile) checkExisting(ctx context.Context) {
	current, err := statEntry(ctx, f.existing.target.getLocation(), false)
	f.isSuspect = err != nil || getFileVersion(current) != getFileVersion(f.existing.target.getStatus())
}

// replicateAndRecord is replicateFile, and adds the resulting version unless someone else may have changed the file.
func (u *replicaUpdate) replicateAndRecord(ctx context.Context, file *replicaFile) {
	if file.existing != nil && !file.isRenamed() {
		if !file.existing.needsAttributes() && !slices.ContainsFunc(file.names, func(name *replicaNode) bool { return !file.isLinked(name) }) {
			return
		}
		file.checkExisting(ctx)
	}
	if u.replicateFile(ctx, file); file.isSuspect {
		return
	}
	if written, err := statEntry(ctx, file.names[0].target.getLocation(), false); err == nil {
		u.addVersion(written)
	}
}

// HasUncheckedFile reports whether Apply has found a change by someone else, or could not exclude one. Its checkpoints are then invalid.
func (p *ReplicaPlan) HasUncheckedFile() bool { return p.hasUncheckedFile.Load() }

func (p *ReplicaPlan) findConcurrentChanges(ctx context.Context, u *replicaUpdate) {
	isComplete := u.summary.ErrorCount == 0
	_ = applyInParallel(ctx, p.listDirectories(), func(node *replicaNode) { // The caller notices the end of ctx.
		entryCount, isListed := p.checkDirectory(ctx, u, node, func(entry) bool { return false }, func(err error) {
			if ctx.Err() == nil {
				p.hasUncheckedFile.Store(true)
				u.recordAttributeError(ctx, err)
			}
		})
		if isListed && isComplete && entryCount != node.entryCount {
			u.recordError(ctx, fmt.Errorf("%s has changed during the update: it has %d entries, expected %d", node.target.getLocation().Path, entryCount, node.entryCount))
		}
	})
}

// verifyCheckpoint gives the destination's root a new ctime, and returns it if that is a valid Replica.VerifiedTime. It runs beside the update of the files.
func (p *ReplicaPlan) verifyCheckpoint(ctx context.Context, u *replicaUpdate) (verifiedTime int64, err error) {
	root, err := statEntry(ctx, p.Destination, false)
	if err != nil {
		return 0, err
	}
	if err := root.FileSystem.SetAttributes(ctx, root.Path, Permissions{Mode: root.info.Mode()}, Times{Modify: root.info.ModTime()}); err != nil {
		return 0, err
	}
	if verifiedTime, err = root.FileSystem.GetChangeTime(ctx, root.Path, false); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return verifiedTime, applyInParallel(ctx, p.listDirectories(), func(node *replicaNode) {
		// The next update compares a file with a later ctime, and removes a temporary file that the source lacks.
		p.checkDirectory(ctx, u, node, func(file entry) bool {
			if file.getIdentity().ChangeTime >= verifiedTime {
				return true
			} else if !strings.HasPrefix(file.info.Name(), temporaryPrefix) {
				return p.equalsEarlierState(ctx, u, file, node.source.path.Join(file.info.Name()).String())
			}
			source, err := statTarget(ctx, node.source.getLocation().appendPath("/"+file.info.Name()), false)
			return err == nil && source.info == nil
		}, cancel)
	})
}

// equalsEarlierState recognizes an outdated file whose ctime the update has changed through another of its names.
// The next update replaces it, so it permits a checkpoint, but it is no checked version for the last listing.
func (p *ReplicaPlan) equalsEarlierState(ctx context.Context, u *replicaUpdate, file entry, filePath string) bool {
	if change := p.ChangeByPath[ComputePathDigest([]byte(filePath))]; change == nil {
		return false
	} else if !u.outdatedVersions.hasVersion(file) && !slices.ContainsFunc(change.OutdatedStates, func(index int) bool {
		return p.compareWithSource(ctx, file, p.States[index].appendPath(filePath)) == nil
	}) {
		return false
	}
	u.outdatedVersions.addVersion(file)
	return true
}

// listDirectories returns the directories that the source and the destination both have, once the update has created them.
func (p *ReplicaPlan) listDirectories() []*replicaNode {
	return slices.DeleteFunc(p.listNodes(), func(node *replicaNode) bool { return node.err != nil || !node.source.isDirectory() })
}

// checkDirectory lists the target of node, and compares each file with an unchecked version, unless isSkipped accepts it.
// If another directory has taken that path, no version counts as checked. reportFailure receives each difference and each error.
func (p *ReplicaPlan) checkDirectory(ctx context.Context, u *replicaUpdate, node *replicaNode, isSkipped func(file entry) bool, reportFailure func(error)) (entryCount int, isListed bool) {
	recordFailure := func(err error) {
		// The owner of a copy can lack the rights that its mode gives to others.
		if !errors.Is(err, fs.ErrPermission) {
			reportFailure(err)
		}
	}
	source := node.source.getLocation()
	target, err := statEntry(ctx, node.target.getLocation(), false)
	if err != nil {
		recordFailure(err)
		return 0, false
	}
	isReplaced := target.getInodeKey() != node.directoryKey
	for info, err := range target.FileSystem.ListDirectory(ctx, target.Path) {
		if err != nil {
			recordFailure(err)
			return entryCount, false
		}
		entryCount++
		file := entry{Location: target.appendPath("/" + info.Name()), info: info}
		if info.IsDir() || !isReplaced && (file.getIdentity().ChangeTime < p.VerifiedTime || u.hasVersion(file)) || isSkipped(file) {
			continue
		}
		if err := p.compareWithSource(ctx, file, source.appendPath("/"+info.Name())); err != nil {
			recordFailure(err)
		} else {
			u.addVersion(file)
		}
	}
	return entryCount, true
}

func (p *ReplicaPlan) compareWithSource(ctx context.Context, target entry, location Location) error {
	source, err := statTarget(ctx, location, false)
	if err != nil {
		return err
	}
	if isEqual, err := p.hasContentOf(ctx, target, source); err != nil || isEqual && (hasSizeAndTimeOf(target, source) || hasClampedTimeOf(target, source)) && hasMetadataOf(ctx, target, source) {
		return err
	}
	return fmt.Errorf("%s has changed during the update, and differs from its source", target.Path)
}
