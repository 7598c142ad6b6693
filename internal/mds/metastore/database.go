package metastore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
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
	// onFailure stops the store.
	onFailure func(error)
}

// checkReadError stops the store if the disk has failed a read, so that another member leads. It returns err.
func (d *database) checkReadError(err error) error {
	if diskerror.IsUnreadable(err) {
		d.onFailure(fmt.Errorf("database read: %w", err))
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	return err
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
		return nil, false, fmt.Errorf("get key %q: %w", string(key), d.checkReadError(err))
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

// applyEntries advances the database from entry previous to the last of entries, and returns their
// number of writes. It partitions the writes by key and inserts the partitions in parallel.
func (d *database) applyEntries(previous entryID, entries []*raftpb.Entry) (int64, error) {
	// Parallel inserts take over twice the CPU time, so they serve only an applier that is behind.
	const minPartitionBytes, maxPartitionCount = 512 << 10, 8
	last := getEntryID(entries[len(entries)-1])
	if err := d.writePosition(databasePosition{previous, last.Index}); err != nil {
		return 0, err
	}
	partitionCount := uint64(min(1+int(countDataBytes(entries)/minPartitionBytes), maxPartitionCount, runtime.GOMAXPROCS(0)))
	var writeCount atomic.Int64
	var workers errgroup.Group
	for partition := range partitionCount {
		workers.Go(func() error {
			count, err := d.applyPartition(entries, partition, partitionCount)
			writeCount.Add(count)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return 0, err
	}
	return writeCount.Load(), d.writePosition(databasePosition{last, last.Index})
}

// applyPartition inserts the writes of one partition. It decodes all entries, which is cheaper
// than allocating a list of all writes.
func (d *database) applyPartition(entries []*raftpb.Entry, partition, partitionCount uint64) (writeCount int64, err error) {
	run := writeRunPool.Get().(*writeRun)
	for _, entry := range entries {
		for data := entry.Data; len(data) > 0; {
			var next write
			if next, data, err = decodeWrite(data); err != nil {
				return 0, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
			}
			if hashScanPrefix(next.key)%partitionCount != partition {
				continue
			}
			writeCount++
			if run.writes = append(run.writes, next); len(run.writes) == maxRunLength {
				if err := run.commitTo(d.engine); err != nil {
					return 0, err
				}
			}
		}
	}
	defer writeRunPool.Put(run)
	return writeCount, run.commitTo(d.engine)
}

const maxRunLength = 4096

// writeRun is consecutive writes of one partition.
type writeRun struct {
	writes []write
	order  []int32
}

var writeRunPool = sync.Pool{New: func() any { return new(writeRun) }}

// commitTo inserts the last write of each key and empties the run. Key order shortens the memtable
// searches.
func (r *writeRun) commitTo(engine *pebble.DB) (err error) {
	writes, order := r.writes, r.order[:0]
	defer clear(writes)
	for i := range writes {
		order = append(order, int32(i))
	}
	r.writes, r.order = writes[:0], order
	slices.SortFunc(order, func(a, b int32) int { return cmp.Or(bytes.Compare(writes[a].key, writes[b].key), int(b-a)) })
	batch := engine.NewBatch()
	defer batch.Close()
	for _, i := range slices.CompactFunc(order, func(a, b int32) bool { return bytes.Equal(writes[a].key, writes[b].key) }) {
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
