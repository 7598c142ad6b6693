package objectstore

import (
	"errors"
	"fmt"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// The databases in Config.Directory.
const (
	indexName  = "index"
	backupName = "index-backup"
	// A database has newSuffix until it is complete, and damagedSuffix from the
	// detection of its damage until it is replaced.
	newSuffix     = ".new"
	damagedSuffix = ".damaged"
)

func (s *Store) getPath(name string) string {
	if database, _, _ := strings.Cut(name, "."); database == indexName {
		return s.config.FileSystem.PathJoin(s.GetFastDirectory(), name)
	}
	return s.config.FileSystem.PathJoin(s.config.Directory, name)
}

// openCheckedIndex opens a database whose checkpoint is of this store, and at
// minimumHead or later. Any other database, or none, gives ErrIndexDamaged.
func (s *Store) openCheckedIndex(name string, mode openMode, minimumHead location) (*index, checkpointState, error) {
	x, err := openIndex(s, name, mode)
	if err != nil {
		return nil, checkpointState{}, err
	}
	checkpoint, err := x.getCheckpoint()
	if err == nil {
		err = s.checkCheckpoint(checkpoint, minimumHead)
	}
	if err != nil {
		return nil, checkpointState{}, errors.Join(err, x.close())
	}
	return x, checkpoint, nil
}

func (s *Store) checkCheckpoint(checkpoint checkpointState, minimumHead location) error {
	if checkpoint.store != s.superblock.id || checkpoint.head < minimumHead {
		return fmt.Errorf("checkpoint is of store %x at log position %x, expected store %x at %x or later: %w",
			checkpoint.store, checkpoint.head, s.superblock.id, minimumHead, ErrIndexDamaged)
	}
	return nil
}

// createIndex replaces the database name with one that fill has written, and opens it.
// A crash leaves the previous database, none, or the complete new one.
func (s *Store) createIndex(name string, fill func(*index) error) (*index, error) {
	x, err := openIndex(s, name+newSuffix, openEmpty)
	if err != nil {
		return nil, err
	}
	if err = fill(x); err == nil {
		_, err = x.storeSnapshot(x.takeSnapshot())
	}
	if err := errors.Join(err, x.close()); err != nil {
		return nil, err
	}
	if err := s.renameIndex(name+newSuffix, name); err != nil {
		return nil, err
	}
	return openIndex(s, name, openExisting)
}

func (s *Store) renameIndex(oldName, newName string) error {
	fileSystem := s.config.FileSystem
	if err := fileSystem.RemoveAll(s.getPath(newName)); err != nil {
		return err
	}
	if err := fileSystem.Rename(s.getPath(oldName), s.getPath(newName)); err != nil {
		return err
	}
	return durabledir.Sync(fileSystem, fileSystem.PathDir(s.getPath(newName)))
}

// closeIndex renames a damaged database, so that the next Open replaces it.
// That Open reads too little of it to find the damage again.
func (s *Store) closeIndex(x *index, name string) error {
	if x == nil {
		return nil
	}
	err := x.close()
	if x.isDamaged.Load() {
		err = errors.Join(err, s.renameIndex(name, name+damagedSuffix))
	}
	return err
}

func (s *Store) removeDamagedIndexes() error {
	fileSystem := s.config.FileSystem
	return errors.Join(fileSystem.RemoveAll(s.getPath(indexName+damagedSuffix)), fileSystem.RemoveAll(s.getPath(backupName+damagedSuffix)))
}
