package hostcert

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
)

var errAuthorityRetired = errors.New("the host certificate was issued under a retired cluster key")

// NewServerConfig returns the configuration for one accepted connection. It requires a certificate of the cluster.
func (a *Authority) NewServerConfig() *tls.Config {
	d := a.getCertificates()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, GetCertificate: d.selectServerCertificate,
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: makePool(d.roots...), SessionTicketsDisabled: true,
	}
}

// Peer is the client of a handshake with NewServerConfig.
type Peer struct {
	Serial    Serial
	authority *Authority
	root      *x509.Certificate
}

// GetPeer describes the client of a completed handshake.
func (a *Authority) GetPeer(state tls.ConnectionState) Peer {
	chain := state.VerifiedChains[0]
	return Peer{Serial: Serial(chain[0].SerialNumber.Uint64()), authority: a, root: chain[len(chain)-1]}
}

// CheckIssuer fails once the secret under which the certificate was issued is retired.
func (p Peer) CheckIssuer() error {
	if !slices.ContainsFunc(p.authority.getCertificates().roots, p.root.Equal) {
		return errAuthorityRetired
	}
	return nil
}
