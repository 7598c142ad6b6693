package transfer

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// maxSymlinkCount bounds the symbolic links followed for one path, as Linux does.
const maxSymlinkCount = 40

// checkDistinct returns an error if source is target, or a symbolic link that leads to it.
// A copy or a move would then replace the only instance of the content.
func checkDistinct(ctx context.Context, source, target entry) error {
	if target.info == nil {
		return nil
	}
	candidates := []entry{source}
	if source.isSymlink() && !target.isSymlink() {
		resolver := linkResolver{targetFileSystem: target.FileSystem, remainingLinkCount: maxSymlinkCount}
		candidates = resolver.resolvePath(ctx, source.getParent(), []string{path.Base(source.Path)})
	}
	for _, candidate := range candidates {
		if isSame, err := isSameFile(ctx, candidate, target); err != nil {
			return err
		} else if isSame {
			return fmt.Errorf("%s and %s are the same file", source.Path, target.Path)
		}
	}
	return nil
}

// isSameFile reports whether two existing entries are one file, even if one path leads through a mount
// of the other's cluster. Inode numbers cannot decide that, because all clusters allocate the same ones.
func isSameFile(ctx context.Context, first, second entry) (bool, error) {
	if first.info.Mode().Type() != second.info.Mode().Type() || first.getIdentity().Inode != second.getIdentity().Inode {
		return false, nil
	}
	if first.FileSystem == second.FileSystem {
		return first.getIdentity().Device == second.getIdentity().Device, nil
	}
	// No program can set a ctime, and it only grows. That of one file therefore
	// lies between two readings by the other path, even while the file changes.
	var changeTimes [3]int64
	for index, current := range []entry{first, second, first} {
		var err error
		if changeTimes[index], err = current.FileSystem.GetChangeTime(ctx, current.Path, !current.isSymlink()); err != nil {
			return false, err
		}
	}
	return slices.IsSorted(changeTimes[:]) || hasCommonAncestor(ctx, first, second), nil
}

// hasCommonAncestor recognizes a mount whose unsaved writes give a file another ctime than the cluster has.
func hasCommonAncestor(ctx context.Context, first, second entry) bool {
	firstAncestors := listAncestors(ctx, first)
	return slices.ContainsFunc(listAncestors(ctx, second), func(ancestor inodeVersion) bool {
		return slices.Contains(firstAncestors, ancestor)
	})
}

type inodeVersion struct {
	inode      uint64
	changeTime int64
}

// listAncestors returns the accessible directories above file that are on its device.
func listAncestors(ctx context.Context, file entry) (ancestors []inodeVersion) {
	if file.FileSystem == (Local{}) && !file.isSymlink() {
		// The path may end in a link from another device.
		resolvedPath, _ := filepath.EvalSymlinks(file.Path)
		file.Path = cmp.Or(resolvedPath, file.Path)
	}
	for location := file.getParent(); ; location = location.join("..") {
		directory, err := statEntry(ctx, location, true)
		if err != nil || directory.getIdentity().Device != file.getIdentity().Device {
			return ancestors
		}
		ancestor := inodeVersion{inode: directory.getIdentity().Inode}
		ancestor.changeTime, err = location.FileSystem.GetChangeTime(ctx, location.Path, true)
		if err != nil || len(ancestors) > 0 && ancestors[len(ancestors)-1].inode == ancestor.inode {
			return ancestors
		}
		ancestors = append(ancestors, ancestor)
	}
}

// linkResolver finds the files to which a path may lead. There can be several, because an absolute
// symbolic link starts at the cluster's root for the Go client, and at the host's root on a mount.
type linkResolver struct {
	targetFileSystem   FileSystem
	remainingLinkCount int
	// traversed has each file that a component has named.
	traversed []entry
}

func (r *linkResolver) resolvePath(ctx context.Context, directory Location, components []string) []entry {
	current, err := statEntry(ctx, directory.join(components[0]), false)
	if err != nil {
		return nil
	}
	components, r.traversed = components[1:], append(r.traversed, current)
	switch {
	case !current.isSymlink() && len(components) == 0:
		return []entry{current}
	case !current.isSymlink():
		return r.resolvePath(ctx, current.Location, components)
	}
	linkText, err := current.FileSystem.Readlink(ctx, current.Path)
	if r.remainingLinkCount--; err != nil || r.remainingLinkCount < 0 {
		return nil
	}
	components = append(strings.Split(linkText, "/"), components...)
	if path.IsAbs(linkText) {
		return r.resolveAbsolutePath(ctx, current.FileSystem, components[1:])
	}
	return r.resolvePath(ctx, directory, components)
}

func (r *linkResolver) resolveAbsolutePath(ctx context.Context, fileSystem FileSystem, components []string) (referents []entry) {
	for _, root := range slices.Compact([]FileSystem{fileSystem, Local{}}) {
		referents = append(referents, r.resolvePath(ctx, Location{root, "/"}, components)...)
	}
	// A path that leads nowhere on this host may start with the mount point of another.
	for index := 0; len(referents) == 0 && index < len(components) && r.targetFileSystem != (Local{}); index++ {
		referents = r.resolvePath(ctx, Location{r.targetFileSystem, "/"}, components[index:])
	}
	return referents
}

func (e entry) isSymlink() bool { return e.info.Mode().Type() == fs.ModeSymlink }
