package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Limits of Options.ParallelFileCount.
const (
	DefaultParallelFileCount = 128
	MaxParallelFileCount     = 1024
)

// Options configures Copy.
type Options struct {
	// IsRecursive copies directories, and copies symbolic links and FIFOs instead of reading through them.
	IsRecursive bool
	// IsArchive also keeps owners, user xattrs and hard links. It needs IsRecursive.
	IsArchive bool
	// IsUpdate skips the targets that are complete or newer, so that a copy can resume. With DeletesExtraneous, a newer one is an error.
	IsUpdate bool
	// ComparesContent skips the targets that have their source's content, and no others. With IsUpdate, newer ones stay too.
	ComparesContent bool
	// DeletesExtraneous deletes what the target directories have and the source lacks. It needs IsRecursive and one source.
	DeletesExtraneous bool
	// Exclusions select the paths that are neither copied nor deleted.
	Exclusions []Exclusion
	// IsDryRun changes nothing. ReportPlan, if not nil, is then called serially for each change that the copy would make.
	IsDryRun          bool
	ReportPlan        func(action Action, targetPath string)
	ParallelFileCount int
	// ReportProgress, if not nil, is called concurrently for each chunk that was copied.
	ReportProgress func(byteCount int)
	// ReportError, if not nil, is called serially for each path that could not be copied.
	ReportError func(error)
}

// Summary counts what Copy copied. FileCount includes symbolic links and FIFOs.
type Summary struct {
	FileCount      uint64 `json:"file_count"`
	DirectoryCount uint64 `json:"directory_count"`
	ByteCount      uint64 `json:"byte_count"`
	ErrorCount     uint64 `json:"error_count"`
	// CurrentCount and NewerCount count the files that Options.IsUpdate skipped.
	CurrentCount uint64 `json:"current_count"`
	NewerCount   uint64 `json:"newer_count"`
	// DeletedCount includes directories.
	DeletedCount uint64 `json:"deleted_count"`
}

// copier is the state of one Copy. One goroutine walks the sources and creates
// directories, and a bounded number of workers copies everything else, so
// memory use depends on the depth of a tree and on its hard links, but not on its size.
type copier struct {
	options Options
	// replacesNewer means that only Options.ComparesContent has set Options.IsUpdate.
	replacesNewer bool
	// sourceRoot is the source argument that the walk is in.
	sourceRoot entry
	// traversedFiles has what the paths of the arguments lead through. It is set only with Options.DeletesExtraneous.
	traversedFiles []entry
	// destination is the last argument of Copy.
	destination Location
	workers     errgroup.Group
	links       *linkTable
	// targetLocks belongs to lockTarget.
	targetLocks sync.Map
	// sourceByTarget belongs to isSharedWithOtherSource.
	sourceByTarget sync.Map
	// argumentTemporaries is pendingDirectory.temporaries for the targets of the arguments. It is listed on first use.
	argumentTemporaries temporaryTable

	postponedMutex sync.Mutex
	postponedNames map[inodePair][]postponedName

	summaryMutex sync.Mutex
	summary      Summary
}

// pendingDirectory is a target directory that still receives entries. Its mode
// may forbid that and each entry changes its mtime, so both are set last.
type pendingDirectory struct {
	source entry
	target Location
	// root is the target of the Copy argument that contains this directory.
	root   entry
	parent *pendingDirectory
	// isNew means that this Copy created the directory, so no target in it exists.
	isNew bool
	// isDeletedByName has the entries that deleteExtraneous has deleted, or would have in a dry run.
	isDeletedByName map[string]bool
	// components is the argument of isExcluded.
	components []string
	// temporaries holds the temporary files of earlier copies. Only an update lists them.
	temporaries temporaryTable
	// extraneousTemporaries has the names of the temporary files that the source lacks, and that deleteExtraneous has kept.
	extraneousTemporaries []string
	// referenceCount counts the walk and the unfinished entries.
	referenceCount atomic.Int64
}

// Copy copies sources to destination and keeps their modes and mtimes. As cp(1)
// does, it continues after a path fails: such failures are counted in the
// Summary, and the error is only for an invalid destination or the end of ctx.
func Copy(ctx context.Context, sources []Location, destination Location, options Options) (Summary, error) {
	if options.DeletesExtraneous && (!options.IsRecursive || len(sources) != 1) {
		// One source's deletions would remove the copies of another.
		return Summary{}, fmt.Errorf("--delete with %d sources, expected one source and -r or -a", len(sources))
	}
	resolved, err := resolveDestination(ctx, destination, len(sources))
	if err != nil {
		return Summary{}, err
	}
	c := &copier{options: options, destination: destination, links: newLinkTable(), postponedNames: map[inodePair][]postponedName{}}
	c.replacesNewer, c.options.IsUpdate = !options.IsUpdate, options.IsUpdate || options.ComparesContent
	c.workers.SetLimit(cmp.Or(options.ParallelFileCount, DefaultParallelFileCount))
	if options.DeletesExtraneous {
		c.traversedFiles = append(listTraversedFiles(ctx, sources[0]), listTraversedFiles(ctx, destination)...)
	}
	isTargetUsed := make(map[string]bool)
	for _, source := range sources {
		c.recordError(ctx, c.copyArgument(ctx, source, resolved, isTargetUsed))
	}
	c.waitForWorkers(ctx)
	return c.summary, context.Cause(ctx)
}

func (c *copier) waitForWorkers(ctx context.Context) {
	// Workers record their errors instead of returning them.
	_ = c.workers.Wait()
	c.startPostponedUpdates(ctx)
	_ = c.workers.Wait()
}

func (c *copier) copyArgument(ctx context.Context, location Location, destination Destination, isTargetUsed map[string]bool) error {
	source, err := statEntry(ctx, location, !c.options.IsRecursive)
	if err != nil {
		return err
	}
	if source.info.IsDir() && !c.options.IsRecursive {
		return fmt.Errorf("%s is a directory; pass -r to copy it", source.Path)
	}
	target, err := destination.getTarget(source.Path, source.info.IsDir())
	if err != nil {
		return err
	}
	if isTargetUsed[target.Path] && !source.info.IsDir() {
		return fmt.Errorf("%s would overwrite %s, which is the copy of another source", source.Path, target.Path)
	}
	if c.sourceRoot = source; c.isExcluded(listComponents(source, nil), source.info.IsDir()) {
		return nil
	}
	isTargetUsed[target.Path] = true
	if source.info.IsDir() {
		// An earlier or a later source may be merged into the same directory.
		c.waitForWorkers(ctx)
		defer c.waitForWorkers(ctx)
	} else {
		if c.argumentTemporaries == nil {
			c.argumentTemporaries = c.listTemporaries(ctx, target.getParent())
		}
		c.recordError(ctx, c.argumentTemporaries.removeFiles(ctx, source, target))
	}
	c.copyEntry(ctx, source, target, nil)
	return nil
}

// copyEntry starts the copy of source. parent is nil for an argument of Copy.
func (c *copier) copyEntry(ctx context.Context, source entry, target Location, parent *pendingDirectory) {
	if source.info.IsDir() {
		c.recordError(ctx, c.copyDirectory(ctx, source, target, parent))
		return
	}
	parent.acquire()
	c.workers.Go(func() error {
		defer c.release(ctx, parent)
		existing, err := c.inspectTarget(ctx, source, target, parent)
		if err == nil && hasProvisionalAttributes(source) {
			// Those would make an update skip a changed file, and give a copy an old mtime.
			source.info, err = source.FileSystem.Lstat(ctx, source.Path)
		}
		if err == nil && !c.postponeUpdate(ctx, source, existing, parent) {
			err = c.copyOrLinkFile(ctx, source, existing)
		}
		c.recordError(ctx, err)
		return nil
	})
}

// inspectTarget follows a symbolic link in a recursive copy only if that is the
// destination itself, so that no link inside it can redirect writes out of its tree.
func (c *copier) inspectTarget(ctx context.Context, source entry, location Location, parent *pendingDirectory) (entry, error) {
	if parent != nil && (parent.isNew || parent.isDeletedByName[path.Base(location.Path)]) {
		return entry{Location: location}, nil
	}
	isWrittenThrough := !c.options.IsRecursive || location == c.destination && !source.isSymlink()
	target, err := statTarget(ctx, location, isWrittenThrough)
	if err != nil || target.info == nil {
		return target, err
	}
	target.isWrittenThrough = isWrittenThrough
	if source.info.IsDir() != target.info.IsDir() {
		return target, fmt.Errorf("cannot overwrite %s with %s: only one of them is a directory", target.Path, source.Path)
	}
	return target, checkDistinct(ctx, source, target)
}

func (c *copier) copyDirectory(ctx context.Context, source entry, location Location, parent *pendingDirectory) error {
	// In a dry run, a new destination does not exist.
	if parent != nil && parent.root.info != nil {
		if isDestination, err := isSameFile(ctx, source, parent.root); err != nil || isDestination {
			return cmp.Or(err, fmt.Errorf("cannot copy a directory into itself: %s is the destination", source.Path))
		}
	}
	target, err := c.inspectTarget(ctx, source, location, parent)
	if err != nil {
		return err
	}
	directory := &pendingDirectory{source: source, target: location, parent: parent, isNew: target.info == nil, components: listComponents(source, parent)}
	if err := c.prepareDirectory(ctx, directory, target); err != nil {
		return err
	}
	if parent != nil {
		directory.root = parent.root
	} else if directory.root, err = statEntry(ctx, location, true); err != nil && (!c.options.IsDryRun || !directory.isNew) {
		return err
	}
	parent.acquire()
	directory.acquire()
	defer c.release(ctx, directory)
	for info, err := range source.FileSystem.ListDirectory(ctx, source.Path) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		child, childTarget := entry{Location: source.join(info.Name()), info: info}, location.join(info.Name())
		if len(c.options.Exclusions) > 0 && c.isExcluded(listComponents(child, directory), info.IsDir()) {
			continue
		}
		c.recordError(ctx, directory.temporaries.removeFiles(ctx, child, childTarget))
		c.copyEntry(ctx, child, childTarget, directory)
	}
	return nil
}

// prepareDirectory creates the target, or else clears it of extraneous entries.
func (c *copier) prepareDirectory(ctx context.Context, directory *pendingDirectory, target entry) error {
	switch {
	case directory.isNew && c.options.IsDryRun:
		c.reportPlan(ActionMkdir, target.Location)
		return nil
	case directory.isNew:
		return target.FileSystem.Mkdir(ctx, target.Path, ownerPermissions)
	}
	directory.temporaries = c.listTemporaries(ctx, target.Location)
	if c.options.DeletesExtraneous {
		err := c.checkOutsideSource(ctx, target)
		if err == nil && directory.parent == nil {
			err = c.checkAncestorsOutsideSource(ctx, target)
		}
		if err == nil {
			err = c.deleteExtraneous(ctx, directory, target)
		}
		if err != nil {
			return err
		}
	}
	if c.setsAttributesOf(target.Location) && !c.options.IsDryRun {
		c.protectDirectory(ctx, directory.source, target)
	}
	return nil
}

// acquire does nothing on a nil directory.
func (d *pendingDirectory) acquire() {
	if d != nil {
		d.referenceCount.Add(1)
	}
}

// release finishes the directory with its last reference, and then releases its parent.
func (c *copier) release(ctx context.Context, directory *pendingDirectory) {
	for ; directory != nil && directory.referenceCount.Add(-1) == 0; directory = directory.parent {
		if ctx.Err() == nil && !c.options.IsDryRun {
			c.reportExtraneousTemporaries(ctx, directory)
		}
		// An interrupted copy leaves the directory writable for its resumption.
		if c.setsAttributesOf(directory.target) && ctx.Err() == nil && !c.options.IsDryRun {
			c.recordError(ctx, c.copyAttributes(ctx, directory.source, directory.target))
		}
		c.updateSummary(func(summary *Summary) { summary.DirectoryCount++ })
	}
}

// setsAttributesOf is false for a destination that only receives a source's contents, unless the copy is an archive.
func (c *copier) setsAttributesOf(directory Location) bool {
	return c.options.IsArchive || path.Base(directory.Path) != "."
}

// copyAttributes is updateAttributes for a new copy, which in an archive gets the atime of source.
func (c *copier) copyAttributes(ctx context.Context, source entry, target Location) error {
	var accessTime time.Time
	if c.options.IsArchive {
		accessTime = source.FileSystem.GetAccessTime(source.info)
	}
	return c.updateAttributes(ctx, source, target, accessTime)
}

// updateAttributes drops the set-ID bits of a file whose copy gets another owner.
func (c *copier) updateAttributes(ctx context.Context, source entry, target Location, accessTime time.Time) error {
	permissions, err := c.readCopiedPermissions(source)
	if err != nil {
		return err
	}
	var xattrErr, ownerErr error
	if c.options.IsArchive {
		// The mode may forbid the xattrs, and a change of owner clears set-ID bits.
		if c.options.DeletesExtraneous {
			xattrErr = removeOtherXattrs(ctx, source, target)
		}
		xattrErr = errors.Join(xattrErr, copyXattrs(ctx, source, target))
		ownerErr = copyOwner(ctx, source, target)
	}
	if mode := permissions.Mode; mode.IsRegular() && mode&(fs.ModeSetuid|fs.ModeSetgid) != 0 {
		if actual, err := statEntry(ctx, target, true); err != nil || !actual.hasOwnerOf(source) {
			permissions.Mode &^= fs.ModeSetuid | fs.ModeSetgid
			ownerErr = cmp.Or(ownerErr, err)
		}
	}
	if err = target.FileSystem.SetAttributes(ctx, target.Path, permissions, Times{Access: accessTime, Modify: source.info.ModTime()}); err == nil {
		c.reportClampedTime(ctx, source, target)
	}
	return errors.Join(xattrErr, ownerErr, err)
}

// recordError ignores nil, and the errors that follow from the end of ctx.
func (c *copier) recordError(ctx context.Context, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	c.updateSummary(func(summary *Summary) {
		summary.ErrorCount++
		if c.options.ReportError != nil {
			c.options.ReportError(err)
		}
	})
}

func (c *copier) updateSummary(update func(*Summary)) {
	c.summaryMutex.Lock()
	defer c.summaryMutex.Unlock()
	update(&c.summary)
}

// MeasureSources returns the total size of the regular files that Copy would
// read. It skips unreadable paths, which Copy reports.
func MeasureSources(ctx context.Context, sources []Location, isRecursive bool) int64 {
	var totalBytes int64
	for _, location := range sources {
		if source, err := statEntry(ctx, location, !isRecursive); err == nil && (isRecursive || !source.info.IsDir()) {
			totalBytes += measureEntry(ctx, source)
		}
	}
	return totalBytes
}

func measureEntry(ctx context.Context, source entry) int64 {
	if source.info.Mode().IsRegular() {
		return source.info.Size()
	}
	var totalBytes int64
	if source.info.IsDir() {
		for info, err := range source.FileSystem.ListDirectory(ctx, source.Path) {
			if err != nil || ctx.Err() != nil {
				break
			}
			totalBytes += measureEntry(ctx, entry{Location: source.join(info.Name()), info: info})
		}
	}
	return totalBytes
}
