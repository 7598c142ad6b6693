package witnessstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	legacyNameFormat = "witness-%016x"
	nameSuffix       = ".tail"

	formatVersion = 1
	// legacyFormatVersion is that of the files of release ca1c134a.
	legacyFormatVersion = 2
	slotCount           = 2
	// slotBytes holds a header, its checksum and a record with witness.MaxTailBytes.
	slotBytes = 512 << 10
)

// slotHeader starts a slot. It is within one sector, so a power loss can tear only the record after it.
type slotHeader struct {
	Version, RecordLength  uint32
	Number, RecordChecksum uint64
}

// revision is a record with its position in the order of writes. The number 0 stands for a torn write.
type revision struct {
	number uint64
	record witness.Record
	// birthTime is that of the file to which a leader has last written. It is 0 if unknown.
	birthTime int64
}

// CodeXDR implements xdr.Value. The slotHeader has the number.
func (r *revision) CodeXDR(c *xdr.Codec) {
	if r.record.CodeXDR(c); c.HasMoreFields() {
		xdr.Int64(c, &r.birthTime)
	}
}

// recordFile has two preallocated slots, which are overwritten in turn. A write thus
// costs one data sync and no space, and a torn one leaves the previous revision.
type recordFile struct {
	// latest needs Store.mutex.
	latest    revision
	birthTime int64

	writeMutex    sync.Mutex
	opened        vfs.File
	durableNumber uint64
	nextSlotIndex int
	slotBuffer    []byte
}

// encodeSlot fills the start of slot, which has slotBytes, and returns that part.
func (r revision) encodeSlot(slot []byte) []byte {
	recordOffset := binary.Size(slotHeader{}) + 8
	encoded := xdr.Append(slot[:recordOffset], &r)
	record := encoded[recordOffset:]
	header, _ := binary.Append(encoded[:0], binary.BigEndian, slotHeader{formatVersion, uint32(len(record)), r.number, xxh3.Hash(record)}) // Its size is fixed.
	binary.BigEndian.PutUint64(encoded[len(header):], xxh3.Hash(header))
	return encoded
}

func readSlot(file vfs.File, slotIndex int) (stored revision, _ error) {
	slot := make([]byte, slotBytes)
	if _, err := file.ReadAt(slot, int64(slotIndex)*slotBytes); errors.Is(err, io.EOF) || diskerror.IsUnreadable(err) {
		return stored, fmt.Errorf("%w: slot %d: %w", recordfile.ErrDamaged, slotIndex, err)
	} else if err != nil {
		return stored, err
	}
	var header slotHeader
	headerLength, _ := binary.Decode(slot, binary.BigEndian, &header) // The slot is longer.
	if binary.BigEndian.Uint64(slot[headerLength:]) != xxh3.Hash(slot[:headerLength]) {
		return stored, fmt.Errorf("%w: the header of slot %d fails its checksum", recordfile.ErrDamaged, slotIndex)
	}
	if header.Version != formatVersion {
		return stored, fmt.Errorf("format version %d, expected %d", header.Version, formatVersion)
	}
	record := slot[headerLength+8:]
	if record = record[:min(len(record), int(header.RecordLength))]; xxh3.Hash(record) != header.RecordChecksum {
		return stored, nil
	}
	stored.number = header.Number
	err := xdr.Unmarshal(record, &stored)
	return stored, err
}

func (f *recordFile) writeRevision(latest revision) error {
	if _, err := f.opened.WriteAt(latest.encodeSlot(f.slotBuffer), int64(f.nextSlotIndex)*slotBytes); err != nil {
		return err
	}
	if err := f.opened.SyncData(); err != nil {
		return err
	}
	f.durableNumber, f.nextSlotIndex = latest.number, (f.nextSlotIndex+1)%slotCount
	return nil
}

// detectOverwrite reveals a copy that has kept the inode and preserved the mtime. Each later write stores the result.
func (f *recordFile) detectOverwrite() error {
	switch {
	case !durabledir.HasChangeAfterWrite(f.opened):
	case f.latest.birthTime != 0:
		f.latest.birthTime = durabledir.InvalidBirthTime
	default:
		// No leader has written since the rename that created the file. The sync of a revision saves no timestamps.
		return errors.Join(durabledir.TouchFile(f.opened), f.opened.Sync())
	}
	return nil
}

func (s *Store) getPath(directory string, lineageID uint64) string {
	return s.fileSystem.PathJoin(directory, fmt.Sprintf(legacyNameFormat+nameSuffix, lineageID))
}

// openFile creates the file if it is absent or damaged.
func (s *Store) openFile(lineageID uint64) (*recordFile, error) {
	legacyPath := s.fileSystem.PathJoin(s.directory, fmt.Sprintf(legacyNameFormat, lineageID))
	path, initial := s.getPath(s.fastDirectory, lineageID), witness.Record{LineageID: lineageID}
	file, err := s.loadFile(path)
	if err == nil {
		return file, nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		if file, err = s.loadFile(s.getPath(s.directory, lineageID)); err == nil {
			initial, err = file.latest.record, file.opened.Close()
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		legacyFile := recordfile.File{FileSystem: s.fileSystem, Path: legacyPath, FormatVersion: legacyFormatVersion}
		err = legacyFile.ReadRecord((*witness.LegacyRecord)(&initial))
	}
	if errors.Is(err, recordfile.ErrDamaged) {
		s.logger.Error("witness record is damaged; the leader's next write replaces it", "path", path, "error", err)
		initial = witness.MakeDamagedRecord(lineageID)
	} else if err != nil {
		return nil, err
	}
	content := make([]byte, slotCount*slotBytes)
	for slotIndex := range slotCount {
		revision{number: 1, record: initial}.encodeSlot(content[slotIndex*slotBytes:])
	}
	if err := durabledir.ReplaceLockedFile(s.fileSystem, path, content); err != nil {
		return nil, err
	}
	return s.loadFile(path)
}

func (s *Store) loadFile(path string) (_ *recordFile, err error) {
	if _, err := s.fileSystem.Stat(path); err != nil {
		return nil, err
	}
	file := &recordFile{slotBuffer: make([]byte, slotBytes)}
	if file.opened, err = s.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	file.birthTime = durabledir.ReadBirthTime(file.opened)
	for slotIndex := range slotCount {
		stored, slotErr := readSlot(file.opened, slotIndex)
		if err = errors.Join(err, slotErr); stored.number > file.durableNumber {
			file.latest, file.durableNumber, file.nextSlotIndex = stored, stored.number, (slotIndex+1)%slotCount
		}
	}
	if err == nil && file.durableNumber == 0 {
		err = fmt.Errorf("%w: both slots fail their checksums", recordfile.ErrDamaged)
	}
	if err == nil {
		// An earlier process may have been killed before its syncs.
		err = errors.Join(file.opened.SyncData(), durabledir.Sync(s.fileSystem, s.directory))
	}
	if err == nil {
		err = file.detectOverwrite()
	}
	if err != nil {
		return nil, errors.Join(err, file.opened.Close())
	}
	return file, nil
}
