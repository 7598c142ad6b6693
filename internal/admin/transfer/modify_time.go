package transfer

import (
	"context"
	"fmt"
	"math"
	"time"
)

// The MDS clamps a time to 64 bits of nanoseconds, and reports no error.
var minClusterTime, maxClusterTime = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

// checkModifyTime fails if the file system of target has clamped expected to its range, for which utimensat(2) reports no error.
// It checks only the times before 1970 and after 2038, because every POSIX file system stores the others.
func checkModifyTime(ctx context.Context, target Location, name string, expected time.Time, followsLink bool) error {
	if expected.Unix() >= 0 && expected.Unix() <= math.MaxInt32 {
		return nil
	}
	stored, err := statEntry(ctx, target, followsLink)
	if err != nil {
		return err
	}
	if actual := stored.info.ModTime(); actual.Unix() != expected.Unix() {
		return describeClampedTime(name, actual, expected)
	}
	return nil
}

func describeClampedTime(name string, actual, expected time.Time) error {
	return fmt.Errorf("%s has the mtime %s, expected %s, which its file system cannot store", name, actual.UTC().Format(time.RFC3339), expected.UTC().Format(time.RFC3339))
}

func isClusterTimeLimit(modifyTime time.Time) bool {
	return modifyTime.Equal(minClusterTime) || modifyTime.Equal(maxClusterTime)
}

// hasClampedTimeOf reports whether target has the limit of 32-bit seconds that the mtime of source exceeds, as on ext4 and XFS.
func hasClampedTimeOf(target, source entry) bool {
	actual, expected := target.info.ModTime().Unix(), source.info.ModTime().Unix()
	return actual != expected && actual == min(max(expected, math.MinInt32), math.MaxInt32)
}

// reportClampedTime follows the change of the mtime of target. It does not fail that step, so the copy gets its name and its hard links.
// A replica, which is a ConfinedLocal or has times from a cluster, is left to FindClampedTimes.
func (c *copier) reportClampedTime(ctx context.Context, source entry, target Location) {
	expected := source.info.ModTime()
	var err error
	switch target.FileSystem.(type) {
	case Local:
		err = checkModifyTime(ctx, target, "the copy of "+source.Path, expected, !source.isSymlink())
	case remote:
		if expected.Before(minClusterTime) {
			err = describeClampedTime("the copy of "+source.Path, minClusterTime, expected)
		} else if expected.After(maxClusterTime) {
			err = describeClampedTime("the copy of "+source.Path, maxClusterTime, expected)
		}
	}
	if err == nil || !isClusterTimeLimit(expected) {
		c.recordError(ctx, err)
	} else if c.options.ReportError != nil {
		// See ClampedTime.IsSourceClamped.
		c.updateSummary(func(*Summary) { c.options.ReportError(err) })
	}
}

// ClampedTime is a path of a replica whose mtime differs from that of its source.
type ClampedTime struct {
	Err error
	// IsSourceClamped means that the source's mtime is a limit of a cluster's range. That value stands for
	// every time beyond it, such as the zero time of Windows, and so does the limit of the destination's range.
	IsSourceClamped bool
}

// FindClampedTimes follows an Apply without errors. A file with a clamped mtime never looks current, so every plan has its node.
func (p *ReplicaPlan) FindClampedTimes(ctx context.Context) (clampedTimes []ClampedTime) {
	for _, node := range p.listNodes() {
		if !isReplicable(node.source.info) {
			continue
		}
		target, expected := node.target.getLocation(), node.source.info.ModTime()
		if err := checkModifyTime(ctx, target, target.Path, expected, false); err != nil {
			clampedTimes = append(clampedTimes, ClampedTime{err, isClusterTimeLimit(expected)})
		}
	}
	return clampedTimes
}
