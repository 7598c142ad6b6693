package restore

import (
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
func (r *reconciliation) mayDifferFromBackup() bool {
	return r.outcome == OutcomeLost || r.outcome == OutcomeUnavailable || r.outcome != OutcomeUnchanged && r.isContentUnknown
}

// detachSnapshots keeps the snapshots of the file id from reading newer content than that of record.
func (w *fileWalk) detachSnapshots(id object.FileID, record *recovery.Record) error {
	missing, err := w.names.DetachSharedContent(id)
	if err != nil {
		return err
	}
	var key contentKey // No object has this one.
	if len(record.Mirrors) > 0 && !record.IsUnverified {
		key = contentKey{record.Length, record.Digest}
	}
	w.missingByContent[key] = append(w.missingByContent[key], missing)
	return nil
}

// adoptClone makes the objects of the unknown file id the content of a snapshot's file, if one lacks it. It returns their number.
func (w *fileWalk) adoptClone(id object.FileID, objects []foundObject) (adoptedCount int, err error) {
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
		// The objects may instead be those of a new file with equal content, which must stay recoverable.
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
