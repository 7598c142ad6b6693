// Package filehandle signs and verifies the NFSv3 filehandles of data servers.
// A filehandle is a capability: it names one object and grants one kind of
// access, on one store, for one run of its data server.
package filehandle

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Access is the kind of I/O that a filehandle permits.
type Access uint8

const (
	// AccessRead permits READ only. Fences do not affect it.
	AccessRead Access = iota + 1
	// AccessReadWrite permits READ, WRITE and COMMIT until the epoch is fenced.
	AccessReadWrite
	// AccessPartial permits WRITE and COMMIT on a partial mirror, which records the written ranges.
	AccessPartial
	// AccessIndirect permits no access to the object. The data server passes each call to the metadata server.
	AccessIndirect
	// AccessReadUnchanged is AccessRead until a write, a fence or a copy with a higher epoch reaches the object.
	AccessReadUnchanged
)

// IsReadOnly reports whether a is AccessRead or AccessReadUnchanged.
func (a Access) IsReadOnly() bool { return a == AccessRead || a == AccessReadUnchanged }

// Handle is the signed content of a filehandle.
type Handle struct {
	Object object.ID
	Epoch  object.Epoch
	Boot   object.BootID
	// MinimumLength is the length below which the object has lost data. If it
	// is zero, the object may be absent.
	MinimumLength uint64
	// FileSize is the size of the file at the grant. A shorter object reads as
	// zeros up to it, because Linux passes a data server's EOF on to O_DIRECT readers.
	// After a later fence, which may have cut the object, such a read is stale.
	FileSize uint64
	Access   Access
}

// Byte offsets in a filehandle. Integers are big-endian. The first byte has the
// version in its upper 4 bits and the Access in its lower ones.
const (
	versionOffset       = 0
	keyIDOffset         = 1
	fileOffset          = 2
	serialOffset        = 10
	epochOffset         = 18
	bootOffset          = 26
	minimumLengthOffset = 34
	fileSizeOffset      = minimumLengthOffset + lengthSize
	macOffset           = fileSizeOffset + lengthSize
	// lengthSize holds any value up to object.MaxLength.
	lengthSize     = 7
	accessBitCount = 4
	macSize        = 16

	// Size is the length of every filehandle, in bytes. NFSv3 allows 64.
	Size = macOffset + macSize

	formatVersion = 1
)

// Errors of Verify. They are constants, so that refusing a filehandle allocates nothing.
var (
	ErrMalformed    = errors.New("filehandle has an unknown length, version or access mode")
	ErrUnknownKey   = errors.New("filehandle names another cluster key")
	ErrBadSignature = errors.New("filehandle signature is not valid for this store")
)

// Signer signs filehandles with the active secret of a cluster key, and verifies
// them with any secret that the key accepts. It is safe for concurrent use.
type Signer struct {
	key     clusterkey.Key
	derived atomic.Pointer[derivedKeys]
}

// NewSigner returns the Signer for key. It follows Key.Reload.
func NewSigner(key clusterkey.Key) *Signer { return &Signer{key: key} }

// Sign returns the filehandle that grants handle on store.
func (s *Signer) Sign(store object.StoreID, handle Handle) []byte {
	key := s.getMACKeys()[0]
	encoded := make([]byte, Size)
	encoded[versionOffset] = formatVersion<<accessBitCount | byte(handle.Access)
	encoded[keyIDOffset] = key.id
	binary.BigEndian.PutUint64(encoded[fileOffset:], uint64(handle.Object.File))
	binary.BigEndian.PutUint64(encoded[serialOffset:], uint64(handle.Object.Serial))
	binary.BigEndian.PutUint64(encoded[epochOffset:], uint64(handle.Epoch))
	binary.BigEndian.PutUint64(encoded[bootOffset:], uint64(handle.Boot))
	encodeLength(encoded[minimumLengthOffset:], handle.MinimumLength)
	encodeLength(encoded[fileSizeOffset:], handle.FileSize)
	mac := key.computeMAC(store, encoded[:macOffset])
	copy(encoded[macOffset:], mac[:])
	return encoded
}

// Verify returns the content of a filehandle that Sign produced for store.
func (s *Signer) Verify(store object.StoreID, encoded []byte) (Handle, error) {
	if !hasKnownFormat(encoded) {
		return Handle{}, ErrMalformed
	}
	access := Access(encoded[versionOffset] & (1<<accessBitCount - 1))
	if access < AccessRead || access > AccessReadUnchanged {
		return Handle{}, ErrMalformed
	}
	if err := s.checkMAC(store, encoded); err != nil {
		return Handle{}, err
	}
	return Handle{
		Object: object.ID{
			File:   object.FileID(binary.BigEndian.Uint64(encoded[fileOffset:])),
			Serial: object.Epoch(binary.BigEndian.Uint64(encoded[serialOffset:])),
		},
		Epoch:         object.Epoch(binary.BigEndian.Uint64(encoded[epochOffset:])),
		Boot:          object.BootID(binary.BigEndian.Uint64(encoded[bootOffset:])),
		MinimumLength: decodeLength(encoded[minimumLengthOffset:]),
		FileSize:      decodeLength(encoded[fileSizeOffset:]),
		Access:        access,
	}, nil
}

// DecodeGrant returns the Epoch and FileSize of a filehandle without verifying it, for a client that has no key.
func DecodeGrant(encoded []byte) (epoch object.Epoch, fileSize uint64, err error) {
	if !hasKnownFormat(encoded) {
		return 0, 0, ErrMalformed
	}
	return object.Epoch(binary.BigEndian.Uint64(encoded[epochOffset:])), decodeLength(encoded[fileSizeOffset:]), nil
}

func hasKnownFormat(encoded []byte) bool {
	return len(encoded) == Size && encoded[versionOffset]>>accessBitCount == formatVersion
}

func encodeLength(destination []byte, length uint64) {
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], length)
	copy(destination, word[len(word)-lengthSize:])
}

func decodeLength(source []byte) uint64 {
	var word [8]byte
	copy(word[len(word)-lengthSize:], source)
	return binary.BigEndian.Uint64(word[:])
}

// BindToHost returns the value that replaces store in Sign and Verify for a filehandle that is valid only on a
// TLS connection of one host. hostID is that of its certificates, and 0 leaves the filehandle valid for anyone.
func BindToHost(store object.StoreID, hostID uint32) object.StoreID {
	return store ^ object.StoreID(hostID)<<32
}
