package hostcert

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

const maxDNSNameLength = 253

// Authority is the view of a holder of the cluster key. It follows Key.Reload, and is safe for concurrent use.
type Authority struct {
	key     clusterkey.Key
	derived atomic.Pointer[derivedCertificates]
}

// NewAuthority returns the Authority of key. It computes nothing until it is used.
func NewAuthority(key clusterkey.Key) *Authority { return &Authority{key: key} }

// derivedCertificates is what one clusterkey.Ring implies. It is immutable.
type derivedCertificates struct {
	ring   *clusterkey.Ring
	active issuer
	// roots has the authority of each accepted secret.
	roots []*x509.Certificate
	// crossCertificates has the active authority, signed by the other one during a rotation. A host thus needs only one of the two.
	crossCertificates [][]byte
	serverKey         ed25519.PrivateKey
	server            *tls.Certificate
	clientConfig      *tls.Config
}

func newAuthorityTemplate(secret *clusterkey.Secret) *x509.Certificate {
	template := newTemplate(fmt.Sprintf("mirrorfs authority %v", secret), serverSerial+1)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	return template
}

func deriveIssuer(secret *clusterkey.Secret) issuer {
	root := issuer{newAuthorityTemplate(secret), ed25519.NewKeyFromSeed(secret.Derive("host authority"))}
	root.certificate = root.signCertificate(root.certificate, root.privateKey)
	return root
}

func (a *Authority) getCertificates() *derivedCertificates {
	ring := a.key.GetRing()
	if d := a.derived.Load(); d != nil && d.ring == ring {
		return d
	}
	secrets := ring.ListSecrets()
	d := &derivedCertificates{ring: ring, active: deriveIssuer(secrets[0]), serverKey: ed25519.NewKeyFromSeed(secrets[0].Derive("nfs server"))}
	d.roots = append(d.roots, d.active.certificate)
	for _, secret := range secrets[1:] {
		other := deriveIssuer(secret)
		d.roots = append(d.roots, other.certificate)
		d.crossCertificates = append(d.crossCertificates, other.signCertificate(newAuthorityTemplate(secrets[0]), d.active.privateKey).Raw)
	}
	d.server = d.issueServerCertificate(serverDNSName)
	d.clientConfig = newClientConfig(*d.server, d.roots...)
	a.derived.Store(d)
	return d
}

// issueServerCertificate ignores each of names that is neither an IP address nor a DNS name.
func (d *derivedCertificates) issueServerCertificate(names ...string) *tls.Certificate {
	template := newTemplate(serverDNSName, serverSerial)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if len(name) <= maxDNSNameLength && namePattern.MatchString(name) {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	leaf := d.active.signCertificate(template, d.serverKey)
	return &tls.Certificate{Certificate: append([][]byte{leaf.Raw}, d.crossCertificates...), PrivateKey: d.serverKey, Leaf: leaf}
}

// selectServerCertificate returns a certificate for the name that the client has dialed, because tlshd
// checks that name. It proves membership in the cluster, so servers need no list of their names.
func (d *derivedCertificates) selectServerCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if hello.ServerName == serverDNSName {
		return d.server, nil
	}
	localHost, _, _ := net.SplitHostPort(hello.Conn.LocalAddr().String()) // Other clients send no name for an address.
	return d.issueServerCertificate(hello.ServerName, localHost), nil
}

func newClientConfig(certificate tls.Certificate, roots ...*x509.Certificate) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, ServerName: serverDNSName, RootCAs: makePool(roots...), Certificates: []tls.Certificate{certificate}}
}

// GetClientConfig returns the configuration with which a server or an operator connects to a data server. It must not be modified.
func (a *Authority) GetClientConfig() *tls.Config { return a.getCertificates().clientConfig }

// Issued is a new host certificate.
type Issued struct {
	Serial Serial
	// KeyFingerprint names the secret of the cluster key whose retirement ends the certificate.
	KeyFingerprint string
	// FileContent includes the private key.
	FileContent []byte
}

// IssueCertificate generates a key and a certificate for the host name. The metadata server accepts it only once it is registered.
func (a *Authority) IssueCertificate(name string) (Issued, error) {
	if err := CheckName(name); err != nil {
		return Issued{}, err
	}
	_, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return Issued{}, err
	}
	d := a.getCertificates()
	issued := Issued{Serial: generateSerial(name), KeyFingerprint: fmt.Sprint(d.ring.ListSecrets()[0])}
	template := newTemplate(name, issued.Serial)
	template.DNSNames, template.ExtKeyUsage = []string{hostDNSName}, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	issued.FileContent, err = encodeFile(d.active.signCertificate(template, privateKey), d.active.certificate, privateKey)
	return issued, err
}
