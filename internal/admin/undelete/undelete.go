// Package undelete restores a file or a tree from the trash, through the operator API.
package undelete

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

const (
	// maxBatchBytes keeps a request, with its paths in base64, within the limit of the operator API.
	maxBatchBytes = 40 << 10
	// restorationOverheadBytes covers the other fields of a restoration.
	restorationOverheadBytes = 148
)

// Options configures Restore. Paths are absolute and clean.
type Options struct {
	Path string
	// Target is where to put the file or the tree. The default is Path.
	Target string
	// Since selects the files that were deleted at or after it. The zero time selects the latest series of deletions.
	Since time.Time
	// IncludesWorkingFiles also restores the files below Path that a program may have removed on purpose.
	IncludesWorkingFiles bool
	// ReportError is called for each path that could not be restored, and for each working file that stays in the trash.
	ReportError func(error)
}

// Summary counts what Restore did.
type Summary struct {
	FileCount      int `json:"file_count"`
	DirectoryCount int `json:"directory_count"`
	ErrorCount     int `json:"error_count"`
	// EarlierCount is the number of paths that stay in the trash because they were deleted earlier.
	EarlierCount int `json:"earlier_count"`
	// LaterCount is the number of paths with an entry that stays because it was deleted later.
	LaterCount int `json:"later_count"`
	// WorkingFileCount is the number of paths that stay because a program may have removed them
	// on purpose. EmptyWorkingFileCount counts those among them that hold no data.
	WorkingFileCount      int `json:"working_file_count"`
	EmptyWorkingFileCount int `json:"empty_working_file_count"`
}

// restorer is the state of one Restore. Its memory grows with the directories and with the files that were written during the selected deletions.
type restorer struct {
	Options
	trash     admin.Trash
	summary   Summary
	selection series
	detector  workingFileDetector
	// laterPath is the last path for which visitSelected has passed an entry after the selection.
	laterPath string
	// isCreatedByPath has the directories that were created, by their deleted paths.
	isCreatedByPath map[string]bool
	// failedDeletionByPath has the deletion times of the directories that failed. What they contained stays in the trash.
	failedDeletionByPath map[string]int64
	// restorationsByID has the names of the symbolic links and special files with several names, which are restored last.
	restorationsByID map[uint64][]admin.Restoration
	// linkedPath is the first restored name of the file that restoreNames is restoring, or nil.
	linkedPath []byte
	// lastDeletionTime is that of the latest selected entry.
	lastDeletionTime int64
	// firstChildByPath has the first selected deletion in each directory.
	firstChildByPath map[string]admin.TrashEntry
	// hasRecordedSiblings means that firstChildByPath is complete for the deleted directories above Path.
	hasRecordedSiblings bool
	// batch holds files that are not sent yet.
	batch      []admin.Restoration
	batchBytes int
}

// Restore puts back the newest version of each selected path, and the missing directories above
// options.Path. It replaces nothing, and continues after a path fails.
func Restore(ctx context.Context, trash admin.Trash, options Options) (_ Summary, err error) {
	r := &restorer{
		Options: options, trash: trash, restorationsByID: map[uint64][]admin.Restoration{},
		isCreatedByPath: map[string]bool{}, failedDeletionByPath: map[string]int64{}, firstChildByPath: map[string]admin.TrashEntry{},
	}
	r.Target = cmp.Or(r.Target, r.Path)
	if err := r.selectDeletions(ctx); err != nil {
		return Summary{}, err
	}
	r.detector = workingFileDetector{
		trash: trash, pauseStarts: r.selection.pauseStarts, startTime: r.selection.start,
		recentFilesByDirectory: map[string][]writtenFile{}, directoryByPath: map[string]existingDirectory{},
		tombstoneByPath: map[string]restoredFile{},
	}
	if r.summary.EarlierCount, r.summary.LaterCount, err = r.visitSelected(ctx, r.recordEntry); err != nil {
		return Summary{}, err
	}
	hasSelectedEntries := len(r.firstChildByPath) > 0
	if err := r.recordRestoredFiles(ctx); err != nil {
		return Summary{}, err
	}
	r.detector.sortRecentFiles()
	if r.Target == r.Path && hasSelectedEntries {
		if err := r.restoreAncestor(ctx, path.Dir(r.Path)); err != nil {
			return r.summary, err
		}
	}
	if _, _, err := r.visitSelected(ctx, func(entry admin.TrashEntry, isOlderVersion bool) error {
		return r.considerEntry(ctx, entry, isOlderVersion)
	}); err != nil {
		return r.summary, err
	}
	if err = r.sendBatch(ctx); err == nil {
		err = r.restoreLinkedFiles(ctx)
	}
	// A mount can answer from its cache that a name is missing, until its lease has been renewed.
	time.Sleep(2 * coherence.LeaseDuration)
	return r.summary, err
}

func (r *restorer) recordEntry(entry admin.TrashEntry, isOlderVersion bool) error {
	if isOlderVersion {
		return nil
	}
	r.detector.recordEntry(entry)
	if entry.HasSpecialLinks {
		r.restorationsByID[entry.FileID] = nil
	}
	r.lastDeletionTime = max(r.lastDeletionTime, entry.DeletionTime)
	r.recordChild(entry)
	return nil
}

func (r *restorer) recordChild(entry admin.TrashEntry) {
	directory := path.Dir(string(entry.Path))
	if first, found := r.firstChildByPath[directory]; !found || entry.DeletionTime < first.DeletionTime {
		r.firstChildByPath[directory] = entry
	}
}

// isPostponed reports whether entry is left to restoreLinkedFiles.
func (r *restorer) isPostponed(entry admin.TrashEntry) bool {
	_, hasSeveralNames := r.restorationsByID[entry.FileID]
	return hasSeveralNames
}

// recordRestoredFiles adds what the entries that an earlier restore has taken from the selection would have contributed.
func (r *restorer) recordRestoredFiles(ctx context.Context) error {
	lastPostponedTimeByDirectory := map[string]int64{}
	if len(r.restorationsByID) > 0 {
		if _, _, err := r.visitSelected(ctx, func(entry admin.TrashEntry, _ bool) error {
			if directory := path.Dir(string(entry.Path)); r.isPostponed(entry) {
				lastPostponedTimeByDirectory[directory] = max(lastPostponedTimeByDirectory[directory], entry.DeletionTime)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	for tombstone, err := range admin.ScanTombstones(ctx, r.trash, r.Path) {
		if err != nil {
			return err
		}
		if tombstone.DeletionTime < r.selection.start {
			continue
		}
		if lastTime, found := lastPostponedTimeByDirectory[path.Dir(string(tombstone.Path))]; found {
			r.detector.recordTombstone(tombstone, lastTime)
		}
		if tombstone.DeletionTime <= r.selection.tombstoneEnd {
			r.detector.recordWriteTime(tombstone)
			r.recordRestoredChild(tombstone)
		}
	}
	return nil
}

// recordRestoredChild ignores a file that returned before the selected deletions ended, because its directory may have been changed since.
func (r *restorer) recordRestoredChild(tombstone admin.TrashEntry) {
	if tombstone.RestoreTime > r.lastDeletionTime {
		r.recordChild(tombstone)
	}
}

// recordSiblings calls recordChild for the directories above r.Path, as a restore of the deleted
// directory ancestor would. Their first deletions, which have their former mtimes, may be outside r.Path.
func (r *restorer) recordSiblings(ctx context.Context, ancestor admin.TrashEntry) (err error) {
	tree := &restorer{Options: Options{Path: string(ancestor.Path)}, trash: r.trash}
	tree.selection, err = findLatestSeries(ctx, r.trash, tree.Path, tree.Path)
	if err != nil || ancestor.DeletionTime != tree.selection.end {
		return err
	}
	r.hasRecordedSiblings = true
	isSibling := func(entry admin.TrashEntry) bool {
		return entry.DeletionTime >= tree.selection.start && strings.HasPrefix(r.Path, path.Dir(string(entry.Path))+"/")
	}
	for tombstone, err := range admin.ScanTombstones(ctx, r.trash, tree.Path) {
		if err != nil {
			return err
		} else if isSibling(tombstone) {
			r.recordRestoredChild(tombstone)
		}
	}
	_, _, err = tree.visitSelected(ctx, func(entry admin.TrashEntry, isOlderVersion bool) error {
		if !isOlderVersion && isSibling(entry) {
			r.recordChild(entry)
		}
		return nil
	})
	return err
}

// restoreAncestor restores directory and the directories above it, if they were deleted with or after the selected files.
func (r *restorer) restoreAncestor(ctx context.Context, directory string) error {
	if directory == "/" {
		return nil
	}
	if err := r.restoreAncestor(ctx, path.Dir(directory)); err != nil {
		return err
	}
	entries, err := r.trash.ListTrash(ctx, admin.TrashPosition{Path: []byte(directory)})
	// Only the versions that contained the selected files have the right owner and mode.
	for index, version := range slices.Backward(entries) {
		if string(version.Path) == directory && version.IsDirectory && version.DeletionTime >= r.selection.start {
			if index == 0 && !r.hasRecordedSiblings {
				if err := r.recordSiblings(ctx, version); err != nil {
					return err
				}
			}
			if err := r.restoreEntry(ctx, version); err != nil || version.DeletionTime >= r.lastDeletionTime {
				return err
			}
		}
	}
	return err
}

// considerEntry restores a selected entry, unless it is a working file or superseded.
func (r *restorer) considerEntry(ctx context.Context, entry admin.TrashEntry, isOlderVersion bool) error {
	firstChild, hasChildren := r.firstChildByPath[string(entry.Path)]
	switch {
	case entry.IsDirectory && hasChildren && firstChild.DeletionTime < entry.DeletionTime:
		// An older version is merged into the newest, if that protects its contents as well.
	case isOlderVersion:
		return nil
	case !r.IncludesWorkingFiles && !hasChildren && string(entry.Path) != r.Path:
		reason, err := r.detector.findReason(ctx, entry, r.getTargetPath(entry), r.isPostponed(entry))
		if errors.Is(err, syscall.EEXIST) {
			r.summary.ErrorCount++
			r.ReportError(fmt.Errorf("restore %q: %w", r.getTargetPath(entry), err))
			return nil
		} else if err != nil {
			return err
		}
		if reason != "" {
			r.recordWorkingFile(entry, reason)
			return nil
		}
	}
	if string(entry.Path) == r.laterPath && !entry.IsDirectory && r.Target == r.Path {
		r.summary.ErrorCount++
		r.ReportError(fmt.Errorf("%q has a newer version, which was deleted later; restore that by its own path, and then the older one with --to", entry.Path))
		return nil
	}
	return r.restoreEntry(ctx, entry)
}

func (r *restorer) recordWorkingFile(entry admin.TrashEntry, reason string) {
	r.summary.WorkingFileCount++
	if isEmpty(entry) {
		r.summary.EmptyWorkingFileCount++
	}
	r.ReportError(fmt.Errorf("%q stays in the trash as a program's working file: %s", entry.Path, reason))
}

func (r *restorer) getTargetPath(entry admin.TrashEntry) string {
	if r.Target == r.Path {
		return string(entry.Path)
	}
	return path.Join(r.Target, strings.TrimPrefix(string(entry.Path), r.Path))
}

func (r *restorer) restoreEntry(ctx context.Context, entry admin.TrashEntry) error {
	deletedPath := string(entry.Path)
	for ancestor := deletedPath; ancestor != "/"; ancestor = path.Dir(ancestor) {
		if entry.DeletionTime <= r.failedDeletionByPath[ancestor] {
			r.summary.ErrorCount++
			return nil
		}
	}
	restoration := admin.Restoration{TrashKey: entry.TrashKey, Target: []byte(r.getTargetPath(entry)), KeepsParentTime: r.isCreatedByPath[path.Dir(deletedPath)]}
	if r.Target != r.Path {
		restoration.ParentCount = strings.Count(deletedPath, "/") - strings.Count(strings.TrimSuffix(r.Path, "/"), "/")
	}
	if entry.IsDirectory {
		if child, hasChild := r.firstChildByPath[deletedPath]; hasChild {
			restoration.ModifyTime = &child.ParentModifyTime
		}
		return r.restoreDirectory(ctx, restoration)
	}
	restoration.IsSingleFile = deletedPath == r.Path
	if r.isPostponed(entry) {
		r.restorationsByID[entry.FileID] = append(r.restorationsByID[entry.FileID], restoration)
		return nil
	}
	return r.addToBatch(ctx, restoration)
}

func countBatchBytes(restoration admin.Restoration) int {
	return len(restoration.Path) + len(restoration.Target) + len(restoration.LinkedPath) + restorationOverheadBytes
}

// sendBatchIfFull sends the batch if next does not fit into it.
func (r *restorer) sendBatchIfFull(ctx context.Context, next admin.Restoration) error {
	if r.batchBytes+countBatchBytes(next) <= maxBatchBytes {
		return nil
	}
	return r.sendBatch(ctx)
}

func (r *restorer) addToBatch(ctx context.Context, restoration admin.Restoration) error {
	if err := r.sendBatchIfFull(ctx, restoration); err != nil {
		return err
	}
	r.batch = append(r.batch, restoration)
	r.batchBytes += countBatchBytes(restoration)
	return nil
}

// restoreDirectory waits for the result, which decides on the directory's contents.
func (r *restorer) restoreDirectory(ctx context.Context, restoration admin.Restoration) error {
	results, err := r.trash.RestoreTrash(ctx, []admin.Restoration{restoration})
	if err != nil || results[0].IsMerged {
		return err
	}
	if results[0].Failure == "" {
		r.isCreatedByPath[string(restoration.Path)] = true
	} else {
		r.failedDeletionByPath[string(restoration.Path)] = restoration.DeletionTime
	}
	r.recordResult(restoration, results[0], &r.summary.DirectoryCount)
	return nil
}

// restoreLinkedFiles ends only between two files, because a repeated restore cannot link to a name that this one has restored.
func (r *restorer) restoreLinkedFiles(ctx context.Context) error {
	for _, id := range slices.Sorted(maps.Keys(r.restorationsByID)) {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if err := r.restoreNames(context.WithoutCancel(ctx), r.restorationsByID[id]); err != nil {
			return err
		}
	}
	return nil
}

// restoreNames sends as many names as possible in one call, which the server completes even if this process is killed.
func (r *restorer) restoreNames(ctx context.Context, restorations []admin.Restoration) error {
	r.linkedPath = nil
	for _, restoration := range restorations {
		// The result of a full batch can set r.linkedPath.
		if err := r.sendBatchIfFull(ctx, restoration); err != nil {
			return err
		}
		restoration.SharesInode, restoration.LinkedPath = true, r.linkedPath
		if err := r.addToBatch(ctx, restoration); err != nil {
			return err
		}
	}
	return r.sendBatch(ctx)
}

func (r *restorer) sendBatch(ctx context.Context) error {
	results, err := r.trash.RestoreTrash(ctx, r.batch)
	for index, result := range results {
		r.recordResult(r.batch[index], result, &r.summary.FileCount)
	}
	r.batch = r.batch[:0]
	r.batchBytes = 0
	return err
}

func (r *restorer) recordResult(restoration admin.Restoration, result admin.RestorationResult, successCount *int) {
	if result.Failure == "" {
		*successCount++
		if restoration.SharesInode && r.linkedPath == nil {
			r.linkedPath = restoration.Target
		}
		return
	}
	r.summary.ErrorCount++
	r.ReportError(fmt.Errorf("restore %q: %s", restoration.Target, result.Failure))
}
