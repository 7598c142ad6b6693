package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"syscall"
)

// Location is a path in a file system.
type Location struct {
	FileSystem FileSystem
	Path       string
}

// join does not clean the path, because that would change the meaning of ".." after a symbolic link.
func (l Location) join(name string) Location {
	return Location{FileSystem: l.FileSystem, Path: strings.TrimSuffix(l.Path, "/") + "/" + name}
}

// getParent returns the directory that contains l.
func (l Location) getParent() Location {
	directory, _ := path.Split(l.Path)
	return Location{FileSystem: l.FileSystem, Path: cmp.Or(directory, ".")}
}

// Destination is the last argument of cp or mv.
type Destination struct {
	location    Location
	isDirectory bool
}

// resolveDestination returns an error if there are several sources and location is not a directory.
func resolveDestination(ctx context.Context, location Location, sourceCount int) (Destination, error) {
	info, err := location.FileSystem.Stat(ctx, location.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Destination{}, err
	}
	isDirectory := err == nil && info.IsDir()
	if sourceCount > 1 && !isDirectory {
		return Destination{}, fmt.Errorf("the destination of %d sources must be an existing directory, and %s is not", sourceCount, location.Path)
	}
	return Destination{location: location, isDirectory: isDirectory}, nil
}

// getTarget returns the location that a source gets. Its path ends in "/." if
// only the contents of the source are to be placed in the destination.
func (d Destination) getTarget(sourcePath string, isSourceDirectory bool) (Location, error) {
	if d.isDirectory {
		name := path.Base(sourcePath)
		if name == "/" || name == ".." {
			name = "."
		}
		return d.location.join(name), nil
	}
	target := d.location
	target.Path = strings.TrimRight(target.Path, "/")
	if target.Path != d.location.Path && !isSourceDirectory {
		return Location{}, fmt.Errorf("destination %s: %w", d.location.Path, syscall.ENOTDIR)
	}
	return target, nil
}

// entry is a location with the attributes of its file. The info of a target that does not exist is nil.
type entry struct {
	Location
	info fs.FileInfo
	// isWrittenThrough means that a symbolic link, a pipe or a device at a target receives the content, and is not replaced.
	isWrittenThrough bool
	// hasOneSource means that every name of a target is known to be the target of the same source file.
	hasOneSource bool
	// content is set for a target with Options.ComparesContent.
	content contentState
}

// statEntry returns the entry at location. After an error, its info is nil.
func statEntry(ctx context.Context, location Location, followsLink bool) (entry, error) {
	getInfo := location.FileSystem.Lstat
	if followsLink {
		getInfo = location.FileSystem.Stat
	}
	info, err := getInfo(ctx, location.Path)
	if err != nil {
		return entry{Location: location}, err
	}
	return entry{Location: location, info: info}, nil
}

// statTarget is statEntry for a location that need not exist.
func statTarget(ctx context.Context, location Location, followsLink bool) (entry, error) {
	target, err := statEntry(ctx, location, followsLink)
	if errors.Is(err, fs.ErrNotExist) {
		return target, nil
	}
	return target, err
}

func (e entry) getIdentity() Identity { return e.FileSystem.GetIdentity(e.info) }

// hasOwnerOf compares the user and the group.
func (e entry) hasOwnerOf(other entry) bool {
	return e.getIdentity().UID == other.getIdentity().UID && e.getIdentity().GID == other.getIdentity().GID
}

func isDeviceOrSocket(mode fs.FileMode) bool { return mode&(fs.ModeDevice|fs.ModeSocket) != 0 }
