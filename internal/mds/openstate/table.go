// Package openstate tracks the opens, share reservations and byte-range locks
// of NFSv4.1 clients (RFC 8881 sections 8 and 9), and decides when an unlinked
// file may be deleted. It grants no delegations.
//
// Locks and share denials are durable, so after a restart only a request that
// conflicts with unreclaimed state has to wait for another client. Plain opens
// are not durable. Methods submit their records and leave WaitDurable to the
// caller. Protocol errors are nfs4.Status values.
package openstate

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sizerefresh"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// A request that would exceed a limit fails with NFS4ERR_NOSPC.
const (
	// MaxStateIDCount limits the open and lock stateids of one client.
	MaxStateIDCount = 1 << 18
	// MaxLockCount limits the locked ranges of one client in one file.
	MaxLockCount = 4096
	// MaxClientLockCount limits the locked ranges of one client in all files.
	MaxClientLockCount = 1 << 18
)

const shardCount = 256

// Clients is the part of the session manager that a Table uses.
type Clients interface {
	// HasClient reports whether client is connected or may still reclaim.
	HasClient(client clientstate.Key) bool
	// IsGraceActive reports whether any client may still reclaim. Once false, it stays false.
	IsGraceActive() bool
}

// Inodes is the part of the namespace that a Table uses.
type Inodes interface {
	GetInode(file object.FileID) (namespace.Inode, error)
	ScanOrphans(visit func(object.FileID) bool) error
	UnchargeOrphan(file object.FileID) error
	RechargeOrphan(file object.FileID) error
	RecordAccessSince(file object.FileID, startTime int64) error
}

// DataObserver manages the data of files. Its methods run under the Table's lock of
// their file, so no OPEN, LOCK or release of the file is concurrent with them.
type DataObserver interface {
	// CheckExclusion returns an error while a client that has lost its state may
	// still change file. A new lock or denial of writes would not exclude that client.
	CheckExclusion(file object.FileID) error
	// HasUnfinishedWrites reports whether the size in the inode of file may lack writes that a client has already made.
	HasUnfinishedWrites(file object.FileID) bool
	// GuardFile reports that host may write back a killed write until deadline, which must not undo the changes of successor.
	// mustWait means that successor is not known to append or to hold a lock.
	GuardFile(file object.FileID, host, successor clientstate.Key, mustWait bool, deadline time.Time)
	// RecordLockGrant reports that client has received a new lock of file.
	RecordLockGrant(client clientstate.Key, file object.FileID, isExclusive bool)
	// CloseFile reports that client closed its last open of file.
	CloseFile(client clientstate.Key, file object.FileID)
	// DeleteFile reports that file has no link and no open, and never will
	// again. It may be called more than once for a file.
	DeleteFile(file object.FileID)
}

// Observer receives the events of a Table.
type Observer interface {
	DataObserver
	// NotifyLock tells a lock-owner to repeat its blocking request. It must not block.
	NotifyLock(client clientstate.Key, file object.FileID, owner string)
}

// Table is the open state of one leadership term. It is safe for concurrent
// use, but ReleaseClient must follow all other calls for that client.
//
// Lock order: file.mutex, then any one of shard.mutex, clientIndex.mutex and
// the locks behind Clients, Inodes and Observer.
type Table struct {
	leader   *metastore.Leader
	clients  Clients
	inodes   Inodes
	observer Observer
	// firstNewFile is above the ID of every file created in an earlier term.
	firstNewFile  object.FileID
	shards        [shardCount]shard
	indexByClient sync.Map // clientstate.Key to *clientIndex
	expired       expiredOpens
}

type shard struct {
	mutex    sync.Mutex
	fileByID map[object.FileID]*file
}

// file is the open state of one file. It is in its shard while it has a holder, an expired lock
// or a reference.
type file struct {
	id             object.FileID
	referenceCount int // guarded by shard.mutex
	// beforeTruncate describes the file before the latest truncate that shortened it, or is nil.
	beforeTruncate atomic.Pointer[sizerefresh.Version]

	mutex          sync.Mutex
	holderByClient map[clientstate.Key]*holder
	// recorded lists the holders with a durable record. No other holder has a
	// lock or a denial, so an open of a popular file does not visit them all.
	recorded  []*holder
	openCount int
	// waiters is in the order of arrival. Each belongs to a holder with an open.
	waiters               []*lockWaiter
	arrivalIndexByWaiter  map[waiterKey]uint64
	arrivalCount          uint64
	isQueueCheckScheduled bool
	isBatchScheduled      bool
	// abandonedCount is the number of waiters that have expired since the latest grant to one, less the arrivals, which may be the same ones.
	abandonedCount int
	// hadWriter spares a file that is only read the searches of ListOtherWriters and HasOtherReadWriter.
	hadWriter bool
	// writerGeneration counts the opens that have gained write access, and the changes of the size without an open.
	writerGeneration uint64
	reservations     []*lockReservation
	skippedFlushes   map[clientstate.Key]skippedFlushes
	deadlineByCall   map[delayedCall]time.Time
	expiredLocks     map[clientstate.Identity][]rangelock.Lock
}

// holder is the state of one client in one file.
type holder struct {
	client     clientstate.Key
	opens      []*open
	lockOwners []*lockOwner
	// countedLocks is the holder's part of clientIndex.lockCount.
	countedLocks int
	// unreclaimed is the durable record from before the restart. It is kept
	// until the client completes its reclaim, and covers all that it reclaimed.
	unreclaimed *record
	// receivesPushes is set by OpenRequest.ReceivesPushes.
	receivesPushes bool
	// recordsAccess is set by RecordOpens.
	recordsAccess bool
	// confined covers every access mode that the opens of a confined host have had.
	confined confinedOpens
	relay    relayState
	// knownChange is a change attribute up to which the client has seen or caused every change, or zero.
	knownChange uint64
	// ownSize is the size from SetOwnSize. It holds for as long as the file's beforeTruncate equals ownSizeTruncate.
	ownSize         uint64
	ownSizeTruncate *sizerefresh.Version
	// writers is from the client's first open, and stays current through its own opens. It is nil if that open was restored.
	writers *writerSnapshot
	// refusedWriters is writers as of the latest refusal by RefuseWriterOnce, or nil.
	refusedWriters *writerSnapshot
	// unlinkRemovalCount is the file's NameRemovalCount after the client has removed its last name, or zero.
	unlinkRemovalCount uint32
	// revealed is the newest size that the client has received.
	revealed sizerefresh.Version
	// writerCount is the number of opens that have gained write access, closed ones included.
	writerCount int
	// usesLocks means that the client has asked for a lock since the latest OPEN for writing of a system call.
	usesLocks bool
	// unlockTime is that of the latest Unlock.
	unlockTime time.Time
}

// New loads the durable locks and denials. It must precede the first file
// creation of the term.
func New(leader *metastore.Leader, clients Clients, inodes Inodes, observer Observer) (*Table, error) {
	table := &Table{
		leader:       leader,
		clients:      clients,
		inodes:       inodes,
		observer:     observer,
		firstNewFile: object.FileID(leader.AllocateID()),
		expired: expiredOpens{
			countByFile: map[object.FileID]int{}, keptFiles: map[object.FileID]struct{}{},
			lockedFilesByIdentity: map[clientstate.Identity]map[object.FileID]struct{}{},
		},
	}
	for index := range table.shards {
		table.shards[index].fileByID = make(map[object.FileID]*file)
	}
	if err := table.loadExpiredOpens(); err != nil {
		return nil, fmt.Errorf("load expired opens: %w", err)
	}
	if err := records.Scan(leader, recordPrefix, recordKeyLength, table.loadRecord); err != nil {
		return nil, fmt.Errorf("load locks and share denials: %w", err)
	}
	return table, nil
}

func (t *Table) lockFile(id object.FileID) *file {
	shard := &t.shards[id%shardCount]
	shard.mutex.Lock()
	f := shard.fileByID[id]
	if f == nil {
		f = &file{id: id}
		shard.fileByID[id] = f
	}
	f.referenceCount++
	shard.mutex.Unlock()
	f.mutex.Lock()
	return f
}

func (t *Table) unlockFile(f *file) {
	f.mutex.Unlock()
	shard := &t.shards[f.id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	f.referenceCount--
	if f.referenceCount == 0 && len(f.holderByClient) == 0 && len(f.expiredLocks) == 0 {
		delete(shard.fileByID, f.id)
	}
}

func (f *file) ensureHolder(client clientstate.Key) *holder {
	h := f.holderByClient[client]
	if h == nil {
		if f.holderByClient == nil {
			f.holderByClient = make(map[clientstate.Key]*holder)
		}
		h = &holder{client: client}
		f.holderByClient[client] = h
	}
	return h
}

func (f *file) removeHolderIfEmpty(h *holder) {
	if len(h.opens) == 0 && h.unreclaimed == nil {
		delete(f.holderByClient, h.client)
	}
}

// HasState reports whether client has an open or lock stateid.
func (t *Table) HasState(client clientstate.Key) bool {
	index := t.findIndex(client)
	return index != nil && index.countStateIDs() > 0
}

// CompleteReclaim discards the locks and denials that client did not reclaim.
func (t *Table) CompleteReclaim(client clientstate.Key) {
	t.completeReclaim(client, func(*holder) bool { return false })
}

func (t *Table) completeReclaim(client clientstate.Key, keepsRecord func(*holder) bool) {
	index := t.findIndex(client)
	if index == nil {
		return
	}
	var keptFiles []object.FileID
	defer func() { index.keepSkippedFiles(keptFiles) }()
	for _, id := range index.takeUnreclaimedFiles() {
		f := t.lockFile(id)
		h := f.holderByClient[client]
		if keepsRecord(h) {
			keptFiles = append(keptFiles, id)
			t.unlockFile(f)
			continue
		}
		if client == anyReclaimer {
			t.recordOpens(f)
		}
		h.unreclaimed = nil
		t.saveRecord(f, h)
		f.removeHolderIfEmpty(h)
		t.unlockFile(f)
	}
}

// ReleaseClient discards all state of client, without calling CloseFile. An
// error means only that an atime stays, or an unlinked file until the next SweepOrphans.
func (t *Table) ReleaseClient(client clientstate.Key) error {
	t.CompleteReclaim(client)
	index := t.findIndex(client)
	if index == nil {
		return nil
	}
	t.indexByClient.Delete(client)
	var err error
	for id := range index.collectFiles() {
		f := t.lockFile(id)
		h := f.holderByClient[client]
		f.openCount -= len(h.opens)
		for _, o := range h.opens {
			err = errors.Join(err, t.recordReads(f, o))
		}
		for _, owner := range h.lockOwners {
			owner.locks = nil // A precedence may still list it.
		}
		h.opens, h.lockOwners = nil, nil
		f.removeReservations(func(reservation *lockReservation) bool { return reservation.client == client })
		t.saveRecord(f, h)
		f.removeHolderIfEmpty(h)
		err = errors.Join(err, t.deleteIfUnused(f))
		t.unlockFile(f)
	}
	return err
}

// ReleaseUnlinkedFile deletes a file that has lost its last link, unless it is
// in use. The end of its last open, or SweepOrphans, then deletes it.
func (t *Table) ReleaseUnlinkedFile(id object.FileID) error {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	return t.deleteIfUnused(f)
}

// ReleaseClosedFile is ReleaseUnlinkedFile for a file that no client can reclaim, so it does not wait for grace.
func (t *Table) ReleaseClosedFile(id object.FileID) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	if f.openCount == 0 {
		t.observer.DeleteFile(id)
	}
}

// SweepOrphans deletes every unlinked file that is not in use. Call it once
// the grace period has ended.
func (t *Table) SweepOrphans() error {
	t.CompleteReclaim(anyReclaimer)
	keepErr := t.addOrphansAsExpiredOpens()
	var releaseErr error
	scanErr := t.inodes.ScanOrphans(func(id object.FileID) bool {
		releaseErr = t.ReleaseUnlinkedFile(id)
		return releaseErr == nil
	})
	return errors.Join(keepErr, scanErr, releaseErr)
}

// mayHaveUnreclaimedOpen reports whether a client that is still in grace could
// have had f open. Plain opens are not durable, so any older file qualifies.
func (t *Table) mayHaveUnreclaimedOpen(f *file) bool {
	return f.id < t.firstNewFile && t.clients.IsGraceActive()
}

// isUnused reports whether f has no link and no open, not even an unreclaimed or expired one. Once
// true it stays true, unless the trash restores f: no client can link an orphan,
// Open refuses an unused file, and grace does not resume.
func (t *Table) isUnused(f *file) (bool, error) {
	if f.openCount > 0 {
		return false, nil
	}
	inode, err := t.inodes.GetInode(f.id)
	if err != nil {
		return false, err
	}
	return inode.LinkCount == 0 && !t.mayHaveUnreclaimedOpen(f) && !t.mayBecomeExpiredOpen(f) && !t.expired.keepFile(f.id), nil
}

// CheckInUse returns nfs4.ErrStale for a file that has no link and no open.
func (t *Table) CheckInUse(id object.FileID) error {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	isUnused, err := t.isUnused(f)
	if isUnused {
		return nfs4.ErrStale
	}
	return err
}

func (t *Table) deleteIfUnused(f *file) error {
	isUnused, err := t.isUnused(f)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return fmt.Errorf("read link count of file %d: %w", f.id, err)
	}
	if isUnused {
		t.observer.DeleteFile(f.id)
	} else if f.openCount == 0 && (t.mayHaveUnreclaimedOpen(f) || t.expired.isKept(f.id)) {
		return t.inodes.UnchargeOrphan(f.id)
	}
	return nil
}
