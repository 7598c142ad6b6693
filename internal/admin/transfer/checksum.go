package transfer

import (
	"bytes"
	"context"
	"fmt"
)

// contentState is the result of the comparison of a target with its source.
type contentState int

const (
	contentUncompared contentState = iota
	contentEqual
	contentDifferent
)

// compareContent reads both files, unless the target must be replaced anyway. A new mtime would apply to the other
// names of a target too, and would leave the marker of an interrupted overwrite.
func compareContent(ctx context.Context, source, target entry) (contentState, error) {
	isEqual := source.info.Mode().Type() == target.info.Mode().Type() && source.info.Size() == target.info.Size()
	var err error
	if isEqual && !target.info.ModTime().Equal(source.info.ModTime()) {
		if isEqual = target.getIdentity().LinkCount == 1 && target.info.Mode().IsRegular(); isEqual {
			isPartial, markerErr := target.FileSystem.HasXattr(ctx, target.Path, markerXattrName)
			isEqual = !isPartial && markerErr == nil
		}
	}
	if isEqual {
		isEqual, err = haveEqualContent(ctx, source, target, bytes.Equal)
	}
	if err != nil {
		return contentUncompared, fmt.Errorf("compare %s with %s: %w", source.Path, target.Path, err)
	} else if isEqual {
		return contentEqual, nil
	}
	return contentDifferent, nil
}

// haveEqualContent compares two files of one type and size.
func haveEqualContent(ctx context.Context, source, target entry, isMatch func(sourceChunk, targetChunk []byte) bool) (bool, error) {
	switch {
	case source.isSymlink():
		return haveEqualLinkTargets(ctx, source, target)
	case source.info.Mode().IsRegular():
		return compareChunks(ctx, source, target, isMatch)
	}
	return true, nil
}

func haveEqualLinkTargets(ctx context.Context, first, second entry) (bool, error) {
	firstTarget, err := first.FileSystem.Readlink(ctx, first.Path)
	if err != nil {
		return false, err
	}
	secondTarget, err := second.FileSystem.Readlink(ctx, second.Path)
	return firstTarget == secondTarget, err
}
