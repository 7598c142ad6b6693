package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// deleteExtraneous precedes the copies into an existing directory. It deletes each entry that the source lacks, or has as
// a directory while the target does not, or the reverse. It deletes nothing unless it has listed the whole source.
func (c *copier) deleteExtraneous(ctx context.Context, directory *pendingDirectory, target entry) (err error) {
	typeByName := map[string]fs.FileMode{}
	for info, err := range directory.source.FileSystem.ListDirectory(ctx, directory.source.Path) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		typeByName[info.Name()] = info.Mode().Type()
	}
	directory.isDeletedByName, _, err = c.deleteEntries(ctx, target, directory.components, func(info fs.FileInfo) bool {
		sourceType, exists := typeByName[info.Name()]
		isTemporary := strings.HasPrefix(info.Name(), temporaryPrefix)
		if isTemporary && !exists && !c.isExcluded(appendComponent(directory.components, info.Name()), info.IsDir()) {
			directory.extraneousTemporaries = append(directory.extraneousTemporaries, info.Name())
		}
		// No copy would replace the target of a device or a socket. A concurrent copy may be writing a temporary file.
		return exists && (sourceType.IsDir() == info.IsDir() || isDeviceOrSocket(sourceType)) || isTemporary
	})
	return err
}

// reportExtraneousTemporaries follows the copies into directory, which remove the temporary files of their own targets.
// It records an error for each one that remains, because the directory then differs from its source.
func (c *copier) reportExtraneousTemporaries(ctx context.Context, directory *pendingDirectory) {
	for _, name := range directory.extraneousTemporaries {
		temporary, err := statTarget(ctx, directory.target.join(name), false)
		if err == nil && temporary.info != nil {
			err = fmt.Errorf("%s is another copy's temporary file, which the source lacks; remove it unless that copy is still running", temporary.Path)
		}
		c.recordError(ctx, err)
	}
}

// deleteEntries deletes the trees in directory that are neither kept nor excluded. It records the failures of those, and returns that of its listing.
func (c *copier) deleteEntries(
	ctx context.Context, directory entry, components []string, isKept func(fs.FileInfo) bool,
) (isDeletedByName map[string]bool, isEmpty bool, err error) {
	var entryCount int
	var selected []entry
	for info, err := range directory.FileSystem.ListDirectory(ctx, directory.Path) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, false, err
		}
		if entryCount++; !isKept(info) && !c.isExcluded(appendComponent(components, info.Name()), info.IsDir()) {
			selected = append(selected, entry{Location: directory.join(info.Name()), info: info})
		}
	}
	var mutex sync.Mutex
	var deletions errgroup.Group
	deletions.SetLimit(cmp.Or(c.options.ParallelFileCount, DefaultParallelFileCount))
	isDeletedByName = map[string]bool{}
	for _, child := range selected {
		// Directories are visited one at a time, which bounds the goroutines.
		if child.info.IsDir() && !c.deleteContents(ctx, child, directory, appendComponent(components, child.info.Name())) {
			continue
		}
		deletions.Go(func() error {
			if c.deleteFile(ctx, child) {
				mutex.Lock()
				defer mutex.Unlock()
				isDeletedByName[child.info.Name()] = true
			}
			return nil
		})
	}
	_ = deletions.Wait() // They record their errors.
	return isDeletedByName, len(isDeletedByName) == entryCount, nil
}

// deleteContents reports whether directory has become empty.
func (c *copier) deleteContents(ctx context.Context, directory, parent entry, components []string) (isEmpty bool) {
	err := c.checkOutsideSource(ctx, directory)
	if err == nil {
		err = checkSameMount(directory, parent)
	}
	if err == nil {
		_, isEmpty, err = c.deleteEntries(ctx, directory, components, func(fs.FileInfo) bool { return false })
	}
	c.recordError(ctx, err)
	return isEmpty
}

func checkSameMount(directory, parent entry) error {
	isMountRoot, err := directory.FileSystem.IsMountRoot(directory.Path)
	if isMountRoot || directory.getIdentity().Device != parent.getIdentity().Device {
		return fmt.Errorf("cannot delete %s: it is a mount point", directory.Path)
	}
	return err
}

// checkOutsideSource keeps a deletion from reaching a source that lies inside its own destination.
func (c *copier) checkOutsideSource(ctx context.Context, directory entry) error {
	if isSource, err := isSameFile(ctx, c.sourceRoot, directory); err != nil || !isSource {
		return err
	}
	return fmt.Errorf("cannot delete in %s: it is the source", directory.Path)
}

// checkAncestorsOutsideSource is checkOutsideSource for a destination that may lie inside its own source.
func (c *copier) checkAncestorsOutsideSource(ctx context.Context, directory entry) error {
	for {
		parent, err := statEntry(ctx, directory.join(".."), true)
		// The copy could not reach the destination through an ancestor that it cannot search.
		if errors.Is(err, fs.ErrPermission) || err == nil && parent.getInodeKey() == directory.getInodeKey() {
			return nil
		} else if err != nil {
			return err
		}
		if err := c.checkOutsideSource(ctx, parent); err != nil {
			return err
		}
		directory = parent
	}
}

// listTraversedFiles returns the directories and symbolic links without which the path of location does not resolve.
func listTraversedFiles(ctx context.Context, location Location) []entry {
	resolver := linkResolver{targetFileSystem: Local{}, remainingLinkCount: maxSymlinkCount}
	start := Location{FileSystem: location.FileSystem, Path: "."}
	if path.IsAbs(location.Path) {
		start.Path = "/"
	}
	resolver.resolvePath(ctx, start, strings.Split(location.Path, "/"))
	return resolver.traversed
}

// checkNotTraversed keeps a deletion from cutting the copy off from its source or its destination.
func (c *copier) checkNotTraversed(ctx context.Context, file entry) error {
	for _, traversed := range c.traversedFiles {
		if isTraversed, err := isSameFile(ctx, traversed, file); err != nil || isTraversed {
			return cmp.Or(err, fmt.Errorf("cannot delete %s: the path of the source or the destination leads through it", file.Path))
		}
	}
	return nil
}

func (c *copier) deleteFile(ctx context.Context, file entry) (isDeleted bool) {
	err := cmp.Or(ctx.Err(), c.checkNotTraversed(ctx, file))
	if err == nil && !c.options.IsDryRun {
		err = file.FileSystem.Remove(ctx, file.Path)
	}
	if c.recordError(ctx, err); err == nil {
		c.updateSummary(func(summary *Summary) { summary.DeletedCount++ })
		c.reportPlan(ActionDelete, file.Location)
	}
	return err == nil
}
