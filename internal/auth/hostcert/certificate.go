// Package hostcert issues and checks the certificates with which hosts and servers
// authenticate each other on the NFS ports. See journal/host-certificates.md.
//
// Each secret of the cluster key implies one certificate authority, so a server needs no
// further file. No certificate expires, so a wrong clock cannot shut a host out. Whether
// a host's certificate is revoked is known only to the metadata server.
package hostcert

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"time"
)

// MaxNameLength is the limit of a common name in X.509.
const MaxNameLength = 64

// The DNS names in certificates. A host has one so that a client which ignores
// the key usage, as tlshd does, cannot take its common name for that of a server.
const (
	serverDNSName = "server.mirrorfs.invalid"
	hostDNSName   = "host.mirrorfs.invalid"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckName returns an error unless name can be that of a host.
func CheckName(name string) error {
	if len(name) > MaxNameLength || !namePattern.MatchString(name) {
		return fmt.Errorf("host name %.80q, expected a letter or digit, then letters, digits, '.', '_' or '-', and at most %d in all", name, MaxNameLength)
	}
	return nil
}

// Serial identifies a certificate. Its upper half is a hash of the host's name, and its lower half is random.
type Serial uint64

const (
	// NoCertificate stands for a connection without TLS.
	NoCertificate Serial = 0
	// serverSerial is that of every holder of the cluster key.
	serverSerial Serial = 1
)

func generateSerial(name string) Serial {
	value := sha256.Sum256([]byte(name))
	value[0] |= 0x80 // The host ID is never 0.
	rand.Read(value[4:8])
	return Serial(binary.BigEndian.Uint64(value[:]))
}

// GetHostID returns the value that all certificates of one host share. It is 0 without a certificate, and for a server.
func (s Serial) GetHostID() uint32 { return uint32(s >> 32) }

// String returns 16 hexadecimal digits.
func (s Serial) String() string { return fmt.Sprintf("%016x", uint64(s)) }

// MarshalText implements encoding.TextMarshaler.
func (s Serial) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Serial) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*s = Serial(value)
	return err
}

func newTemplate(commonName string, serial Serial) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: new(big.Int).SetUint64(uint64(serial)), Subject: pkix.Name{CommonName: commonName},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature, BasicConstraintsValid: true,
	}
}

// issuer signs certificates.
type issuer struct {
	certificate *x509.Certificate
	privateKey  ed25519.PrivateKey
}

// signCertificate panics if template is invalid, so its names must have been checked.
func (i issuer) signCertificate(template *x509.Certificate, subjectKey ed25519.PrivateKey) *x509.Certificate {
	encoded, err := x509.CreateCertificate(rand.Reader, template, i.certificate, subjectKey.Public(), i.privateKey)
	var signed *x509.Certificate
	if err == nil {
		signed, err = x509.ParseCertificate(encoded)
	}
	if err != nil {
		panic(fmt.Sprintf("sign the certificate of %q: %v", template.Subject.CommonName, err))
	}
	return signed
}

func makePool(certificates ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
