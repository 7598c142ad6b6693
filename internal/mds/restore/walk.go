package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	filePageLength = 4096
	noFile         = object.FileID(math.MaxUint64)
)

// fileWalk merges the file records with the servers' object lists by file ID, so
// its memory does not depend on the number of files.
type fileWalk struct {
	leader     *metastore.Leader
	names      *namespace.Namespace
	servers    []*dataServer
	stored     map[object.StoreID]serverregistry.StoredServer
	reportFile func(FileReport)
	summary    Summary
	// termEndEpoch is that of backupFile.
	termEndEpoch object.Epoch
	// isPurged has the files that were in the trash at the backup, and whose data is gone.
	isPurged map[object.FileID]bool
	// reportByTrashedFile holds the reports that wait for the path of a trash entry.
	reportByTrashedFile map[object.FileID]FileReport
	// missingByContent has the files of snapshots whose clone has not been found.
	missingByContent map[contentKey][]namespace.MissingContent
	// emptyContentCount is the number of content files without mirrors that the walk has created.
	emptyContentCount uint64

	// page holds the next files that have a record.
	page    []object.FileID
	isAtEnd bool
}

func (w *fileWalk) reconcileFiles(ctx context.Context) (err error) {
	if err := w.forgetUnfinishedClones(); err != nil {
		return err
	}
	for id := object.FileID(0); ; {
		if id, err = w.findNextFile(ctx, id); err != nil || id == noFile {
			return err
		}
		objects, err := w.takeObjects(ctx, id)
		if err == nil {
			err = w.reconcileFile(ctx, id, objects)
		}
		if err != nil {
			return fmt.Errorf("file %d: %w", id, err)
		}
	}
}

// findNextFile returns the lowest ID above previous that has a record or an object, or noFile.
func (w *fileWalk) findNextFile(ctx context.Context, previous object.FileID) (next object.FileID, err error) {
	if len(w.page) > 0 && w.page[0] == previous {
		w.page = w.page[1:]
	}
	if len(w.page) == 0 && !w.isAtEnd {
		if w.page, err = filestate.ListStoredFiles(w.leader, previous, filePageLength); err != nil {
			return 0, err
		}
		w.isAtEnd = len(w.page) < filePageLength
	}
	next = noFile
	if len(w.page) > 0 {
		next = w.page[0]
	}
	for _, server := range w.servers {
		if err := server.fillPage(ctx); err != nil {
			return 0, err
		}
		if len(server.page) > 0 {
			next = min(next, server.page[0].id.File)
		}
	}
	return next, ctx.Err()
}

// takeObjects returns the objects of a file, except those that were dropped before the backup. The restore
// of an older backup can have made one a mirror again, so that it holds newer data. Its deletion is then canceled.
func (w *fileWalk) takeObjects(ctx context.Context, id object.FileID) (objects []foundObject, err error) {
	for _, server := range w.servers {
		for len(server.page) > 0 && server.page[0].id.File == id {
			found := server.page[0]
			server.page = server.page[1:]
			isDropped, err := serverregistry.HasDeletionRecord(w.leader, found.store, found.id)
			if err = errors.Join(err, server.fillPage(ctx)); err != nil {
				return nil, err
			}
			if found.wasDeletionQueued = isDropped && found.isUsedAfter(w.termEndEpoch); found.wasDeletionQueued {
				serverregistry.CancelStoredDeletion(w.leader, found.store, found.id)
			}
			if !isDropped || found.wasDeletionQueued {
				objects = append(objects, found)
			}
		}
	}
	return objects, nil
}

func (w *fileWalk) isReachable(store object.StoreID) bool {
	return slices.ContainsFunc(w.servers, func(server *dataServer) bool { return server.identity.Store == store })
}

// isRetired also holds for a disk that another one of the same name has replaced since the backup.
func (w *fileWalk) isRetired(store object.StoreID) bool {
	stored := w.stored[store]
	return stored.IsRetired || slices.ContainsFunc(w.servers, func(server *dataServer) bool { return server.identity.Name == stored.Name })
}

func (w *fileWalk) reconcileFile(ctx context.Context, id object.FileID, objects []foundObject) error {
	inode, err := w.names.GetInode(id)
	if errors.Is(err, syscall.ESTALE) {
		adoptedCount, err := w.adoptClone(id, objects)
		w.summary.OrphanCount += len(objects) - adoptedCount
		return err
	} else if err != nil {
		return err
	}
	stored, err := filestate.LoadStoredFile(w.leader, id)
	if err != nil {
		return err
	}
	file := backupFile{
		record: stored.Record, inode: inode, objects: objects, isReachable: w.isReachable, isRetired: w.isRetired,
		epoch: getRestoreEpoch(w.summary.Term), termEndEpoch: w.termEndEpoch,
	}
	var isShared bool
	if !inode.IsSnapshotContent() {
		if isShared, err = w.names.IsContentShared(id); err != nil {
			return err
		}
	}
	file.isInSnapshot = isShared || inode.IsSnapshotContent()
	if err := file.compareDamagedObjects(func(pair objectPair) (bool, error) { return pair.hasEqualIntactBlocks(ctx) }); err != nil {
		return err
	}
	if err := file.markPartialObjects(func(found foundObject) (bool, error) { return found.hasWrittenRanges(ctx) }); err != nil {
		return err
	}
	result := file.reconcile()
	// The MDS deletes a snapshot that the backup has seen unfinished, but it may have been finished since.
	if inode.IsSnapshotContent() && (file.record.OutlivesDeletion || w.names.IsContentOfUnfinishedSnapshot(&inode)) {
		result.record.OutlivesDeletion = true
	}
	if isShared && result.mayDifferFromBackup(&file.record) {
		if err := w.detachSnapshots(&file); err != nil {
			return err
		}
	}
	if inode.IsOnlyInTrash() && result.outcome == OutcomeLost {
		w.isPurged[id], result = true, file.makeEmptyResult()
	}
	w.summary.FileCounts[result.outcome]++
	w.summary.OrphanCount += len(objects) - result.mirroredObjectCount
	if result.outcome != OutcomeUnchanged {
		report := FileReport{Outcome: result.outcome}
		report.Path, _ = w.names.FindPath(id) // An unlinked file has no path.
		if result.isContentUnknown && result.size < inode.Size {
			report.FormerSize = inode.Size
		}
		if report.IsInTrash = inode.IsOnlyInTrash(); report.IsInTrash {
			w.reportByTrashedFile[id] = report
		} else {
			w.reportFile(report)
		}
	}

	var batch metastore.Batch
	stored.ReplaceRecord(&batch, &result.record)
	if !result.isContentUnknown {
		w.leader.Submit(&batch)
		return nil
	}
	_, err = w.names.Update(id, &batch, func(inode *namespace.Inode) error {
		if result.outcome != OutcomeUnchanged {
			inode.ModifyTime = w.names.Now()
			inode.ChangeTime = inode.ModifyTime
			inode.Mode &^= namespace.ModeSetUID | namespace.ModeSetGID // Any writer may have made the change.
		}
		inode.SetSize(result.size, 0)
		inode.RaiseDataEnd(result.record.Length)
		return nil
	})
	return errors.Join(err, w.names.RecordDataBytes(id, result.dataBytes))
}

// finishTrashEntry follows reconcileFiles. It reports a changed file, and whether its entry stays.
func (w *fileWalk) finishTrashEntry(entry *namespace.TrashEntry) bool {
	if report, found := w.reportByTrashedFile[entry.Inode.ID]; found {
		report.Path = entry.Path
		w.reportFile(report)
		delete(w.reportByTrashedFile, entry.Inode.ID)
	}
	return !w.isPurged[entry.Inode.ID]
}
