package transfer

import (
	"bytes"
	"context"
)

// isNewer reports whether an update keeps target because it was changed after source, other than by an interrupted overwrite.
func (c *copier) isNewer(ctx context.Context, source, target entry) (bool, error) {
	isNewer := c.isComparable(source, target) && target.info.ModTime().After(source.info.ModTime())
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
	return c.isComparable(source, target) && target.info.ModTime().Equal(source.info.ModTime()) &&
		target.info.Mode().Type() == source.info.Mode().Type() && target.info.Size() == source.info.Size()
}

// isComparable is false for a copy from or to a pipe or a device, whose mtime says nothing about its content.
func (c *copier) isComparable(source, target entry) bool {
	return c.options.IsUpdate && target.info != nil &&
		(c.options.IsRecursive || source.info.Mode().IsRegular() && target.info.Mode().IsRegular())
}

// skipCurrent repeats the attributes of an archive copy if they differ. They change
// without the mtime, and a resumption must not hide an earlier failure to set them.
func (c *copier) skipCurrent(ctx context.Context, source, target entry) error {
	c.recordSkip(source, &c.summary.CurrentCount)
	if !c.options.IsArchive || target.hasOwnerOf(source) && target.info.Mode() == source.info.Mode() && hasXattrsOf(ctx, target, source) {
		return nil
	}
	return c.copyAttributes(ctx, source, target.Location)
}

// hasXattrsOf reports whether target is known to have every xattr and ACL of source.
func hasXattrsOf(ctx context.Context, target, source entry) bool {
	expected, err := readCopiedXattrs(ctx, source)
	if len(expected) == 0 {
		return err == nil
	}
	actual, _ := readCopiedXattrs(ctx, target) // After an error, none is found.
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
