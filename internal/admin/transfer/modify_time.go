package transfer

import (
	"context"
	"fmt"
	"math"
	"time"
)

// checkModifyTime fails if the file system of target has clamped expected to its range, for which utimensat(2) reports no error.
// It checks only the times before 1970 and after 2038, because every POSIX file system stores the others.
func checkModifyTime(ctx context.Context, target Location, expected time.Time, followsLink bool) error {
	if expected.Unix() >= 0 && expected.Unix() <= math.MaxInt32 {
		return nil
	}
	stored, err := statEntry(ctx, target, followsLink)
	if err != nil {
		return err
	}
	if actual := stored.info.ModTime(); actual.Unix() != expected.Unix() {
		return fmt.Errorf("%s has the mtime %s, expected %s, which its file system cannot store", target.Path, actual.UTC().Format(time.RFC3339), expected.UTC().Format(time.RFC3339))
	}
	return nil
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
		expected := node.source.info.ModTime()
		if err := checkModifyTime(ctx, node.target.getLocation(), expected, false); err != nil {
			clampedTimes = append(clampedTimes, ClampedTime{err, expected.UnixNano() == math.MinInt64 || expected.UnixNano() == math.MaxInt64})
		}
	}
	return clampedTimes
}
