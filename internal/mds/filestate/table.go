// Package filestate keeps the recovery state machine of each active file in
// memory, serializes access to it, and stores its effects in the metastore.
//
// Lock order: an Entry, then the namespace's inode locks.
package filestate

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const shardCount = 256

// Entry is one file. Its fields are valid between Table.Lock and Table.Unlock.
// It stays in memory while it is pinned, has a write intent or layouts, may have uncommitted writes, or awaits a candidate.
type Entry struct {
	File *recovery.File
	// Layouts holds the layouts that clients have.
	Layouts map[clientstate.Key]*Layout
	// This package never reads FileState. It only gives it the entry's lock and lifetime.
	layoutstate.FileState
	ChangeCoverage ChangeCoverage
	// Driver wakes the goroutine that runs the file's plan, or is nil; package repair maintains it.
	Driver chan struct{}
	// HasUndecidedClone means that an unfinished clone for snapshots was made while the mirrors could differ in unsaved writes.
	// The snapshots will have its version, which the file's own repair may not choose. Package layout maintains it.
	HasUndecidedClone bool

	id    object.FileID
	mutex sync.Mutex
	// pinCount is guarded by the shard's mutex.
	pinCount int
	// changed is closed to wake the waiters, if there are any.
	changed chan struct{}
	stored  indexState
	// counted is the file's share of Table.counts. It follows stored once the batch is submitted.
	counted   indexState
	isDeleted bool
}

// Layout is the layout state of one client for one file (RFC 8881 section 12.5.3).
type Layout struct {
	layoutstate.State
	Sequence uint32
	// GrantSequence is the seqid in the latest LAYOUTGET reply.
	GrantSequence uint32
	// GrantCount counts the LAYOUTGET replies.
	GrantCount uint64
	// Returned is not nil during a recall, and is closed when the layout is gone.
	Returned chan struct{}
	// RecallTime is the start of the recall.
	RecallTime time.Time
	// RecallAnswered is closed once the client has accepted the recall, or has no layout.
	RecallAnswered chan struct{}
	// LinuxGrant is the latest write grant of a Linux host, or nil.
	LinuxGrant *flushbarrier.Grant
	// MayBeShared means that a Linux host has asked for the layout again as if it had none, as a second mount does.
	MayBeShared bool
	// IsFlushExcluded means that the holder's own truncate has preceded the recall. Linux blocks writes during that call.
	IsFlushExcluded bool
	// IsRecallDeferred means that a goroutine waits for the moment to recall LinuxGrant.
	IsRecallDeferred bool
	// CancelWrite stops the write of recovery.ServerWriter.
	CancelWrite func()
}

// WatchChanges returns a channel that is closed at the next WakeWaiters.
func (e *Entry) WatchChanges() <-chan struct{} {
	if e.changed == nil {
		e.changed = make(chan struct{})
	}
	return e.changed
}

// WakeWaiters makes waiting requests try again.
func (e *Entry) WakeWaiters() {
	if e.changed != nil {
		close(e.changed)
		e.changed = nil
	}
}

// IsDeleted reports whether the file was destroyed while the caller had it pinned.
func (e *Entry) IsDeleted() bool { return e.isDeleted }

// Table holds the entries of one leadership term. It is safe for concurrent use.
type Table struct {
	leader    *metastore.Leader
	namespace *namespace.Namespace
	registry  *serverregistry.Registry
	timing    recovery.Timing
	// observe receives the effects of each change, under the entry's lock.
	observe       func(*Entry, recovery.Effects)
	fail          func(error)
	counts        counts
	censuses      censusCache
	recentRecords recordCache
	// areUncommittedFilesLoaded means that LoadUncommittedFiles has succeeded.
	areUncommittedFilesLoaded atomic.Bool

	shards [shardCount]struct {
		mutex   sync.Mutex
		entries map[object.FileID]*Entry
	}
}

// Config holds the dependencies of a Table.
type Config struct {
	Leader    *metastore.Leader
	Namespace *namespace.Namespace
	Registry  *serverregistry.Registry
	Timing    recovery.Timing
	// Fail ends the term when a change cannot be stored.
	Fail func(error)
}

// New returns a table that must not be used before Load has returned.
func New(config Config) *Table {
	t := &Table{leader: config.Leader, namespace: config.Namespace, registry: config.Registry, timing: config.Timing, fail: config.Fail}
	for index := range t.shards {
		t.shards[index].entries = map[object.FileID]*Entry{}
	}
	return t
}

// Load returns the stored write intents by client, whose files it loads. Its running
// time depends on the number of intents, not on the number of files or of pending repairs.
func (t *Table) Load() (map[clientstate.Key][]object.FileID, error) {
	intents, err := t.loadIntents()
	if err == nil {
		t.startPendingCount()
	}
	return intents, err
}

// SetObserver sets the function that receives all effects. Call it before any Lock.
func (t *Table) SetObserver(observe func(*Entry, recovery.Effects)) { t.observe = observe }

// Lock returns the locked entry of a regular file, or ESTALE if there is none.
func (t *Table) Lock(id object.FileID) (*Entry, error) { return t.lock(id, true) }

// LockIfActive is Lock for a file that is in memory. It returns nil for any other.
func (t *Table) LockIfActive(id object.FileID) *Entry {
	entry, _ := t.lock(id, false)
	return entry
}

// MatchesIdleEntry reports whether file id is in memory, is unlocked and satisfies
// condition, which must change nothing. It never blocks.
func (t *Table) MatchesIdleEntry(id object.FileID, condition func(*Entry) bool) bool {
	shard := &t.shards[id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	// This reverses the lock order of Unlock, but TryLock cannot deadlock.
	entry := shard.entries[id]
	if entry == nil || !entry.mutex.TryLock() {
		return false
	}
	defer entry.mutex.Unlock()
	return entry.File != nil && condition(entry)
}

func (t *Table) lock(id object.FileID, canLoad bool) (*Entry, error) {
	shard := &t.shards[id%shardCount]
	shard.mutex.Lock()
	entry := shard.entries[id]
	if entry == nil {
		if !canLoad {
			shard.mutex.Unlock()
			return nil, nil
		}
		entry = &Entry{id: id}
		shard.entries[id] = entry
	}
	entry.pinCount++
	shard.mutex.Unlock()

	entry.mutex.Lock()
	var err error
	if entry.isDeleted {
		err = syscall.ESTALE
	} else if entry.File == nil {
		err = t.load(entry)
	}
	if err != nil {
		t.Unlock(entry)
		return nil, err
	}
	return entry, nil
}

// Unlock stores the entry's effects, and unlocks and unpins it.
func (t *Table) Unlock(entry *Entry) {
	t.Flush(entry)
	shard := &t.shards[entry.id%shardCount]
	shard.mutex.Lock()
	entry.pinCount--
	if entry.pinCount == 0 && len(entry.Layouts) == 0 && (entry.File == nil || !entry.File.HasIntent() && !entry.File.MayHaveUncommittedWrites() && !entry.File.AwaitsCandidate()) {
		delete(shard.entries, entry.id)
	}
	shard.mutex.Unlock()
	entry.mutex.Unlock()
}

// Pin keeps a locked entry in memory for another goroutine, which continues
// with Resume and ends with Unlock.
func (t *Table) Pin(entry *Entry) {
	shard := &t.shards[entry.id%shardCount]
	shard.mutex.Lock()
	entry.pinCount++
	shard.mutex.Unlock()
}

// Suspend stores the entry's effects and unlocks it, but keeps it pinned.
func (t *Table) Suspend(entry *Entry) {
	t.Flush(entry)
	entry.mutex.Unlock()
}

// Resume locks an entry after Suspend or Pin.
func (t *Table) Resume(entry *Entry) { entry.mutex.Lock() }

// ListActiveFiles returns the files that are in memory.
func (t *Table) ListActiveFiles() []object.FileID {
	var files []object.FileID
	for index := range t.shards {
		shard := &t.shards[index]
		shard.mutex.Lock()
		for id := range shard.entries {
			files = append(files, id)
		}
		shard.mutex.Unlock()
	}
	return files
}
