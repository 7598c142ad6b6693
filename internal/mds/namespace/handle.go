package namespace

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"sync"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A filehandle is a version byte, the inode's ID and a MAC of the ID. IDs are never reused, so it
// needs no generation number.
const (
	handleVersion   = 2
	handleMACOffset = coherence.HandleIDEnd
	handleLength    = 20
)

// ErrMalformedHandle means that a filehandle has an unknown length or version.
var ErrMalformedHandle = errors.New("filehandle has an unknown length or version")

// HandleKey is the secret of a namespace's filehandles. The superblock holds it, so filehandles
// survive a failover, a restore and a rotation of the cluster key.
type HandleKey [16]byte

// HandleCodec converts between inode IDs and persistent filehandles. Its MAC makes a lookup the
// only way to a filehandle, so that a directory's mode hides the files below it. It is safe for
// concurrent use.
type HandleCodec struct{ cipher cipher.Block }

// macBuffers holds the blocks that would otherwise escape to the heap through cipher.Block.
var macBuffers = sync.Pool{New: func() any { return new([aes.BlockSize]byte) }}

// NewHandleCodec returns the codec for key.
func NewHandleCodec(key HandleKey) HandleCodec {
	block, _ := aes.NewCipher(key[:]) // It fails only for another key length.
	return HandleCodec{cipher: block}
}

// Encode returns the filehandle of inode id.
func (h HandleCodec) Encode(id object.FileID) []byte {
	handle := h.buildHandle(id)
	return handle[:]
}

// Decode is the inverse of Encode. It returns ESTALE for a wrong MAC, which a filehandle of
// another cluster has too. It does not check that the inode exists.
func (h HandleCodec) Decode(handle []byte) (object.FileID, error) {
	if len(handle) != handleLength || handle[0] != handleVersion {
		return 0, ErrMalformedHandle
	}
	id := coherence.DecodeFileID(handle)
	if expected := h.buildHandle(id); subtle.ConstantTimeCompare(handle, expected[:]) == 0 {
		return 0, syscall.ESTALE
	}
	return id, nil
}

// buildHandle takes the MAC from one AES block, which is secure because the message has a fixed length.
func (h HandleCodec) buildHandle(id object.FileID) (handle [handleLength]byte) {
	handle[0] = handleVersion
	binary.BigEndian.PutUint64(handle[coherence.HandleIDOffset:], uint64(id))
	block := macBuffers.Get().(*[aes.BlockSize]byte)
	*block = [aes.BlockSize]byte(handle[:])
	h.cipher.Encrypt(block[:], block[:])
	copy(handle[handleMACOffset:], block[:])
	macBuffers.Put(block)
	return handle
}
