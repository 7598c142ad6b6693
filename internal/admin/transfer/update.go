package transfer

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// isNewer reports whether an update keeps target because it was changed after source, other than by an interrupted overwrite.
func (c *copier) isNewer(ctx context.Context, source, target entry) (bool, error) {
	isNewer := !c.replacesNewer && c.isComparable(source, target) && target.info.ModTime().After(source.info.ModTime())
	if !isNewer || !target.info.Mode().IsRegular() {
		return isNewer, nil
	}
	isPartial, err := target.FileSystem.HasXattr(ctx, target.Path, markerXattrName)
	if isPartial && err == nil {
		err = checkPartialCopy(ctx, source, target)
	}
	return !isPartial, err
}

// isCurrent reports whether an update keeps target as a complete copy of source.
// A copy gets its source's mtime only together with all its content.
func (c *copier) isCurrent(source, target entry) bool {
	if target.content != contentUncompared {
		return target.content == contentEqual
	}
	return c.isComparable(source, target) && target.info.ModTime().Equal(source.info.ModTime()) &&
		target.info.Mode().Type() == source.info.Mode().Type() && target.info.Size() == source.info.Size()
}

// isComparable is false for a copy from or to a pipe or a device, whose mtime says nothing about its content.
func (c *copier) isComparable(source, target entry) bool {
	return c.options.IsUpdate && target.info != nil &&
		(c.options.IsRecursive || source.info.Mode().IsRegular() && target.info.Mode().IsRegular())
}

// wouldChangeOtherNames reports whether skipCurrent would change the attributes of a target with several names, which may be
// the targets of other files or belong to a snapshot. It ignores an ACL that the target cannot have, and an owner that
// only root could set: no new copy would get those either, so every update would repeat it.
func (c *copier) wouldChangeOtherNames(ctx context.Context, source, target entry) bool {
	if !c.options.IsArchive || target.getIdentity().LinkCount < 2 || target.hasOneSource {
		return false
	}
	expected, sourceErr := c.readCopiedPermissions(source)
	actual, targetErr := readPermissions(target)
	if !actual.IncludesACLs {
		expected = expected.dropACLs()
	}
	if !target.hasOwnerOf(source) {
		groupID := source.getIdentity().GID
		if os.Geteuid() == 0 || groupID != target.getIdentity().GID && isCallerInGroup(groupID) {
			return true
		}
		if expected.Mode.IsRegular() {
			expected.Mode &^= fs.ModeSetuid | fs.ModeSetgid
		}
	}
	return errors.Join(sourceErr, targetErr) != nil || actual != expected || !c.hasXattrsOf(ctx, target, source)
}

// postponedName is a name of a target for which wouldChangeOtherNames depends on the rest of the walk.
type postponedName struct {
	source entry
	target Location
	parent *pendingDirectory
}

// inodePair identifies a source file and its target.
type inodePair struct{ source, target inodeKey }

// postponeUpdate reports whether it has left target to startPostponedUpdates. If all its names prove to be the
// targets of source, its attributes can change in place, which needs neither space nor a writable directory.
func (c *copier) postponeUpdate(ctx context.Context, source, target entry, parent *pendingDirectory) bool {
	if !c.isCurrent(source, target) || source.getIdentity().LinkCount < target.getIdentity().LinkCount || !c.wouldChangeOtherNames(ctx, source, target) {
		return false
	}
	parent.acquire()
	key := inodePair{source.getInodeKey(), target.getInodeKey()}
	c.postponedMutex.Lock()
	defer c.postponedMutex.Unlock()
	c.postponedNames[key] = append(c.postponedNames[key], postponedName{source, target.Location, parent})
	return true
}

// startPostponedUpdates requires that no worker is running.
func (c *copier) startPostponedUpdates(ctx context.Context) {
	for key, names := range c.postponedNames {
		// Only the first link count is comparable with len(names), because the replacement of a name lowers it.
		var firstCheck sync.Once
		var hadOneSource bool
		for _, name := range names {
			c.workers.Go(func() error {
				defer c.release(ctx, name.parent)
				target, err := c.inspectTarget(ctx, name.source, name.target, name.parent)
				if err == nil && ctx.Err() == nil {
					hasOneSource := target.info != nil && target.getInodeKey() == key.target && target.getIdentity().LinkCount == uint64(len(names))
					firstCheck.Do(func() { hadOneSource = hasOneSource })
					target.hasOneSource = hadOneSource && hasOneSource
					err = c.copyOrLinkFile(ctx, name.source, target)
				}
				c.recordError(ctx, err)
				return nil
			})
		}
	}
	clear(c.postponedNames)
}

func isCallerInGroup(groupID uint32) bool {
	groupIDs, err := os.Getgroups()
	return err != nil || slices.Contains(append(groupIDs, os.Getegid()), int(groupID))
}

// skipCurrent repeats the attributes of an archive copy if they differ. They change
// without the mtime, and a resumption must not hide an earlier failure to set them.
func (c *copier) skipCurrent(ctx context.Context, source, target entry) error {
	c.recordSkip(source, &c.summary.CurrentCount)
	if !c.needsAttributes(ctx, source, target) {
		return nil
	}
	// The target keeps its atime, because it may have been read since it was copied.
	err := c.updateAttributes(ctx, source, target.Location, time.Time{})
	isShared := target.getIdentity().LinkCount > 1 && !target.hasOneSource
	if !errors.Is(err, syscall.EACCES) || !target.info.Mode().IsRegular() || isShared {
		return err
	}
	// Even the owner needs write permission to set an xattr. The second updateAttributes sets the final mode.
	const ownerWritePermission = 0o200
	permissions, modeErr := readPermissions(source)
	writable := Permissions{Mode: permissions.dropACLs().Mode.Perm() | ownerWritePermission, IncludesACLs: true}
	if modeErr != nil || target.FileSystem.SetAttributes(ctx, target.Path, writable, Times{Modify: source.info.ModTime()}) != nil {
		return err
	}
	return c.updateAttributes(ctx, source, target.Location, time.Time{})
}

// needsAttributes reports whether skipCurrent changes target.
func (c *copier) needsAttributes(ctx context.Context, source, target entry) bool {
	return !target.info.ModTime().Equal(source.info.ModTime()) ||
		c.options.IsArchive && (!target.hasOwnerOf(source) || !hasPermissionsOf(target, source) || !c.hasXattrsOf(ctx, target, source))
}

// hasXattrsOf reports whether target is known to have every xattr of source and, with Options.DeletesExtraneous, no other.
func (c *copier) hasXattrsOf(ctx context.Context, target, source entry) bool {
	expected, err := readCopiedXattrs(ctx, source)
	if len(expected) == 0 && !c.options.DeletesExtraneous {
		return err == nil
	}
	actual, targetErr := readCopiedXattrs(ctx, target)
	if err != nil || targetErr != nil || c.options.DeletesExtraneous && len(actual) != len(expected) {
		return false
	}
	for name, expectedValue := range expected {
		if value, found := actual[name]; !found || !bytes.Equal(value, expectedValue) {
			return false
		}
	}
	return true
}

// recordSkip increments count, which is a field of c.summary.
func (c *copier) recordSkip(source entry, count *uint64) {
	c.updateSummary(func(*Summary) { *count++ })
	if c.options.ReportProgress != nil && source.info.Mode().IsRegular() {
		c.options.ReportProgress(int(source.info.Size()))
	}
}
