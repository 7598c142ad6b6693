// Package journalstore is a candidate storage engine for a data server: a
// group-committed, preallocated journal in front of one file per object.
//
// A small write is a journal record. Its blocks stay in memory until a
// checkpoint writes them to the object's file, in sorted runs. A large append
// goes to the file, is synced there, and only its checksums enter the journal.
//
// The package exists for the comparison in journal/object-store.md. It omits
// digests, written ranges, scrubbing, damage marks, tombstone expiry, listing,
// and telling a damaged journal from a torn one. All checksums stay in memory,
// holes count as used space, and Open reads every object's metadata.
//
// Lock order: storedObject.fileMutex, storedObject.mutex, journal.mutex.
package journalstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

const (
	// MaxWriteBytes limits the data of one Write.
	MaxWriteBytes = 1 << 20

	maxOpenFiles      = 128
	maxQueuedRemovals = 1024
)

var (
	// ErrNoSpace means that a write would exceed Config.CapacityBytes.
	ErrNoSpace = errors.New("store is full")
	// ErrDamaged means that stored bytes fail their checksum.
	ErrDamaged = errors.New("checksum mismatch")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("store is closed")
)

// Config configures a Store. All fields are required.
type Config struct {
	FileSystem    vfs.FS
	Directory     string
	CapacityBytes int64
	// JournalBytes is the size of each of the two journal files, a multiple of
	// 1 MiB above MaxWriteBytes. It must not change between runs.
	JournalBytes int
	// DirectAppendBytes is the size from which an aligned append bypasses the journal.
	DirectAppendBytes int
	// CheckpointConcurrency is the number of files that a checkpoint writes at once.
	CheckpointConcurrency int
}

// Store is safe for concurrent use. It stops at the first failed write or sync.
type Store struct {
	config   Config
	lifetime context.Context
	stop     context.CancelCauseFunc
	journal  *journal

	objectsMutex sync.RWMutex
	objectByID   map[object.ID]*storedObject
	// tombstones is the encoded list of deleted objects. After Open, only checkpoints use it.
	tombstones []byte
	usedBytes  atomic.Int64
	// descriptors is a semaphore for open object files.
	descriptors chan struct{}

	// switchMutex is held while the journal changes its generation. It protects checkpoint.
	switchMutex sync.Mutex
	checkpoint  sync.WaitGroup
	removals    chan *storedObject
	remover     sync.WaitGroup
}

// Open creates the store, or recovers it.
func Open(config Config) (*Store, error) {
	s := &Store{
		config: config, objectByID: map[object.ID]*storedObject{},
		descriptors: make(chan struct{}, maxOpenFiles), removals: make(chan *storedObject, maxQueuedRemovals),
	}
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	s.journal = newJournal(s)
	s.usedBytes.Store(2 * int64(config.JournalBytes))
	if err := s.recoverState(); err != nil {
		s.stop(err)
		return nil, fmt.Errorf("open journal store %s: %w", config.Directory, errors.Join(err, s.journal.close()))
	}
	s.remover.Go(func() {
		for o := range s.removals {
			_ = s.stopOnError(s.removeFile(o))
		}
	})
	return s, nil
}

// Close makes all changes durable. No other call may be in progress.
func (s *Store) Close() error {
	err := s.Sync()
	s.checkpoint.Wait()
	close(s.removals)
	s.remover.Wait()
	if err == nil {
		err = context.Cause(s.lifetime)
	}
	s.stop(ErrClosed)
	return errors.Join(err, s.journal.close())
}

func (s *Store) stopOnError(err error) error {
	if err != nil {
		s.stop(err)
	}
	return err
}

// Sync returns once every change made before the call is durable.
func (s *Store) Sync() error { return s.journal.sync() }

func (s *Store) getObject(id object.ID) *storedObject {
	s.objectsMutex.RLock()
	o := s.objectByID[id]
	s.objectsMutex.RUnlock()
	if o != nil {
		return o
	}
	s.objectsMutex.Lock()
	defer s.objectsMutex.Unlock()
	if s.objectByID[id] == nil {
		s.objectByID[id] = &storedObject{id: id}
	}
	return s.objectByID[id]
}

// changeObject calls change under the object's lock, and again if the journal
// was full. It waits without that lock, which the checkpoint needs.
func (s *Store) changeObject(id object.ID, change func(*storedObject) error) error {
	o := s.getObject(id)
	for {
		o.mutex.Lock()
		err := change(o)
		o.mutex.Unlock()
		if !errors.Is(err, errJournalFull) {
			return err
		}
		if err := s.switchJournal(); err != nil {
			return err
		}
	}
}

// commitRecord requires o.mutex.
func (s *Store) commitRecord(o *storedObject, r record) error {
	r.id, r.previousLength = o.id, o.state.Length
	generation, err := s.journal.appendRecord(o, &r)
	if err == nil {
		s.applyRecord(o, &r, generation)
	}
	return err
}

// Write stores data at offset. It is visible at once, and durable after the next Sync.
func (s *Store) Write(id object.ID, access fencing.Access, offset uint64, data []byte) error {
	if len(data) == 0 || len(data) > MaxWriteBytes || offset > uint64(s.config.CapacityBytes) {
		return fmt.Errorf("write of %d bytes at offset %d: expected 1 to %d bytes within the capacity", len(data), offset, MaxWriteBytes)
	}
	end := offset + uint64(len(data))
	return s.changeObject(id, func(o *storedObject) (err error) {
		if err := o.state.CheckAccess(access, 0); err != nil {
			return err
		}
		r := record{state: o.state.ApplyWrite(access.Epoch, end), firstBlock: offset / blockSize, data: data}
		growth := getFileBytes(r.state.Length) - getFileBytes(o.state.Length)
		if usedBytes := s.usedBytes.Load(); growth > 0 && usedBytes+growth > s.config.CapacityBytes {
			return fmt.Errorf("%d of %d bytes used: %w", usedBytes, s.config.CapacityBytes, ErrNoSpace)
		}
		if offset%blockSize != 0 || end%blockSize != 0 {
			r.data = make([]byte, (countBlocks(end)-r.firstBlock)*blockSize)
			if err := s.readBlocks(o, r.firstBlock, r.data); err != nil {
				return err
			}
			copy(r.data[offset%blockSize:], data)
		}
		r.checksums = computeChecksums(r.data)
		if len(data) >= s.config.DirectAppendBytes && r.firstBlock >= o.reservedBlockCount {
			if err := s.stopOnError(s.appendToFile(o, r.firstBlock, r.data)); err != nil {
				return err
			}
			r.data = nil
		}
		return s.commitRecord(o, r)
	})
}

// Read fills buffer from offset, up to the object's length, and verifies every block.
func (s *Store) Read(id object.ID, access fencing.Access, offset uint64, buffer []byte) (int, error) {
	o := s.getObject(id)
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	if err := errors.Join(context.Cause(s.lifetime), o.state.CheckAccess(access, 0)); err != nil || offset >= o.state.Length {
		return 0, err
	}
	buffer = buffer[:min(uint64(len(buffer)), o.state.Length-offset)]
	if offset%blockSize == 0 && len(buffer)%blockSize == 0 {
		return len(buffer), s.readBlocks(o, offset/blockSize, buffer)
	}
	blocks := make([]byte, countBlocks(offset%blockSize+uint64(len(buffer)))*blockSize)
	err := s.readBlocks(o, offset/blockSize, blocks)
	return copy(buffer, blocks[offset%blockSize:]), err
}

// Fence durably raises the object's minimum epoch and, if it rose, shortens the object to cutLength.
func (s *Store) Fence(id object.ID, epoch object.Epoch, cutLength uint64) error {
	return s.changeObject(id, func(o *storedObject) error {
		r := record{state: o.state.ApplyFence(epoch, cutLength)}
		if length := r.state.Length; length < o.state.Length && length%blockSize != 0 {
			r.firstBlock, r.data = length/blockSize, make([]byte, blockSize)
			if err := s.readBlocks(o, r.firstBlock, r.data); err != nil {
				return err
			}
			clear(r.data[length%blockSize:])
			r.checksums = computeChecksums(r.data)
		}
		return s.commitDurably(o, r)
	})
}

// Delete durably replaces the object by a tombstone. Its file is removed in the background.
func (s *Store) Delete(id object.ID, epoch object.Epoch) error {
	err := s.changeObject(id, func(o *storedObject) error {
		return s.commitDurably(o, record{state: o.state.ApplyDelete(epoch)})
	})
	if err == nil {
		s.removals <- s.getObject(id)
	}
	return err
}

// commitDurably syncs under o.mutex, so a file is never shortened for a cut that a crash could undo.
func (s *Store) commitDurably(o *storedObject, r record) error {
	if err := s.commitRecord(o, r); err != nil {
		return err
	}
	return s.Sync()
}
