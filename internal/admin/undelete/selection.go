package undelete

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// maxGapSeconds is the longest pause within one series of deletions, such as one rm -r.
const maxGapSeconds = 60

// findLatestSeries returns the start of the series that deleted treePath, or else of the latest one
// below it. Earlier deletions were separate decisions, and restoring stale lock or journal files can do harm.
func findLatestSeries(ctx context.Context, trash admin.Trash, treePath string) (time.Time, error) {
	seconds := map[int64]bool{}
	var ownSecond, latestSecond int64
	for entry, err := range admin.ScanTrash(ctx, trash, treePath) {
		if err != nil {
			return time.Time{}, err
		}
		second := entry.DeletionTime / int64(time.Second)
		seconds[second] = true
		latestSecond = max(latestSecond, second)
		if string(entry.Path) == treePath {
			ownSecond = max(ownSecond, second)
		}
	}
	if len(seconds) == 0 {
		return time.Time{}, fmt.Errorf("%w: the trash has nothing at or below %q", admin.ErrNotFound, treePath)
	}
	startSecond := cmp.Or(ownSecond, latestSecond)
	for _, second := range slices.Backward(slices.Sorted(maps.Keys(seconds))) {
		if second < startSecond && startSecond-second <= maxGapSeconds {
			startSecond = second
		}
	}
	return time.Unix(startSecond, 0), nil
}

// visitSelected visits the newest entry of each path if it is not before r.Since, and counts the other paths.
func (r *restorer) visitSelected(ctx context.Context, visit func(admin.TrashEntry) error) (earlierCount int, err error) {
	var previousPath string
	for entry, err := range admin.ScanTrash(ctx, r.trash, r.Path) {
		switch {
		case err != nil, string(entry.Path) == previousPath:
		case entry.DeletionTime < r.Since.UnixNano():
			earlierCount++
		default:
			err = visit(entry)
		}
		if err != nil {
			return 0, err
		}
		previousPath = string(entry.Path)
	}
	return earlierCount, nil
}
