package metastore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
)

// A dump is a database as a stream, for backups and Raft snapshots. It is a dumpHeader followed
// by chunks: a chunkHeader and an encoded Batch of sets in key order. An empty chunk ends it. Each
// checksum is seeded with the previous one, starting at that of the header, so the last checksum
// covers the whole stream.
const (
	targetChunkBytes = 256 << 10
	maxChunkBytes    = targetChunkBytes + MaxBatchBytes
	maxTableBytes    = 16 << 20
)

var dumpMagic = [8]byte([]byte("MFSMETAD"))

type dumpHeader struct {
	Magic   [8]byte
	Version uint32
	Applied entryID
}

type chunkHeader struct {
	Length   uint32
	Checksum uint64
}

// computeChecksum covers the version through its seed, which is 0 for the first release.
func (h dumpHeader) computeChecksum() uint64 {
	position := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, h.Applied.Term), h.Applied.Index)
	return xxh3.HashSeed(position, uint64(h.Version-formatversion.FirstReleasedStore))
}

// writeDump writes the contents of iterator, which hold all entries up to applied.
func writeDump(ctx context.Context, output io.Writer, applied entryID, iterator *pebble.Iterator) error {
	header := dumpHeader{dumpMagic, formatversion.Store, applied}
	if err := binary.Write(output, binary.BigEndian, header); err != nil {
		return err
	}
	checksum := header.computeChecksum()
	var chunk Batch
	iterator.First()
	for ctx.Err() == nil {
		for chunk.Reset(); iterator.Valid() && len(chunk.data) < targetChunkBytes; iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			chunk.Set(iterator.Key(), value)
		}
		if err := iterator.Error(); err != nil {
			return err
		}
		checksum = xxh3.HashSeed(chunk.data, checksum)
		if err := binary.Write(output, binary.BigEndian, chunkHeader{uint32(len(chunk.data)), checksum}); err != nil {
			return err
		}
		if chunk.IsEmpty() {
			return nil
		}
		if _, err := output.Write(chunk.data); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// dumpReader decodes a dump one chunk at a time.
type dumpReader struct {
	input   io.Reader
	applied entryID
	// checksum covers everything that has been read.
	checksum uint64
	chunk    []byte
	writes   []write
}

func newDumpReader(input io.Reader) (*dumpReader, error) {
	var header dumpHeader
	switch err := binary.Read(input, binary.BigEndian, &header); {
	case err != nil:
		return nil, fmt.Errorf("read dump header: %w", err)
	case header.Magic != dumpMagic:
		return nil, fmt.Errorf("%w: dump starts with %q, expected %q", ErrCorrupt, header.Magic[:], dumpMagic[:])
	case !formatversion.IsReadable(header.Version):
		return nil, fmt.Errorf("%w: dump has store version %d, expected %d", ErrUnsupportedVersion, header.Version, formatversion.Store)
	}
	return &dumpReader{input: input, applied: header.Applied, checksum: header.computeChecksum()}, nil
}

// readChunk returns writes that are valid until the next call, and none at the end of the dump.
func (r *dumpReader) readChunk() ([]write, error) {
	var header chunkHeader
	if err := binary.Read(r.input, binary.BigEndian, &header); err != nil {
		return nil, fmt.Errorf("dump is truncated before a chunk: %w", err)
	}
	if header.Length > maxChunkBytes {
		return nil, fmt.Errorf("%w: dump chunk has %d bytes, limit %d", ErrCorrupt, header.Length, maxChunkBytes)
	}
	r.chunk = slices.Grow(r.chunk[:0], int(header.Length))[:header.Length]
	if _, err := io.ReadFull(r.input, r.chunk); err != nil {
		return nil, fmt.Errorf("dump is truncated in a chunk of %d bytes: %w", header.Length, err)
	}
	if r.checksum = xxh3.HashSeed(r.chunk, r.checksum); r.checksum != header.Checksum {
		return nil, fmt.Errorf("%w: dump chunk has checksum %#x, expected %#x", ErrCorrupt, r.checksum, header.Checksum)
	}
	var err error
	r.writes, err = decodeWrites(r.writes[:0], r.chunk)
	return r.writes, err
}

// importDump creates a durable database from a dump and gives it the position applied. On
// failure it removes the database.
func (s *databaseSet) importDump(ctx context.Context, dump *dumpReader, applied entryID) (*database, error) {
	imported, err := s.createDatabase()
	if err != nil {
		return nil, err
	}
	imported.initialID = applied
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = s.ingestTable(ctx, imported, dump)
	}
	if err == nil {
		err = imported.writePosition(databasePosition{applied, applied.Index})
	}
	if err == nil {
		err = flushDatabase(ctx, imported)
	}
	if err == nil {
		err = s.directory.syncEntries()
	}
	if err != nil {
		return nil, errors.Join(err, s.destroyDatabase(imported))
	}
	return imported, nil
}

// flushDatabase is cancelable, because Pebble retries a failed flush forever.
func flushDatabase(ctx context.Context, target *database) error {
	flushed, err := target.engine.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// ingestTable moves the next chunks of dump into one table of target's lowest level.
func (s *databaseSet) ingestTable(ctx context.Context, target *database, dump *dumpReader) (isComplete bool, err error) {
	path := s.directory.fileSystem.PathJoin(s.getPath(target.generation), "import.tmp")
	file, err := s.directory.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	options := s.buildOptions()
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		options.MakeWriterOptions(len(options.Levels)-1, target.engine.TableFormat()))
	for tableBytes := 0; tableBytes < maxTableBytes && !isComplete && err == nil; tableBytes += len(dump.chunk) {
		var writes []write
		writes, err = dump.readChunk()
		isComplete = len(writes) == 0
		for i := 0; i < len(writes) && err == nil; i++ {
			err = table.Set(writes[i].key, writes[i].value)
		}
	}
	if err = errors.Join(err, table.Close(), context.Cause(ctx)); err != nil {
		return false, err
	}
	return isComplete, target.engine.Ingest(ctx, []string{path})
}
