package undelete

import (
	"context"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// testFile is a file below /run, with its times in milliseconds. It exists if deletionTime is 0.
type testFile struct {
	name                           string
	size, modifyTime, deletionTime int64
}

// recordingTrash records the restored names.
type recordingTrash struct {
	singlePageTrash
	existingFiles []admin.DirectoryEntry
	restoredNames []string
}

// newRecordingTrash takes the files in the order of their creation.
func newRecordingTrash(files []testFile) *recordingTrash {
	const nanosecondsPerMillisecond = 1_000_000
	trash := &recordingTrash{}
	for index, file := range files {
		id, modifyTime := uint64(index+1), file.modifyTime*nanosecondsPerMillisecond
		if file.deletionTime == 0 {
			trash.existingFiles = append(trash.existingFiles, admin.DirectoryEntry{Name: []byte(file.name), Cookie: id, FileID: id, IsRegular: true, ModifyTime: modifyTime})
			continue
		}
		key := admin.TrashKey{Path: []byte("/run/" + file.name), DeletionTime: file.deletionTime * nanosecondsPerMillisecond}
		trash.entries = append(trash.entries, admin.TrashEntry{TrashKey: key, Size: uint64(file.size), FileID: id, ModifyTime: modifyTime})
	}
	slices.SortFunc(trash.entries, func(first, second admin.TrashEntry) int {
		return strings.Compare(string(first.Path), string(second.Path))
	})
	return trash
}

func (r *recordingTrash) ListDirectory(_ context.Context, position admin.ListingPosition) ([]admin.DirectoryEntry, error) {
	if position.Cookie != 0 {
		return nil, nil
	}
	return r.existingFiles, nil
}

func (r *recordingTrash) RestoreTrash(_ context.Context, restorations []admin.Restoration) ([]admin.RestorationResult, error) {
	for _, restoration := range restorations {
		r.restoredNames = append(r.restoredNames, path.Base(string(restoration.Target)))
	}
	return make([]admin.RestorationResult, len(restorations)), nil
}

func TestWorkingFilesStayInTheTrash(t *testing.T) {
	const earlier, now = 1_000_000, 9_000_000
	for name, test := range map[string]struct {
		files         []testFile
		expectedNames []string
	}{
		"journal of an existing database": {
			[]testFile{{"output", 1, earlier, now + 20}, {"a.db", 1, now + 5, 0}, {"a.db-journal", 1, now, now + 10}}, []string{"output"}},
		"journal with an unrelated name": {
			[]testFile{{"data", 1, now + 5, 0}, {"undo", 1, now, now + 10}}, nil},
		"journal of a long transaction": {
			[]testFile{{"data", 1, now, 0}, {"undo", 1, earlier, now + 10}}, nil},
		"journal of a database that was deleted just after the commit": {
			[]testFile{{"a.db", 1, now + 5, now + 20}, {"a.db-wal", 1, earlier, now + 10}}, []string{"a.db"}},
		"journal of a slow commit": {
			[]testFile{{"a.db", 1, now + 5, now + 40_000}, {"a.db-journal", 1, now, now + 30_000}}, []string{"a.db"}},
		"lock of a deleted file": {
			[]testFile{{"HEAD", 1, earlier, now + 20}, {"HEAD.lock", 0, now, now + 10}}, []string{"HEAD"}},
		"lock that preceded a write": {
			[]testFile{{"lock", 0, now, now + 10}, {"output", 1, now + 15, now + 20}}, []string{"output"}},
		"temporary file from before the deletion": {
			[]testFile{{"output", 1, earlier, now + 20_000}, {"spill", 1, now, now + 10}}, []string{"output"}},
		"idle journal of a file that was written again": {
			[]testFile{{"data", 1, now + 500, 0}, {"undo", 1, earlier, now}}, nil},
		"idle journal of a file that was written again and deleted": {
			[]testFile{{"data", 1, now + 500, now + 600}, {"undo", 1, earlier, now}}, []string{"data"}},
		"idle journal of a file that was deleted after a pause": {
			[]testFile{{"data", 1, now - 5, now + 20_000}, {"undo", 1, earlier, now}}, []string{"data"}},
		"open file that a Linux NFS host has replaced": {
			[]testFile{{".nfs00000000000000010000002a", 1, earlier, now}, {"output", 1, earlier, now + 10}}, []string{"output"}},
		"names with the prefix .nfs but without their own inode number": {
			[]testFile{{".nfs00000000000000070000002a", 1, earlier, now}, {".nfsrc", 1, earlier, now}}, []string{".nfs00000000000000070000002a", ".nfsrc"}},
		"tree of a running job": {
			[]testFile{{"log", 1, now - 5, now + 10}, {"output", 1, earlier, now}}, []string{"log", "output"}},
		"old files beside a newer growing log": {
			[]testFile{{"a.bam", 1, earlier, 0}, {"a.bam.bai", 1, earlier + 1, now}, {"b.bam", 1, earlier, now}, {"log", 1, now + 500, 0}}, []string{"a.bam.bai", "b.bam"}},
		"old files whose deletion paused": {
			[]testFile{{"a", 1, earlier, now}, {"b", 0, earlier, now + 20_000}}, []string{"a", "b"}},
		"new files beside newer ones": {
			[]testFile{{"a", 1, now, now + 20}, {"a.index", 1, now + 1, now + 10}, {"b", 0, now + 2, now + 10}, {"c", 1, now + 3, 0}}, []string{"a", "a.index", "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trash := newRecordingTrash(test.files)
			summary, err := Restore(t.Context(), trash, Options{Path: "/run", ReportError: func(err error) { t.Log(err) }})
			require.NoError(t, err)
			require.Equal(t, test.expectedNames, trash.restoredNames)
			require.Equal(t, len(trash.entries), summary.FileCount+summary.WorkingFileCount)

			summary, err = Restore(t.Context(), trash, Options{Path: "/run", IncludesWorkingFiles: true})
			require.NoError(t, err)
			require.Equal(t, len(trash.entries), summary.FileCount)
		})
	}
}

func TestRepeatedRestoreDecidesOnLinkedFileAsTheFirstWould(t *testing.T) {
	const earlier, now = 1_000_000, 9_000_000
	for name, test := range map[string]struct {
		// files holds a regular file, and then a symbolic link with several names.
		files                             []testFile
		isWrittenAfterRestore, isRestored bool
	}{
		"index of an old file":               {files: []testFile{{"a", 1, earlier, now + 10}, {"a.index", 1, earlier, now}}, isRestored: true},
		"link beside a log of the same tree": {files: []testFile{{"log", 1, now - 5, now + 10}, {"reference", 1, earlier, now}}, isRestored: true},
		"lock that was released":             {files: []testFile{{"a", 1, now - 30_000, now + 10}, {"a.lock", 1, earlier, now}}},
		"lock with an unrelated name":        {files: []testFile{{"a", 1, now + 5, now + 10}, {"lock", 1, earlier, now}}},
		"lock of a file that is in use":      {files: []testFile{{"a", 1, earlier, now + 10}, {"a.lock", 1, earlier, now}}, isWrittenAfterRestore: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trash := newRecordingTrash(test.files)
			trash.tombstones, trash.entries = trash.entries[:1], trash.entries[1:]
			trash.entries[0].HasSpecialLinks = true
			trash.tombstones[0].RestoreTime = trash.tombstones[0].DeletionTime + 1
			restored := admin.DirectoryEntry{Name: []byte(test.files[0].name), Cookie: 1, FileID: 1, IsRegular: true, ModifyTime: trash.tombstones[0].ModifyTime}
			if test.isWrittenAfterRestore {
				restored.ModifyTime = 2 * trash.tombstones[0].DeletionTime
			}
			trash.existingFiles = []admin.DirectoryEntry{restored}
			_, err := Restore(t.Context(), trash, Options{Path: "/run", ReportError: func(err error) { t.Log(err) }})
			require.NoError(t, err)
			require.Equal(t, test.isRestored, slices.Contains(trash.restoredNames, test.files[1].name))
		})
	}
}
