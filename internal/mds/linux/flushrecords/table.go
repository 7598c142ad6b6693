// Package flushrecords stores the interrupted flushes of Linux hosts, so that a restart
// forgets none. Package flushbarrier decides when one begins and ends.
package flushrecords

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Table holds the confirmed marks, and the losses: the files whose mark ended without a write-back.
// It is safe for concurrent use, but its user serializes the changes that concern one file.
//
// Invariant: after Load, marks, indirectGrants and losses have exactly the keys of the submitted records.
type Table struct {
	leader *metastore.Leader
	logger *slog.Logger
	// marks maps a markKey to its flushbarrier.Checkpoint, and indirectGrants to its object.Epoch. losses is a set of object.FileID.
	marks          sync.Map
	indirectGrants sync.Map
	losses         sync.Map
}

type markKey struct {
	file   object.FileID
	client clientstate.Key
}

func (k markKey) encode() []byte {
	return records.MakeKey(records.PrefixInterruptedFlush, uint64(k.file), uint64(k.client))
}

func decodeMarkKey(key []byte) markKey {
	return markKey{object.FileID(records.GetKeyField(key, 0)), clientstate.Key(records.GetKeyField(key, 1))}
}

func makeLossKey(file object.FileID) []byte {
	return records.MakeKey(records.PrefixLostFlush, uint64(file))
}

// emptyValue is the value of a record whose key says everything.
var emptyValue = xdr.Func(func(*xdr.Codec) {})

// NewTable returns a Table that is empty until Load.
func NewTable(leader *metastore.Leader, logger *slog.Logger) *Table {
	return &Table{leader: leader, logger: logger}
}

// StoreMark adds or replaces the record of the mark of client on file.
func (t *Table) StoreMark(file object.FileID, client clientstate.Key, checkpoint flushbarrier.Checkpoint) {
	key := markKey{file, client}
	if _, isKnown := t.marks.Swap(key, checkpoint); !isKnown {
		t.logger.Info("a flush of a Linux host was interrupted", "file", file, "client", client)
	}
	t.updateRecord(key)
}

// DeleteMark undoes StoreMark.
func (t *Table) DeleteMark(file object.FileID, client clientstate.Key) {
	t.marks.Delete(markKey{file, client})
	t.updateRecord(markKey{file, client})
}

// StoreIndirectGrant makes the next term load a new mark of client on file, because a restart ends an indirect layout.
func (t *Table) StoreIndirectGrant(file object.FileID, client clientstate.Key, epoch object.Epoch) {
	t.indirectGrants.Store(markKey{file, client}, epoch)
	t.updateRecord(markKey{file, client})
}

// DeleteIndirectGrant undoes StoreIndirectGrant.
func (t *Table) DeleteIndirectGrant(file object.FileID, client clientstate.Key) {
	t.indirectGrants.Delete(markKey{file, client})
	t.updateRecord(markKey{file, client})
}

func (t *Table) updateRecord(key markKey) {
	value, hasMark := t.marks.Load(key)
	checkpoint, _ := value.(flushbarrier.Checkpoint)
	if epoch, isIndirect := t.indirectGrants.Load(key); isIndirect {
		checkpoint.IndirectEpoch = epoch.(object.Epoch)
		checkpoint.Remaining = max(checkpoint.Remaining, flushbarrier.InitialCheckpoint.Remaining)
	} else if !hasMark {
		records.Delete(t.leader, key.encode())
		return
	}
	t.storeValue(key.encode(), &checkpoint)
}

func (t *Table) storeValue(key []byte, value xdr.Value) {
	var batch metastore.Batch
	records.SetValue(&batch, key, value)
	t.leader.Submit(&batch)
}

// RecordLoss records that file may lack data for which a close has succeeded.
func (t *Table) RecordLoss(file object.FileID) {
	if _, isKnown := t.losses.Swap(file, nil); !isKnown {
		t.logger.Warn("a Linux host cannot repeat an interrupted flush", "file", file)
		records.Set(t.leader, makeLossKey(file), emptyValue)
	}
}

// HasLoss reports whether RecordLoss applies to file.
func (t *Table) HasLoss(file object.FileID) bool {
	_, isLost := t.losses.Load(file)
	return isLost
}

// ClearLoss undoes RecordLoss for a file whose content has been discarded.
func (t *Table) ClearLoss(file object.FileID) {
	if _, isKnown := t.losses.LoadAndDelete(file); isKnown {
		records.Delete(t.leader, makeLossKey(file))
	}
}

// ListFiles returns the files that wait for the write-back of a Linux
// host, and those whose write-back will not come. Both lists are sorted.
func (t *Table) ListFiles() (pending, lost []object.FileID) {
	for key := range t.marks.Range {
		pending = append(pending, key.(markKey).file)
	}
	for key := range t.losses.Range {
		lost = append(lost, key.(object.FileID))
	}
	slices.Sort(pending)
	slices.Sort(lost)
	return slices.Compact(pending), lost
}

// Load reads the records of earlier terms. It calls checkFile for each loss and restoreMark for each mark.
// A crash can leave the record of a deleted file. For that they return ESTALE, and the record is removed.
func (t *Table) Load(checkFile func(object.FileID) error, restoreMark func(object.FileID, clientstate.Key, flushbarrier.Checkpoint) error) error {
	if err := t.loadLosses(checkFile); err != nil {
		return err
	}
	return t.loadMarks(restoreMark)
}

func (t *Table) loadLosses(checkFile func(object.FileID) error) error {
	var files []object.FileID
	if err := records.ScanKeys(t.leader, records.MakeKey(records.PrefixLostFlush), nil, func(key, _ []byte) bool {
		files = append(files, object.FileID(records.GetKeyField(key, 0)))
		return true
	}); err != nil {
		return err
	}
	for _, file := range files {
		t.losses.Store(file, nil)
		if err := checkFile(file); errors.Is(err, syscall.ESTALE) {
			t.ClearLoss(file)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) loadMarks(restoreMark func(object.FileID, clientstate.Key, flushbarrier.Checkpoint) error) error {
	checkpointByKey := map[markKey]flushbarrier.Checkpoint{}
	if err := records.ScanValues(t.leader, records.MakeKey(records.PrefixInterruptedFlush), func(key []byte, checkpoint *flushbarrier.Checkpoint) {
		checkpointByKey[decodeMarkKey(key)] = *checkpoint
	}); err != nil {
		return err
	}
	for key, checkpoint := range checkpointByKey {
		// A restored mark can end at once, so its key must be present before.
		t.marks.Store(key, checkpoint)
		if err := restoreMark(key.file, key.client, checkpoint); errors.Is(err, syscall.ESTALE) {
			t.DeleteMark(key.file, key.client)
		} else if err != nil {
			return err
		}
	}
	return nil
}
