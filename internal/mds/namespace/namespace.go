// Package namespace stores the POSIX namespace of the metadata server: inodes, directories,
// symbolic links and extended attributes.
//
// Each change is one atomic metastore batch, submitted under the locks of the inodes that it
// touches. No method waits for a commit, so the caller must call Leader.WaitDurable before it
// reveals any result, errors and reads included. A View tells when reads need no such wait.
//
// A refused operation returns a syscall.Errno, and ESTALE means that no inode has the given ID.
// Any other error comes from the metastore or reports a corrupt record.
//
// Lock order: the directory move mutex, inode locks by ascending ID, the trash mutex, the quota mutex,
// then the leaf locks of the clock and the cache.
package namespace

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clockhistory"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	// RootID is the ID of the root directory.
	RootID object.FileID = 1

	defaultMirrorCount   = 2
	defaultCacheCapacity = 1 << 19
	// filterWordsPerInode gives the default name filter 16 MiB, for 8 million names.
	filterWordsPerInode = 4
	// rootMode lets every user of a new cluster create files, but not remove those of others.
	rootMode = ModeSticky | 0o777
)

// Config holds the settings of a Namespace. A zero field selects the default.
type Config struct {
	// DefaultMirrorCount applies to new files in a directory whose MirrorCount is 0. Default: 2.
	DefaultMirrorCount uint32
	// CacheCapacity limits the number of idle inodes in memory, and scales the name filter. Default: 524,288.
	CacheCapacity int
	// ReadClock returns the wall time. Default: time.Now.
	ReadClock func() time.Time
	// HandleKey applies only to a new namespace. Default: random.
	HandleKey HandleKey
}

// ChangeInfo holds an inode's change attribute immediately before and after an operation.
type ChangeInfo struct {
	Before, After uint64
}

// BatchHook adds the caller's records to the batch of an operation that is certain to succeed.
// file is the inode that the operation acts on. A hook runs under inode locks and must not call
// the Namespace, except as audit.go permits. It may be nil.
type BatchHook func(batch *metastore.Batch, file object.FileID)

// Namespace is the file tree for one leadership term. It is safe for concurrent use.
type Namespace struct {
	// isSpaceExhausted is the argument of SetSpaceExhausted.
	isSpaceExhausted atomic.Bool

	// History knows the age of each timestamp.
	*clockhistory.History
	// Handles never changes.
	Handles HandleCodec

	leader             *metastore.Leader
	defaultMirrorCount uint32
	hashSeed           uint64
	// hashBitCount is the width of a name hash. Tests lower it to force collisions.
	hashBitCount      uint
	cache             inodeCache
	buckets           bucketCache
	names             atomic.Pointer[nameFilter]
	clock             clock
	fileCounter       *metastore.Counter
	quotas            quotaTable
	trash             trashTable
	audit             auditTable
	renames           renameLog
	invalidate        atomic.Pointer[InvalidateFunc]
	reportNameRemoval atomic.Pointer[NameRemovalFunc]
	snapshots         atomic.Pointer[snapshotTable]
	// deferredOrphans has the keys that TakeDeferredOrphans returns.
	deferredOrphans sync.Map
	// directoryMoveMutex is held by every rename that gives a directory a new parent, so the
	// ancestors that the holder reads cannot change.
	directoryMoveMutex sync.Mutex
	// successorMutex is held by a trash restore from findLatestSuccessor to its commit. It precedes the inode locks.
	successorMutex sync.Mutex
}

// superblock is the record that describes all other records of the package.
type superblock struct {
	version   uint32
	hashSeed  uint64
	handleKey HandleKey
}

func (s *superblock) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &s.version)
	if s.version > formatversion.Namespace {
		c.Fail(fmt.Errorf("namespace format version %d exceeds the supported version %d", s.version, formatversion.Namespace))
	}
	xdr.Uint64(c, &s.hashSeed)
	xdr.FixedOpaque(c, s.handleKey[:])
}

// New opens the namespace in leader, and creates the root directory in an empty store. It reads
// the quotas and a fixed number of other records.
func New(leader *metastore.Leader, config Config) (*Namespace, error) {
	n := &Namespace{
		leader:             leader,
		defaultMirrorCount: cmp.Or(config.DefaultMirrorCount, defaultMirrorCount),
		hashBitCount:       nameHashBitCount,
	}
	var stored superblock
	isFormatted, err := readRecord(leader, []byte(superblockKey), &stored)
	if err != nil {
		return nil, err
	}
	if config.ReadClock == nil {
		config.ReadClock = time.Now
	}
	capacity := cmp.Or(config.CacheCapacity, defaultCacheCapacity)
	n.cache.initialize(capacity)
	n.names.Store(newNameFilter(capacity * filterWordsPerInode))
	if n.History, err = clockhistory.Load(leader, config.ReadClock); err != nil {
		return nil, err
	}
	if err := errors.Join(n.clock.load(leader, n.ReadClock), n.loadDeletionClock(config.ReadClock().UnixNano())); err != nil {
		return nil, err
	}
	if err := errors.Join(n.quotas.load(leader), n.loadTrash(), n.loadSnapshots(), n.loadAuditRoots()); err != nil {
		return nil, err
	}
	if n.fileCounter, err = leader.LoadCounter([]byte(fileCountKey)); err != nil {
		return nil, err
	}
	if !isFormatted {
		stored = superblock{version: formatversion.Namespace, hashSeed: rand.Uint64(), handleKey: config.HandleKey}
		if stored.handleKey == (HandleKey{}) {
			cryptorand.Read(stored.handleKey[:])
		}
		if err := n.createRoot(&stored); err != nil {
			return nil, err
		}
	}
	n.hashSeed, n.Handles = stored.hashSeed, NewHandleCodec(stored.handleKey)
	return n, nil
}

func (n *Namespace) createRoot(stored *superblock) error {
	t, err := n.beginTransaction(RootID)
	if err != nil {
		return err
	}
	defer t.release()
	now := n.Now()
	t.insertInode(Inode{
		ID: RootID, Type: TypeDirectory, Mode: rootMode, LinkCount: 2, Size: directorySize,
		AccessTime: now, ModifyTime: now, ChangeTime: now, Parent: RootID,
	})
	t.setRecord([]byte(superblockKey), stored)
	t.commit(nil, RootID)
	return nil
}

// Now returns the time in nanoseconds since the Unix epoch. Each result is greater than all earlier
// results of this term and all durable results of earlier terms, unless the wall clock steps back
// by more than maxClockLead.
func (n *Namespace) Now() int64 { return n.clock.getNext() }

// GetFileCount returns the number of inodes, including directories and orphans.
func (n *Namespace) GetFileCount() uint64 { return uint64(n.fileCounter.GetValue()) }

// GetInode returns the inode id.
func (n *Namespace) GetInode(id object.FileID) (Inode, error) {
	if IsInSnapshot(id) {
		return n.getSnapshotInode(id)
	}
	if directory := n.cache.findSharedDirectory(id); directory != nil {
		return *directory, nil
	}
	if inode, found := n.cache.copyIdleInode(id, true); found {
		return inode, nil
	}
	node, err := n.pinInode(id)
	if err != nil {
		return Inode{}, err
	}
	defer n.cache.unpin(node)
	return n.cache.copyPinnedInode(node)
}

// Update calls change under the lock of inode id, increments Change, and submits the inode together
// with batch, which may be nil. It sets no timestamp. If change fails, nothing is submitted. change
// may call Now, but no other method of n.
func (n *Namespace) Update(id object.FileID, batch *metastore.Batch, change func(*Inode) error) (Inode, error) {
	return n.updateInode(id, batch, nil, change)
}

func (n *Namespace) updateInode(id object.FileID, batch *metastore.Batch, hook BatchHook, change func(*Inode) error) (Inode, error) {
	t, inode, err := n.lockInode(id)
	if err != nil {
		return Inode{}, err
	}
	defer t.release()
	if err := change(inode); err != nil {
		return Inode{}, err
	}
	t.useBatch(batch)
	t.markChanged(inode)
	t.commit(hook, id)
	return *inode, nil
}
