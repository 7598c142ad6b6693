package transfer

import "context"

// isNewer reports whether an update keeps target because it was changed after source.
func (c *copier) isNewer(source, target entry) bool {
	return c.isComparable(source, target) && target.info.ModTime().After(source.info.ModTime())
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

// skipCurrent repeats the attributes of an archive copy if the owner or the mode differs, so that
// a resumption does not hide an earlier failure to set them.
func (c *copier) skipCurrent(ctx context.Context, source, target entry) error {
	c.recordSkip(source, &c.summary.CurrentCount)
	expected := source.getIdentity()
	actual := target.getIdentity()
	if !c.options.IsArchive || actual.UID == expected.UID && actual.GID == expected.GID && target.info.Mode() == source.info.Mode() {
		return nil
	}
	return c.copyAttributes(ctx, source, target.Location)
}

// recordSkip increments count, which is a field of c.summary.
func (c *copier) recordSkip(source entry, count *uint64) {
	c.updateSummary(func(*Summary) { *count++ })
	if c.options.ReportProgress != nil && source.info.Mode().IsRegular() {
		c.options.ReportProgress(int(source.info.Size()))
	}
}
