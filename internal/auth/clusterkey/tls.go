package clusterkey

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"time"
)

// serverName is the name in every certificate. It authenticates membership in
// the cluster, not a host, so servers can change their addresses.
const serverName = "cluster.mirrorfs.invalid"

var errUnknownCertificate = errors.New("the peer has another cluster key")

// ServerTLSConfig returns a TLS 1.3 configuration that accepts only clients that hold the Key.
func (k Key) ServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return k.GetRing().active.getCertificate(), nil },
		ClientAuth:             tls.RequireAnyClientCert,
		VerifyConnection:       k.verifyPeer,
		SessionTicketsDisabled: true,
	}
}

// ClientTLSConfig returns a TLS 1.3 configuration that accepts only servers that hold the Key.
func (k Key) ClientTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: serverName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return k.GetRing().active.getCertificate(), nil
		},
		// verifyPeer replaces the check against RootCAs, which could not follow Reload.
		InsecureSkipVerify: true,
		VerifyConnection:   k.verifyPeer,
	}
}

// verifyPeer pins the peer's public key to those of the accepted secrets. The
// handshake itself proves that the peer has the matching private key.
func (k Key) verifyPeer(state tls.ConnectionState) error {
	for _, secret := range k.GetRing().ListSecrets() {
		if len(state.PeerCertificates) > 0 &&
			bytes.Equal(state.PeerCertificates[0].RawSubjectPublicKeyInfo, secret.getCertificate().Leaf.RawSubjectPublicKeyInfo) {
			return nil
		}
	}
	return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: errUnknownCertificate}
}

// deriveCertificate returns the self-signed certificate that every holder of the
// Secret derives. It never expires, so a wrong clock cannot partition a cluster.
func (s *Secret) deriveCertificate() *tls.Certificate {
	privateKey := ed25519.NewKeyFromSeed(s.Derive("tls"))
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: serverName},
		DNSNames:     []string{serverName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		panic(fmt.Sprintf("create cluster certificate: %v", err))
	}
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		panic(fmt.Sprintf("parse cluster certificate: %v", err))
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: leaf}
}
