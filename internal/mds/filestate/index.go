package filestate

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Priority orders the pending work. A file with a waiting writer bypasses the order.
type Priority uint32

// The priorities, the most urgent first.
const (
	priorityNone Priority = iota
	PriorityLastCopy
	PriorityRepair
	PriorityVerification
)

// indexState is the index entries that a file has.
type indexState struct {
	holder   clientstate.Key
	priority Priority
	// repairBytes is the file's share of the repair backlog, and the value of its pending entry.
	repairBytes uint64
	hasExtras   bool
	// hasSizeLimit is false during an intent, whose own entry leads a new term to the file.
	hasSizeLimit bool
}

func (p Priority) isRepair() bool { return p == PriorityLastCopy || p == PriorityRepair }

func makeIndexState(record *recovery.Record, priority Priority, size uint64) indexState {
	state := indexState{holder: record.Intent.Client, priority: priority, hasExtras: len(record.Extras) > 0}
	state.hasSizeLimit = !record.HasIntent() && (record.GetSizeLimit() != 0 || record.RevokedSizeLimit.Client != 0)
	if priority.isRepair() {
		state.repairBytes = size
	}
	return state
}

type counts struct {
	intents          atomic.Int64
	pending          [PriorityVerification + 1]atomic.Int64
	repairBytes      atomic.Int64
	isCounting       atomic.Bool
	completedRepairs atomic.Uint64
}

// Counts summarizes all files.
type Counts struct {
	WriteIntents, PendingVerifications, PendingRepairs int
	// LastCopies counts the pending repairs of files that had at most one reachable complete mirror.
	LastCopies int
	// RepairBytes sums the sizes of the files with a pending repair, as of the latest change of their records.
	RepairBytes uint64
	// CompletedRepairs starts at zero in each term.
	CompletedRepairs uint64
	// IsLowerBound means that the stored queue is still being counted after a restart.
	IsLowerBound bool
}

// GetCounts returns the current Counts. While the stored queue is still being
// counted after a restart, PendingRepairs is a positive lower bound.
func (t *Table) GetCounts() Counts {
	isCounting := t.counts.isCounting.Load()
	// A file moves from verification to repair, so reading in this order cannot miss it.
	counts := Counts{
		WriteIntents:         int(t.counts.intents.Load()),
		PendingVerifications: int(max(0, t.counts.pending[PriorityVerification].Load())),
		PendingRepairs:       int(max(0, t.counts.pending[PriorityLastCopy].Load()+t.counts.pending[PriorityRepair].Load())),
		LastCopies:           int(max(0, t.counts.pending[PriorityLastCopy].Load())),
		RepairBytes:          uint64(max(0, t.counts.repairBytes.Load())),
		CompletedRepairs:     t.counts.completedRepairs.Load(),
	}
	if isCounting {
		counts.PendingRepairs, counts.IsLowerBound = max(1, counts.PendingRepairs), true
	}
	return counts
}

func makeStoreMirrorKey(store object.StoreID, id object.FileID) []byte {
	return records.MakeKey(records.PrefixStoreMirror, uint64(store), uint64(id))
}

func makePendingKey(priority Priority, id object.FileID) []byte {
	return records.MakeKey(records.PrefixPending, uint64(priority), uint64(id))
}

// loadIndexState returns the index entries of a stored record.
func (t *Table) loadIndexState(id object.FileID, stored storedRecord) (indexState, error) {
	if !stored.priority.isRepair() {
		return makeIndexState(stored.record, stored.priority, 0), nil
	}
	value, _, err := t.leader.Get(makePendingKey(stored.priority, id))
	size, _ := binary.Uvarint(value)
	return makeIndexState(stored.record, stored.priority, size), err
}

func getPriority(file *recovery.File, stored Priority) Priority {
	switch {
	case file.Evidence == 0 && file.IsUnverified && !file.HasIntent():
		return PriorityVerification
	case file.Evidence == 0:
		return priorityNone
	case stored == PriorityLastCopy && file.CountFencedCopies() <= 1 || file.CountAvailableCopies() <= 1:
		return PriorityLastCopy
	case file.Evidence&recovery.EvidenceDamage != 0 && len(file.Mirrors) <= recovery.MinimumMirrorCount:
		// CountAvailableCopies learns of the damage only from the fence, which a backlog or a writer delays.
		return PriorityLastCopy
	}
	return PriorityRepair
}

// GetPriority returns the priority under which the file is queued.
func (e *Entry) GetPriority() Priority { return e.stored.priority }

// ComputePriority returns the result of GetPriority after the next Flush.
func (e *Entry) ComputePriority() Priority { return getPriority(e.File, e.stored.priority) }

// updateIndexes adds to batch the changes of the file's index entries.
func (t *Table) updateIndexes(batch *metastore.Batch, entry *Entry, size uint64) {
	old := entry.stored
	entry.stored = makeIndexState(&entry.File.Record, getPriority(entry.File, old.priority), size)
	changeIndexEntries(batch, entry.id, old, entry.stored)
}

func changeIndexEntries(batch *metastore.Batch, file object.FileID, old, current indexState) {
	id := uint64(file)
	if current.priority != priorityNone && (current.priority != old.priority || current.repairBytes != old.repairBytes) {
		batch.Set(makePendingKey(current.priority, file), binary.AppendUvarint(nil, current.repairBytes))
	}
	if old.priority != priorityNone && old.priority != current.priority {
		batch.Delete(makePendingKey(old.priority, file))
	}
	if current.holder != 0 && current.holder != old.holder {
		batch.Set(records.MakeKey(records.PrefixIntent, id, uint64(current.holder)), nil)
	}
	if old.holder != 0 && old.holder != current.holder {
		batch.Delete(records.MakeKey(records.PrefixIntent, id, uint64(old.holder)))
	}
	changeMembership(batch, records.PrefixExtras, file, old.hasExtras, current.hasExtras)
	changeMembership(batch, records.PrefixSizeLimit, file, old.hasSizeLimit, current.hasSizeLimit)
}

// changeMembership updates an index whose keys are prefix and a file.
func changeMembership(batch *metastore.Batch, prefix records.Prefix, file object.FileID, wasMember, isMember bool) {
	if isMember && !wasMember {
		batch.Set(records.MakeKey(prefix, uint64(file)), nil)
	} else if wasMember && !isMember {
		batch.Delete(records.MakeKey(prefix, uint64(file)))
	}
}

// replaceState adds before it subtracts, so that a reader never misses the file.
func (c *counts) replaceState(old, current indexState) {
	if current != old {
		c.addState(current, 1)
		c.addState(old, -1)
	}
}

func (c *counts) addState(state indexState, sign int64) {
	if state.priority != priorityNone {
		c.pending[state.priority].Add(sign)
		c.repairBytes.Add(sign * int64(state.repairBytes))
	}
	if state.holder != 0 {
		c.intents.Add(sign)
	}
}

// startPendingCount counts the stored queue in the background. It returns once
// the scan has its snapshot, so that no later change is counted twice.
func (t *Table) startPendingCount() {
	hasSnapshot := make(chan struct{})
	signalSnapshot := sync.OnceFunc(func() { close(hasSnapshot) })
	t.counts.isCounting.Store(true)
	go func() {
		defer signalSnapshot()
		defer t.counts.isCounting.Store(false)
		err := records.ScanKeys(t.leader, records.MakeKey(records.PrefixPending), nil, func(key, value []byte) bool {
			signalSnapshot()
			repairBytes, _ := binary.Uvarint(value)
			priority := Priority(min(records.GetKeyField(key, 0), uint64(PriorityVerification)))
			t.counts.addState(indexState{priority: priority, repairBytes: repairBytes}, 1)
			return true
		})
		if err != nil {
			t.fail(err)
		}
	}()
	<-hasSnapshot
}

// ScanPending visits the files whose repair or verification has the given
// priority, until visit returns false.
func (t *Table) ScanPending(priority Priority, visit func(object.FileID) bool) error {
	return t.scanFiles(records.MakeKey(records.PrefixPending, uint64(priority)), visit)
}

// ListVerifications returns up to limit files above after whose verification is pending, in ascending order.
func (t *Table) ListVerifications(after object.FileID, limit int) ([]object.FileID, error) {
	return listFiles(t.leader, records.MakeKey(records.PrefixPending, uint64(PriorityVerification)), after, limit)
}

// ScanStore visits the files that have a mirror on store until visit returns false.
func (t *Table) ScanStore(store object.StoreID, visit func(object.FileID) bool) error {
	return t.scanFiles(records.MakeKey(records.PrefixStoreMirror, uint64(store)), visit)
}

// ScanFilesWithExtras visits the files that have extra mirrors until visit returns false.
func (t *Table) ScanFilesWithExtras(visit func(object.FileID) bool) error {
	return t.scanFiles(records.MakeKey(records.PrefixExtras), visit)
}

// ScanFilesWithSizeLimit visits the files that have a size limit but no intent, until visit returns false.
func (t *Table) ScanFilesWithSizeLimit(visit func(object.FileID) bool) error {
	return t.scanFiles(records.MakeKey(records.PrefixSizeLimit), visit)
}

// IsStoreEmpty reports whether no file has a mirror on store.
func (t *Table) IsStoreEmpty(store object.StoreID) (bool, error) {
	isEmpty := true
	err := records.ScanKeys(t.leader, records.MakeKey(records.PrefixStoreMirror, uint64(store)), nil, func(_, _ []byte) bool {
		isEmpty = false
		return false
	})
	return isEmpty && err == nil, err
}

// scanFiles reads an index whose keys end with a file, page by page, so that visit may block for long.
func (t *Table) scanFiles(prefix []byte, visit func(object.FileID) bool) error {
	const pageLength = 1024
	for after := object.FileID(0); ; {
		page, err := listFiles(t.leader, prefix, after, pageLength)
		if err != nil {
			return err
		}
		for _, id := range page {
			if !visit(id) {
				return nil
			}
		}
		if len(page) < pageLength {
			return nil
		}
		after = page[pageLength-1]
	}
}
