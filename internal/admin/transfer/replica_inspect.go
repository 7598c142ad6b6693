package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// targetVerdict says what a destination has at a path. For a temporary file of an interrupted update, it is the zero value.
type targetVerdict struct {
	// hasContent means that the target has the type of the source and, unless it is a directory, its content.
	hasContent bool
	// hasMetadata means that it also has its owner, mode, ACLs and xattrs.
	hasMetadata bool
	// isOutdated means that the target is instead as in one of possibleStates, which has their indexes, newest first.
	isOutdated     bool
	possibleStates []int
	isForeign      bool
	// mayHaveMoved means that somebody may have renamed this directory or one above it, which changes no ctime below it.
	mayHaveMoved bool
}

// isSuspect reports whether the size and the mtime of a target say nothing about its content.
func (p *ReplicaPlan) isSuspect(node *replicaNode) bool {
	return node.target.getIdentity().ChangeTime >= p.VerifiedTime || node.parent != nil && node.parent.mayHaveMoved
}

// isKnownCurrent needs only the listings of the source and the target.
func (p *ReplicaPlan) isKnownCurrent(node *replicaNode) bool {
	return node.looksCurrent() && !p.isSuspect(node)
}

// looksCurrent reports whether only its ctime can show that the target differs from the source.
func (n *replicaNode) looksCurrent() bool {
	source, target := n.source.getStatus(), n.target.getStatus()
	return source.info != nil && target.info != nil && n.change == nil &&
		source.info.Mode() == target.info.Mode() && hasSizeAndTimeOf(target, source) && hasReplicatedOwnerOf(target, source)
}

// hasReplicatedOwnerOf accepts any owner if the caller cannot set it.
func hasReplicatedOwnerOf(target, source entry) bool {
	return os.Geteuid() != 0 || target.hasOwnerOf(source)
}

func hasTypeAndSizeOf(target, source entry) bool {
	return source.info != nil && source.info.Mode().Type() == target.info.Mode().Type() && (target.info.IsDir() || target.info.Size() == source.info.Size())
}

// hasSizeAndTimeOf accepts a target whose file system has truncated the mtime to a power of ten.
func hasSizeAndTimeOf(target, source entry) bool {
	resolution := time.Second
	for target.info.ModTime().Nanosecond()%int(resolution) != 0 {
		resolution /= 10
	}
	return hasTypeAndSizeOf(target, source) && source.info.ModTime().Truncate(resolution).Equal(target.info.ModTime())
}

// inspectTarget sets the verdict of an existing target.
func (p *ReplicaPlan) inspectTarget(ctx context.Context, node *replicaNode) (err error) {
	if parent := node.parent; parent != nil {
		isChanged := func(n *replicaNode) bool { return n.target.getIdentity().ChangeTime > p.VerifiedTime }
		node.mayHaveMoved = parent.mayHaveMoved || isChanged(node) && isChanged(parent)
	}
	switch {
	case p.isKnownCurrent(node):
		node.hasContent, node.hasMetadata = true, true
		return nil
	case len(p.States) == 0 && node.parent != nil && !node.isLostAndFound():
		node.isForeign = true
	case !p.IsComplete && node.source.info == nil && node.change == nil && strings.HasPrefix(node.name, temporaryPrefix):
	case node.source.isDirectory() && node.target.isDirectory():
		node.hasContent, node.needsUpdate = true, true
	default:
		err = p.identifyContent(ctx, node)
	}
	if err != nil || !node.hasContent {
		return err
	}
	// hasSizeAndTimeOf cannot tell a truncated mtime from a former one that ends in zeros.
	hasFormerTime := node.change != nil && !node.target.isDirectory() && !node.target.info.ModTime().Equal(node.source.info.ModTime())
	node.hasMetadata = !hasFormerTime && hasMetadataOf(ctx, node.target.getEntry(), node.source.getEntry())
	return nil
}

// hasMetadataOf compares the owner, the mode, the ACLs and the xattrs. It is false after an error.
func hasMetadataOf(ctx context.Context, target, source entry) bool {
	expectedXattrs, sourceErr := readCopiedXattrs(ctx, source)
	actualXattrs, targetErr := readCopiedXattrs(ctx, target)
	return cmp.Or(sourceErr, targetErr) == nil && maps.EqualFunc(expectedXattrs, actualXattrs, bytes.Equal) &&
		hasReplicatedOwnerOf(target, source) && hasPermissionsOf(target, source)
}

// identifyContent finds out whether a target has the content of the source, or that of a state. It reads
// the files only if the target is suspect, or if its size and its mtime fit no version or several.
func (p *ReplicaPlan) identifyContent(ctx context.Context, node *replicaNode) error {
	type outdatedVersion struct {
		entry
		stateIndex int
	}
	var versions []outdatedVersion
	// An earlier update may have given the target the content of the source, with this mtime.
	hasCurrentTime := hasSizeAndTimeOf(node.target.getStatus(), node.source.getStatus())
	for index, state := range slices.Backward(p.States) {
		if node.change == nil {
			break
		}
		earlier, err := statInState(ctx, state, node.source.path.String())
		switch {
		case err != nil:
			return err
		case !hasTypeAndSizeOf(node.target.getStatus(), earlier):
		case slices.Contains(node.change.OutdatedStates, index):
			versions = append(versions, outdatedVersion{earlier, index})
		default:
			hasCurrentTime = hasCurrentTime || hasSizeAndTimeOf(node.target.getStatus(), earlier)
		}
	}
	for _, version := range versions {
		if hasSizeAndTimeOf(node.target.getStatus(), version.entry) {
			node.possibleStates = append(node.possibleStates, version.stateIndex)
		}
	}
	switch {
	case p.isSuspect(node):
	case hasCurrentTime && len(versions) == 0:
		node.hasContent = true
		return nil
	case !hasCurrentTime && len(node.possibleStates) > 0:
		node.isOutdated = true
		return nil
	}
	var err error
	if node.hasContent, err = p.hasContentOf(ctx, node.target.getEntry(), node.source.getEntry()); err != nil || node.hasContent {
		return err
	}
	for _, version := range versions {
		node.possibleStates = []int{version.stateIndex}
		if node.isOutdated, err = p.hasContentOf(ctx, node.target.getEntry(), version.entry); err != nil || node.isOutdated {
			return err
		}
	}
	node.isForeign = true
	return nil
}

func (p *ReplicaPlan) hasContentOf(ctx context.Context, target, source entry) (bool, error) {
	if !hasTypeAndSizeOf(target, source) {
		return false, nil
	}
	return haveEqualContent(ctx, source, target, func(sourceChunk, targetChunk []byte) bool {
		p.ReportComparison(len(sourceChunk))
		return bytes.Equal(sourceChunk, targetChunk)
	})
}

// listReadableStates omits the states in which the caller has no right to read filePath.
func (p *ReplicaPlan) listReadableStates(ctx context.Context, filePath string) (indexes []int) {
	for index, state := range p.States {
		earlier, err := statInState(ctx, state, filePath)
		if earlier.isDirectory() {
			for _, err = range state.FileSystem.ListDirectory(ctx, earlier.Path) {
				break
			}
		} else if earlier.info != nil && earlier.info.Mode().IsRegular() {
			var file File
			if file, err = openKeepingAccessTime(ctx, earlier); err == nil {
				err = file.Close()
			}
		}
		if !errors.Is(err, fs.ErrPermission) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// statInState returns an entry without info if state has no file at filePath.
func statInState(ctx context.Context, state Location, filePath string) (entry, error) {
	file, err := statTarget(ctx, state.appendPath(filePath), false)
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) {
		return entry{}, nil
	}
	return file, err
}
