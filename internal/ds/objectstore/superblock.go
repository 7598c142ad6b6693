package objectstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

const (
	// formatVersion covers the superblock, the log and the index schema.
	formatVersion      = 3
	superblockName     = "superblock"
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
}

func newSuperblock() superblock {
	var random [16]byte
	rand.Read(random[:])
	return superblock{
		id:   object.StoreID(max(1, binary.LittleEndian.Uint64(random[:]))),
		salt: binary.LittleEndian.Uint64(random[8:]),
	}
}

func (b superblock) encode() []byte {
	content := appendIntegers([]byte(superblockMagic), formatVersion, uint64(b.id), b.salt, uint64(b.checkpoint))
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

func decodeSuperblock(content []byte) (superblock, error) {
	end := len(content) - 8
	if end <= len(superblockMagic) || !bytes.HasPrefix(content, []byte(superblockMagic)) {
		return superblock{}, fmt.Errorf("superblock of %d bytes has no magic string: %w", len(content), ErrCorrupt)
	}
	if xxh3.Hash(content[:end]) != binary.LittleEndian.Uint64(content[end:]) {
		return superblock{}, fmt.Errorf("superblock fails its checksum: %w", ErrCorrupt)
	}
	d := decoder{remaining: content[len(superblockMagic):end]}
	if version := d.readInteger(); version != formatVersion {
		return superblock{}, fmt.Errorf("format version is %d, but this program supports only version %d", version, formatVersion)
	}
	decoded := superblock{id: object.StoreID(d.readInteger()), salt: d.readInteger(), checkpoint: location(d.readInteger())}
	return decoded, d.err
}

func readSuperblock(fileSystem vfs.FS, directory string) (superblock, error) {
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, superblockName))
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
