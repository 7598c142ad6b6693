package ds

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

const witnessFormatVersion = 2

// lostExclusion stands for that of a damaged record. Every exclusion that a leader writes replaces it.
var lostExclusion = witness.Exclusion{Sequence: math.MaxUint64}

// witnessStore holds the records for the members of the metadata server, each in the file witness-LINEAGE.
type witnessStore struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
	mutex      sync.Mutex
	// durable is the record of the last successful write. A file with other content may be
	// the unsynced result of a failed write, or of an earlier process.
	durable witness.Record
}

func newWitnessStore(config Config) *witnessStore {
	if config.FileSystem == nil {
		config.FileSystem = vfs.Default
	}
	return &witnessStore{fileSystem: config.FileSystem, directory: config.Directory, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
}

func (w *witnessStore) mergeRecord(update witness.Record) (witness.Record, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	path := w.fileSystem.PathJoin(w.directory, fmt.Sprintf("witness-%016x", update.LineageID))
	file := recordfile.File{FileSystem: w.fileSystem, Path: path, FormatVersion: witnessFormatVersion}
	var stored witness.Record
	readErr := file.ReadRecord(&stored)
	if errors.Is(readErr, recordfile.ErrDamaged) {
		w.logger.Error("witness record is damaged; the leader's next write replaces it", "error", readErr)
		stored, w.durable = witness.Record{Exclusion: lostExclusion}, witness.Record{}
	} else if readErr != nil {
		return witness.Record{}, readErr
	}
	merged := update.Merge(stored)
	// A write needs nothing of the earlier record, but a read must not miss it.
	if isRead := update == (witness.Record{LineageID: update.LineageID}); isRead && merged.Exclusion == lostExclusion {
		return witness.Record{}, fmt.Errorf("witness record %s was damaged, and no leader has replaced it: %w", path, cmp.Or(readErr, recordfile.ErrDamaged))
	}
	if merged != w.durable {
		write := file.ReplaceRecord
		// Only a file that this process has written is known to have the current length and a durable name.
		if stored == w.durable && stored != (witness.Record{}) {
			write = file.OverwriteRecord
		}
		if err := write(&merged); err != nil {
			w.durable = witness.Record{}
			return witness.Record{}, err
		}
		w.durable = merged
	}
	return merged, nil
}

func (s *server) checkStoreID(expected object.StoreID) error {
	if expected != s.store.GetID() {
		return fmt.Errorf("store is %016x, expected %016x", s.store.GetID(), expected)
	}
	return nil
}

func (s controlService) MergeWitnessRecord(_ context.Context, request control.WitnessRequest) (witness.Record, error) {
	if err := s.checkStoreID(request.Store); err != nil {
		return witness.Record{}, err
	}
	return s.witnesses.mergeRecord(request.Record)
}
