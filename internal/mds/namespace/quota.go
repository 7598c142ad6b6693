package namespace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MaxQuotaCount limits the quotas of a namespace.
const MaxQuotaCount = 4096

// ErrInvalidQuota means that a directory cannot have a quota.
var ErrInvalidQuota = errors.New("invalid quota")

// QuotaAmount is a usage or a limit. A limit of 0 is no limit.
type QuotaAmount struct {
	// Bytes is the total Size of the regular files, up to math.MaxUint64.
	Bytes uint64
	// FileCount is the number of inodes, including the quota's directory and orphans.
	FileCount uint64
}

// Quota is the limit and the usage of the tree at Directory.
type Quota struct {
	Directory    object.FileID
	Limit, Usage QuotaAmount
	// IsCounting is true while Usage may be too low: until the existing files of a new quota have
	// been charged, and until the first settlement of a term.
	IsCounting bool
}

// quotaID is never reused, so the ID of a removed quota in an inode means the same as 0.
type quotaID uint64

// quotaRecord is the stored form of a quota.
//
// Invariant: settled is the sum of getSettledCharge over the inodes that have the quota's ID.
type quotaRecord struct {
	directory      object.FileID
	limit, settled QuotaAmount
	// settledHigh extends settled.Bytes to a sizeSum.
	settledHigh int64
	// isScanning means that some inodes of the tree may lack the quota's ID.
	isScanning bool
}

func (r *quotaRecord) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &r.directory)
	for _, amount := range []*QuotaAmount{&r.limit, &r.settled} {
		xdr.Uint64(c, &amount.Bytes)
		xdr.Uint64(c, &amount.FileCount)
	}
	xdr.Bool(c, &r.isScanning)
	if c.HasMoreFields() {
		xdr.Int64(c, &r.settledHigh)
	}
}

func (r *quotaRecord) getSettledBytes() sizeSum {
	return sizeSum{low: r.settled.Bytes, high: r.settledHigh}
}

// quota is a quota in memory.
type quota struct {
	id quotaID
	// record is replaced, never modified, under quotaTable.mutex.
	record atomic.Pointer[quotaRecord]
	// usedBytes is record.settled.Bytes plus the unsettled bytes of this term.
	usedBytes sizeCounter
	// reservedBytes, successorBytes and reservationCount sum up the quota's reservations. They rise only under admissionMutex.
	reservedBytes    atomic.Uint64
	successorBytes   atomic.Uint64
	reservationCount atomic.Int64
	needsRecall      atomic.Bool
	// admissionMutex is held from the check of a new file until it is charged. It follows the
	// inode locks and precedes quotaTable.mutex.
	admissionMutex sync.Mutex
	orphans        orphanSet
}

// quotaTable holds all quotas. Their trees are disjoint.
type quotaTable struct {
	// mutex makes the writes of quota records commit in the order of their values.
	mutex sync.Mutex
	// byID is replaced, never modified, under mutex.
	byID atomic.Pointer[map[quotaID]*quota]
	// hasSettled is set once no inode has unsettled bytes of an earlier term.
	hasSettled   atomic.Bool
	scanRequests chan struct{}
	reservations reservationTable
	// unclaimedOrphanBytes sums the space of the files of UnchargeOrphan, in or outside a quota.
	unclaimedOrphanBytes atomic.Uint64
}

func makeQuotaKey(id quotaID) []byte {
	return binary.BigEndian.AppendUint64([]byte(quotaKeyPrefix), uint64(id))
}

func (table *quotaTable) load(leader *metastore.Leader) error {
	byID := map[quotaID]*quota{}
	var decodeError error
	scanError := leader.Scan(makeQuotaKey(0), makeQuotaKey(^quotaID(0)), func(key, value []byte) bool {
		loaded, record := &quota{id: quotaID(binary.BigEndian.Uint64(key[len(quotaKeyPrefix):]))}, &quotaRecord{}
		decodeError = decodeRecord(key, value, record)
		loaded.record.Store(record)
		loaded.usedBytes.sum = record.getSettledBytes()
		byID[loaded.id] = loaded
		return decodeError == nil
	})
	table.byID.Store(&byID)
	table.hasSettled.Store(len(byID) == 0)
	table.scanRequests = make(chan struct{}, 1)
	table.reservations.recallRequests = make(chan struct{}, 1)
	return errors.Join(scanError, decodeError)
}

func (table *quotaTable) getAll() map[quotaID]*quota { return *table.byID.Load() }

// find returns nil if there is no such quota.
func (table *quotaTable) find(id quotaID) *quota { return table.getAll()[id] }

// findAt returns the quota whose tree starts at directory, or nil.
func (table *quotaTable) findAt(directory object.FileID) *quota {
	for _, candidate := range table.getAll() {
		if candidate.record.Load().directory == directory {
			return candidate
		}
	}
	return nil
}

// remove needs table.mutex until batch is submitted.
func (table *quotaTable) remove(batch *metastore.Batch, id quotaID) {
	byID := maps.Clone(table.getAll())
	delete(byID, id)
	table.byID.Store(&byID)
	batch.Delete(makeQuotaKey(id))
}

// changeRecord needs quotaTable.mutex until batch is submitted.
func (q *quota) changeRecord(batch *metastore.Batch, change func(*quotaRecord)) {
	record := *q.record.Load()
	change(&record)
	q.record.Store(&record)
	batch.Set(makeQuotaKey(q.id), xdr.Marshal(&record))
}

// updateQuota changes the record of the quota at directory, and reports whether there is one.
func (n *Namespace) updateQuota(directory object.FileID, change func(*quotaRecord)) bool {
	n.quotas.mutex.Lock()
	defer n.quotas.mutex.Unlock()
	found := n.quotas.findAt(directory)
	if found != nil {
		var batch metastore.Batch
		found.changeRecord(&batch, change)
		n.leader.Submit(&batch)
		// The reservations may be based on a higher limit or on an incomplete usage.
		n.quotas.reservations.requestRecall(found)
	}
	return found != nil
}

// SetQuota sets the limit of the tree at directory. RunQuotaAccounting charges the files that a
// new quota's tree already has.
func (n *Namespace) SetQuota(directory object.FileID, limit QuotaAmount) error {
	n.directoryMoveMutex.Lock()
	defer n.directoryMoveMutex.Unlock()
	if n.updateQuota(directory, func(record *quotaRecord) { record.limit = limit }) {
		return nil
	}
	if err := n.checkNewQuota(directory); err != nil {
		return err
	}
	// The lock keeps the directory from being removed before its inode names the quota.
	t, inode, err := n.lockInode(directory)
	if err != nil {
		return err
	}
	defer t.release()
	created := &quota{id: quotaID(n.leader.AllocateID())}
	created.record.Store(&quotaRecord{directory: directory, limit: limit, isScanning: true})
	t.createdQuota = created
	t.assignQuota(inode, created.id)
	t.commit(nil, directory)
	select {
	case n.quotas.scanRequests <- struct{}{}:
	default:
	}
	return nil
}

// checkNewQuota needs directoryMoveMutex.
func (n *Namespace) checkNewQuota(directory object.FileID) error {
	if inode, err := n.GetInode(directory); err != nil {
		return err
	} else if inode.Type != TypeDirectory {
		return fmt.Errorf("%w: the file is not a directory", ErrInvalidQuota)
	}
	if len(n.quotas.getAll()) >= MaxQuotaCount {
		return fmt.Errorf("%w: there are already %d quotas", ErrInvalidQuota, MaxQuotaCount)
	}
	ancestors, err := n.ListAncestors(directory)
	if err != nil {
		return err
	}
	for _, other := range n.quotas.getAll() {
		otherDirectory := other.record.Load().directory
		otherAncestors, err := n.ListAncestors(otherDirectory)
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			return err
		}
		if slices.Contains(ancestors, otherDirectory) || slices.Contains(otherAncestors, directory) {
			return fmt.Errorf("%w: quotas cannot be nested, and directory %d has one", ErrInvalidQuota, otherDirectory)
		}
	}
	return nil
}

// RemoveQuota removes the quota at directory, if there is one.
func (n *Namespace) RemoveQuota(directory object.FileID) {
	n.quotas.mutex.Lock()
	defer n.quotas.mutex.Unlock()
	if found := n.quotas.findAt(directory); found != nil {
		var batch metastore.Batch
		n.quotas.remove(&batch, found.id)
		n.leader.Submit(&batch)
	}
}

// ListQuotas returns all quotas, in no order. It reads no record.
func (n *Namespace) ListQuotas() (quotas []Quota) {
	for _, q := range n.quotas.getAll() {
		quotas = append(quotas, n.describeQuota(q))
	}
	return quotas
}

// FindQuota returns the quota in which inode counts, or the zero Quota.
func (n *Namespace) FindQuota(inode *Inode) Quota {
	if q := n.quotas.find(inode.quota.id); q != nil {
		return n.describeQuota(q)
	}
	return Quota{}
}

func (n *Namespace) describeQuota(q *quota) Quota {
	hasSettled := n.quotas.hasSettled.Load()
	record := q.record.Load()
	return Quota{
		Directory: record.directory, Limit: record.limit, IsCounting: record.isScanning || !hasSettled,
		Usage: QuotaAmount{Bytes: q.usedBytes.Load(), FileCount: record.settled.FileCount},
	}
}
