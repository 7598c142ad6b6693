package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	ownerPermissions = 0o700
	// checkpointInterval bounds the work whose files the run after a killed one reads again.
	checkpointInterval = 10 * time.Second
	// checkpointIntervalFactor is the minimum ratio of an interval to the duration of the preceding checkpoint, which lists the destination.
	checkpointIntervalFactor = 10
)

// replicaUpdate is the state of one Apply.
type replicaUpdate struct {
	*copier
	// hasUnknownAttributes means that only its ctime may show that a target differs from its source.
	hasUnknownAttributes atomic.Bool
	checkedVersions
	// outdatedVersions has the results of equalsEarlierState.
	outdatedVersions checkedVersions
}

// Apply makes the destination equal to the source, durably. As Copy does, it continues after a path has failed, and counts that in the Summary.
// reportSkip receives the devices and sockets, which it omits. Until the result is complete, saveCheckpoint is
// called from time to time with a valid Replica.VerifiedTime. Until its last call, the source is in use.
func (p *ReplicaPlan) Apply(ctx context.Context, options Options, reportSkip func(path string), saveCheckpoint func(verifiedTime int64, isLast bool) error) (Summary, error) {
	options.IsRecursive, options.IsArchive = true, true
	u := &replicaUpdate{copier: &copier{options: options}}
	for _, node := range p.listNodes() {
		if node.target.isDirectory() {
			node.directoryKey = node.target.getInodeKey()
		} else if node.target.info != nil {
			u.addVersion(node.target.getStatus())
		}
		if node.err != nil {
			u.recordAttributeError(ctx, node.err)
		} else if node.source.info != nil && !isReplicable(node.source.info) {
			reportSkip(node.source.getLocation().Path)
		}
	}
	bottomUp := slices.Clone(p.levels)
	slices.Reverse(bottomUp)
	applyByLevel := func(levels [][]*replicaNode, apply func(context.Context, *replicaNode)) {
		for _, level := range levels {
			_ = applyInParallel(ctx, level, func(node *replicaNode) { // The end of ctx is returned below.
				if node.err == nil && node.needsUpdate {
					apply(ctx, node)
				}
			})
		}
	}
	applyByLevel(p.levels, u.openDirectory)
	stagingDirectories := stageRenamedFiles(ctx, p.files)
	applyByLevel(bottomUp, u.removeObsoleteTarget)
	applyByLevel(p.levels, u.createDirectory)
	stopCheckpoints := p.startCheckpoints(ctx, u, saveCheckpoint)
	// The renamed files come first, because they have no name in the destination until then.
	for _, isRenamed := range [...]bool{true, false} {
		_ = applyInParallel(ctx, p.files, func(file *replicaFile) {
			if file.isRenamed() == isRenamed {
				u.replicateAndRecord(ctx, file)
			}
		})
		for _, directory := range stagingDirectories {
			u.recordError(ctx, directory.root.FileSystem.Remove(ctx, directory.getLocation().Path))
		}
		stagingDirectories = nil
	}
	stopCheckpoints()
	applyByLevel(bottomUp, u.finishDirectory)
	p.findConcurrentChanges(ctx, u)
	if ctx.Err() == nil && u.summary.ErrorCount > 0 && !u.hasUnknownAttributes.Load() {
		verifiedTime, err := p.Destination.FileSystem.GetChangeTime(ctx, p.Destination.Path, false)
		if err == nil {
			err = saveCheckpoint(verifiedTime, true)
		}
		u.recordError(ctx, err)
	}
	return u.summary, context.Cause(ctx)
}

// startCheckpoints calls saveCheckpoint periodically, until the call of the function that it returns.
func (p *ReplicaPlan) startCheckpoints(ctx context.Context, u *replicaUpdate, saveCheckpoint func(verifiedTime int64, isLast bool) error) (stop func()) {
	if slices.ContainsFunc(p.listNodes(), func(node *replicaNode) bool { return node.hasContent && !node.hasMetadata && node.looksCurrent() }) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for interval := checkpointInterval; contexttime.Sleep(ctx, interval); {
			startTime := time.Now()
			// A failed checkpoint only makes the next run read more.
			if verifiedTime, err := p.verifyCheckpoint(ctx, u); err == nil && !u.hasUnknownAttributes.Load() {
				_ = saveCheckpoint(verifiedTime, false)
			}
			interval = max(checkpointInterval, checkpointIntervalFactor*time.Since(startTime))
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

func (u *replicaUpdate) recordAttributeError(ctx context.Context, err error) {
	if err != nil {
		u.hasUnknownAttributes.Store(true)
		u.recordError(ctx, err)
	}
}

// openDirectory lets the owner change the entries of an existing directory. A failure shows in the steps that need that.
func (u *replicaUpdate) openDirectory(ctx context.Context, node *replicaNode) {
	target := node.target.getEntry()
	if !target.isDirectory() {
		return
	}
	if mode := target.info.Mode(); mode&ownerPermissions != ownerPermissions {
		_ = target.FileSystem.SetAttributes(ctx, target.Path, Permissions{Mode: mode | ownerPermissions}, Times{Modify: target.info.ModTime()})
	}
	if node.hasContent && !node.hasMetadata {
		u.protectDirectory(ctx, node.source.getEntry(), target)
	}
}

// stageRenamedFiles links each renamed file into a private directory, so that its former name can be removed or replaced. That
// directory is in the nearest one above the new name, and so normally in its quota. A file that cannot be linked there is copied.
func stageRenamedFiles(ctx context.Context, files []*replicaFile) (directories []replicaEntry) {
	makeTemporaryChild := func(parent replicaEntry) replicaEntry {
		return parent.joinChild(parent.path.Join(makeTemporaryName(Location{Path: temporaryPrefix})), nil)
	}
	directoryByParent := map[*replicaNode]replicaEntry{}
	for _, file := range files {
		if !file.isRenamed() {
			continue
		}
		parent := file.names[0].parent
		for !parent.hasContent {
			parent = parent.parent
		}
		directory, exists := directoryByParent[parent]
		if !exists {
			directory = makeTemporaryChild(parent.target)
			if directoryByParent[parent] = directory; directory.root.FileSystem.Mkdir(ctx, directory.getLocation().Path, ownerPermissions) == nil {
				directories = append(directories, directory)
			}
		}
		file.staged = makeTemporaryChild(directory)
	}
	_ = applyInParallel(ctx, files, func(file *replicaFile) { // The caller notices the end of ctx.
		if !file.isRenamed() {
			return
		}
		file.checkExisting(ctx)
		if staged := file.staged.getLocation(); staged.FileSystem.Link(ctx, file.existing.target.getLocation().Path, staged.Path) != nil {
			file.existing, file.isSuspect = nil, false
		}
	})
	return directories
}

func (u *replicaUpdate) removeObsoleteTarget(ctx context.Context, node *replicaNode) {
	if node.isTargetObsolete() {
		node.err = node.target.root.FileSystem.Remove(ctx, node.target.getLocation().Path)
		u.recordError(ctx, node.err)
		node.target.info = nil
	}
}

func (u *replicaUpdate) createDirectory(ctx context.Context, node *replicaNode) {
	if node.source.isDirectory() && !node.target.isDirectory() {
		if node.err = node.parent.err; node.err == nil {
			target := node.target.getLocation()
			node.err = target.FileSystem.Mkdir(ctx, target.Path, ownerPermissions)
			u.recordError(ctx, node.err)
			// Without the key, checkDirectory compares every file of the directory.
			if created, err := statEntry(ctx, target, false); err == nil {
				node.directoryKey = created.getInodeKey()
			}
		}
	}
}

func (u *replicaUpdate) finishDirectory(ctx context.Context, node *replicaNode) {
	if node.source.isDirectory() {
		u.recordAttributeError(ctx, u.replaceAttributes(ctx, node.source.getEntry(), node.target.getLocation()))
		u.updateSummary(func(summary *Summary) { summary.DirectoryCount++ })
	}
}

func (u *replicaUpdate) replicateFile(ctx context.Context, file *replicaFile) {
	source := file.names[0].source.getEntry()
	// linked is a target that has the file, once there is one.
	var linked Location
	switch {
	case !isReplicable(source.info):
		return
	case file.isRenamed():
		linked = file.staged.getLocation()
		defer func() { u.recordError(ctx, linked.FileSystem.Unlink(ctx, linked.Path)) }()
	case file.existing != nil:
		linked = file.existing.target.getLocation()
	}
	if file.existing != nil && file.existing.needsAttributes() {
		u.recordAttributeError(ctx, u.replaceAttributes(ctx, source, linked))
	}
	for _, name := range file.names {
		if name.err != nil || name.parent.err != nil || !file.isRenamed() && file.isLinked(name) {
			continue
		}
		var err error
		if linked.FileSystem != nil {
			err = u.linkFile(ctx, name.source.getEntry(), linked, name.target.getEntry())
			// As in cp, the link is reported as missing, but the name gets its content.
			if !errors.Is(err, syscall.EXDEV) && !errors.Is(err, syscall.EMLINK) {
				u.recordTargetError(ctx, name, err)
				continue
			}
			if u.recordTargetError(ctx, name, fmt.Errorf("copy %s as a separate file: %w", name.source.getLocation().Path, err)); name.hasContent && !name.needsAttributes() {
				continue
			}
		}
		if source.info.Mode().IsRegular() {
			err = u.copyVerified(ctx, name.source.getEntry(), name.target.getEntry())
		} else {
			err = u.copyFile(ctx, name.source.getEntry(), entry{Location: name.target.getLocation()})
		}
		if u.recordTargetError(ctx, name, err); err == nil && linked.FileSystem == nil {
			linked = name.target.getLocation()
		}
	}
}

// recordTargetError records the failure to replace the target of name.
func (u *replicaUpdate) recordTargetError(ctx context.Context, name *replicaNode, err error) {
	if name.hasContent && !name.hasMetadata {
		u.recordAttributeError(ctx, err)
	} else {
		u.recordError(ctx, err)
	}
}

// replaceAttributes is copyAttributes for a target that may have other xattrs. It makes a regular file or a directory durable.
func (c *copier) replaceAttributes(ctx context.Context, source entry, location Location) error {
	target, err := statEntry(ctx, location, false)
	if err != nil {
		return err
	}
	if target.info.Mode().Type() != source.info.Mode().Type() {
		return fmt.Errorf("%w: %s has another type", ErrReplicaChanged, target.Path)
	}
	if !target.info.Mode().IsRegular() && !target.info.IsDir() {
		return c.copyAttributes(ctx, source, location)
	}
	const ownerReadWrite = 0o600
	if mode := target.info.Mode(); mode&ownerReadWrite != ownerReadWrite {
		if err := target.FileSystem.SetAttributes(ctx, target.Path, Permissions{Mode: mode | ownerReadWrite}, Times{Modify: target.info.ModTime()}); err != nil {
			return err
		}
	}
	return changeDurably(ctx, location, func() error {
		return errors.Join(removeOtherXattrs(ctx, source, location), c.copyAttributes(ctx, source, location))
	})
}

// changeDurably syncs a local file after change, which may take away the right to open it. A cluster needs no sync.
func changeDurably(ctx context.Context, location Location, change func() error) error {
	if _, isRemote := location.FileSystem.(remote); isRemote {
		return change()
	}
	// O_NONBLOCK keeps a FIFO that has replaced the file from blocking the open.
	file, err := location.FileSystem.Open(ctx, location.Path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	return errors.Join(change(), file.(*os.File).Sync(), file.Close())
}
