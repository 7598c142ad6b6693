package metastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// positionKey holds the databasePosition.
var positionKey = []byte("\x00position")

// databasePosition says which entries a database holds: all up to Applied and an arbitrary subset
// of the writes up to TargetIndex. Writes are idempotent, so replaying the entries in
// (Applied.Index, TargetIndex] makes it consistent.
type databasePosition struct {
	Applied     entryID
	TargetIndex uint64
}

// database is one generation of the applied state. Its writes are durable only after a flush.
type database struct {
	engine     *pebble.DB
	generation uint64
	// initialID is the applied entry at the time the database was opened or imported.
	initialID entryID
	// references is twice the number of users, plus 1 until close is called.
	references atomic.Int64
	unused     chan struct{}
}

// acquire keeps the engine open until release. It returns false if close has been called.
func (d *database) acquire() bool {
	if d.references.Add(2)&1 == 0 {
		d.release()
		return false
	}
	return true
}

func (d *database) release() {
	if d.references.Add(-2) == 0 {
		sendSignal(d.unused)
	}
}

// close waits for all users and closes the engine. It must be called once.
func (d *database) close() error {
	if d.references.Add(-1) != 0 {
		<-d.unused
	}
	return d.engine.Close()
}

func (d *database) getValue(key []byte) (value []byte, found bool, err error) {
	if !d.acquire() {
		return nil, false, ErrClosed
	}
	defer d.release()
	value, closer, err := d.engine.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, fmt.Errorf("get key %q: %w", string(key), err)
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}

func (d *database) readPosition() (position databasePosition, err error) {
	value, found, err := d.getValue(positionKey)
	if found {
		_, err = binary.Decode(value, binary.BigEndian, &position)
	}
	return position, err
}

func (d *database) writePosition(position databasePosition) error {
	value, err := binary.Append(nil, binary.BigEndian, position)
	if err != nil {
		return err
	}
	return d.engine.Set(positionKey, value, pebble.NoSync)
}

// applyWrites advances the database from entry previous to entry last. It partitions writes by
// key and inserts the partitions in parallel.
func (d *database) applyWrites(writes []write, previous, last entryID) error {
	const minPartitionWrites, maxPartitionCount = 1024, 8
	if err := d.writePosition(databasePosition{previous, last.Index}); err != nil {
		return err
	}
	partitions := make([][]int32, min(1+len(writes)/minPartitionWrites, maxPartitionCount, runtime.GOMAXPROCS(0)))
	for i := range writes {
		partition := &partitions[hashScanPrefix(writes[i].key)%uint64(len(partitions))]
		*partition = append(*partition, int32(i))
	}
	var workers errgroup.Group
	for _, partition := range partitions {
		workers.Go(func() error { return d.applyPartition(writes, partition) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return d.writePosition(databasePosition{last, last.Index})
}

// applyPartition inserts the last write of each key among writes[indexes], in key order, which
// shortens the memtable searches.
func (d *database) applyPartition(writes []write, indexes []int32) error {
	slices.SortFunc(indexes, func(a, b int32) int {
		if order := bytes.Compare(writes[a].key, writes[b].key); order != 0 {
			return order
		}
		return int(b - a)
	})
	indexes = slices.CompactFunc(indexes, func(a, b int32) bool { return bytes.Equal(writes[a].key, writes[b].key) })
	batch := d.engine.NewBatch()
	defer batch.Close()
	for _, i := range indexes {
		var err error
		if w := &writes[i]; w.isDelete {
			err = batch.Delete(w.key, nil)
		} else {
			err = batch.Set(w.key, w.value, nil)
		}
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
