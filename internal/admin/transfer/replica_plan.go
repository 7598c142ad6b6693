package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// Replica describes the update of a directory tree from some snapshots of another tree to a newer one.
// Its paths start with "/", which stands for the roots. The path of the roots is empty.
type Replica struct {
	Source, Destination Location
	// States has the earlier snapshots. Each path of Destination is as in one of them, or absent unless IsComplete is set.
	States []Location
	// IsComplete means that no update has begun since Destination became equal to its only state.
	IsComplete bool
	// ChangeByPath has the paths at which Source differs from a state, or from an empty tree before the first complete update.
	ChangeByPath map[string]*ReplicaChange
	// SuspectPaths are checked although they need no change.
	SuspectPaths []string
}

// ReplicaChange describes the file that the source has at a path.
type ReplicaChange struct {
	// FileID is equal for the names of one file, and 0 for no file.
	FileID uint64
	// OutdatedStates has the indexes of the states that lack the file's content at this path.
	OutdatedStates []int
	// EqualPaths has paths at which a state has that content.
	EqualPaths []string
}

// ErrReplicaChanged means that something else than an update has changed a destination.
var ErrReplicaChanged = errors.New("the destination has changes that replicate did not make")

// replicaNode is a changed or suspect path, or a directory above one.
type replicaNode struct {
	path   string
	parent *replicaNode
	change *ReplicaChange
	// The info of source and target is nil for an absent file. That of target is from before the update.
	source, target entry
	// hasContent means that target is a regular file with the content of source.
	hasContent bool
	// hasUnknownTime means that target is a regular file, and no state has its size and mtime at this path.
	hasUnknownTime bool
	// isLinkSource means that a new name is linked to this one or to one below it, which must stay until then.
	isLinkSource bool
	// temporaries has the files that an interrupted update has left in this directory.
	temporaries []Location
}

// ReplicaPlan is a Replica whose destination has passed its check.
type ReplicaPlan struct {
	Replica
	nodeByPath map[string]*replicaNode
	// levels has the nodes by their depth. A level is read only below known directories, so no symbolic link is followed.
	levels [][]*replicaNode
	files  []*replicaFile
}

// replicaFile is a changed file other than a directory.
type replicaFile struct {
	names []*replicaNode
	// existingPath is a path at which the destination has the content, or empty.
	existingPath string
}

// PlanReplica changes nothing. It returns ErrReplicaChanged if the destination differs from its
// states in a path that is changed or suspect, or in the names of a directory above one.
func PlanReplica(ctx context.Context, replica Replica) (*ReplicaPlan, error) {
	p := &ReplicaPlan{Replica: replica, nodeByPath: map[string]*replicaNode{}}
	for _, suspectPath := range append(replica.SuspectPaths, "") {
		// checkNames finds the temporary files of an interrupted update.
		if !p.isTemporaryName(path.Base(suspectPath)) {
			p.addNode(suspectPath)
		} else {
			p.addNode(strings.TrimSuffix(path.Dir(suspectPath), "/"))
		}
	}
	for changedPath, change := range replica.ChangeByPath {
		p.addNode(changedPath).change = change
	}
	for _, level := range p.levels {
		if err := applyInParallel(ctx, level, p.inspectNode); err != nil {
			return nil, err
		}
	}
	if err := p.checkUnknownTimes(ctx); err != nil {
		return nil, err
	}
	p.groupFiles()
	return p, nil
}

func (p *ReplicaPlan) isTemporaryName(name string) bool {
	return strings.HasPrefix(name, temporaryPrefix) && !p.IsComplete && len(p.States) > 0
}

// applyInParallel returns the first error of apply.
func applyInParallel[Item any](ctx context.Context, items []Item, apply func(context.Context, Item) error) error {
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(DefaultParallelFileCount)
	for _, item := range items {
		if workerCtx.Err() == nil {
			workers.Go(func() error { return apply(workerCtx, item) })
		}
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func (p *ReplicaPlan) addNode(nodePath string) *replicaNode {
	node := p.nodeByPath[nodePath]
	if node != nil {
		return node
	}
	node = &replicaNode{path: nodePath}
	if nodePath != "" {
		node.parent = p.addNode(strings.TrimSuffix(path.Dir(nodePath), "/"))
	}
	depth := strings.Count(nodePath, "/")
	if depth == len(p.levels) {
		p.levels = append(p.levels, nil)
	}
	p.nodeByPath[nodePath], p.levels[depth] = node, append(p.levels[depth], node)
	return node
}

func (l Location) appendPath(suffix string) Location {
	return Location{FileSystem: l.FileSystem, Path: l.Path + suffix}
}

func (e entry) isDirectory() bool { return e.info != nil && e.info.IsDir() }

// isReplicable is false for an absent file, a device and a socket.
func isReplicable(info fs.FileInfo) bool {
	return info != nil && info.Mode()&(fs.ModeDevice|fs.ModeSocket) == 0
}

func (p *ReplicaPlan) inspectNode(ctx context.Context, node *replicaNode) (err error) {
	node.source.Location, node.target.Location = p.Source.appendPath(node.path), p.Destination.appendPath(node.path)
	// A source that a change announces must exist. Otherwise the deletion of its snapshot would empty the destination.
	if node.change != nil && node.change.FileID != 0 || node.parent == nil {
		node.source, err = statEntry(ctx, node.source.Location, false)
	} else if node.change == nil && node.parent.source.isDirectory() {
		node.source, err = statTarget(ctx, node.source.Location, false)
	}
	if err == nil && (node.parent == nil || node.parent.target.isDirectory()) {
		node.target, err = statTarget(ctx, node.target.Location, false)
	}
	if err != nil || node.target.info == nil {
		return err
	}
	var hasKnownType, hasKnownTime, mayBeOutdated bool
	for index, state := range p.States {
		earlier, err := statInState(ctx, state, node.path)
		if err != nil {
			return err
		}
		if earlier.info != nil && earlier.info.Mode().Type() == node.target.info.Mode().Type() {
			isMatch := hasSizeAndTimeOf(node.target.info, earlier.info)
			hasKnownType, hasKnownTime = true, hasKnownTime || isMatch
			mayBeOutdated = mayBeOutdated || isMatch && node.change != nil && slices.Contains(node.change.OutdatedStates, index)
		}
	}
	node.hasContent = node.target.info.Mode().IsRegular() && hasKnownTime && !mayBeOutdated
	switch {
	case node.target.isDirectory() && !hasKnownTime && (hasKnownType || node.parent == nil):
		return p.checkNames(ctx, node)
	case !hasKnownType, !hasKnownTime && (p.IsComplete || node.change == nil):
		return node.makeForeignFileError()
	}
	node.hasUnknownTime = !hasKnownTime && node.target.info.Mode().IsRegular()
	return nil
}

func (n *replicaNode) makeForeignFileError() error {
	return fmt.Errorf("%w: %s is not the file that it wrote", ErrReplicaChanged, n.target.Path)
}

// statInState returns an entry without info if state has no file at filePath.
func statInState(ctx context.Context, state Location, filePath string) (entry, error) {
	file, err := statTarget(ctx, state.appendPath(filePath), false)
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) {
		return entry{}, nil
	}
	return file, err
}

// checkUnknownTimes accepts a file to which an interrupted update has given the mtime of another of its names.
// That name is among the changed paths.
func (p *ReplicaPlan) checkUnknownTimes(ctx context.Context) error {
	unknown := slices.DeleteFunc(slices.Concat(p.levels...), func(node *replicaNode) bool { return !node.hasUnknownTime })
	for changedPath := range p.ChangeByPath {
		for index := 0; index < len(p.States) && len(unknown) > 0; index++ {
			earlier, err := statInState(ctx, p.States[index], changedPath)
			if err != nil {
				return err
			}
			if earlier.info != nil && earlier.info.Mode().IsRegular() {
				unknown = slices.DeleteFunc(unknown, func(node *replicaNode) bool { return hasSizeAndTimeOf(node.target.info, earlier.info) })
			}
		}
	}
	if len(unknown) > 0 {
		return unknown[0].makeForeignFileError()
	}
	return nil
}

// hasSizeAndTimeOf accepts a target whose file system has truncated the mtime to a power of ten.
func hasSizeAndTimeOf(target, source fs.FileInfo) bool {
	resolution := time.Second
	for target.ModTime().Nanosecond()%int(resolution) != 0 {
		resolution /= 10
	}
	return source.ModTime().Truncate(resolution).Equal(target.ModTime()) && (target.IsDir() || target.Size() == source.Size())
}

// checkNames compares the entries of a directory whose mtime has changed with those of the states.
func (p *ReplicaPlan) checkNames(ctx context.Context, node *replicaNode) error {
	// A new file system has this directory in its root.
	isRequiredByName := map[string]bool{"lost+found": false}
	for _, state := range p.States {
		for info, err := range state.FileSystem.ListDirectory(ctx, state.Path+node.path) {
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) {
				break
			} else if err != nil {
				return err
			}
			// A missing file that has changed is copied anyway, but not the unchanged ones in a missing directory.
			isRequiredByName[info.Name()] = isReplicable(info) && (p.ChangeByPath[node.path+"/"+info.Name()] == nil || info.IsDir() && p.IsComplete)
		}
	}
	for info, err := range node.target.FileSystem.ListDirectory(ctx, node.target.Path) {
		if err != nil {
			return err
		}
		child := node.target.join(info.Name())
		switch _, isKnown := isRequiredByName[info.Name()]; {
		case isKnown:
			delete(isRequiredByName, info.Name())
		case p.isTemporaryName(info.Name()):
			node.temporaries = append(node.temporaries, child)
		default:
			return fmt.Errorf("%w: it did not write %s", ErrReplicaChanged, child.Path)
		}
	}
	for name, isRequired := range isRequiredByName {
		if isRequired {
			return fmt.Errorf("%w: %s is missing", ErrReplicaChanged, node.target.join(name).Path)
		}
	}
	return nil
}

// groupFiles lets a renamed or linked file keep the data that the destination has.
func (p *ReplicaPlan) groupFiles() {
	fileByID := map[uint64]*replicaFile{}
	for _, node := range slices.Concat(p.levels...) {
		if node.change == nil || node.source.info == nil || node.source.isDirectory() {
			continue
		}
		file := fileByID[node.change.FileID]
		if file == nil {
			file = &replicaFile{}
			fileByID[node.change.FileID], p.files = file, append(p.files, file)
		}
		isKept := p.keepsContent
		if !node.source.info.Mode().IsRegular() {
			// A special file is created again, unless an unchanged name shows that its attributes are current too.
			isKept = p.isUnchanged
		}
		if file.names = append(file.names, node); node.hasContent {
			file.existingPath = node.path
		} else if index := slices.IndexFunc(node.change.EqualPaths, isKept); index >= 0 && file.existingPath == "" {
			file.existingPath = node.change.EqualPaths[index]
		}
		for kept := p.nodeByPath[file.existingPath]; kept != nil; kept = kept.parent {
			kept.isLinkSource = true
		}
	}
}

func (p *ReplicaPlan) isUnchanged(filePath string) bool { return p.ChangeByPath[filePath] == nil }

// keepsContent reports whether the file that a state has at filePath is in the destination, and can stay until the copies have ended.
func (p *ReplicaPlan) keepsContent(filePath string) bool {
	if p.isUnchanged(filePath) {
		return true
	}
	node := p.nodeByPath[filePath]
	if !p.IsComplete || node.target.info == nil || node.source.info != nil {
		return false
	}
	for node.source.info == nil {
		node = node.parent
	}
	return node.source.isDirectory()
}

// CountBytes returns the total size of the files that Apply will copy.
func (p *ReplicaPlan) CountBytes() (byteCount int64) {
	for _, file := range p.files {
		if source := file.names[0].source.info; file.existingPath == "" && source.Mode().IsRegular() {
			byteCount += source.Size()
		}
	}
	return byteCount
}
