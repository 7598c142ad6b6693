package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"sync"
	"syscall"
)

// userXattrPrefix starts the names of the only extended attributes that a cluster stores.
const userXattrPrefix = "user."

// inodeKey identifies a source file.
type inodeKey struct {
	fileSystem    FileSystem
	device, inode uint64
}

func (e entry) getInodeKey() inodeKey {
	return inodeKey{e.FileSystem, e.getIdentity().Device, e.getIdentity().Inode}
}

// firstCopy is the target to which the other names of a source file are linked.
type firstCopy struct {
	path string
	// remainingLinkCount counts the names that the walk has not reached. linkTable.mutex guards it.
	remainingLinkCount uint64
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// linkTable holds the source files of which only some names have been reached.
type linkTable struct {
	mutex       sync.Mutex
	copyByInode map[inodeKey]*firstCopy
	// inodeByPath indexes copyByInode by the cleaned path of each copy.
	inodeByPath map[string]inodeKey
}

func newLinkTable() *linkTable {
	return &linkTable{copyByInode: make(map[inodeKey]*firstCopy), inodeByPath: make(map[string]inodeKey)}
}

// forgetCopy precedes a replacement of targetPath, which an earlier source of a merge may have been copied to.
func (t *linkTable) forgetCopy(targetPath string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeCopy(targetPath)
}

// removeCopy requires the mutex.
func (t *linkTable) removeCopy(targetPath string) {
	cleanPath := path.Clean(targetPath)
	delete(t.copyByInode, t.inodeByPath[cleanPath])
	delete(t.inodeByPath, cleanPath)
}

// claimCopy returns the first copy of source. If isFirst is set, the caller must make it at targetPath.
func (t *linkTable) claimCopy(source entry, targetPath string) (first *firstCopy, isFirst bool) {
	identity, key := source.getIdentity(), source.getInodeKey()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if first = t.copyByInode[key]; first == nil {
		first, isFirst = &firstCopy{path: targetPath, remainingLinkCount: identity.LinkCount, done: make(chan struct{})}, true
		t.copyByInode[key], t.inodeByPath[path.Clean(targetPath)] = first, key
	}
	if first.remainingLinkCount--; first.remainingLinkCount == 0 {
		t.removeCopy(first.path)
	}
	return first, isFirst
}

// copyOrLinkFile is copyFile, but an archive copy writes a file with several names only once.
func (c *copier) copyOrLinkFile(ctx context.Context, source, target entry) error {
	if isNewer, err := c.isNewer(ctx, source, target); err != nil {
		return err
	} else if isNewer {
		c.recordSkip(source, &c.summary.NewerCount)
		if c.options.DeletesExtraneous {
			return fmt.Errorf("%s is newer than %s, so -u keeps it; remove it, or pass --checksum in place of -u", target.Path, source.Path)
		}
		return nil
	}
	if c.isSharedWithOtherSource(source, target) {
		target.content = contentDifferent
	} else if c.options.ComparesContent && c.isComparable(source, target) {
		var err error
		if target.content, err = compareContent(ctx, source, target); err != nil {
			return err
		}
	}
	if c.options.IsDryRun {
		return c.planFile(ctx, source, target)
	}
	if target.info != nil {
		c.links.forgetCopy(target.Path)
	}
	if !c.options.IsArchive || source.getIdentity().LinkCount < 2 {
		return c.copyFile(ctx, source, target)
	}
	first, isFirst := c.links.claimCopy(source, target.Path)
	if isFirst {
		defer close(first.done)
		first.err = c.copyFile(ctx, source, target)
		return first.err
	}
	if <-first.done; first.err != nil {
		return c.copyFile(ctx, source, target)
	}
	err := c.linkFile(ctx, source, Location{FileSystem: target.FileSystem, Path: first.path}, target)
	if errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.EMLINK) {
		// The link is reported as missing, but the name gets its content.
		return errors.Join(fmt.Errorf("copy %s as a separate file: %w", source.Path, err), c.copyFile(ctx, source, target))
	}
	return err
}

// isSharedWithOtherSource reports whether a copy that makes two trees equal has reached target by the name of another source file.
func (c *copier) isSharedWithOtherSource(source, target entry) bool {
	if !c.options.IsArchive || !c.options.DeletesExtraneous || target.info == nil || target.getIdentity().LinkCount < 2 {
		return false
	}
	firstSource, _ := c.sourceByTarget.LoadOrStore(target.getInodeKey(), source.getInodeKey())
	return firstSource != source.getInodeKey()
}

// linkFile makes target a name of the file at linked. An existing target stays unless that succeeds.
func (c *copier) linkFile(ctx context.Context, source entry, linked Location, target entry) error {
	output := &outputFile{Location: target.Location, targetPath: target.Path}
	if target.info != nil {
		existing, err := statEntry(ctx, linked, false)
		if err != nil {
			return err
		}
		if isLinked, err := isSameFile(ctx, existing, target); err != nil || isLinked {
			c.recordSkip(source, &c.summary.CurrentCount)
			return err
		}
		output.Location = makeTemporaryLocation(target.Location)
	}
	defer output.removeUnpublished(ctx)
	if err := target.FileSystem.Link(ctx, linked.Path, output.Path); err != nil {
		return err
	}
	if err := output.publish(ctx); err != nil {
		return err
	}
	c.updateSummary(func(summary *Summary) { summary.FileCount++ })
	return nil
}

// mustSeparateLinks reports whether the existing target is replaced instead of overwritten, as
// in cp(1). Its other names may be the targets of other files, or belong to a snapshot.
func (c *copier) mustSeparateLinks(target entry) bool {
	return c.options.IsArchive && target.info.Mode().IsRegular() && target.getIdentity().LinkCount > 1
}

// readCopiedXattrs returns the xattrs that an archive copy keeps. Only regular files and directories can have any.
func readCopiedXattrs(ctx context.Context, file entry) (map[string][]byte, error) {
	if !file.info.Mode().IsRegular() && !file.info.IsDir() {
		return nil, nil
	}
	valueByName, err := file.FileSystem.ReadXattrs(ctx, file.Path)
	delete(valueByName, markerXattrName)
	return valueByName, err
}

// removeOtherXattrs removes the xattrs of target that source lacks.
func removeOtherXattrs(ctx context.Context, source entry, target Location) error {
	existing, err := readCopiedXattrs(ctx, entry{Location: target, info: source.info})
	if err != nil || len(existing) == 0 {
		return err
	}
	kept, err := readCopiedXattrs(ctx, source)
	for name := range existing {
		if _, isKept := kept[name]; !isKept && err == nil {
			err = target.FileSystem.RemoveXattr(ctx, target.Path, name)
		}
	}
	return err
}

func copyXattrs(ctx context.Context, source entry, target Location) error {
	valueByName, err := readCopiedXattrs(ctx, source)
	for name, value := range valueByName {
		if setErr := target.FileSystem.SetXattr(ctx, target.Path, name, value); setErr != nil {
			err = errors.Join(err, fmt.Errorf("attribute %s: %w", name, setErr))
		}
	}
	return err
}

// copyOwner gives target the user and the group of source. As in cp(1), a
// refusal is an error only for root, and others keep at least the group if they can.
func copyOwner(ctx context.Context, source entry, target Location) error {
	owner, isLink := source.getIdentity(), source.isSymlink()
	err := target.FileSystem.SetOwner(ctx, target.Path, owner.UID, owner.GID, isLink)
	if errors.Is(err, syscall.EPERM) && os.Geteuid() != 0 {
		_ = target.FileSystem.SetOwner(ctx, target.Path, uint32(os.Geteuid()), owner.GID, isLink) // It needs membership.
		return nil
	}
	return err
}
