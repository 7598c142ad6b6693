package metastore

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LogSpace says how much of its disk the log may use for followers that are behind, which otherwise get a snapshot.
// The entries that the database has not flushed always stay.
type LogSpace struct {
	// GrowthBytes is relative to the present size, and negative if the log must shrink.
	GrowthBytes int64
	// MinBytes is available in any case.
	MinBytes int64
}

// LimitLog applies space from the next write on.
func (s *Store) LimitLog(space LogSpace) {
	pool := &s.log.pool
	segmentBytes := int64(pool.segmentBytes)
	pool.maxFileCount.Store(max(pool.fileCount.Load()+space.GrowthBytes/segmentBytes, space.MinBytes/segmentBytes))
}

// DatabaseSpace is the disk space of the current database.
type DatabaseSpace struct {
	LiveBytes uint64
	// TransientBytes become free once the running compactions and reads have ended.
	TransientBytes uint64
}

// GetDatabaseSpace returns zeros while a snapshot of the leader replaces the database.
func (s *Store) GetDatabaseSpace() DatabaseSpace {
	current := s.applier.applied.getValue().database
	if !current.acquire() {
		return DatabaseSpace{}
	}
	defer current.release()
	metrics := current.engine.Metrics()
	tables := metrics.Table.Local
	return DatabaseSpace{LiveBytes: tables.LiveSize, TransientBytes: tables.ObsoleteSize + tables.ZombieSize + uint64(max(0, metrics.Compact.InProgressBytes))}
}

// shrinkLog applies Config.LogSpace without needing any space, unlike the opening of the database. The pool must not run yet.
func (s *Store) shrinkLog() error {
	if s.config.LogSpace == nil {
		return nil
	}
	pool := &s.log.pool
	s.LimitLog(*s.config.LogSpace)
	if err := pool.removeExcessSpares(); err != nil || !pool.isOverLimit() {
		return err
	}
	flushedIndex, err := s.readFlushedIndex()
	if err != nil {
		return err
	}
	err = s.log.compactSegments(flushedIndex, 0, maxSegmentCount)
	for _, request := range pool.requests.takeItems() {
		if err == nil {
			err = pool.handleRequest(request)
		}
	}
	return err
}

// readFlushedIndex returns the highest index that the database, which must be closed, holds durably.
func (s *Store) readFlushedIndex() (_ uint64, err error) {
	config := s.config
	config.FileSystem = readOnlyFS{config.FileSystem}
	databases := newDatabaseSet(&config, s.supervisor.stop)
	defer func() { err = errors.Join(err, databases.close()) }()
	_, position, err := databases.openCurrent(s.log.state.Generation)
	if err != nil {
		return 0, err
	}
	return position.Applied.Index, syncManifests(directory{config.FileSystem, databases.getPath(s.log.state.Generation)})
}

// syncManifests completes a flush of a process that was killed before its last sync.
func syncManifests(database directory) error {
	names, err := database.fileSystem.List(database.path)
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, "MANIFEST-") {
			var file vfs.File
			if file, err = database.fileSystem.Open(database.getChild(name).path); err == nil {
				err = errors.Join(file.Sync(), file.Close())
			}
		}
	}
	return errors.Join(err, database.syncEntries())
}
