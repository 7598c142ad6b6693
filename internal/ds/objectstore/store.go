// Package objectstore is the storage engine of a data server.
//
// Every change is a record in a log of large segment files. Data blocks stay
// where the log put them, so they reach the disk once, and one sync covers all
// objects. An index maps each block of each object to its log location and
// checksum. Index changes accumulate in memory, and a checkpoint writes them to
// Pebble. Open replays the log from the last checkpoint. It rebuilds a damaged
// index from the segments and the index backup.
//
// There is one crash-ordering path: the log is durable up to a position, then
// the backup and the index as of that position, then the superblock, and only
// then are the segments and blocks that this index does not reference removed.
//
// Lock order: one object lock (two for a clone, by their hashes), one family lock, Store.checkpointMutex,
// Store.changeGate, then the internal locks of the log, the index and the space map.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Errors besides those of package fencing.
var (
	// ErrDamaged means that a block that the call needs fails its checksum.
	ErrDamaged = errors.New("block is damaged")
	// ErrNoSpace means that the store is too full to accept data.
	ErrNoSpace = errors.New("store is full")
	// ErrTooLarge means that a range ends after object.MaxLength.
	ErrTooLarge = errors.New("object is too large")
	// ErrInvalid means that an argument is misaligned or out of range.
	ErrInvalid = errors.New("invalid argument")
	// ErrCorrupt means that the log or the superblock is damaged. The store stops, or refuses to open.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrIndexDamaged means that the index or its backup is damaged. The store stops, and the next Open repairs it.
	ErrIndexDamaged = errors.New("index is damaged")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("store is closed")
)

// MaxServiceStateBytes limits the argument of SetServiceState.
const MaxServiceStateBytes = 1024

// Config configures a Store.
type Config struct {
	// Directory is created if absent. The store uses only the names LOCK, latency-probe, reserve and segments
	// in it, and those that start with superblock, index or rolled-back.
	Directory string
	// FastDirectory, if not empty, is an existing directory on a faster device, which several stores may share;
	// see fast_directory.go. A store that has been opened with one always needs one.
	FastDirectory string
	// ExpectedID, if not zero, is the store that Directory must already hold. An
	// unmounted disk then gives an error instead of a new store below its mount point.
	ExpectedID object.StoreID
	// CapacityBytes limits the store's size. Zero means the size of the disk.
	CapacityBytes uint64
	// SyncInterval is the least time between the starts of two small syncs while several writers
	// are active. Zero selects a pause that follows the disk's latency.
	SyncInterval time.Duration
	// Logger may be nil.
	Logger *slog.Logger
	// FileSystem replaces the operating system's, if not nil.
	FileSystem vfs.FS
	// ClockSkew is added to ReadClock.
	ClockSkew time.Duration
	// ConfirmWrites confirms the writes that the metadata server has recorded and that the other mirrors have.
	// RecordWrites does so whether or not they have them. If both are nil, every write counts as confirmed.
	ConfirmWrites, RecordWrites ConfirmFunc
}

// Store holds the objects of one disk. It is safe for concurrent use. After the
// first failed write or sync it stops: every later call returns that error.
type Store struct {
	config        Config
	superblock    superblock
	bootSequence  uint64
	clock         *runClock
	directoryLock io.Closer

	// lifetime is canceled, with the cause, when the store stops.
	lifetime context.Context
	stop     context.CancelCauseFunc

	files     *segmentFiles
	space     *spaceMap
	log       *writeLog
	index     *index
	pageLists openPageLists
	undo      undoLog
	// blockCounts spares the search of a page group with many versions.
	blockCounts blockCountCache
	// extents is nil unless the store is hybrid.
	extents      *extentWriter
	latencyProbe latencyProbe
	// backup receives each checkpoint of index, and is read only by a rebuild.
	backup *index
	// initialBackupSequence is that of the backup's checkpoint at Open.
	initialBackupSequence uint64
	// isRolledBack is true while the file rollbackMarkerName exists.
	isRolledBack atomic.Bool
	// isAudited means that the audit of a hybrid store has ended; see list_audit.go.
	isAudited atomic.Bool
	// auditPages has the pages that runAudit must read.
	auditPages pageList
	// hasPunchFailed ends the use of holes, which the file system may not support.
	hasPunchFailed atomic.Bool
	// reserveBytes is the size of the reserve file. After Open, only runCheckpoints uses it.
	reserveBytes uint64
	// hasHiddenQuota means that a quota which statfs(2) does not show has refused the reserve.
	hasHiddenQuota bool

	objectLocks [objectLockCount]objectLock
	// familyLocks are to the page groups of families what objectLocks are to other pages.
	familyLocks [objectLockCount]sync.RWMutex
	// changeGate is held shared while a record is appended and applied, and
	// exclusively while a checkpoint takes its snapshot.
	changeGate      sync.RWMutex
	checkpointMutex sync.Mutex
	// tailBytes approximates the length of the log since the last snapshot.
	tailBytes atomic.Int64

	objectCount       atomic.Int64
	watermark         object.Watermark
	serviceStateMutex sync.Mutex
	serviceState      atomic.Pointer[[]byte]
	damagedObjects    atomic.Pointer[[]object.ID]
	// damageCount is Statistics.DamageCount.
	damageCount atomic.Uint64
	scrubBounds scrubBounds
	// damagedSegments has a segmentID key for each segment that runNeighborScrubs must check.
	damagedSegments sync.Map
	// idleTickCount is the number of maintenance intervals since the last Write.
	idleTickCount atomic.Int64
	// readCount counts the calls of Read.
	readCount atomic.Uint64

	backpressure *backpressure

	checkpointRequests   chan struct{}
	confirmationRequests chan struct{}
	stopBackground       context.CancelFunc
	background           sync.WaitGroup
	closeOnce            sync.Once
	closeError           error
}

// Open creates the store in config.Directory, or recovers it.
func Open(config Config) (*Store, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.FileSystem == nil {
		config.FileSystem = vfs.Default
	}
	s, err := recoverStore(&config)
	// A recovery that meets damage in the index or in the backup has marked it for the next one.
	for range 2 {
		if errors.Is(err, ErrIndexDamaged) {
			config.Logger.Error("recovery met a damaged index", "error", err)
			s, err = recoverStore(&config)
		}
	}
	return s, err
}

// recoverStore sets config.ExpectedID for the next attempt.
func recoverStore(config *Config) (*Store, error) {
	s := &Store{config: *config, clock: newRunClock(readSuspendedDuration), backpressure: newBackpressure(), checkpointRequests: make(chan struct{}, 1)}
	s.confirmationRequests = make(chan struct{}, 1)
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	s.damagedObjects.Store(new([]object.ID))
	err := s.recoverState()
	if err == nil && config.FastDirectory != "" && !s.isHybrid() {
		if err = s.convertToHybrid(); err == nil {
			s.stop(ErrClosed)
			if err := s.releaseResources(); err != nil {
				return nil, err
			}
			return recoverStore(config)
		}
	}
	if err != nil {
		s.stop(err)
		config.ExpectedID = s.superblock.id
		return nil, fmt.Errorf("open object store %s: %w", config.Directory, errors.Join(err, s.releaseResources()))
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	s.stopBackground = cancel
	s.background.Go(func() { s.stopOnError(s.runCheckpoints(ctx)) })
	s.background.Go(func() { s.stopOnError(s.runReclamation(ctx)) })
	s.background.Go(func() { s.runConfirmations(ctx) })
	s.background.Go(func() { s.runNeighborScrubs(ctx) })
	s.background.Go(func() { s.runUnreadableRetries(ctx) })
	s.background.Go(func() { s.runAudit(ctx) })
	s.background.Go(func() { s.stopOnError(s.runLatencyProbes(ctx)) })
	return s, nil
}

// Close makes all changes durable and releases the directory. It returns the
// error that stopped the store, if any.
func (s *Store) Close() error {
	s.closeOnce.Do(func() {
		s.stopBackground()
		s.background.Wait()
		err := s.writeCheckpoint()
		s.stop(ErrClosed)
		s.closeError = errors.Join(err, s.releaseResources())
	})
	return s.closeError
}

// releaseResources closes the parts that were opened. The store has stopped.
func (s *Store) releaseResources() error {
	var err error
	if s.log != nil {
		err = errors.Join(err, s.log.close())
	}
	if s.extents != nil {
		err = errors.Join(err, s.extents.close())
	}
	err = errors.Join(err, s.closeIndex(s.index, indexName), s.closeIndex(s.backup, backupName))
	if s.files != nil {
		err = errors.Join(err, s.files.close())
	}
	if s.directoryLock != nil {
		err = errors.Join(err, s.directoryLock.Close())
	}
	return err
}

// stopOnError stops the store unless err is nil.
func (s *Store) stopOnError(err error) {
	if err != nil {
		s.stop(err)
	}
}

// Done is closed when the store has failed or is closed.
func (s *Store) Done() <-chan struct{} { return s.lifetime.Done() }

// Err returns the reason that Done is closed, or nil.
func (s *Store) Err() error { return context.Cause(s.lifetime) }

// GetID returns the random identity that the store received at its creation.
func (s *Store) GetID() object.StoreID { return s.superblock.id }

// GetBootSequence returns the durable sequence number that Open recovered. After a
// rebuild or a replay that may have lost changes it returns zero, as an old disk would return a low
// number. That lasts across restarts, until the caller records it with SetServiceState.
func (s *Store) GetBootSequence() uint64 {
	if s.isRolledBack.Load() {
		return 0
	}
	return s.bootSequence
}

// GetSequence returns the durable sequence number. It covers every change that
// a finished Sync covers, and never decreases across restarts.
func (s *Store) GetSequence() uint64 { return s.log.durableSequence.Load() }

// Sync returns once every change made before the call is durable.
func (s *Store) Sync() error { return s.log.sync() }

// GetServiceState returns the last argument of SetServiceState, or nil.
func (s *Store) GetServiceState() []byte { return append([]byte(nil), *s.serviceState.Load()...) }

// SetServiceState durably stores the caller's own state.
func (s *Store) SetServiceState(state []byte) error {
	if len(state) > MaxServiceStateBytes {
		return fmt.Errorf("service state of %d bytes, limit %d: %w", len(state), MaxServiceStateBytes, ErrInvalid)
	}
	s.serviceStateMutex.Lock()
	_, _, err := s.commitRecord(objectEntry{}, &record{isServiceState: true, serviceState: state})
	s.serviceStateMutex.Unlock()
	if err != nil {
		return err
	}
	if err := s.Sync(); err != nil || !s.isRolledBack.Swap(false) {
		return err
	}
	if err := s.config.FileSystem.Remove(s.getPath(rollbackMarkerName)); err != nil {
		return err
	}
	return durabledir.Sync(s.config.FileSystem, s.config.Directory)
}

// RaiseWatermark expires older read accesses, and older accesses to absent
// objects. It never waits for the disk: the watermark becomes durable together
// with the first removal of a tombstone that relies on it.
func (s *Store) RaiseWatermark(watermark object.Epoch) { s.watermark.Raise(watermark) }

func (s *Store) getWatermark() object.Epoch { return s.watermark.Load() }

// Statistics describes the health of a Store.
type Statistics struct {
	// Sequence is the durable sequence number.
	Sequence      uint64
	CapacityBytes uint64
	// FreeBytes is the space that writes may use, including dead blocks that the cleaner will reclaim for them.
	FreeBytes uint64
	// UsedBytes includes the index and dead blocks that are not yet reclaimed.
	UsedBytes uint64
	// LiveBytes counts the blocks that objects reference.
	LiveBytes   uint64
	ObjectCount uint64
	// IsFull is true while writes get ErrNoSpace.
	IsFull bool
	// SyncLatency is the duration of one write and its sync, whatever the load. See batch.
	SyncLatency time.Duration
	// Damaged lists some objects that have damaged blocks. It is refreshed in the background.
	Damaged []object.ID
	// DamageCount grows after each addition to the result of ListDamagedObjects. It is zero while that has been empty since Open.
	DamageCount uint64
}

// GetStatistics never waits for the disk.
func (s *Store) GetStatistics() Statistics {
	totals := s.space.getTotals()
	isFull := totals.isFull() && s.backpressure.isExhaustedAt(totals)
	freeBytes := totals.freeBytes
	if !isFull {
		freeBytes = totals.getWritableBytes()
	}
	return Statistics{
		Sequence:      s.GetSequence(),
		CapacityBytes: totals.capacityBytes,
		FreeBytes:     freeBytes,
		UsedBytes:     totals.usedBytes,
		LiveBytes:     totals.liveBytes,
		ObjectCount:   uint64(s.objectCount.Load()),
		IsFull:        isFull,
		SyncLatency:   max(s.log.getSyncLatency(), s.extents.getHungDuration(), s.latencyProbe.getLatency(s.files.meter), s.files.meter.ages.getHungDuration(time.Now())),
		DamageCount:   s.damageCount.Load(),
		Damaged:       slices.Clone(*s.damagedObjects.Load()),
	}
}
