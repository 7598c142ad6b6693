// Package undelete restores a file or a tree from the trash, through the operator API.
package undelete

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

const (
	// maxBatchBytes keeps a request, with its paths in base64, within the limit of the operator API.
	maxBatchBytes = 40 << 10
	// restorationOverheadBytes covers the other fields of a restoration.
	restorationOverheadBytes = 112
)

// Options configures Restore. Paths are absolute and clean.
type Options struct {
	Path string
	// Target is where to put the file or the tree. The default is Path.
	Target string
	// Since selects the files that were deleted at or after it. The zero time selects the latest series of deletions.
	Since time.Time
	// ReportError is called for each path that could not be restored.
	ReportError func(error)
}

// Summary counts what Restore did.
type Summary struct {
	FileCount      int `json:"file_count"`
	DirectoryCount int `json:"directory_count"`
	ErrorCount     int `json:"error_count"`
	// EarlierCount is the number of paths that stay in the trash because they were deleted earlier.
	EarlierCount int `json:"earlier_count"`
}

// restorer is the state of one Restore. Its memory grows with the directories, but not with the files.
type restorer struct {
	Options
	trash   admin.Trash
	summary Summary
	// isCreatedByPath has the directories that were created (true) or that failed (false), by their deleted paths.
	isCreatedByPath map[string]bool
	// firstChildByPath has the first selected deletion in each directory.
	firstChildByPath map[string]admin.TrashEntry
	// batch holds files that are not sent yet.
	batch      []admin.Restoration
	batchBytes int
}

// Restore puts back the newest version of each selected path, and the missing directories above
// options.Path. It replaces nothing, and continues after a path fails.
func Restore(ctx context.Context, trash admin.Trash, options Options) (_ Summary, err error) {
	r := &restorer{Options: options, trash: trash, isCreatedByPath: map[string]bool{}, firstChildByPath: map[string]admin.TrashEntry{}}
	r.Target = cmp.Or(r.Target, r.Path)
	seriesStart, err := findLatestSeries(ctx, trash, r.Path)
	if err != nil {
		return Summary{}, err
	}
	r.Since = cmp.Or(r.Since, seriesStart)
	if r.summary.EarlierCount, err = r.visitSelected(ctx, r.recordFirstChild); err != nil {
		return Summary{}, err
	}
	if r.Target == r.Path && len(r.firstChildByPath) > 0 {
		if err := r.restoreAncestor(ctx, path.Dir(r.Path)); err != nil {
			return r.summary, err
		}
	}
	if _, err := r.visitSelected(ctx, func(entry admin.TrashEntry) error { return r.restoreEntry(ctx, entry) }); err != nil {
		return r.summary, err
	}
	err = r.sendBatch(ctx)
	// A mount can answer from its cache that a name is missing, until its lease has been renewed.
	time.Sleep(2 * coherence.LeaseDuration)
	return r.summary, err
}

func (r *restorer) recordFirstChild(entry admin.TrashEntry) error {
	directory := path.Dir(string(entry.Path))
	if first, found := r.firstChildByPath[directory]; !found || entry.DeletionTime < first.DeletionTime {
		r.firstChildByPath[directory] = entry
	}
	return nil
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
	if err != nil || len(entries) == 0 {
		return err
	}
	if newest := entries[0]; string(newest.Path) == directory && newest.IsDirectory && newest.DeletionTime >= r.Since.UnixNano() {
		return r.restoreEntry(ctx, newest)
	}
	return nil
}

func (r *restorer) restoreEntry(ctx context.Context, entry admin.TrashEntry) error {
	deletedPath := string(entry.Path)
	for ancestor := deletedPath; ancestor != "/"; ancestor = path.Dir(ancestor) {
		if isCreated, found := r.isCreatedByPath[ancestor]; found && !isCreated {
			r.summary.ErrorCount++
			return nil
		}
	}
	restoration := admin.Restoration{TrashKey: entry.TrashKey, Target: entry.Path, KeepsParentTime: r.isCreatedByPath[path.Dir(deletedPath)]}
	if r.Target != r.Path {
		restoration.Target = []byte(path.Join(r.Target, strings.TrimPrefix(deletedPath, r.Path)))
	}
	if entry.IsDirectory {
		restoration.ModifyTime = r.firstChildByPath[deletedPath].ParentModifyTime
		return r.restoreDirectory(ctx, restoration)
	}
	byteCount := len(restoration.Path) + len(restoration.Target) + restorationOverheadBytes
	if r.batchBytes+byteCount > maxBatchBytes {
		if err := r.sendBatch(ctx); err != nil {
			return err
		}
	}
	r.batch = append(r.batch, restoration)
	r.batchBytes += byteCount
	return nil
}

// restoreDirectory waits for the result, which decides on the directory's contents.
func (r *restorer) restoreDirectory(ctx context.Context, restoration admin.Restoration) error {
	results, err := r.trash.RestoreTrash(ctx, []admin.Restoration{restoration})
	if err != nil || results[0].IsMerged {
		return err
	}
	r.isCreatedByPath[string(restoration.Path)] = results[0].Failure == ""
	r.recordResult(restoration, results[0], &r.summary.DirectoryCount)
	return nil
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
		return
	}
	r.summary.ErrorCount++
	r.ReportError(fmt.Errorf("restore %q: %s", restoration.Target, result.Failure))
}
