package filestate

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// storedRecord is the value under records.PrefixFile.
type storedRecord struct {
	priority Priority
	record   *recovery.Record
}

// CodeXDR implements xdr.Value.
func (r *storedRecord) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &r.priority)
	r.record.CodeXDR(c)
}

func makeFileKey(id object.FileID) []byte { return records.MakeKey(records.PrefixFile, uint64(id)) }

// load reads the entry's record. A file that has never had a layout has none.
func (t *Table) load(entry *Entry) (err error) {
	stored := storedRecord{record: &recovery.Record{}}
	found := false
	if !t.namespace.ClaimNewInode(entry.id) {
		if found, err = t.readRecord(entry.id, &stored); err != nil {
			return err
		}
	}
	if !found {
		inode, err := t.namespace.GetInode(entry.id)
		if err != nil {
			return err
		}
		if inode.Type != namespace.TypeRegular || namespace.IsInSnapshot(entry.id) {
			return syscall.EINVAL
		}
		stored.record.MirrorCount = inode.MirrorCount
	}
	return t.initializeEntry(entry, stored)
}

func (t *Table) readRecord(id object.FileID, stored *storedRecord) (found bool, err error) {
	if encoded := t.recentRecords.findRecord(id); encoded != nil {
		return true, records.DecodeValue(makeFileKey(id), encoded, stored)
	}
	return records.GetValue(t.leader, makeFileKey(id), stored)
}

func (t *Table) initializeEntry(entry *Entry, stored storedRecord) (err error) {
	if entry.stored, err = t.loadIndexState(entry.id, stored); err != nil {
		return err
	}
	entry.counted = entry.stored
	entry.File = recovery.NewFile(entry.id, *stored.record, t.registry, &t.timing)
	entry.ChangeCoverage.followFile(entry.File)
	entry.ChangeCoverage.soleWriter = 0 // The record names only the latest writer.
	return nil
}

// Flush submits the effects of a locked entry as one batch.
func (t *Table) Flush(entry *Entry) {
	if entry.File == nil {
		return
	}
	effects := entry.File.TakeEffects()
	if entry.isDeleted {
		return
	}
	if t.needsModifyTime(entry, effects.InterruptedWrite) {
		effects.LastWrite, effects.IsContentChanged = effects.InterruptedWrite, true
	}
	changesInode := entry.ChangeCoverage.followFile(entry.File) || effects.MinimumSize > 0 || effects.IsContentChanged
	if !changesInode && !entry.needsStore(effects) {
		t.finishEffects(entry, effects)
		return
	}
	size, err := t.getRepairSize(entry)
	if err != nil {
		t.failTerm(entry, err)
		return
	}
	if effects.HasUnknownWriter {
		if _, err := t.namespace.DetachSharedContent(entry.id); err != nil {
			t.failTerm(entry, err)
			return
		}
	}
	var batch metastore.Batch
	t.addEffects(&batch, entry, effects, size)
	if changesInode {
		_, err := t.namespace.Update(entry.id, &batch, func(inode *namespace.Inode) error {
			if effects.HasUnknownWriter {
				inode.Mode &^= namespace.ModeSetUID | namespace.ModeSetGID
			}
			if effects.TruncatedSize != 0 {
				inode.SetSize(effects.TruncatedSize, 0)
				inode.ModifyTime = t.namespace.Now()
			}
			inode.RaiseDataEnd(effects.MinimumSize)
			recoverTimes(inode, effects.LastWrite, t.namespace.Now)
			return nil
		})
		if err != nil {
			t.failTerm(entry, err)
			return
		}
	} else {
		t.leader.Submit(&batch)
	}
	if effects.HasBecomeVerified {
		if err := t.namespace.RecordDataBytes(entry.id, effects.DataBytes); err != nil {
			t.failTerm(entry, err)
			return
		}
	}
	t.finishEffects(entry, effects)
}

// getRepairSize returns the file's share of the repair backlog. The record of a
// file that has been written since its last verification has no current length.
func (t *Table) getRepairSize(entry *Entry) (uint64, error) {
	if entry.File.Evidence == 0 || !entry.File.IsUnverified {
		return entry.File.Length, nil
	}
	inode, err := t.namespace.GetInode(entry.id)
	return max(inode.Size, entry.File.Length), err
}

// UpdateInode runs change under the inode's lock, and submits the inode together
// with what change did to entry.File. If change fails, it must have changed nothing.
// hook, which may be nil, adds to the same batch.
func (t *Table) UpdateInode(entry *Entry, hook namespace.BatchHook, change func(*namespace.Inode) error) (namespace.Inode, error) {
	t.Flush(entry)
	var batch metastore.Batch
	var effects recovery.Effects
	inode, err := t.namespace.Update(entry.id, &batch, func(inode *namespace.Inode) error {
		if err := change(inode); err != nil {
			return err
		}
		effects = entry.File.TakeEffects()
		t.addEffects(&batch, entry, effects, inode.Size)
		if hook != nil {
			hook(&batch, entry.id)
		}
		return nil
	})
	if err == nil {
		t.finishEffects(entry, effects)
	}
	return inode, err
}

// Destroy deletes a file that has no link, and queues the deletion of its objects.
func (t *Table) Destroy(entry *Entry) {
	entry.File.DestroyMirrors()
	effects := entry.File.TakeEffects()
	if slices.ContainsFunc(effects.Dropped, t.isOnFullServer) {
		inode, _ := t.namespace.GetInode(entry.id) // Destroy reports the error.
		effects.RemovedBytes = inode.GetSpaceUsed()
	}
	entry.isDeleted = true
	var batch metastore.Batch
	t.addEffects(&batch, entry, effects, 0)
	if err := t.namespace.Destroy(entry.id, &batch); err != nil {
		t.failTerm(entry, err)
		return
	}
	t.finishEffects(entry, effects)
}

// failTerm ends the term, because the entry in memory is ahead of the log.
func (t *Table) failTerm(entry *Entry, err error) {
	t.fail(fmt.Errorf("store the state of file %d: %w", entry.id, err))
}

// needsStore reports whether the stored record is outdated. The loss of a server
// can raise the priority of a queued file without changing its record.
func (e *Entry) needsStore(effects recovery.Effects) bool {
	return effects.IsRecordChanged || getPriority(e.File, e.stored.priority) != e.stored.priority
}

// addEffects adds the record and its index entries to batch. A queued repair counts as size bytes.
func (t *Table) addEffects(batch *metastore.Batch, entry *Entry, effects recovery.Effects, size uint64) {
	file := entry.File
	if !entry.needsStore(effects) {
		return
	}
	for _, mirror := range effects.Dropped {
		batch.Delete(makeStoreMirrorKey(mirror.Store, file.ID))
		serverregistry.RecordDeletion(batch, mirror.Store, file.Locate(&mirror).Object)
	}
	for _, mirror := range effects.Released {
		batch.Delete(makeStoreMirrorKey(mirror.Store, file.ID))
	}
	if len(effects.Added) > 0 {
		for _, mirror := range file.ListObjects() {
			batch.Set(makeStoreMirrorKey(mirror.Store, file.ID), nil)
		}
	}
	t.updateIndexes(batch, entry, size)
	var encoded []byte
	if entry.isDeleted {
		batch.Delete(makeFileKey(file.ID))
	} else {
		encoded = records.EncodeValue(&storedRecord{priority: entry.stored.priority, record: &file.Record})
		batch.Set(makeFileKey(file.ID), encoded)
	}
	t.recentRecords.setRecord(file.ID, encoded)
}

// finishEffects performs the effects that follow the submission.
func (t *Table) finishEffects(entry *Entry, effects recovery.Effects) {
	for _, mirror := range effects.Dropped {
		t.registry.ScheduleDeletion(mirror.Store, object.ID{File: entry.id, Serial: mirror.Serial})
	}
	if effects.RemovedBytes > 0 {
		t.recordReleasedSpace(slices.Concat(effects.Dropped, entry.File.Mirrors), effects.RemovedBytes)
	}
	if effects.IsRepairComplete {
		t.counts.completedRepairs.Add(1)
	}
	// Whoever finds the queue empty expects the results of its work in the log.
	t.counts.replaceState(entry.counted, entry.stored)
	entry.counted = entry.stored
	if effects.IsRecordChanged {
		entry.WakeWaiters()
	}
	t.observe(entry, effects)
}
