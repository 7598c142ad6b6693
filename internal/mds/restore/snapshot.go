package restore

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A snapshot in the backup shares the objects of each file that had not changed since. If one has changed since the backup,
// the snapshot's content is in a clone that the backup does not know. Its file ID is higher than all known ones, so the
// walk reaches it later, and recognizes it by its length and digest.

// contentKey identifies the content of a verified file.
type contentKey struct {
	length uint64
	digest object.Digest
}

// mayDifferFromBackup reports whether the file may lack the content that the backup describes.
// The MDS decides that for an unavailable file when it adopts a candidate, if the backup has its digest.
func (r *reconciliation) mayDifferFromBackup(backup *recovery.Record) bool {
	return r.outcome == OutcomeLost || r.outcome == OutcomeUnavailable && backup.IsUnverified || r.outcome != OutcomeUnchanged && r.isContentUnknown
}

// forgetUnfinishedClones precedes reconcileFiles. The MDS would delete the clones that the backup has seen unfinished, but each may since have
// become the content of a snapshot, or a restored file. Their objects therefore count as those of files that the backup does not know.
func (w *fileWalk) forgetUnfinishedClones() error {
	targets, err := w.names.ListInterruptedClones()
	if err != nil {
		return err
	}
	for _, target := range targets {
		stored, err := filestate.LoadStoredFile(w.leader, target)
		if err != nil {
			return err
		}
		var batch metastore.Batch
		stored.DeleteRecord(&batch)
		if err := w.names.ForgetUnfinishedClone(target, &batch); err != nil {
			return err
		}
	}
	return nil
}

// detachSnapshots keeps the snapshots of file from reading newer content than that of the backup.
func (w *fileWalk) detachSnapshots(file *backupFile) error {
	missing, err := w.names.DetachSharedContent(file.inode.ID)
	if err != nil || !missing.HasHolders() {
		return err
	}
	record := &file.record
	if len(record.Mirrors) == 0 || file.inode.Size == 0 || record.Length == 0 && !record.IsUnverified {
		// Content without data needs no object. No leader has had the term of the restore, so its IDs are unused.
		w.emptyContentCount++
		_, err := w.names.AttachContentFile(missing, object.FileID(metastore.GetFirstID(w.summary.Term)+w.emptyContentCount))
		return err
	}
	var key contentKey // No object has this one.
	if !record.IsUnverified {
		key = contentKey{record.Length, record.Digest}
	}
	w.missingByContent[key] = append(w.missingByContent[key], missing)
	return nil
}

// adoptClone makes the objects of the unknown file id the content of a snapshot's file, if one lacks it. It returns their number.
func (w *fileWalk) adoptClone(id object.FileID, objects []foundObject) (adoptedCount int, err error) {
	// No client writes to the clone of a snapshot, so these objects are those of a new file, whatever their content.
	if slices.ContainsFunc(objects, func(found foundObject) bool { return found.status.WriteEpoch != 0 }) {
		return 0, nil
	}
	for _, source := range objects {
		key := contentKey{source.status.Length, source.status.Digest}
		missing := w.missingByContent[key]
		if len(missing) == 0 || key.length == 0 || source.status.DamagedBlockCount > 0 {
			continue
		}
		w.missingByContent[key] = missing[1:]
		inode, err := w.names.AttachContentFile(missing[0], id)
		if err != nil {
			return 0, err
		}
		stored, err := filestate.LoadStoredFile(w.leader, id)
		if err != nil {
			return 0, err
		}
		file := backupFile{inode: inode, objects: objects, epoch: getRestoreEpoch(w.summary.Term)}
		result := file.makeEmptyResult()
		// The objects may instead be those of a new file that was cloned with equal content, which must stay recoverable.
		result.record.OutlivesDeletion = true
		result.record.Succession.TruncateEpoch = file.epoch
		file.adoptObjects(&result, source)
		var batch metastore.Batch
		stored.ReplaceRecord(&batch, &result.record)
		w.leader.Submit(&batch)
		return result.mirroredObjectCount, nil
	}
	return 0, nil
}

// reportMissingContent follows reconcileFiles. It reports the files of snapshots whose clone was not found.
func (w *fileWalk) reportMissingContent() {
	for _, missing := range w.missingByContent {
		for _, content := range missing {
			for _, path := range w.names.ListMissingPaths(content) {
				w.summary.FileCounts[OutcomeLost]++
				w.reportFile(FileReport{Path: path, Outcome: OutcomeLost})
			}
		}
	}
}
