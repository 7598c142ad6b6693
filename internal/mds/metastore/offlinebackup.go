package metastore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// BackUpDirectory is Store.Backup for a member that is stopped, and changes nothing in its directory. It includes the whole
// log, because the member may have crashed before it stored that its end is committed.
func BackUpDirectory(ctx context.Context, directoryPath string, output io.Writer) (err error) {
	config := Config{Directory: directoryPath}
	config.applyDefaults()
	config.FileSystem = readOnlyFS{config.FileSystem}
	root := directory{config.FileSystem, directoryPath}
	if generations, err := root.listNumbers(statePrefix); len(generations) == 0 {
		return errors.Join(fmt.Errorf("%s is not the directory of a metadata member", directoryPath), err)
	}
	s := &Store{config: config, supervisor: newSupervisor()}
	defer func() { err = errors.Join(err, s.Close()) }()
	if s.lock, err = root.acquireLock(); err != nil {
		return err
	}
	if s.log, err = openRaftLog(root.getChild(logDirectoryName), config.tuning.segmentBytes); err != nil {
		return err
	}
	if !s.log.state.IsVoter {
		return fmt.Errorf("the member in %s has never held the whole metadata", directoryPath)
	}
	s.databases = newDatabaseSet(&s.config, s.supervisor.stop)
	current, position, err := s.databases.openCurrent(s.log.state.Generation)
	if err != nil {
		return err
	}
	if err := s.log.index.attachToDatabase(position.Applied); err != nil {
		return err
	}
	// The batch is never committed, so the member can still discard those entries.
	tail := current.engine.NewIndexedBatch()
	defer tail.Close()
	if err := s.log.index.copyWrites(position.Applied.Index+1, tail); err != nil {
		return err
	}
	iterator, err := tail.NewIter(&pebble.IterOptions{LowerBound: []byte(minimumKey)})
	if err != nil {
		return err
	}
	return errors.Join(writeDump(ctx, output, s.log.index.getLastID(), iterator), iterator.Close())
}

// copyWrites adds the writes of all entries from firstIndex on to batch.
func (x *logIndex) copyWrites(firstIndex uint64, batch *pebble.Batch) error {
	entries, err := x.readEntries(firstIndex, x.getLastID().Index+1, math.MaxUint64)
	for _, entry := range entries {
		for data := entry.Data; len(data) > 0 && err == nil; {
			var next write
			if next, data, err = decodeWrite(data); err == nil && next.isDelete {
				err = batch.Delete(next.key, nil)
			} else if err == nil {
				err = batch.Set(next.key, next.value, nil)
			}
		}
	}
	return err
}
