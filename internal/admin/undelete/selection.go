package undelete

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// maxGapSeconds is the longest pause within one series of deletions, such as one rm -r.
const maxGapSeconds = 60

// series selects the deletions from start to end, inclusive, in nanoseconds since the Unix epoch.
type series struct {
	start, end int64
	// tombstoneEnd is end, or the time of the last tombstone that continues the series after end.
	tombstoneEnd int64
	// pauseStarts holds the ascending times at which the deletions paused for longer than activityWindow.
	pauseStarts []int64
}

// findLatestSeries returns the series that deleted treePath, or else the latest one below it.
// Other deletions were separate decisions.
func findLatestSeries(ctx context.Context, trash admin.Trash, treePath, targetPath string) (series, error) {
	lastTimeBySecond := map[int64]int64{}
	latestTime, err := recordDeletionTimes(admin.ScanTrash(ctx, trash, treePath), lastTimeBySecond)
	if err != nil {
		return series{}, err
	}
	if len(lastTimeBySecond) == 0 {
		return series{}, fmt.Errorf("%w: the trash has nothing at or below %q", admin.ErrNotFound, treePath)
	}
	// The gap that restored or purged entries leave is no pause.
	if _, err := recordDeletionTimes(admin.ScanTombstones(ctx, trash, treePath), lastTimeBySecond); err != nil {
		return series{}, err
	}
	result := series{end: latestTime, tombstoneEnd: latestTime}
	seconds := slices.Sorted(maps.Keys(lastTimeBySecond))
	for _, second := range seconds {
		if second-result.tombstoneEnd/int64(time.Second) <= maxGapSeconds {
			result.tombstoneEnd = max(result.tombstoneEnd, lastTimeBySecond[second])
		}
	}
	// An earlier restore may have taken the newest entry of treePath, and left others of its series.
	page, err := trash.ListTrash(ctx, admin.TrashPosition{Path: []byte(treePath), Target: []byte(targetPath)})
	if err != nil {
		return series{}, err
	}
	if index := slices.IndexFunc(page, func(entry admin.TrashEntry) bool { return string(entry.Path) == treePath }); index >= 0 && !page[index].IsSuperseded {
		result.end, result.tombstoneEnd = page[index].DeletionTime, page[index].DeletionTime
	}
	startSecond := result.tombstoneEnd / int64(time.Second)
	for _, second := range slices.Backward(seconds) {
		if gapSeconds := startSecond - second; gapSeconds > 0 && gapSeconds <= maxGapSeconds {
			if gapSeconds*int64(time.Second) > activityWindow {
				result.pauseStarts = append(result.pauseStarts, lastTimeBySecond[second])
			}
			startSecond = second
		}
	}
	slices.Reverse(result.pauseStarts)
	result.start = startSecond * int64(time.Second)
	return result, nil
}

// recordDeletionTimes adds entries to lastTimeBySecond, and returns their latest deletion time.
func recordDeletionTimes(entries iter.Seq2[admin.TrashEntry, error], lastTimeBySecond map[int64]int64) (latestTime int64, err error) {
	for entry, err := range entries {
		if err != nil {
			return 0, err
		}
		second := entry.DeletionTime / int64(time.Second)
		lastTimeBySecond[second] = max(lastTimeBySecond[second], entry.DeletionTime)
		latestTime = max(latestTime, entry.DeletionTime)
	}
	return latestTime, nil
}

// selectDeletions applies Options.Since.
func (r *restorer) selectDeletions(ctx context.Context) (err error) {
	if r.selection, err = findLatestSeries(ctx, r.trash, r.Path, r.Target); !r.Since.IsZero() {
		r.selection = series{start: r.Since.UnixNano(), end: math.MaxInt64, tombstoneEnd: math.MaxInt64}
	}
	return err
}

// visitSelected visits the newest selected entry of each path, and then its older selected
// entries with isOlderVersion. It counts the paths that have only earlier entries, and those with later ones.
func (r *restorer) visitSelected(ctx context.Context, visit func(entry admin.TrashEntry, isOlderVersion bool) error) (earlierCount, laterCount int, err error) {
	var previousPath string
	r.laterPath = ""
	for entry, err := range admin.ScanTrash(ctx, r.trash, r.Path) {
		isOlderVersion := string(entry.Path) == previousPath
		switch {
		case err != nil:
		case entry.DeletionTime > r.selection.end:
			if r.laterPath != string(entry.Path) {
				laterCount++
			}
			r.laterPath = string(entry.Path)
			continue
		case entry.DeletionTime >= r.selection.start:
			err = visit(entry, isOlderVersion)
		case !isOlderVersion:
			earlierCount++
		}
		if err != nil {
			return 0, 0, err
		}
		previousPath = string(entry.Path)
	}
	return earlierCount, laterCount, nil
}
