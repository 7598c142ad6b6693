package transfer

import (
	"context"
	"fmt"
	"path"
	"strings"
	"syscall"
)

// Mover renames files within one file system, by the rules of mv(1).
type Mover struct {
	destination  Destination
	isTargetUsed map[string]bool
	// isSource has the target paths of the sources that are already in the destination.
	isSource map[string]bool
}

// NewMover returns an error if there are several sources and destination is not a directory.
func NewMover(ctx context.Context, destination Location, sourcePaths []string) (*Mover, error) {
	resolved, err := resolveDestination(ctx, destination, len(sourcePaths))
	if err != nil {
		return nil, err
	}
	mover := &Mover{destination: resolved, isTargetUsed: map[string]bool{}, isSource: map[string]bool{}}
	for _, sourcePath := range sourcePaths {
		// MovePath reports the errors.
		if source, target, err := mover.inspectMove(ctx, sourcePath); err == nil && checkDistinct(ctx, source, target) != nil {
			mover.isSource[target.Path] = true
		}
	}
	return mover, nil
}

// MovePath moves the file at sourcePath to the destination. It replaces neither a source, nor the file to which sourcePath leads.
func (m *Mover) MovePath(ctx context.Context, sourcePath string) error {
	source, target, err := m.inspectMove(ctx, sourcePath)
	if err != nil {
		return err
	}
	if m.isTargetUsed[target.Path] {
		return fmt.Errorf("%s would overwrite %s, to which another source was moved", source.Path, target.Path)
	}
	if err := checkDistinct(ctx, source, target); err != nil {
		return err
	}
	if m.isSource[target.Path] {
		return fmt.Errorf("%s would overwrite %s, which is another source", source.Path, target.Path)
	}
	err = target.FileSystem.Rename(ctx, source.Path, target.Path)
	m.isTargetUsed[target.Path] = err == nil
	return err
}

func (m *Mover) inspectMove(ctx context.Context, sourcePath string) (source, target entry, err error) {
	if name := path.Base(sourcePath); name == "/" || name == "." || name == ".." {
		return source, target, fmt.Errorf("refusing to move %s: it is the root directory, or its last component is . or .. instead of a name", sourcePath)
	}
	if source, err = statEntry(ctx, Location{m.destination.location.FileSystem, strings.TrimRight(sourcePath, "/")}, false); err != nil {
		return source, target, err
	}
	if source.Path != sourcePath && !source.info.IsDir() {
		return source, target, wrapPathError("move", sourcePath, syscall.ENOTDIR)
	}
	location, err := m.destination.getTarget(source.Path, source.info.IsDir())
	if err == nil {
		target, err = statTarget(ctx, location, false)
	}
	return source, target, err
}
