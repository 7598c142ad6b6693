package namespace

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// collectionPageLength is the number of history records between two waits for a commit. It bounds the delay of other changes.
const collectionPageLength = 512

// CollectSnapshot removes a snapshot that DeleteSnapshot has made unreadable, with the history records that no other one
// holds. It calls deleteFile for each content file that has thereby become an orphan. One call may run at a time.
func (n *Namespace) CollectSnapshot(ctx context.Context, snapshot Snapshot, deleteFile func(object.FileID)) error {
	// A transaction that has not seen the deletion can still add to the index.
	n.cache.awaitTransactions()
	for lower := makeHistoryIndexKey(snapshot.ID); ; {
		var indexKeys, indexValues [][]byte
		err := n.leader.Scan(lower, makeHistoryIndexKey(snapshot.ID+1), func(key, value []byte) bool {
			indexKeys, indexValues = append(indexKeys, bytes.Clone(key)), append(indexValues, bytes.Clone(value))
			return len(indexKeys) < collectionPageLength
		})
		if err != nil {
			return err
		}
		if len(indexKeys) == 0 {
			n.removeSnapshotRecord(snapshot.ID)
			return nil
		}
		for index, indexKey := range indexKeys {
			orphan, err := n.releaseHistoryRecord(snapshot.Directory, indexKey, indexValues[index])
			if err != nil {
				return err
			}
			if lower = indexKey; orphan != 0 {
				deleteFile(orphan)
			}
		}
		if err := n.leader.WaitDurable(ctx); err != nil {
			return err
		}
	}
}

// releaseHistoryRecord moves an index entry to the newest remaining holder of its record in tree.
// If no tree has one, it deletes the record, and returns its content file or 0.
func (n *Namespace) releaseHistoryRecord(tree object.FileID, indexKey, indexValue []byte) (orphan object.FileID, err error) {
	key := indexKey[fileKeyLength:]
	// The collection of another tree's snapshot may have deleted the record.
	value, found, err := n.leader.Get(key)
	if err != nil {
		return 0, err
	}
	var record contentRecord
	if decoder := xdr.NewDecoder(value); found && key[0] == contentTable {
		err = decodeRecord(key, value, &record)
	} else if found {
		record.holders.CodeXDR(decoder)
		err = decoder.Err()
	}
	if err != nil {
		return 0, err
	}
	var batch metastore.Batch
	batch.Delete(indexKey)
	remaining := n.snapshots.Load().addHolders(nil, 0, record.holders...)
	for _, span := range remaining {
		if span.directory == tree {
			batch.Set(makeHistoryIndexKey(span.last, key...), indexValue)
		}
	}
	if len(remaining) == 0 {
		if batch.Delete(key); record.file != 0 {
			return record.file, n.releaseContentFile(record.file, &batch)
		}
	}
	n.leader.Submit(&batch)
	return 0, nil
}

func (n *Namespace) removeSnapshotRecord(id SnapshotID) {
	n.directoryMoveMutex.Lock()
	defer n.directoryMoveMutex.Unlock()
	var batch metastore.Batch
	batch.Delete(makeSnapshotKey(id))
	n.leader.Submit(&batch)
	table := n.snapshots.Load()
	n.snapshots.Store(newSnapshotTable(table.replaceSnapshot(id, nil), table.idSpace, table.change))
}

// SumRetainedBytes returns the space of the files in snapshot id that were deleted or written before the next snapshot
// of its tree, or until now. It counts one mirror, and includes the blocks that a written file still shares.
func (n *Namespace) SumRetainedBytes(id SnapshotID) (total uint64, err error) {
	err = n.leader.Scan(makeHistoryIndexKey(id, contentTable), makeHistoryIndexKey(id, contentTable+1), func(_, value []byte) bool {
		spaceBytes, _ := binary.Uvarint(value)
		total += spaceBytes
		return true
	})
	return total, err
}
