// Package witnessstore keeps the records of a witness on its disk.
//
// They are outside the object store, because commits must not wait behind client data, and because
// a write to it before the admission would advance the sequence number that reveals a rollback.
package witnessstore

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// ErrWriteFailed means that the disk has failed a write or a sync of an existing file.
var ErrWriteFailed = errors.New("write the witness record")

// Store holds one record for each lineage. It is safe for concurrent use.
type Store struct {
	fileSystem vfs.FS
	directory  string
	// fastDirectory has the records. If it is not directory, that has an empty file for each, which reveals its loss.
	fastDirectory string
	logger        *slog.Logger

	mutex         sync.Mutex
	fileByLineage map[uint64]*recordFile
}

// New returns the Store of directory, which the caller has locked. It opens each file at its first use.
func New(fileSystem vfs.FS, directory string, logger *slog.Logger) *Store {
	return &Store{fileSystem: fileSystem, directory: directory, fastDirectory: directory, logger: logger, fileByLineage: map[uint64]*recordFile{}}
}

// UseFastDirectory moves each record to fastDirectory at its first use. It must precede all other calls.
func (s *Store) UseFastDirectory(fastDirectory string) { s.fastDirectory = fastDirectory }

// MergeRecord merges update into the record of its lineage, and returns once the
// result is durable. Calls that arrive during a sync share the next one.
func (s *Store) MergeRecord(update witness.Record) (witness.Reply, error) {
	file, err := s.getFile(update.LineageID)
	if err != nil {
		return witness.Reply{}, err
	}
	s.mutex.Lock()
	reply := witness.MakeReply(file.latest.record, update)
	birthTime := file.latest.birthTime
	reply.IsCopy = birthTime != 0 && birthTime != file.birthTime
	if isFromLeader := update.Tail.GetLast() != (witness.Position{}); isFromLeader && update.ElectionTerm >= reply.Previous.ElectionTerm {
		birthTime = file.birthTime
	}
	if merged, isChanged := file.latest.record.Merge(update); isChanged || birthTime != file.latest.birthTime {
		file.latest = revision{file.latest.number + 1, merged, birthTime}
	}
	requiredNumber := file.latest.number
	s.mutex.Unlock()

	file.writeMutex.Lock()
	defer file.writeMutex.Unlock()
	if file.durableNumber >= requiredNumber {
		return reply, nil
	}
	s.mutex.Lock()
	latest := file.latest
	s.mutex.Unlock()
	if err := file.writeRevision(latest); err != nil {
		return witness.Reply{}, fmt.Errorf("%w: %w", ErrWriteFailed, err)
	}
	return reply, nil
}

// VisitRecords passes each stored record to visit. It must precede the first call of MergeRecord.
func (s *Store) VisitRecords(visit func(witness.Record)) error {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		var lineageID uint64
		if _, err := fmt.Sscanf(name, legacyNameFormat+nameSuffix, &lineageID); err != nil {
			continue
		}
		file, err := s.getFile(lineageID)
		if err != nil {
			return err
		}
		visit(file.latest.record)
	}
	return err
}

func (s *Store) getFile(lineageID uint64) (*recordFile, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fileByLineage[lineageID] == nil {
		file, err := s.openFile(lineageID)
		if err == nil && s.fastDirectory != s.directory {
			if err = durabledir.ReplaceLockedFile(s.fileSystem, s.getPath(s.directory, lineageID), nil); err != nil {
				err = errors.Join(err, file.opened.Close())
			}
		}
		if err != nil {
			return nil, fmt.Errorf("open the witness record of lineage %#x: %w", lineageID, err)
		}
		s.fileByLineage[lineageID] = file
	}
	return s.fileByLineage[lineageID], nil
}

// Close must follow the last call of MergeRecord.
func (s *Store) Close() (err error) {
	for _, file := range s.fileByLineage {
		err = errors.Join(err, file.opened.Close())
	}
	return err
}
