// Package clusterkey holds the secret that all servers and operators of one
// cluster share, and derives the TLS certificate and the signing keys from it.
package clusterkey

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
)

const secretSize = 32

// Secret is one generation of the cluster key. It is immutable.
type Secret struct {
	value          [secretSize]byte
	getCertificate func() *tls.Certificate
}

func newSecret(value [secretSize]byte) *Secret {
	secret := &Secret{value: value}
	secret.getCertificate = sync.OnceValue(secret.deriveCertificate)
	return secret
}

func generateSecret() *Secret {
	var value [secretSize]byte
	rand.Read(value[:])
	return newSecret(value)
}

// Format prints the fingerprint for every verb, which keeps the secret out of logs.
func (s *Secret) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "%x", s.Derive("fingerprint")[:4])
}

// Derive returns a 32-byte secret that is independent of the secrets for other purposes.
func (s *Secret) Derive(purpose string) []byte {
	derived, err := hkdf.Key(sha256.New, s.value[:], nil, "mirrorfs "+purpose, secretSize)
	if err != nil {
		panic(fmt.Sprintf("derive secret for %q: %v", purpose, err))
	}
	return derived
}

// Ring is the content of a key file. It is immutable. Its holder presents and
// signs with the active secret, and also accepts the next or the previous one,
// of which it has at most one.
type Ring struct {
	active, next, previous *Secret
	// retiredCount counts the secrets that this process has stopped accepting.
	retiredCount int
}

// ListSecrets returns the accepted secrets, the active one first.
func (r *Ring) ListSecrets() []*Secret {
	switch {
	case r.next != nil:
		return []*Secret{r.active, r.next}
	case r.previous != nil:
		return []*Secret{r.active, r.previous}
	}
	return []*Secret{r.active}
}

// String names the fingerprints of the secrets.
func (r *Ring) String() string {
	switch {
	case r.next != nil:
		return fmt.Sprintf("active %v, next %v", r.active, r.next)
	case r.previous != nil:
		return fmt.Sprintf("active %v, previous %v", r.active, r.previous)
	}
	return fmt.Sprintf("active %v", r.active)
}

// Key refers to the current Ring of a process. All copies of a Key, and the TLS
// configurations that it has returned, follow Reload. The zero Key is not valid.
type Key struct {
	ring *atomic.Pointer[Ring]
}

func newKey(ring *Ring) Key {
	key := Key{ring: new(atomic.Pointer[Ring])}
	key.ring.Store(ring)
	return key
}

// Generate returns a new random Key.
func Generate() Key { return newKey(&Ring{active: generateSecret()}) }

// IsZero reports whether the Key was neither generated nor loaded.
func (k Key) IsZero() bool { return k.ring == nil }

// GetRing returns the current Ring.
func (k Key) GetRing() *Ring { return k.ring.Load() }

// Format prints a placeholder for every verb.
func (k Key) Format(state fmt.State, _ rune) { fmt.Fprint(state, "[cluster key]") }
