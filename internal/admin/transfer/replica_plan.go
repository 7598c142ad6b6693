package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/linkedpath"
)

// Replica describes the update of a directory tree from some snapshots of another tree to a newer one.
// Its paths start with "/", which stands for the roots. The path of the roots is empty.
type Replica struct {
	// Neither location may follow a symbolic link below its root.
	Source, Destination Location
	// States has the earlier snapshots, oldest first. A file of Destination is foreign unless Source or a state has its content at its path.
	States []Location
	// IsComplete means that no update has begun since Destination became equal to its only state.
	IsComplete bool
	// VerifiedTime is a ctime of Destination, in nanoseconds. An update has checked or written each file with an earlier one. It is 0 if unknown.
	VerifiedTime int64
	// ChangeByPath has the paths at which Source differs from a state.
	ChangeByPath map[PathDigest]*ReplicaChange
	// ReportComparison is called concurrently for each chunk that is compared.
	ReportComparison func(byteCount int)
	// ReportForeignFile is called serially for each foreign file.
	ReportForeignFile func(error)
}

// ReplicaChange describes the file that the source has at a path.
type ReplicaChange struct {
	// Exists is false if the source has no file there.
	Exists bool
	// LastState is the index of the latest state that differs from the source at this path.
	LastState int
	// OutdatedStates has the indexes of the states that lack the file's content at this path.
	OutdatedStates []int
	// EqualStatesByPath has the indexes of the states that have that content at other paths.
	EqualStatesByPath map[PathDigest][]int
}

// ErrReplicaChanged means that a destination has a foreign file.
var ErrReplicaChanged = errors.New("the destination has changes that replicate did not make, or is an outdated replica")

// lostAndFoundName is the directory that a new file system has in its root.
const lostAndFoundName = "lost+found"

// replicaNode is a directory, or another path that is not known to be current.
type replicaNode struct {
	name     string
	digest   PathDigest
	parent   *replicaNode
	children []*replicaNode
	change   *ReplicaChange
	// The info of source and target is nil for an absent file. That of target is from before the update.
	source, target replicaEntry
	targetVerdict
	// entryCount is the number of entries that the target of this directory has after a complete update.
	entryCount int
	// directoryKey identifies the target directory that the update has inspected or created.
	directoryKey inodeKey
	// needsUpdate means that the entries or the attributes of this directory change.
	needsUpdate bool
	// err is the reason why this path, and all below it, cannot be updated.
	err error
	// readableStates follows an error of the plan. It has the indexes of the states from which an update may have written this path.
	readableStates []int
}

// ReplicaPlan is a Replica whose destination has passed its check.
type ReplicaPlan struct {
	Replica
	// levels has the nodes by their depth.
	levels           [][]*replicaNode
	files            []*replicaFile
	hasUncheckedFile atomic.Bool
}

// PlanReplica compares the whole destination with the source, and changes nothing. It returns ErrReplicaChanged for a foreign file.
func PlanReplica(ctx context.Context, replica Replica) (_ *ReplicaPlan, err error) {
	p := &ReplicaPlan{Replica: replica}
	source, err := statEntry(ctx, replica.Source, false)
	if err != nil {
		return nil, err
	}
	target, err := statEntry(ctx, replica.Destination, false)
	if err != nil {
		return nil, err
	} else if !target.isDirectory() {
		return nil, fmt.Errorf("the destination %s is not a directory", target.Path)
	}
	rootPath, rootDigest := linkedpath.New(""), ComputePathDigest(nil)
	root := &replicaNode{
		digest: rootDigest, change: replica.ChangeByPath[rootDigest], needsUpdate: true,
		source: replicaEntry{&p.Source, rootPath, source.info}, target: replicaEntry{&p.Destination, rootPath, target.info},
	}
	for level := []*replicaNode{root}; len(level) > 0; {
		if err := applyInParallel(ctx, level, func(node *replicaNode) {
			if node.err = p.inspectNode(ctx, node); node.err != nil && node.target.info != nil {
				node.readableStates = p.listReadableStates(ctx, node.source.path.String())
			}
		}); err != nil {
			return nil, err
		}
		p.levels = append(p.levels, level)
		var nextLevel []*replicaNode
		for _, node := range level {
			nextLevel, node.children = append(nextLevel, node.children...), nil
		}
		level = nextLevel
	}
	if root.err != nil {
		return nil, root.err
	}
	for _, node := range p.listNodes() {
		if node.isForeign {
			err = ErrReplicaChanged
			p.ReportForeignFile(fmt.Errorf("%s is not the file that it wrote", node.target.getLocation().Path))
		} else if node.err == nil && (node.isTargetObsolete() || node.source.isDirectory() && !node.target.isDirectory()) {
			node.needsUpdate, node.parent.needsUpdate = true, true
		}
	}
	if err != nil {
		return nil, err
	}
	p.groupFiles()
	return p, nil
}

func (p *ReplicaPlan) listNodes() []*replicaNode { return slices.Concat(p.levels...) }

// applyInParallel returns an error only if ctx has ended.
func applyInParallel[Item any](ctx context.Context, items []Item, apply func(Item)) error {
	var workers errgroup.Group
	workers.SetLimit(DefaultParallelFileCount)
	for _, item := range items {
		if ctx.Err() == nil {
			workers.Go(func() error {
				apply(item)
				return nil
			})
		}
	}
	_ = workers.Wait() // No worker returns an error.
	return context.Cause(ctx)
}

func (l Location) appendPath(suffix string) Location {
	return Location{FileSystem: l.FileSystem, Path: l.Path + suffix}
}

func (e entry) isDirectory() bool { return e.info != nil && e.info.IsDir() }

// isReplicable is false for an absent file, a device and a socket.
func isReplicable(info fs.FileInfo) bool { return info != nil && !isDeviceOrSocket(info.Mode()) }

// isTargetObsolete reports whether the target must be removed, because no rename can replace it.
func (n *replicaNode) isTargetObsolete() bool {
	return n.target.info != nil && (!isReplicable(n.source.info) || n.source.isDirectory() != n.target.isDirectory())
}

func (p *ReplicaPlan) inspectNode(ctx context.Context, node *replicaNode) (err error) {
	// Otherwise a listing that the deletion of its snapshot has shortened would empty the destination.
	if node.source.info == nil && node.change != nil && node.change.Exists {
		return fmt.Errorf("%s: %w", node.source.getLocation().Path, fs.ErrNotExist)
	}
	if node.source.info != nil && hasProvisionalAttributes(node.source.getStatus()) {
		source, err := statEntry(ctx, node.source.getLocation(), false)
		if node.source.info = source.info; err != nil {
			return err
		}
	}
	if node.target.info != nil {
		if err := p.inspectTarget(ctx, node); err != nil || node.isForeign {
			return err
		}
	}
	if node.source.isDirectory() || node.target.isDirectory() {
		return p.listChildren(ctx, node)
	}
	return nil
}

// listChildren omits the files that are known to be current.
func (p *ReplicaPlan) listChildren(ctx context.Context, node *replicaNode) error {
	infosByName := map[string][2]fs.FileInfo{}
	for index, directory := range [...]entry{node.source.getEntry(), node.target.getEntry()} {
		if !directory.isDirectory() {
			continue
		}
		for info, err := range directory.FileSystem.ListDirectory(ctx, directory.Path) {
			if err != nil {
				return err
			}
			infos := infosByName[info.Name()]
			infos[index] = info
			infosByName[info.Name()] = infos
		}
	}
	pathPrefix := node.source.path.String() + "/"
	for name, infos := range infosByName {
		childPath, digest := node.source.path.Join(name), ComputePathDigest([]byte(pathPrefix+name))
		child := &replicaNode{
			name: name, digest: digest, parent: node, change: p.ChangeByPath[digest],
			source: node.source.joinChild(childPath, infos[0]), target: node.target.joinChild(childPath, infos[1]),
		}
		isIgnored := child.isLostAndFound() && child.source.info == nil && child.change == nil
		if isIgnored || isReplicable(child.source.info) {
			node.entryCount++
		}
		if !isIgnored && (!p.isKnownCurrent(child) || child.source.isDirectory() || child.source.getIdentity().LinkCount > 1 || child.target.getIdentity().LinkCount > 1) {
			node.children = append(node.children, child)
		}
	}
	return nil
}

func (n *replicaNode) isLostAndFound() bool {
	if !n.target.isDirectory() || n.name != lostAndFoundName {
		return false
	}
	grandparent := n.parent.parent
	return grandparent == nil || grandparent.target.getIdentity().Device != n.target.getIdentity().Device
}

// HashSkippedPaths identifies the set of paths that the update leaves unchanged because their comparison has failed. It is 0 for the empty set.
func (p *ReplicaPlan) HashSkippedPaths() (hash uint64) {
	for _, node := range p.listNodes() {
		if node.err != nil {
			hash += binary.BigEndian.Uint64(node.digest[:])
		}
	}
	return hash
}

// ListNeededStates returns for each state whether a later plan would need it, besides the source, if this update failed.
// skippedPathHashes has the HashSkippedPaths of each state's update, or 0.
func (p *ReplicaPlan) ListNeededStates(skippedPathHashes []uint64) []bool {
	isNeeded, skippedPathHash := make([]bool, len(p.States)), p.HashSkippedPaths()
	for _, node := range p.listNodes() {
		switch {
		case node.target.info == nil:
		case node.err != nil:
			for _, index := range node.readableStates {
				isNeeded[index] = isNeeded[index] || skippedPathHashes[index] != skippedPathHash
			}
		case node.isOutdated:
			isNeeded[node.possibleStates[0]], isNeeded[slices.Min(node.possibleStates)] = true, true
		case node.hasContent && !node.hasMetadata && node.change != nil:
			isNeeded[node.change.LastState] = true
		}
	}
	return isNeeded
}

// CountBytes returns the total size of the files that Apply will copy.
func (p *ReplicaPlan) CountBytes() (byteCount int64) {
	for _, file := range p.files {
		if source := file.names[0].source.info; file.existing == nil && source.Mode().IsRegular() {
			byteCount += source.Size()
		}
	}
	return byteCount
}
