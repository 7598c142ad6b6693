package undelete

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// activityWindow is the longest time, in nanoseconds, between two steps of one program's update.
const activityWindow = int64(3 * time.Second)

// commitWindow is that time between the write of a file and the removal of one that is named after it. It covers an fsync in an outage.
const commitWindow = int64(10 * time.Minute)

// workingFileDetector recognizes the files that a program may have removed as a step of its work, such
// as journals and locks. The absence of such a file has a meaning: for a journal, that of a commit.
//
// The trash does not know who made a deletion or why. The evidence is that a working file is removed right
// after a write, that an older file beside it is written meanwhile, and that it is often named after that file.
type workingFileDetector struct {
	trash admin.Trash
	// pauseStarts is as in series.
	pauseStarts []int64
	// startTime is the start of the selection.
	startTime int64
	// recentFilesByDirectory holds the selected files that were written since just before startTime.
	// sortRecentFiles orders them by mtime, and puts their selectOldestFiles into oldestFilesByDirectory.
	recentFilesByDirectory, oldestFilesByDirectory map[string][]writtenFile
	// latestWriteTime is the latest mtime of the selected files.
	latestWriteTime int64
	// prefixFiles holds the visited files whose paths are prefixes of the current one.
	prefixFiles []admin.TrashEntry
	// directoryByPath holds the existing directories above the current target.
	directoryByPath map[string]existingDirectory
	// tombstoneByPath holds the newest arguments of recordTombstone.
	tombstoneByPath map[string]restoredFile
}

// restoredFile is the tombstone of a file beside a postponed entry.
type restoredFile struct {
	admin.TrashEntry
	// isSelectedTogether means that the restore of the file had selected the postponed entries beside it too.
	isSelectedTogether bool
}

// existingDirectory is the content of a directory before the restore.
type existingDirectory struct {
	fileByName map[string]admin.DirectoryEntry
	// regularFiles is a result of selectOldestFiles.
	regularFiles []writtenFile
	// withoutRestored omits the files with restoredFile.isSelectedTogether that have not been written since. It is nil without tombstones.
	withoutRestored *existingDirectory
}

// writtenFile is a file that may depend on the absence of another.
type writtenFile struct {
	name                     string
	id                       uint64
	modifyTime, deletionTime int64
}

// selectOldestFiles returns the files that are older than all that were written later, in ascending order of both ID and mtime.
func selectOldestFiles(files []writtenFile) (selected []writtenFile) {
	slices.SortFunc(files, func(first, second writtenFile) int { return cmp.Compare(first.id, second.id) })
	for _, file := range files {
		if len(selected) == 0 || file.modifyTime > selected[len(selected)-1].modifyTime {
			selected = append(selected, file)
		}
	}
	return selected
}

// selectWrittenSince takes files in the order of their mtimes.
func selectWrittenSince(files []writtenFile, startTime int64) []writtenFile {
	return files[sort.Search(len(files), func(index int) bool { return files[index].modifyTime >= startTime }):]
}

// selectDependents returns those of oldestFiles that are older than entry, and were written since startTime.
// Only a file's latest write is known, and that may have followed the one in question.
func selectDependents(oldestFiles []writtenFile, entry admin.TrashEntry, startTime int64) []writtenFile {
	files := selectWrittenSince(oldestFiles, startTime)
	return files[:sort.Search(len(files), func(index int) bool { return files[index].id >= entry.FileID })]
}

func (f writtenFile) describeDependence() string {
	return fmt.Sprintf("the older file %q was written after it, and may depend on its absence", f.name)
}

// recordEntry must receive every selected entry before sortRecentFiles.
func (d *workingFileDetector) recordEntry(entry admin.TrashEntry) {
	d.recordWriteTime(entry)
	if !entry.IsDirectory && entry.ModifyTime <= entry.DeletionTime {
		if directory, name := path.Split(string(entry.Path)); entry.ModifyTime >= d.startTime-activityWindow {
			d.recentFilesByDirectory[directory] = append(d.recentFilesByDirectory[directory], writtenFile{name, entry.FileID, entry.ModifyTime, entry.DeletionTime})
		}
	}
}

func (d *workingFileDetector) recordWriteTime(entry admin.TrashEntry) {
	if !entry.IsDirectory && entry.ModifyTime <= entry.DeletionTime {
		d.latestWriteTime = max(d.latestWriteTime, entry.ModifyTime)
	}
}

// recordTombstone is recordEntry for a file that an earlier restore has returned.
// lastPostponedTime is the latest deletion time of the postponed entries beside it.
func (d *workingFileDetector) recordTombstone(tombstone admin.TrashEntry, lastPostponedTime int64) {
	if _, isOlderVersion := d.tombstoneByPath[string(tombstone.Path)]; !isOlderVersion && !tombstone.IsDirectory {
		d.tombstoneByPath[string(tombstone.Path)] = restoredFile{tombstone, !tombstone.IsSingleFile && tombstone.RestoreTime > lastPostponedTime}
		d.recordEntry(tombstone)
	}
}

// sortRecentFiles precedes findReason.
func (d *workingFileDetector) sortRecentFiles() {
	d.oldestFilesByDirectory = map[string][]writtenFile{}
	for directory, files := range d.recentFilesByDirectory {
		d.oldestFilesByDirectory[directory] = selectOldestFiles(files)
		slices.SortFunc(files, func(first, second writtenFile) int { return cmp.Compare(first.modifyTime, second.modifyTime) })
	}
}

// findReason returns why entry seems to be a working file, or "". It needs the entries in the order of their paths.
// It returns EEXIST for a file whose target exists.
//
// An interrupted restore returns the files beside a postponed entry, so for that entry they count as if they were still in the trash.
func (d *workingFileDetector) findReason(ctx context.Context, entry admin.TrashEntry, targetPath string, isPostponed bool) (string, error) {
	reason := d.findReasonInTrash(entry)
	directory, err := d.getDirectory(ctx, path.Dir(targetPath), path.Dir(string(entry.Path)))
	if err != nil {
		return "", err
	}
	// A program may remove its current file of that name before the restore arrives.
	if _, exists := directory.fileByName[path.Base(targetPath)]; exists && !entry.IsDirectory {
		return "", syscall.EEXIST
	}
	if isSillyRenamed(entry) {
		return "a Linux NFS host gave it this temporary name when it was replaced or removed while open", nil
	}
	if isPostponed && !isShortLived(entry) && directory.withoutRestored != nil {
		directory = *directory.withoutRestored
	}
	return cmp.Or(directory.findReason(entry), reason), nil
}

// isSillyRenamed reports whether the name of entry is from nfs_sillyrename: ".nfs", the inode number and a counter.
func isSillyRenamed(entry admin.TrashEntry) bool {
	return strings.HasPrefix(path.Base(string(entry.Path)), fmt.Sprintf(".nfs%016x", entry.FileID))
}

// findReasonInTrash compares entry with the deletions that followed it.
func (d *workingFileDetector) findReasonInTrash(entry admin.TrashEntry) string {
	d.prefixFiles = slices.DeleteFunc(d.prefixFiles, func(other admin.TrashEntry) bool { return !strings.HasPrefix(string(entry.Path), string(other.Path)) })
	others := slices.Clone(d.prefixFiles)
	if !entry.IsDirectory {
		d.prefixFiles = append(d.prefixFiles, entry)
	}
	directory, name := path.Split(string(entry.Path))
	for _, stem := range listStems(name) {
		if tombstone, found := d.tombstoneByPath[directory+stem]; found && strings.HasPrefix(name, stem) {
			others = append(others, tombstone.TrashEntry)
		}
	}
	isLock := isShortLived(entry) && isEmpty(entry)
	for _, other := range others {
		otherName, isSibling := strings.CutPrefix(string(other.Path), directory)
		wasWrittenMeanwhile := other.FileID < entry.FileID && other.ModifyTime >= max(entry.ModifyTime, entry.DeletionTime-commitWindow)
		if isSibling && other.DeletionTime > entry.DeletionTime && (isLock || wasWrittenMeanwhile) && slices.Contains(listStems(name), otherName) {
			return fmt.Sprintf("it is named after %q, which was in use at its removal", otherName)
		}
	}
	// A file that was deleted at once may have been in the middle of its update, and then needs entry.
	if dependents := selectDependents(d.oldestFilesByDirectory[directory], entry, entry.DeletionTime); len(dependents) > 0 {
		return dependents[0].describeDependence()
	}
	for _, other := range selectWrittenSince(d.recentFilesByDirectory[directory], getActivityStart(entry)) {
		if other.modifyTime > entry.DeletionTime {
			break
		}
		if other.id < entry.FileID && other.deletionTime > entry.DeletionTime+activityWindow {
			return other.describeDependence()
		}
	}
	if isLock && d.latestWriteTime > entry.DeletionTime {
		return "it was removed right after its creation, and other files were written later"
	}
	index, _ := slices.BinarySearch(d.pauseStarts, entry.DeletionTime)
	if isShortLived(entry) && index < len(d.pauseStarts) && d.pauseStarts[index] <= entry.ModifyTime+activityWindow {
		return "it was removed right after its last write, and before the other deletions began"
	}
	return ""
}

// findReason compares entry with the files whose meaning its return could change.
func (e existingDirectory) findReason(entry admin.TrashEntry) string {
	for _, stem := range listStems(path.Base(string(entry.Path))) {
		if other := e.fileByName[stem]; other.IsRegular && (isShortLived(entry) || other.ModifyTime >= entry.ModifyTime) {
			return fmt.Sprintf("it is named after %q, which exists and may depend on its absence", stem)
		}
	}
	if dependents := selectDependents(e.regularFiles, entry, getActivityStart(entry)); len(dependents) > 0 {
		return dependents[0].describeDependence()
	}
	return ""
}

// getDirectory lists a directory once, before any file is restored into it from deletedPath.
func (d *workingFileDetector) getDirectory(ctx context.Context, directoryPath, deletedPath string) (existingDirectory, error) {
	if directory, found := d.directoryByPath[directoryPath]; found {
		return directory, nil
	}
	maps.DeleteFunc(d.directoryByPath, func(other string, _ existingDirectory) bool { return !strings.HasPrefix(directoryPath, other) })
	fileByName := map[string]admin.DirectoryEntry{}
	for position := (admin.ListingPosition{Path: []byte(directoryPath)}); ; {
		page, err := d.trash.ListDirectory(ctx, position)
		if err != nil {
			return existingDirectory{}, fmt.Errorf("list the directory %q: %w", directoryPath, err)
		}
		if len(page) == 0 {
			break
		}
		for _, file := range page {
			fileByName[string(file.Name)], position.Cookie = file, file.Cookie
		}
	}
	directory := makeExistingDirectory(fileByName)
	if len(d.tombstoneByPath) > 0 {
		fileByName = maps.Clone(fileByName)
		maps.DeleteFunc(fileByName, func(name string, file admin.DirectoryEntry) bool {
			tombstone := d.tombstoneByPath[path.Join(deletedPath, name)]
			return tombstone.isSelectedTogether && tombstone.FileID == file.FileID && tombstone.ModifyTime == file.ModifyTime
		})
		directory.withoutRestored = new(makeExistingDirectory(fileByName))
	}
	d.directoryByPath[directoryPath] = directory
	return directory, nil
}

func makeExistingDirectory(fileByName map[string]admin.DirectoryEntry) existingDirectory {
	var regularFiles []writtenFile
	for name, file := range fileByName {
		if file.IsRegular {
			regularFiles = append(regularFiles, writtenFile{name: name, id: file.FileID, modifyTime: file.ModifyTime})
		}
	}
	return existingDirectory{fileByName: fileByName, regularFiles: selectOldestFiles(regularFiles)}
}

// listStems returns the names from which name may be derived: "a.db" and "a" for "a.db-journal" or ".a.db.swp".
func listStems(name string) (stems []string) {
	isSeparator := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	for _, variant := range slices.Compact([]string{name, strings.TrimLeftFunc(name, isSeparator)}) {
		for index, character := range variant {
			if index > 0 && isSeparator(character) {
				stems = append(stems, variant[:index])
			}
		}
	}
	return stems
}

// getActivityStart returns the earliest time of a write to another file that could have led to the removal of entry.
func getActivityStart(entry admin.TrashEntry) int64 {
	return max(entry.ModifyTime, entry.DeletionTime-activityWindow)
}

func isShortLived(entry admin.TrashEntry) bool {
	return entry.DeletionTime-activityWindow <= entry.ModifyTime && entry.ModifyTime <= entry.DeletionTime+activityWindow
}

// isEmpty is only for an entry without selected children.
func isEmpty(entry admin.TrashEntry) bool { return entry.IsDirectory || entry.Size == 0 }
