package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/pebbledb"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	indexCacheBytes   = 64 << 20
	maxOpenIndexFiles = 128
	// Pebble compacts after indexCompactionThreshold/2 checkpoints. Each checkpoint has keys
	// of all tables, so a compaction rewrites the whole next level, however little has changed.
	indexCompactionThreshold = 16
	// changeOverheadBytes approximates the memory of one change, without a page's pointers.
	changeOverheadBytes = 160
)

// index is an ordered map: a Pebble database as of the last checkpoint, under
// the later changes in memory. Pebble has no write-ahead log, and never holds
// a change whose log record is not durable. Any database error stops the store.
type index struct {
	lifetime context.Context
	stop     context.CancelCauseFunc
	mode     openMode
	// store is nil while recovery may still replace the index.
	store     atomic.Pointer[Store]
	isDamaged atomic.Bool

	// databaseMutex is held shared during each use of database.
	databaseMutex sync.RWMutex
	database      *pebble.DB

	shards [indexShardCount]*indexShard
	// changedBytes approximates the memory of the changes since the last snapshot.
	changedBytes atomic.Int64
}

type openMode int

const (
	openExisting openMode = iota
	// openEmpty removes any previous database.
	openEmpty
	// openForSalvage is read-only, and damage fails only the reads that meet it.
	openForSalvage
)

func newIndex(s *Store) *index {
	x := &index{}
	x.lifetime, x.stop = context.WithCancelCause(s.lifetime)
	for i := range x.shards {
		x.shards[i] = newIndexShard()
	}
	return x
}

func openIndex(s *Store, name string, mode openMode) (*index, error) {
	if mode == openEmpty {
		if err := s.config.FileSystem.RemoveAll(s.getPath(name)); err != nil {
			return nil, err
		}
	} else if _, err := s.config.FileSystem.Stat(s.getPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrIndexDamaged, err)
	}
	x := newIndex(s)
	x.mode = mode
	options := &pebble.Options{
		FS:                    s.config.FileSystem,
		ErrorIfNotExists:      mode != openEmpty,
		ReadOnly:              mode == openForSalvage,
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		CacheSize:             indexCacheBytes,
		MaxOpenFiles:          maxOpenIndexFiles,
		L0CompactionThreshold: indexCompactionThreshold,
		L0StopWritesThreshold: 2 * indexCompactionThreshold,
	}
	// A salvage ignores the filter blocks. They hold no data, and verifyChecksums does not cover them.
	if mode != openForSalvage {
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	}
	// Checksums make up most of the index, and do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	fail := func(err error) { _ = x.fail(err) }
	database, err := pebbledb.Open(s.getPath(name), options, pebbledb.Observer{Logger: s.config.Logger, OnBackgroundError: fail, OnCorruption: fail})
	if err != nil {
		x.stop(err)
		// Pebble does not mark every parse error of its manifest and options as corruption.
		if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError || isDamage(err) {
			err = fmt.Errorf("%w: %w", ErrIndexDamaged, err)
		}
		return nil, err
	}
	x.database = database
	return x, nil
}

// isDamage reports whether err means that a database has lost some of its content.
func isDamage(err error) bool {
	pathError, hasPath := errors.AsType[*fs.PathError](err)
	isUnreadable := hasPath && pathError.Op == "read" && diskerror.IsUnreadable(err)
	return isUnreadable || pebble.IsCorruptionError(err) || errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

// fail stops the index and its store, and returns err with context.
func (x *index) fail(err error) error {
	if isDamage(err) {
		x.isDamaged.Store(true)
		err = fmt.Errorf("%w: %w", ErrIndexDamaged, err)
		if x.mode == openForSalvage {
			return err
		}
	} else {
		err = fmt.Errorf("index: %w", err)
	}
	x.stop(err)
	if store := x.store.Load(); store != nil {
		store.stop(err)
	}
	return err
}

// getError returns the reason that the index has stopped, or nil.
func (x *index) getError() error { return context.Cause(x.lifetime) }

// useDatabase calls use, which must not call the index again.
func (x *index) useDatabase(use func(*pebble.DB) error) error {
	x.databaseMutex.RLock()
	defer x.databaseMutex.RUnlock()
	if x.lifetime.Err() != nil {
		return context.Cause(x.lifetime)
	}
	if err := use(x.database); err != nil {
		return x.fail(err)
	}
	return nil
}

func (x *index) close() error {
	x.stop(ErrClosed)
	x.databaseMutex.Lock()
	defer x.databaseMutex.Unlock()
	if x.database == nil {
		return nil
	}
	return x.database.Close()
}

func (x *index) getShard(key indexKey) *indexShard {
	return x.shards[hashObject(key.getObject())>>(64-indexShardBits)]
}

// getValue returns the zero V for an absent key. The caller holds the lock that
// protects the key. A value may be changed in place only if isMutable is true,
// and only until Store.changeGate is released.
func getValue[V indexValue](x *index, key indexKey, decode func(*decoder) V) (value V, isMutable bool, err error) {
	shard := x.getShard(key)
	if found, isMutable, isFound := shard.findValue(key); isFound {
		value, _ = found.(V)
		return value, isMutable, nil
	}
	err = x.useDatabase(func(database *pebble.DB) error {
		encoded, closer, err := database.Get(key.encode())
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		if value, err = decodeAll(encoded, decode); err == nil {
			shard.cacheValue(key, value)
		}
		return errors.Join(err, closer.Close())
	})
	return value, false, err
}

// setValue deletes key if value is nil. The caller holds Store.changeGate.
func (x *index) setValue(key indexKey, value indexValue) {
	if x.getShard(key).setValue(key, value) {
		x.changedBytes.Add(changeOverheadBytes)
	}
}

// scanValues visits the keys in [lower, upper) in order, until visit returns
// false. visit must not use the index.
func scanValues[V indexValue](x *index, lower, upper indexKey, decode func(*decoder) V, visit func(indexKey, V) bool) error {
	if !lower.isLess(upper) {
		return nil
	}
	shards := x.shards[:]
	if lower.table == upper.table && lower.table != tombstoneTable && lower.getObject() == upper.getObject() {
		shards = []*indexShard{x.getShard(lower)}
	}
	// The changes are copied first: a checkpoint may then move them to the database, but cannot hide them.
	changes := newChangeIterator(shards, lower, upper)
	return x.useDatabase(func(database *pebble.DB) (err error) {
		stored, err := database.NewIter(&pebble.IterOptions{LowerBound: lower.encode(), UpperBound: upper.encode()})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, stored.Close()) }()
		hasStored := stored.First()
		for {
			storedKey := upper
			if hasStored {
				if len(stored.Key()) != indexKeyBytes {
					return fmt.Errorf("key %x: %w", stored.Key(), ErrCorrupt)
				}
				storedKey = decodeKey([indexKeyBytes]byte(stored.Key()))
			}
			isOverridden := false
			for change, isFound := changes.takeUpTo(storedKey); isFound; change, isFound = changes.takeUpTo(storedKey) {
				if value, isPresent := change.value.(V); isPresent && !visit(change.key, value) {
					return nil
				}
				isOverridden = change.key == storedKey
			}
			if !hasStored {
				return nil
			}
			if !isOverridden {
				value, err := decodeAll(stored.Value(), decode)
				if err != nil || !visit(storedKey, value) {
					return err
				}
			}
			hasStored = stored.Next()
		}
	})
}

func scanTable[V indexValue](x *index, t table, decode func(*decoder) V, visit func(indexKey, V) bool) error {
	return scanValues(x, indexKey{table: t}, getTableEnd(t), decode, visit)
}

// scanObject visits all keys of one object in t.
func scanObject[V indexValue](x *index, t table, id object.ID, decode func(*decoder) V, visit func(position uint64, value V)) error {
	return scanValues(x, makeKey(t, id, 0), makeKey(t, id, math.MaxUint64), decode, func(key indexKey, value V) bool {
		visit(key.getPosition(), value)
		return true
	})
}

func (x *index) getCheckpoint() (checkpointState, error) {
	checkpoint, _, err := getValue(x, indexKey{table: checkpointTable}, decodeCheckpointState)
	return checkpoint, err
}

// indexSnapshot holds the changes of each shard.
type indexSnapshot [indexShardCount]*changeTree

// takeSnapshot returns the current changes, whose values are immutable from now
// on. The caller holds Store.changeGate exclusively.
func (x *index) takeSnapshot() *indexSnapshot {
	var snapshot indexSnapshot
	for i, shard := range x.shards {
		snapshot[i] = shard.copyChanges(true)
	}
	x.changedBytes.Store(0)
	return &snapshot
}

// valueFilter returns the value to store, or nil to delete the key.
type valueFilter func(indexValue) indexValue

func (snapshot *indexSnapshot) addToBatch(batch *pebble.Batch, filter valueFilter) (err error) {
	var encoded []byte
	for i := 0; i < len(snapshot) && err == nil; i++ {
		snapshot[i].Scan(func(change *indexChange) bool {
			if value := filter(change.value); value == nil {
				err = batch.Delete(change.key.encode(), nil)
			} else {
				encoded = value.appendEncoding(encoded[:0])
				err = batch.Set(change.key.encode(), encoded, nil)
			}
			return err == nil
		})
	}
	return err
}

// storeSnapshot atomically and durably writes the latest snapshot, and drops
// its changes from memory. It returns the size of the database.
func (x *index) storeSnapshot(snapshot *indexSnapshot) (databaseBytes uint64, err error) {
	databaseBytes, err = x.writeSnapshot(snapshot, func(value indexValue) indexValue { return value })
	if err != nil {
		return 0, err
	}
	for i, shard := range x.shards {
		shard.dropSnapshot(snapshot[i])
	}
	return databaseBytes, nil
}

// writeSnapshot atomically and durably writes a snapshot of any index. It returns the size of the database.
func (x *index) writeSnapshot(snapshot *indexSnapshot, filter valueFilter) (databaseBytes uint64, err error) {
	err = x.useDatabase(func(database *pebble.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		if err := snapshot.addToBatch(batch, filter); err != nil {
			return err
		}
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		flushed, err := database.AsyncFlush()
		if err != nil {
			return err
		}
		// Pebble retries a failed flush forever, but its first error stops the store.
		select {
		case <-flushed:
		case <-x.lifetime.Done():
		}
		// The result holds until the next checkpoint, so it omits the temporary files of a compaction.
		metrics := database.Metrics()
		databaseBytes = metrics.DiskSpaceUsage() - uint64(metrics.Compact.InProgressBytes) - metrics.Table.Local.ObsoleteSize - metrics.Table.Local.ZombieSize
		return nil
	})
	return databaseBytes, cmp.Or(err, x.getError())
}

// limitChanges stores the changes of an index that is being created, once they take much memory.
func (x *index) limitChanges() error {
	if x.changedBytes.Load() < checkpointChangedBytes {
		return nil
	}
	_, err := x.storeSnapshot(x.takeSnapshot())
	return err
}
