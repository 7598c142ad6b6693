package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// A hybrid store has two devices. The fast one holds the log and the index. The other holds the superblock, a backup
// that is a full copy of the index, and extent segments, which have data blocks and no headers. A block is durable
// there before a record refers to it, so the log stays the only order, and its syncs never wait for that device.
// See journal/hybrid-store.md.

// firstFastSegment starts the log of a hybrid store. Extent segments continue the numbers of its earlier log.
const firstFastSegment segmentID = 1 << 40

func (segment segmentID) isFast() bool { return segment >= firstFastSegment }

func (s *Store) isHybrid() bool { return s.superblock.fastGeneration != 0 }

func (s *Store) getFastPrefix() string { return fmt.Sprintf("store-%016x-", s.superblock.id) }

// GetFastDirectory returns the store's own directory in Config.FastDirectory, or Config.Directory if there is none.
func (s *Store) GetFastDirectory() string {
	if !s.isHybrid() {
		return s.config.Directory
	}
	return s.config.FileSystem.PathJoin(s.config.FastDirectory, fmt.Sprintf("%s%016x", s.getFastPrefix(), s.superblock.fastGeneration))
}

// createFastDirectory starts a new generation, so that no earlier directory can pass for the current one.
func (s *Store) createFastDirectory() error {
	s.superblock.fastGeneration = 1 + rand.Uint64N(math.MaxUint64)
	return durabledir.Create(s.config.FileSystem, s.GetFastDirectory())
}

func (s *Store) writeBothSuperblocks() error {
	if err := s.writeSuperblockCopy(s.superblock.checkpoint); err != nil {
		return err
	}
	return writeSuperblock(s.config.FileSystem, s.config.Directory, s.superblock)
}

// convertToHybrid follows the recovery of a store with one device, which the caller then opens again. The
// superblock changes last, so a crash leaves that store with a larger backup, or else a complete hybrid one.
func (s *Store) convertToHybrid() error {
	if err := s.writeCheckpoint(); err != nil {
		return err
	}
	s.superblock.checkpoint, _ = s.log.getPosition()
	err := s.closeIndex(s.backup, backupName)
	s.backup = nil
	copyIndex := func(name string) error {
		copied, err := s.createIndex(name, s.index.copyAllTables)
		if err != nil {
			return err
		}
		return copied.close()
	}
	for _, runStep := range []func() error{
		func() error { return copyIndex(backupName) }, s.createFastDirectory, func() error { return copyIndex(indexName) }, s.writeBothSuperblocks,
	} {
		if err == nil {
			err = runStep()
		}
	}
	return err
}

// openFastDirectory follows loadSuperblock. It takes only an empty directory for a lost device, because an absent one may just be unmounted.
func (s *Store) openFastDirectory() error {
	fileSystem := s.config.FileSystem
	if s.config.FastDirectory == "" {
		if s.isHybrid() {
			return errors.New("the store has a fast directory, but none is configured; if its device is lost, configure an empty one")
		}
		return nil
	}
	if err := s.removeStaleFastDirectories(); err != nil || !s.isHybrid() {
		return err
	}
	names, err := fileSystem.List(s.GetFastDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the fast directory lacks %s; mount its device, or if that is lost, create this directory", s.GetFastDirectory())
	}
	if err == nil && len(names) == 0 {
		s.config.Logger.Error("the fast directory is empty", "directory", s.GetFastDirectory())
		if err = s.createFastDirectory(); err == nil {
			err = s.writeBothSuperblocks()
		}
	}
	if err != nil {
		return fmt.Errorf("fast directory: %w", err)
	}
	s.files.fastDirectory = fileSystem.PathJoin(s.GetFastDirectory(), segmentsName)
	return errors.Join(
		fileSystem.RemoveAll(s.getFastReservePath()),
		durabledir.Create(fileSystem, s.files.fastDirectory),
		fileSystem.RemoveAll(fileSystem.PathJoin(s.config.Directory, indexName)))
}

// removeStaleFastDirectories removes this store's other generations.
func (s *Store) removeStaleFastDirectories() error {
	fileSystem := s.config.FileSystem
	names, err := fileSystem.List(s.config.FastDirectory)
	if err != nil {
		return fmt.Errorf("the fast directory must exist: %w", err)
	}
	for _, name := range names {
		if path := fileSystem.PathJoin(s.config.FastDirectory, name); strings.HasPrefix(name, s.getFastPrefix()) && path != s.GetFastDirectory() {
			err = errors.Join(err, fileSystem.RemoveAll(path))
		}
	}
	return err
}
