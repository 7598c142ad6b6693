package objectstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// formatVersion covers the superblock, the log and the index schema.
	formatVersion = 6
	// firstFormatVersion has no unreadable blocks. Before version 5, no header has a prefix. Before version 6, there is no listAuditTable.
	firstFormatVersion = 3
	superblockName     = "superblock"
	// superblockCopyName has the superblock of the last start, and replaces one that is damaged.
	superblockCopyName = "superblock-copy"
	superblockMagic    = "mirrorfs objects"
	maxSuperblockBytes = 4096
)

// superblock identifies the store. It is replaced atomically after each checkpoint.
type superblock struct {
	id object.StoreID
	// salt seeds the checksums of frame headers. It is secret, so that no data
	// block written by a client passes as a header.
	salt uint64
	// checkpoint is a log position that the index is known to cover. It reveals
	// an index that has lost its latest state. It is zero until creation is complete.
	checkpoint location
	// fastGeneration names the fast directory of a hybrid store, and is otherwise zero.
	fastGeneration uint64
}

func newSuperblock() superblock {
	var random [16]byte
	rand.Read(random[:])
	return superblock{
		id:   object.StoreID(max(1, binary.LittleEndian.Uint64(random[:]))),
		salt: binary.LittleEndian.Uint64(random[8:]),
	}
}

func (b superblock) encode() []byte { return b.encodeVersion(formatVersion) }

func (b superblock) encodeVersion(version uint64) []byte {
	content := appendIntegers([]byte(superblockMagic), version, uint64(b.id), b.salt, uint64(b.checkpoint))
	if b.fastGeneration != 0 {
		content = appendIntegers(content, b.fastGeneration)
	}
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

// decodeSuperblock checks the version before the checksum, which another version may compute differently.
func decodeSuperblock(content []byte) (superblock, error) {
	fields, hasMagic := bytes.CutPrefix(content, []byte(superblockMagic))
	if !hasMagic {
		return superblock{}, fmt.Errorf("superblock of %d bytes has no magic string: %w", len(content), ErrCorrupt)
	}
	d := decoder{remaining: fields}
	version := d.readInteger()
	hasVersion := d.err == nil
	decoded := superblock{id: object.StoreID(d.readInteger()), salt: d.readInteger(), checkpoint: location(d.readInteger())}
	if len(d.remaining) > 8 {
		decoded.fastGeneration = d.readInteger()
	}
	hasKnownChecksum := false
	for known := uint64(firstFormatVersion); known <= formatVersion; known++ {
		expected := decoded.encodeVersion(known)
		if bytes.Equal(content, expected) {
			return decoded, nil
		}
		hasKnownChecksum = hasKnownChecksum || bytes.HasSuffix(content, expected[len(expected)-8:])
	}
	// If the checksum is that of a supported version, the version field is damaged.
	if hasVersion && (version < firstFormatVersion || version > formatVersion) && !hasKnownChecksum {
		return superblock{}, fmt.Errorf("format version is %d, but this program supports only versions %d to %d", version, firstFormatVersion, formatVersion)
	}
	return superblock{}, fmt.Errorf("superblock of %d bytes fails its checksum: %w", len(content), ErrCorrupt)
}

func readSuperblock(fileSystem vfs.FS, directory string) (superblock, error) {
	block, err := readSuperblockFile(fileSystem, fileSystem.PathJoin(directory, superblockName))
	if errors.Is(err, ErrCorrupt) || diskerror.IsUnreadable(err) {
		if copied, copyErr := readSuperblockFile(fileSystem, fileSystem.PathJoin(directory, superblockCopyName)); copyErr == nil {
			return copied, nil
		}
	}
	return block, err
}

func readSuperblockFile(fileSystem vfs.FS, path string) (superblock, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return superblock{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxSuperblockBytes))
	if err != nil {
		return superblock{}, err
	}
	return decodeSuperblock(content)
}

func writeSuperblock(fileSystem vfs.FS, directory string, block superblock) error {
	return durabledir.ReplaceLockedFile(fileSystem, fileSystem.PathJoin(directory, superblockName), block.encode())
}

// writeSuperblockCopy requires an index that is durable up to checkpoint.
func (s *Store) writeSuperblockCopy(checkpoint location) error {
	copied := s.superblock
	copied.checkpoint = checkpoint
	return durabledir.ReplaceLockedFile(s.config.FileSystem, s.getPath(superblockCopyName), copied.encode())
}
