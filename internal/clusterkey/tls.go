package clusterkey

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"time"
)

// serverName is the name in every certificate. It authenticates membership in
// the cluster, not a host, so servers can change their addresses.
const serverName = "cluster.mirrorfs.invalid"

// ServerTLSConfig returns a TLS 1.3 configuration that accepts only clients that hold the Key.
func (k Key) ServerTLSConfig() *tls.Config {
	certificate, pool := k.deriveCertificate()
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{certificate},
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              pool,
		SessionTicketsDisabled: true,
	}
}

// ClientTLSConfig returns a TLS 1.3 configuration that accepts only servers that hold the Key.
func (k Key) ClientTLSConfig() *tls.Config {
	certificate, pool := k.deriveCertificate()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      pool,
		ServerName:   serverName,
	}
}

// deriveCertificate returns the self-signed certificate that every holder of
// the Key derives, and a pool that trusts only it. The certificate never
// expires, so a wrong clock cannot partition a cluster.
func (k Key) deriveCertificate() (tls.Certificate, *x509.CertPool) {
	privateKey := ed25519.NewKeyFromSeed(k.DeriveSecret("tls"))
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
	pool := x509.NewCertPool()
	pool.AddCert(leaf)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: leaf}, pool
}
