package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
)

// The ctime of the destination's root after an update vouches for every file with an earlier ctime. So the update
// ends with a listing, and compares each file whose ctime is neither from before the update nor one that it has seen or caused.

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

// addVersion reports whether the version is new.
func (c *checkedVersions) addVersion(file entry) (isNew bool) {
	_, wasPresent := c.versions.LoadOrStore(getFileVersion(file), nil)
	return !wasPresent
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
	recordFailure := func(err error) {
		// The owner of a copy can lack the rights that its mode gives to others.
		if err != nil && !errors.Is(err, fs.ErrPermission) && ctx.Err() == nil {
			p.hasUncheckedFile.Store(true)
			u.recordAttributeError(ctx, err)
		}
	}
	isComplete := u.summary.ErrorCount == 0
	directories := slices.DeleteFunc(p.listNodes(), func(node *replicaNode) bool { return node.err != nil || !node.source.isDirectory() })
	_ = applyInParallel(ctx, directories, func(node *replicaNode) { // The caller notices the end of ctx.
		source, target := node.source.getLocation(), node.target.getLocation()
		entryCount := 0
		for info, err := range target.FileSystem.ListDirectory(ctx, target.Path) {
			if err != nil {
				recordFailure(err)
				return
			}
			if entryCount++; info.IsDir() || target.FileSystem.GetIdentity(info).ChangeTime < p.VerifiedTime {
				continue
			}
			if file := (entry{Location: target.appendPath("/" + info.Name()), info: info}); u.addVersion(file) {
				recordFailure(p.compareWithSource(ctx, file, source.appendPath("/"+info.Name())))
			}
		}
		if isComplete && entryCount != node.entryCount {
			u.recordError(ctx, fmt.Errorf("%s has changed during the update: it has %d entries, expected %d", target.Path, entryCount, node.entryCount))
		}
	})
}

func (p *ReplicaPlan) compareWithSource(ctx context.Context, target entry, location Location) error {
	source, err := statTarget(ctx, location, false)
	if err != nil {
		return err
	}
	if isEqual, err := p.hasContentOf(ctx, target, source); err != nil || isEqual && hasSizeAndTimeOf(target, source) && hasMetadataOf(ctx, target, source) {
		return err
	}
	return fmt.Errorf("%s has changed during the update, and differs from its source", target.Path)
}
