package filestate

import (
	"encoding/binary"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// StoredFile is the record of a file in metadata that has no Table, as during a restore.
type StoredFile struct {
	ID object.FileID
	// Record is the zero Record if the file has never had a layout. It is read-only.
	Record   recovery.Record
	priority Priority
}

// ListStoredFiles returns up to limit files that have a record and an ID above after, in ID order.
func ListStoredFiles(leader *metastore.Leader, after object.FileID, limit int) ([]object.FileID, error) {
	return listFiles(leader, records.MakeKey(records.PrefixFile), after, limit)
}

// ListStoreFiles is ListStoredFiles for the files that have a mirror on store.
func ListStoreFiles(leader *metastore.Leader, store object.StoreID, after object.FileID, limit int) ([]object.FileID, error) {
	return listFiles(leader, records.MakeKey(records.PrefixStoreMirror, uint64(store)), after, limit)
}

// listFiles reads one page of an index whose keys are prefix and a file.
func listFiles(leader *metastore.Leader, prefix []byte, after object.FileID, limit int) (files []object.FileID, err error) {
	afterKey := binary.BigEndian.AppendUint64(slices.Clone(prefix), uint64(after))
	err = records.ScanKeys(leader, prefix, afterKey, func(key, _ []byte) bool {
		files = append(files, object.FileID(binary.BigEndian.Uint64(key[len(prefix):])))
		return len(files) < limit
	})
	return files, err
}

// LoadStoredFile reads the record of a file.
func LoadStoredFile(leader *metastore.Leader, id object.FileID) (StoredFile, error) {
	stored := storedRecord{record: &recovery.Record{}}
	_, err := records.GetValue(leader, makeFileKey(id), &stored)
	return StoredFile{ID: id, Record: *stored.record, priority: stored.priority}, err
}

// DeleteRecord is ReplaceRecord for a file that is destroyed.
func (f *StoredFile) DeleteRecord(batch *metastore.Batch) {
	f.ReplaceRecord(batch, &recovery.Record{})
	batch.Delete(makeFileKey(f.ID))
}

// ReplaceRecord adds to batch the replacement of the record and of its index
// entries. It deletes no object. record must be verified or have evidence.
func (f *StoredFile) ReplaceRecord(batch *metastore.Batch, record *recovery.Record) {
	for _, mirror := range f.Record.ListObjects() {
		batch.Delete(makeStoreMirrorKey(mirror.Store, f.ID))
	}
	for _, mirror := range record.ListObjects() {
		batch.Set(makeStoreMirrorKey(mirror.Store, f.ID), nil)
	}
	priority := priorityNone
	if record.Evidence != 0 {
		priority = PriorityRepair
		if len(record.Mirrors) <= 1 {
			priority = PriorityLastCopy
		}
	}
	changeIndexEntries(batch, f.ID, makeIndexState(&f.Record, f.priority, f.Record.Length), makeIndexState(record, priority, record.Length))
	records.SetValue(batch, makeFileKey(f.ID), &storedRecord{priority: priority, record: record})
}
