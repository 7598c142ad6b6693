package filehandle

import (
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// SignSequence signs a durable sequence number of the run boot of store.
func (s *Signer) SignSequence(store object.StoreID, boot object.BootID, number uint64) object.SignedSequence {
	message := encodeSequence(boot, number)
	mac := s.getMACKeys()[0].computeMAC(store, message[:])
	return object.SignedSequence{Number: number, Signature: binary.BigEndian.Uint64(mac[:])}
}

// IsValidSequence reports whether SignSequence produced sequence for store and boot.
func (s *Signer) IsValidSequence(store object.StoreID, boot object.BootID, sequence object.SignedSequence) bool {
	message := encodeSequence(boot, sequence.Number)
	for _, key := range s.getMACKeys() {
		if mac := key.computeMAC(store, message[:]); binary.BigEndian.Uint64(mac[:]) == sequence.Signature {
			return true
		}
	}
	return false
}

// encodeSequence returns a message with format version 0, which no filehandle has.
func encodeSequence(boot object.BootID, number uint64) (message [macOffset]byte) {
	binary.BigEndian.PutUint64(message[bootOffset:], uint64(boot))
	binary.BigEndian.PutUint64(message[epochOffset:], number)
	return message
}
