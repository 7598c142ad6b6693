package metastore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// BackupInfo identifies the last log entry in a backup.
type BackupInfo struct {
	Term, Index uint64
}

// Backup writes a consistent, checksummed copy of the metadata to output while the store runs.
//
// On the leader it holds every batch for which WaitDurable returned before the call. On any other
// member, also one without a quorum, it holds what that member knows to be committed. Close waits
// for a Write on output that is in progress.
func (s *Store) Backup(ctx context.Context, output io.Writer) (info BackupInfo, err error) {
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	committedIndex := s.node.committedIndex.Load()
	if _, err = s.applier.applied.waitUntil(ctx, func(applied appliedState) bool { return applied.id.Index >= committedIndex }); err == nil {
		err = s.applier.readConsistently(func(applied entryID, iterator *pebble.Iterator) error {
			info = BackupInfo(applied)
			return writeDump(ctx, output, applied, iterator)
		})
	}
	if err != nil {
		return BackupInfo{}, fmt.Errorf("back up metadata: %w", err)
	}
	return info, nil
}

// Restore creates a member's files in directoryPath, which must be absent or empty, from a backup.
// Every Leader of the restored cluster has a term above minimumTerm and above the backup's.
//
// The result can be opened with any member ID, as one member or as one of three. The other two
// must be empty, or restored from the same backup with the same minimumTerm; the restored member
// does not communicate with a member that holds other data.
func Restore(ctx context.Context, directoryPath string, input io.Reader, minimumTerm uint64) (BackupInfo, error) {
	info, err := restoreBackup(ctx, Config{Directory: directoryPath}, input, minimumTerm)
	if err != nil {
		return BackupInfo{}, fmt.Errorf("restore metadata into %s: %w", directoryPath, err)
	}
	return info, nil
}

// CheckEmpty returns nil if Restore accepts directoryPath.
func CheckEmpty(directoryPath string) error {
	return directory{vfs.Default, directoryPath}.checkEmpty()
}

func restoreBackup(ctx context.Context, config Config, input io.Reader, minimumTerm uint64) (info BackupInfo, err error) {
	config.applyDefaults()
	dump, err := newDumpReader(input)
	if err != nil {
		return info, err
	}
	seed := entryID{Term: max(dump.applied.Term, minimumTerm, 1), Index: dump.applied.Index + 1}
	if seed.Term >= MaxTerm {
		return info, fmt.Errorf("term %d is not below the limit of %d", seed.Term, MaxTerm)
	}
	root := directory{config.FileSystem, config.Directory}
	lock, err := root.acquireLock()
	if err != nil {
		return info, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := root.checkEmpty(); err != nil {
		return info, err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	databases := newDatabaseSet(&config, cancel)
	defer func() { err = errors.Join(err, databases.close()) }()
	imported, err := databases.importDump(ctx, dump, seed)
	if err != nil {
		return info, err
	}
	log, err := openRaftLog(root.getChild(logDirectoryName), config.tuning.segmentBytes)
	if err != nil {
		return info, err
	}
	state := memberState{
		Term: seed.Term, Commit: seed.Index, Generation: imported.generation, SeedIndex: seed.Index, IsVoter: true,
		LineageID: xxh3.Hash(fmt.Appendf(nil, "%d %d", dump.checksum, seed.Term)) | 1,
	}
	return BackupInfo(dump.applied), errors.Join(log.appendFrame(ctx, state, seed, nil), log.close())
}

// PrefixScan calls visit for each key with prefix, in order.
type PrefixScan func(prefix []byte, visit func(key, value []byte) error) error

// ScanApplied is a PrefixScan of the applied keys. It needs no leader, so the values may be outdated, and of different entries.
func (s *Store) ScanApplied(prefix []byte, visit func(key, value []byte) error) error {
	return s.applier.applied.getValue().database.scanPrefix(prefix, visit)
}

func (d *database) scanPrefix(prefix []byte, visit func(key, value []byte) error) error {
	if !d.acquire() {
		return ErrClosed
	}
	defer d.release()
	iterator, err := d.engine.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: []byte{prefix[0] + 1}})
	if err != nil {
		return err
	}
	for iterator.First(); err == nil && iterator.Valid() && bytes.HasPrefix(iterator.Key(), prefix); iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, d.checkReadError(iterator.Close()))
}
