package ds

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const witnessFormatVersion = 1

// witnessFile is the content of the file witness-LINEAGE.
type witnessFile struct{ record witness.Record }

// CodeXDR implements xdr.Value.
func (v *witnessFile) CodeXDR(c *xdr.Codec) {
	version := uint32(witnessFormatVersion)
	if xdr.Uint32(c, &version); version != witnessFormatVersion {
		c.Fail(fmt.Errorf("witness format version %d, expected %d", version, witnessFormatVersion))
	}
	v.record.CodeXDR(c)
	expectedChecksum := xxh3.Hash(xdr.Marshal(&v.record))
	checksum := expectedChecksum
	if xdr.Uint64(c, &checksum); checksum != expectedChecksum {
		c.Fail(fmt.Errorf("checksum %#x, expected %#x", checksum, expectedChecksum))
	}
}

// witnessStore holds the witness records. They are outside the object store, because a write there
// before the admission would advance the sequence number that reveals a rollback.
type witnessStore struct {
	fileSystem vfs.FS
	directory  string
	mutex      sync.Mutex
	// durable is the record of the last successful write. A file with other content may be
	// the unsynced result of a failed write, or of an earlier process.
	durable witness.Record
}

func newWitnessStore(config Config) *witnessStore {
	if config.FileSystem == nil {
		config.FileSystem = vfs.Default
	}
	return &witnessStore{fileSystem: config.FileSystem, directory: config.Directory}
}

func (w *witnessStore) mergeRecord(update witness.Record) (witness.Record, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	path := w.fileSystem.PathJoin(w.directory, fmt.Sprintf("witness-%016x", update.LineageID))
	stored, err := w.readRecord(path)
	if err != nil {
		return witness.Record{}, fmt.Errorf("read %s: %w", path, err)
	}
	merged := update.Merge(stored)
	if merged != w.durable {
		if err := durabledir.ReplaceLockedFile(w.fileSystem, path, xdr.Marshal(&witnessFile{merged})); err != nil {
			return witness.Record{}, err
		}
		w.durable = merged
	}
	return merged, nil
}

// readRecord returns the zero record if path does not exist.
func (w *witnessStore) readRecord(path string) (witness.Record, error) {
	file, err := w.fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return witness.Record{}, nil
	} else if err != nil {
		return witness.Record{}, err
	}
	defer file.Close()
	var stored witnessFile
	content, err := io.ReadAll(file)
	if err == nil {
		err = xdr.Unmarshal(content, &stored)
	}
	return stored.record, err
}

func (s controlService) MergeWitnessRecord(_ context.Context, request control.WitnessRequest) (witness.Record, error) {
	if request.Store != s.store.GetID() {
		return witness.Record{}, fmt.Errorf("store is %016x, expected %016x", s.store.GetID(), request.Store)
	}
	return s.witnesses.mergeRecord(request.Record)
}
