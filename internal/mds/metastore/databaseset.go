package metastore

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/pebbledb"
)

// databaseSet owns a member's open databases: the current one, a snapshot that is being
// received, and replaced ones that still have readers. They share one block cache.
type databaseSet struct {
	directory directory
	cache     *pebble.Cache
	logger    *slog.Logger
	// onFailure is called for a background I/O error or corruption.
	onFailure func(error)

	mutex            sync.Mutex
	lastGeneration   uint64
	openByGeneration map[uint64]*database
}

func newDatabaseSet(config *Config, onFailure func(error)) *databaseSet {
	return &databaseSet{
		directory: directory{config.FileSystem, config.Directory},
		cache:     pebble.NewCache(config.CacheBytes), logger: config.Logger,
		onFailure: onFailure, openByGeneration: map[uint64]*database{},
	}
}

func (s *databaseSet) buildOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 s.directory.fileSystem,
		Cache:              s.cache,
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		// Checkpoints flush a memtable before it reaches this size.
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       8,
		// The applier slows down long before this hard stop, which would also block a restart.
		L0StopWritesThreshold: 1000,
		// Every compaction of level 0 rewrites the base level, and every read probes the sublevels that
		// accumulate meanwhile.
		LBaseMaxBytes: 64 << 20,
		MaxOpenFiles:  4096,
		// Open replays the manifest, so its size is part of the restart time.
		MaxManifestFileSize:        1 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(4, max(1, runtime.GOMAXPROCS(0)/2)) },
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
		// A table's filter is read whole on a cache miss, so tables stay small.
		options.TargetFileSizes[level] = min(int64(4<<20)<<level, maxTableBytes)
	}
	options.EnsureDefaults()
	return options
}

func (s *databaseSet) getPath(generation uint64) string {
	return s.directory.getNumberedPath(statePrefix, generation)
}

// openCurrent opens the database that the log names and removes all others. Generation 0 is
// created if it is absent; later generations exist before the log names them.
func (s *databaseSet) openCurrent(generation uint64) (*database, databasePosition, error) {
	generations, err := s.directory.listNumbers(statePrefix)
	if err != nil {
		return nil, databasePosition{}, err
	}
	s.lastGeneration = generation
	current, err := s.openDatabase(generation, generation > 0)
	if err != nil {
		return nil, databasePosition{}, err
	}
	position, err := current.readPosition()
	current.initialID = position.Applied
	for _, other := range generations {
		if err == nil && other != generation && !s.directory.isReadOnly() {
			err = s.directory.fileSystem.RemoveAll(s.getPath(other))
		}
	}
	return current, position, err
}

// createDatabase creates an empty database with an unused generation.
func (s *databaseSet) createDatabase() (*database, error) {
	s.mutex.Lock()
	s.lastGeneration++
	generation := s.lastGeneration
	s.mutex.Unlock()
	return s.openDatabase(generation, false)
}

func (s *databaseSet) openDatabase(generation uint64, mustExist bool) (*database, error) {
	options := s.buildOptions()
	options.ErrorIfNotExists, options.ReadOnly = mustExist, s.directory.isReadOnly()
	scheduler := newCompactionScheduler()
	options.Experimental.CompactionScheduler = scheduler
	engine, err := pebbledb.Open(s.getPath(generation), options, pebbledb.Observer{
		Logger:            s.logger,
		OnBackgroundError: func(err error) { s.onFailure(fmt.Errorf("database flush or compaction: %w", err)) },
		OnCorruption:      func(err error) { s.onFailure(fmt.Errorf("%w: %w", ErrCorrupt, err)) },
	})
	if err != nil {
		return nil, err
	}
	scheduler.startGranting()
	opened := &database{engine: engine, generation: generation, unused: make(chan struct{}, 1), onFailure: s.onFailure}
	opened.references.Store(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openByGeneration[generation] = opened
	return opened, nil
}

// destroyDatabase waits for the readers of obsolete and deletes it.
func (s *databaseSet) destroyDatabase(obsolete *database) error {
	s.mutex.Lock()
	delete(s.openByGeneration, obsolete.generation)
	s.mutex.Unlock()
	return errors.Join(obsolete.close(), s.directory.fileSystem.RemoveAll(s.getPath(obsolete.generation)))
}

// close must not run concurrently with another method.
func (s *databaseSet) close() error {
	var err error
	for _, open := range s.openByGeneration {
		err = errors.Join(err, open.close())
	}
	s.cache.Unref()
	return err
}
