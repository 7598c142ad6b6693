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
}

// NewMover returns an error if there are several sources and destination is not a directory.
func NewMover(ctx context.Context, destination Location, sourceCount int) (*Mover, error) {
	resolved, err := resolveDestination(ctx, destination, sourceCount)
	return &Mover{destination: resolved, isTargetUsed: make(map[string]bool)}, err
}

// MovePath moves the file at sourcePath to the destination. It replaces
// neither a file that it has moved there, nor one to which sourcePath leads.
func (m *Mover) MovePath(ctx context.Context, sourcePath string) error {
	if name := path.Base(sourcePath); name == "/" || name == "." || name == ".." {
		return fmt.Errorf("refusing to move %s: it is the root directory, or its last component is . or .. instead of a name", sourcePath)
	}
	fileSystem := m.destination.location.FileSystem
	source, err := statEntry(ctx, Location{fileSystem, strings.TrimRight(sourcePath, "/")}, false)
	if err != nil {
		return err
	}
	if source.Path != sourcePath && !source.info.IsDir() {
		return wrapPathError("move", sourcePath, syscall.ENOTDIR)
	}
	location, err := m.destination.getTarget(source.Path, source.info.IsDir())
	if err != nil {
		return err
	}
	if m.isTargetUsed[location.Path] {
		return fmt.Errorf("%s would overwrite %s, to which another source was moved", source.Path, location.Path)
	}
	target, err := statTarget(ctx, location, false)
	if err != nil {
		return err
	}
	if err := checkDistinct(ctx, source, target); err != nil {
		return err
	}
	err = fileSystem.Rename(ctx, source.Path, target.Path)
	m.isTargetUsed[target.Path] = err == nil
	return err
}
