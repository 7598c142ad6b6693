package filehandle

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// macKey is derived from one secret of the cluster key.
type macKey struct {
	// id usually spares a verifier that holds two secrets one computation.
	id     byte
	states sync.Pool
}

// macState holds the buffers that would otherwise escape to the heap through hash.Hash.
type macState struct {
	hash    hash.Hash
	message [8 + macOffset]byte
	sum     [sha256.Size]byte
}

// derivedKeys holds a macKey for each secret of ring, in its order.
type derivedKeys struct {
	ring *clusterkey.Ring
	keys []*macKey
}

func (s *Signer) getMACKeys() []*macKey {
	ring, derived := s.key.GetRing(), s.derived.Load()
	if derived == nil || derived.ring != ring {
		derived = &derivedKeys{ring: ring}
		for _, secret := range ring.ListSecrets() {
			key, value := &macKey{id: secret.Derive("key identifier")[0]}, secret.Derive("filehandle")
			key.states.New = func() any { return &macState{hash: hmac.New(sha256.New, value)} }
			derived.keys = append(derived.keys, key)
		}
		s.derived.Store(derived)
	}
	return derived.keys
}

// checkMAC tries every key with the filehandle's key ID, because two secrets may share one.
func (s *Signer) checkMAC(store object.StoreID, encoded []byte) error {
	err := ErrUnknownKey
	for _, key := range s.getMACKeys() {
		if key.id != encoded[keyIDOffset] {
			continue
		}
		if mac := key.computeMAC(store, encoded[:macOffset]); hmac.Equal(mac[:], encoded[macOffset:]) {
			return nil
		}
		err = ErrBadSignature
	}
	return err
}

// computeMAC returns the truncated HMAC-SHA-256 of store and body.
func (k *macKey) computeMAC(store object.StoreID, body []byte) [macSize]byte {
	state := k.states.Get().(*macState)
	defer k.states.Put(state)
	binary.BigEndian.PutUint64(state.message[:], uint64(store))
	copy(state.message[8:], body)
	state.hash.Reset()
	state.hash.Write(state.message[:])
	return [macSize]byte(state.hash.Sum(state.sum[:0]))
}
