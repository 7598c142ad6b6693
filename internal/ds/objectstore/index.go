package objectstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	indexCacheBytes   = 64 << 20
	maxOpenIndexFiles = 128
	// changeOverheadBytes approximates the memory of one change, without a page's pointers.
	changeOverheadBytes = 160
)

// index is an ordered map: a Pebble database as of the last checkpoint, under
// the later changes in memory. Pebble has no write-ahead log, and never holds
// a change whose log record is not durable. Any database error stops the store.
type index struct {
	lifetime context.Context
	stop     context.CancelCauseFunc

	// databaseMutex is held shared during each use of database.
	databaseMutex sync.RWMutex
	database      *pebble.DB

	shards [indexShardCount]*indexShard
	// changedBytes approximates the memory of the changes since the last snapshot.
	changedBytes atomic.Int64
}

func openIndex(s *Store, mustExist bool) (*index, error) {
	x := &index{lifetime: s.lifetime, stop: s.stop}
	for i := range x.shards {
		x.shards[i] = newIndexShard()
	}
	options := &pebble.Options{
		FS:                 s.config.FileSystem,
		DisableWAL:         true,
		ErrorIfNotExists:   mustExist,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          indexCacheBytes,
		MaxOpenFiles:       maxOpenIndexFiles,
		Logger:             pebbleLogger{s.config.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = x.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = x.fail(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Checksums make up most of the index, and do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	database, err := pebble.Open(s.getIndexDirectory(), options)
	if err != nil {
		return nil, x.fail(err)
	}
	x.database = database
	return x, nil
}

// fail stops the store, and returns err with context.
func (x *index) fail(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrDBDoesNotExist) {
		err = fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	err = fmt.Errorf("index: %w", err)
	x.stop(err)
	return err
}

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

// close requires that the store has stopped.
func (x *index) close() error {
	x.databaseMutex.Lock()
	defer x.databaseMutex.Unlock()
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

func (snapshot *indexSnapshot) addToBatch(batch *pebble.Batch) (err error) {
	var encoded []byte
	for i := 0; i < len(snapshot) && err == nil; i++ {
		snapshot[i].Scan(func(change indexChange) bool {
			if change.value == nil {
				err = batch.Delete(change.key.encode(), nil)
			} else {
				encoded = change.value.appendEncoding(encoded[:0])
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
	err = x.useDatabase(func(database *pebble.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		if err := snapshot.addToBatch(batch); err != nil {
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
		databaseBytes = database.Metrics().DiskSpaceUsage()
		return context.Cause(x.lifetime)
	})
	if err != nil {
		return 0, err
	}
	for i, shard := range x.shards {
		shard.dropSnapshot(snapshot[i])
	}
	return databaseBytes, nil
}

// pebbleLogger sends Pebble's messages to slog.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it when it cannot write its manifest.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("object store index: " + fmt.Sprintf(format, arguments...))
}
